package session

import (
	"runtime"

	"github.com/nalora-cloud/holdfast/internal/view"
)

// subscriptionsPerCore bounds a batch, which then holds the server's lock for about a millisecond.
const subscriptionsPerCore = 6

// queueSubscription subscribes c in the background, unless it has a subscriber. The caller holds Server.mutex.
func (srv *Server) queueSubscription(c *connection) {
	if c.subscriber != nil || c.awaitsSubscription {
		return
	}
	c.awaitsSubscription, srv.subscriptionQueue = true, append(srv.subscriptionQueue, c)
	if len(srv.subscriptionQueue) == 1 {
		go srv.subscribeQueued()
	}
}

// subscribeQueued empties the queue. It makes many subscriptions per acquisition of the lock,
// because in a failover the wait for the lock is longer than a subscription. See journal/handover.md.
func (srv *Server) subscribeQueued() {
	for isEmpty := false; !isEmpty; {
		srv.subscriptionMutex.Lock()
		srv.mutex.Lock()
		batch := srv.subscriptionQueue[:min(len(srv.subscriptionQueue), subscriptionsPerCore*runtime.GOMAXPROCS(0))]
		srv.subscribeBatch(batch)
		clear(batch)
		srv.subscriptionQueue = srv.subscriptionQueue[len(batch):]
		isEmpty = len(srv.subscriptionQueue) == 0
		srv.mutex.Unlock()
		srv.subscriptionMutex.Unlock()
	}
}

// subscribeBatch gives a subscriber to each connection that has an open or granted Hello and none yet.
// The caller holds subscriptionMutex and mutex.
func (srv *Server) subscribeBatch(batch []*connection) {
	var connections []*connection
	var subscriptions []view.Subscription
	for _, c := range batch {
		c.awaitsSubscription = false
		if (c.state == stateAcquiring || c.state == stateSnapshot) && c.subscriber == nil {
			connections = append(connections, c)
			subscriptions = append(subscriptions, view.Subscription{Hypervisor: c.hypervisor, Inventory: c.inventory, Notify: c.recordChange})
		}
	}
	if len(subscriptions) == 0 {
		return
	}
	srv.store.SubscribeAll(subscriptions)
	for index, c := range connections {
		c.subscriber = subscriptions[index].Subscriber
		if c.awaitsSnapshot {
			c.scheduleUrgently()
		}
		if c.inventory.HasMissedPatch() {
			srv.recordSnapshotFallback(c, "the history lacks a change of a version that it should cover")
		}
	}
}
