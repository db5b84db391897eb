package session

import (
	"runtime"

	"github.com/nalora-cloud/holdfast/internal/view"
)

// subscriptionsPerCore bounds a batch, which then holds the server's lock for about a millisecond.
const subscriptionsPerCore = 6

// queuedSubscription is the subscription for one Hello. done is closed once it has been made or dropped.
type queuedSubscription struct {
	connection *connection
	done       chan struct{}
}

// queueSubscription subscribes c in the background, and sets c.subscribed. The caller holds Server.mutex.
func (srv *Server) queueSubscription(c *connection) {
	c.subscribed = make(chan struct{})
	srv.subscriptionQueue = append(srv.subscriptionQueue, queuedSubscription{c, c.subscribed})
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
		srv.subscriptionQueue = srv.subscriptionQueue[len(batch):]
		isEmpty = len(srv.subscriptionQueue) == 0
		srv.mutex.Unlock()
		srv.subscriptionMutex.Unlock()
		for _, queued := range batch {
			close(queued.done)
		}
		clear(batch)
	}
}

// subscribeBatch gives a subscriber to each connection that has an open or granted Hello and none yet.
// The caller holds subscriptionMutex and mutex.
func (srv *Server) subscribeBatch(batch []queuedSubscription) {
	var connections []*connection
	var subscriptions []view.Subscription
	for _, queued := range batch {
		// A connection whose first Hello was refused may be queued twice.
		if c := queued.connection; (c.state == stateAcquiring || c.state == stateSnapshot) && c.subscriber == nil && c.subscribed == queued.done {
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
		if c.inventory.HasMissedPatch() {
			srv.recordSnapshotFallback(c, "the history lacks a change of a version that it should cover")
		}
	}
}
