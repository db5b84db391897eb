package session

import (
	"runtime"
	"time"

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
	srv.startServingSubscriptions()
}

// releaseSubscriber unsubscribes c in the background. The caller holds Server.mutex.
func (c *connection) releaseSubscriber() {
	c.server.unsubscribe(c.subscriber)
	c.subscriber = nil
}

// unsubscribe removes subscriber, unless it is nil, in the background. The caller holds Server.mutex.
func (srv *Server) unsubscribe(subscriber *view.Subscriber) {
	if subscriber != nil {
		srv.releasedSubscribers = append(srv.releasedSubscribers, subscriber)
		srv.startServingSubscriptions()
	}
}

func (srv *Server) startServingSubscriptions() {
	if !srv.servesSubscriptions {
		srv.servesSubscriptions = true
		go func() {
			for srv.serveSubscriptions() {
			}
		}()
	}
}

// serveSubscriptions takes a batch from each queue, and reports whether more is left. It does many per acquisition of the lock,
// because in a failover the wait for the lock is longer than a subscription. See journal/handover.md.
func (srv *Server) serveSubscriptions() bool {
	srv.subscriptionMutex.Lock()
	defer srv.subscriptionMutex.Unlock()
	deadline := srv.mutex.LockForBatch()
	defer srv.mutex.Unlock()
	batch := srv.subscriptionQueue[:min(len(srv.subscriptionQueue), subscriptionsPerCore*runtime.GOMAXPROCS(0))]
	srv.subscribeBatch(batch)
	clear(batch)
	srv.subscriptionQueue = srv.subscriptionQueue[len(batch):]
	// A site's sessions end together, and the agents that wait for a subscription do not wait for those.
	for isFirst := true; len(srv.releasedSubscribers) > 0 && (isFirst || len(batch) == 0 && time.Now().Before(deadline)); isFirst = false {
		srv.store.Unsubscribe(srv.releasedSubscribers[0])
		srv.releasedSubscribers[0], srv.releasedSubscribers = nil, srv.releasedSubscribers[1:]
	}
	srv.servesSubscriptions = len(srv.subscriptionQueue)+len(srv.releasedSubscribers) > 0
	return srv.servesSubscriptions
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
