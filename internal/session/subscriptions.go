package session

import "time"

// maxSubscribeDuration is the time after which subscribeQueued releases the server's lock.
const maxSubscribeDuration = 3 * time.Millisecond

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
		for start := time.Now(); !isEmpty && time.Since(start) < maxSubscribeDuration; isEmpty = len(srv.subscriptionQueue) == 0 {
			next := srv.subscriptionQueue[0]
			srv.subscriptionQueue[0] = queuedSubscription{}
			srv.subscriptionQueue = srv.subscriptionQueue[1:]
			srv.subscribeLocked(next.connection)
			close(next.done)
		}
		srv.mutex.Unlock()
		srv.subscriptionMutex.Unlock()
	}
}
