// Package link relays connections through simulated network links that can be
// delayed or blocked.
package link

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// Link is one direction of a network path. The zero value forwards at once.
// Conditions add up, so that overlapping faults can be undone in any order.
type Link struct {
	mutex      sync.Mutex
	blockCount int
	delay      time.Duration
	changed    chan struct{} // Closed on the next change of conditions; nil without waiters.
}

// Block holds all traffic, connection closes included, until undo is called.
// As with TCP across a healed partition, the held bytes are then delivered.
func (l *Link) Block() (undo func()) {
	l.addConditions(1, 0)
	return func() { l.addConditions(-1, 0) }
}

// AddDelay delays all traffic by delay until undo is called.
func (l *Link) AddDelay(delay time.Duration) (undo func()) {
	l.addConditions(0, delay)
	return func() { l.addConditions(0, -delay) }
}

func (l *Link) addConditions(blockCount int, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blockCount += blockCount
	l.delay += delay
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// IsBlocked reports whether the link holds all traffic.
func (l *Link) IsBlocked() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.blockCount > 0
}

// WaitForDelivery returns when traffic that entered the link at sentAt may
// leave it, or with ctx's error.
func (l *Link) WaitForDelivery(ctx context.Context, sentAt time.Time) error {
	for {
		l.mutex.Lock()
		blocked, remaining := l.blockCount > 0, l.delay-time.Since(sentAt)
		if !blocked && remaining <= 0 {
			l.mutex.Unlock()
			return nil
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mutex.Unlock()

		var due <-chan time.Time
		if !blocked {
			due = time.After(remaining)
		}
		select {
		case <-changed:
		case <-due:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Path is a pair of links between a dialing side and a listening side.
type Path struct {
	Forward, Backward *Link
	// QueueLength is the number of reads in flight in each direction before
	// the sender sees backpressure.
	QueueLength int
	// Sleep, if set, waits for a delay of up to maxSleepDelay. The runtime's timers would add up to 1 ms.
	Sleep func(time.Duration)
	// Connect, if set, replaces the default dialer of Serve.
	Connect func(ctx context.Context, address string) (net.Conn, error)
}

// maxSleepDelay bounds the time for which a relay ignores its context and a change of the delay.
const maxSleepDelay = 50 * time.Millisecond

func (l *Link) getDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.delay
}

// Relay copies between the two connections until either ends or ctx does, and closes both.
func (p Path) Relay(ctx context.Context, dialer, listener net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	var directions sync.WaitGroup
	directions.Go(func() { p.copyDirection(ctx, p.Forward, listener, dialer); cancel() })
	directions.Go(func() { p.copyDirection(ctx, p.Backward, dialer, listener); cancel() })
	<-ctx.Done()
	dialer.Close()
	listener.Close()
	directions.Wait()
}

// segment is one read. Empty data stands for the end of the stream.
type segment struct {
	data   []byte
	sentAt time.Time
}

// copyDirection returns when the end of source has crossed the link.
func (p Path) copyDirection(ctx context.Context, link *Link, destination, source net.Conn) {
	queue := make(chan segment, p.QueueLength)
	go func() {
		buffer := make([]byte, 32<<10)
		for {
			byteCount, err := source.Read(buffer)
			if byteCount == 0 && err == nil {
				continue
			}
			select {
			case queue <- segment{slices.Clone(buffer[:byteCount]), time.Now()}:
			case <-ctx.Done():
				return
			}
			if byteCount == 0 {
				return
			}
		}
	}()
	for {
		select {
		case next := <-queue:
			if delay := link.getDelay(); p.Sleep != nil && delay <= maxSleepDelay {
				p.Sleep(delay - time.Since(next.sentAt))
			}
			if link.WaitForDelivery(ctx, next.sentAt) != nil || len(next.data) == 0 {
				return
			}
			// A failed write means that destination is closed. The sender must
			// learn that through the opposite link, under that link's conditions.
			_, _ = destination.Write(next.data)
		case <-ctx.Done():
			return
		}
	}
}

// Serve relays each connection of listener to targetAddress until ctx ends.
func (p Path) Serve(ctx context.Context, listener net.Listener, targetAddress string) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var relays sync.WaitGroup
	defer relays.Wait()
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		relays.Go(func() {
			defer accepted.Close()
			// Across a blocked link, the dialer must not learn whether the target is up.
			if p.Forward.WaitForDelivery(ctx, time.Time{}) != nil {
				return
			}
			if target, err := p.connectTarget(ctx, targetAddress); err == nil {
				p.Relay(ctx, accepted, target)
			}
		})
	}
}

func (p Path) connectTarget(ctx context.Context, address string) (net.Conn, error) {
	if p.Connect != nil {
		return p.Connect(ctx, address)
	}
	return sockets.GetDialer(ctx).DialContext(ctx, "tcp", address)
}
