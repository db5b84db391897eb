package session

import "time"

// maxSubscribeDuration is the time after which subscribeQueued releases the hub's lock.
const maxSubscribeDuration = 3 * time.Millisecond

// queuedSubscription is the subscription for one Hello. done is closed once it has been made or dropped.
type queuedSubscription struct {
	connection *connection
	done       chan struct{}
}

// queueSubscription subscribes c in the background, and sets c.subscribed. The caller holds Hub.mutex.
func (h *Hub) queueSubscription(c *connection) {
	c.subscribed = make(chan struct{})
	h.subscriptionQueue = append(h.subscriptionQueue, queuedSubscription{c, c.subscribed})
	if len(h.subscriptionQueue) == 1 {
		go h.subscribeQueued()
	}
}

// subscribeQueued empties the queue. It makes many subscriptions per acquisition of the lock,
// because in a failover the wait for the lock is longer than a subscription. See journal/handover.md.
func (h *Hub) subscribeQueued() {
	for isEmpty := false; !isEmpty; {
		h.subscriptionMutex.Lock()
		h.mutex.Lock()
		for start := time.Now(); !isEmpty && time.Since(start) < maxSubscribeDuration; isEmpty = len(h.subscriptionQueue) == 0 {
			next := h.subscriptionQueue[0]
			h.subscriptionQueue[0] = queuedSubscription{}
			h.subscriptionQueue = h.subscriptionQueue[1:]
			h.subscribeLocked(next.connection)
			close(next.done)
		}
		h.mutex.Unlock()
		h.subscriptionMutex.Unlock()
	}
}
