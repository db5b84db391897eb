// Package simnet is a packet network for tests in virtual time.
// Each host has one finite FIFO queue in each direction, which all of its
// connections and datagrams share. Packets are lost only to a full queue or a filter.
package simnet

import (
	"container/heap"
	"maps"
	"net/netip"
	"sync"
	"time"
)

const (
	// propagationDelay is one way, between any two hosts.
	propagationDelay = 200 * time.Microsecond
	// eventResolution lets one wake-up of the event loop serve many packets.
	eventResolution = 250 * time.Microsecond
	// The sizes of the Ethernet, IP and transport headers.
	tcpHeaderSize, udpHeaderSize = 66, 42
	// minQueueSize keeps the queue of a very slow link above one initial congestion window.
	minQueueSize = 32 << 10
)

// Filter reports whether a packet of size bytes is dropped. It must not call the Network.
type Filter func(source, destination *Host, size int) bool

// Network connects hosts. One mutex guards it and everything on it.
type Network struct {
	mutex     sync.Mutex
	startedAt time.Time
	events    eventHeap
	// timer runs the events at timerDeadline, which is 0 if it is not set.
	timer         *time.Timer
	timerDeadline time.Duration
	eventCount    uint64
	isClosed      bool
	hosts         map[netip.Addr]*Host
	filters       map[*Filter]bool
}

// New returns a network without hosts.
func New() *Network {
	n := &Network{startedAt: time.Now(), hosts: map[netip.Addr]*Host{}, filters: map[*Filter]bool{}}
	n.timer = time.AfterFunc(0, n.runEvents)
	return n
}

// Close stops all delivery. Kill the processes first.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	n.timer.Stop()
}

// AddFilter applies filter to every packet that leaves a host, until remove is called.
func (n *Network) AddFilter(filter Filter) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filters[&filter] = true
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.filters, &filter)
	}
}

func (n *Network) getTime() time.Duration { return time.Since(n.startedAt) }

type event struct {
	at time.Duration
	// sequence keeps events of one instant in order.
	sequence uint64
	run      func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// schedule calls run, with the mutex held, within eventResolution after at.
func (n *Network) schedule(at time.Duration, run func()) {
	n.eventCount++
	heap.Push(&n.events, &event{at, n.eventCount, run})
	n.armTimer()
}

func (n *Network) armTimer() {
	if len(n.events) == 0 || n.isClosed {
		return
	}
	deadline := (n.events[0].at + eventResolution).Truncate(eventResolution)
	if n.timerDeadline == 0 || deadline < n.timerDeadline {
		n.timerDeadline = deadline
		n.timer.Reset(deadline - n.getTime())
	}
}

func (n *Network) runEvents() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for now := n.getTime(); len(n.events) > 0 && n.events[0].at <= now && !n.isClosed; {
		heap.Pop(&n.events).(*event).run()
	}
	n.timerDeadline = 0
	n.armTimer()
}

// alarm is a timer whose deadline moves often. It keeps at most one useful event in the heap.
type alarm struct {
	network *Network
	run     func()
	// deadline is 0 if the alarm is off, and eventAt is 0 if no event is scheduled.
	deadline, eventAt time.Duration
}

func (a *alarm) set(deadline time.Duration) {
	a.deadline = deadline
	if deadline == 0 || a.eventAt != 0 && a.eventAt <= deadline {
		return
	}
	a.eventAt = deadline
	a.network.schedule(deadline, func() {
		if a.eventAt != deadline {
			return
		}
		a.eventAt = 0
		if a.deadline == 0 || a.deadline > a.network.getTime() {
			a.set(a.deadline)
			return
		}
		a.deadline = 0
		a.run()
	})
}

// LinkCounts are the cumulative counters of one direction of a host's link.
type LinkCounts struct{ Bytes, Packets, DroppedPackets int64 }

// link is a FIFO queue in front of a transmitter.
type link struct {
	// bytesPerSecond is 0 for an unlimited link.
	bytesPerSecond float64
	queueSize      float64
	// minPacketSize is the size that a smaller packet counts as, for the rate and the queue.
	minPacketSize int
	// busyUntil is when the last queued packet has been transmitted, and stalledUntil when a stall ends.
	busyUntil, stalledUntil time.Duration
	counts                  LinkCounts
}

