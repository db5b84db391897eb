package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/platform/fastexit"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	maxQueuedMessages = 16384
	maxQueuedBytes    = 2 * schema.MaxCommandSize

	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
)

// sender owns one outgoing stream and redials it.
type sender struct {
	transport *Transport
	key       streamKey
	// wakeUp signals queued messages, or a reason to redial at once.
	wakeUp chan struct{}
	// acceptsCompression is from the hello of the peer's reverse stream, while that lasts.
	acceptsCompression atomic.Bool

	mutex       sync.Mutex
	isConnected bool
	queue       []schema.Message
	queuedBytes int
	counter     segmentCounter
}

// Send queues message without blocking. It returns false if the message was
// dropped, because there is no connection or its queue is full.
func (t *Transport) Send(name string, message schema.Message) bool {
	t.mutex.Lock()
	s := t.getSender(streamKey{name, chooseLane(message)})
	t.mutex.Unlock()
	return s != nil && s.enqueue(message)
}

// IsConnected reports whether messages can flow to and from the member called name.
func (t *Transport) IsConnected(name string) bool {
	key := streamKey{name, controlLane}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.senders[key]
	if s == nil || t.inboundStreams[key] == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isConnected
}

// getSender starts the sender if necessary. It returns nil if there is no address.
// The mutex must be held.
func (t *Transport) getSender(key streamKey) *sender {
	s := t.senders[key]
	if s == nil && t.ctx.Err() == nil && t.findAddress(key.name) != "" {
		s = &sender{transport: t, key: key, wakeUp: make(chan struct{}, 1)}
		t.senders[key] = s
		t.goroutines.Go(s.run)
	}
	return s
}

func (s *sender) enqueue(message schema.Message) bool {
	size := message.GetPayloadSize()
	s.mutex.Lock()
	isAccepted := s.isConnected && len(s.queue) < maxQueuedMessages && s.queuedBytes+size <= maxQueuedBytes
	if isAccepted {
		s.queue, s.queuedBytes = append(s.queue, message), s.queuedBytes+size
	}
	s.mutex.Unlock()
	if isAccepted {
		wait.Signal(s.wakeUp)
	}
	return isAccepted
}

// swapQueue returns the queued messages and reuses spare for the next ones.
func (s *sender) swapQueue(spare []schema.Message, isConnected bool) []schema.Message {
	clear(spare)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queue
	s.queue, s.queuedBytes, s.isConnected = spare[:0], 0, isConnected
	return queue
}

// findAddressOrStop returns the address to dial. Without one, it unregisters the sender.
func (s *sender) findAddressOrStop() string {
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.findAddress(s.key.name)
	if address == "" {
		delete(t.senders, s.key)
	}
	return address
}

func (s *sender) run() {
	t := s.transport
	delay := minRedialDelay
	lastError := ""
	for address := s.findAddressOrStop(); address != ""; address = s.findAddressOrStop() {
		conn, err := t.dial(s.key.name, address)
		if err == nil {
			connectedAt := time.Now()
			err = s.stream(conn)
			if s.key.lane != paddedLane {
				t.Handler.ReportSendFailure(s.key.name)
			}
			if time.Since(connectedAt) > maxRedialDelay {
				delay, lastError = minRedialDelay, ""
			}
		} else if err.Error() != lastError && s.key.lane == controlLane && t.ctx.Err() == nil && delay == maxRedialDelay {
			t.Logger.Warn("cannot connect to peer", "peer", s.key.name, "address", address, "error", err)
			lastError = err.Error()
		}
		t.Logger.Debug("stream to peer ended", "peer", s.key.name, "error", err)
		select {
		case <-t.ctx.Done():
			return
		case <-s.wakeUp:
		case <-time.After(delay):
		}
		delay = min(2*delay, maxRedialDelay)
	}
}

// stream writes queued messages until the connection fails.
func (s *sender) stream(conn connection) error {
	t := s.transport
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	defer conn.Close()
	// The peer sends nothing, so the read returns when the connection ends.
	t.goroutines.Go(func() {
		_, err := conn.Read(make([]byte, 1))
		cancel(errors.Join(errors.New("peer closed the connection"), err))
	})
	repair := lossrepair.Find(conn)
	prioritizeLane(repair.GetSocket(), s.key.lane)
	// The acknowledgement of a padded probe is delayed, so its timeout stays. With a low timeout the mirror gains nothing.
	needsMirror := s.key.lane != paddedLane && !repair.LowerRetransmissionTimeout()
	// The end of this stream reports a crash, and must not wait for thousands of agents' sockets.
	if socket := repair.GetSocket(); socket != nil {
		defer fastexit.CloseFirst(socket)()
	}
	segmentPadding := s.watchSocket(conn)
	messages := s.swapQueue(nil, true)
	defer s.swapQueue(nil, false)

	writer := &streamWriter{conn: conn, repair: repair, lane: s.key.lane, detectsStalls: needsMirror}
	var hello *schema.Hello
	var copies mirror
	for {
		if hello == nil || hello.ClusterId != t.getClusterID() {
			message := t.buildHello(schema.Purpose_PURPOSE_STREAM, s.key.lane)
			hello = message.Control.GetHello()
			if err := writer.writeMessages(message); err != nil {
				return err
			}
		}
		for _, message := range messages {
			if probe := message.Control.GetPaddedProbe(); probe != nil {
				probe.Padding = segmentPadding
			}
		}
		writer.compresses = s.acceptsCompression.Load()
		if err := writer.writeMessages(messages...); err != nil {
			return err
		}
		if needsMirror {
			copies.recordWrite(time.Now(), messages, writer.isStalled, s.sendCopy)
		}
		var retry <-chan time.Time
		if len(writer.buffer) > 0 {
			retry = time.After(stallPollInterval)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.wakeUp:
		case <-retry:
		}
		messages = s.swapQueue(messages, true)
	}
}