// enqueue returns when a packet that arrives at now has been transmitted, or false if the queue is full.
func (l *link) enqueue(now time.Duration, size int) (time.Duration, bool) {
	start := max(now, l.stalledUntil, l.busyUntil)
	queuedBytes := (start - max(now, l.stalledUntil)).Seconds() * l.bytesPerSecond
	if queuedBytes > l.queueSize {
		l.counts.DroppedPackets++
		return 0, false
	}
	l.counts.Bytes, l.counts.Packets, l.busyUntil = l.counts.Bytes+int64(size), l.counts.Packets+1, start
	if l.bytesPerSecond > 0 {
		l.busyUntil += time.Duration(float64(max(size, l.minPacketSize)) / l.bytesPerSecond * float64(time.Second))
	}
	return l.busyUntil, true
}

// Host is one IP address and its link.
type Host struct {
	Address netip.Addr

	network         *Network
	egress, ingress link
	listeners       map[uint16]*listener
	datagramSockets map[uint16]*DatagramSocket
	sentBytes       map[Service]int64
	lastPort        uint16
}

// AddHost returns a host with an unlimited link.
func (n *Network) AddHost() *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number := len(n.hosts) + 1
	return n.addHost(netip.AddrFrom4([4]byte{198, 18, byte(number >> 8), byte(number)}))
}

// AddLoopbackHost is AddHost with the address 127.0.0.1.
func (n *Network) AddLoopbackHost() *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.addHost(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
}

func (n *Network) addHost(address netip.Addr) *Host {
	h := &Host{
		Address: address, network: n, listeners: map[uint16]*listener{}, datagramSockets: map[uint16]*DatagramSocket{}, sentBytes: map[Service]int64{},
	}
	n.hosts[h.Address] = h
	return h
}

// SetLink limits each direction to bytesPerSecond, behind a queue that holds queueDuration of traffic.
func (h *Host) SetLink(bytesPerSecond float64, queueDuration time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, l := range []*link{&h.egress, &h.ingress} {
		l.bytesPerSecond, l.queueSize = bytesPerSecond, max(minQueueSize, bytesPerSecond*queueDuration.Seconds())
	}
}

// SetPacketRate limits what the host sends to packetsPerSecond of any size, behind a queue that holds queueDuration of traffic.
func (h *Host) SetPacketRate(packetsPerSecond float64, queueDuration time.Duration) {
	const maxPacketSize = 1514
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	l := &h.egress
	l.bytesPerSecond, l.minPacketSize = packetsPerSecond*maxPacketSize, maxPacketSize
	l.queueSize = max(minQueueSize, l.bytesPerSecond*queueDuration.Seconds())
}

// Stall holds the host's new packets in its queues for duration.
func (h *Host) Stall(duration time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, l := range []*link{&h.egress, &h.ingress} {
		l.stalledUntil = max(l.stalledUntil, h.network.getTime()+duration)
	}
}

// GetCounts returns the counters of the host's link.
func (h *Host) GetCounts() (egress, ingress LinkCounts) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.egress.counts, h.ingress.counts
}

// Service is the protocol and the lower port of a packet.
type Service struct {
	IsUDP bool
	Port  uint16
}

// GetSentBytes returns the bytes that the host has offered to its link, dropped ones included.
func (h *Host) GetSentBytes() map[Service]int64 {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return maps.Clone(h.sentBytes)
}

// allocatePort returns an ephemeral port that no listener or datagram socket has.
func (h *Host) allocatePort() uint16 {
	const firstEphemeralPort = 32768
	for {
		h.lastPort = max(h.lastPort+1, firstEphemeralPort)
		if h.listeners[h.lastPort] == nil && h.datagramSockets[h.lastPort] == nil {
			return h.lastPort
		}
	}
}

// sendPacket calls deliver when the packet has arrived, unless it is lost.
func (h *Host) sendPacket(destination *Host, size int, deliver func()) {
	n := h.network
	sentAt, isQueued := h.egress.enqueue(n.getTime(), size)
	if !isQueued || destination == nil {
		return
	}
	for filter := range n.filters {
		if (*filter)(h, destination, size) {
			return
		}
	}
	n.schedule(sentAt+propagationDelay, func() {
		if receivedAt, isQueued := destination.ingress.enqueue(n.getTime(), size); isQueued {
			n.schedule(receivedAt, deliver)
		}
	})
}
