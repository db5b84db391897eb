package responder

import "time"

// maxQueuedPackets bounds a Queue. The source with the most packets loses one.
const maxQueuedPackets = 1024

// Queue orders packets so that the source whose packets have taken the least time is next. A source is a port, or one network
// of a shared meter. One with costly or many requests therefore delays only itself. A Queue is not safe for concurrent use.
type Queue struct {
	packets     map[packetSource][]Packet
	packetCount int
	usedTimes   map[packetSource]time.Duration
}

type packetSource struct {
	slot    uint16
	network uint32
}

func (p *Packet) getSource() packetSource {
	if p.hasSharedMeter() {
		return packetSource{p.getSlot(), p.getNetwork()}
	}
	return packetSource{slot: p.getSlot()}
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue {
	return &Queue{packets: map[packetSource][]Packet{}, usedTimes: map[packetSource]time.Duration{}}
}

// IsEmpty reports whether no packet is waiting.
func (q *Queue) IsEmpty() bool { return q.packetCount == 0 }

// Add appends packet to those of its source.
func (q *Queue) Add(packet Packet) {
	longest := packet.getSource()
	q.packets[longest] = append(q.packets[longest], packet)
	q.packetCount++
	if q.packetCount <= maxQueuedPackets {
		return
	}
	for source, packets := range q.packets {
		if len(packets) > len(q.packets[longest]) {
			longest = source
		}
	}
	q.takePacket(longest) // The guest repeats its request.
}

func (q *Queue) takePacket(source packetSource) (packet Packet) {
	packets := q.packets[source]
	packet, packets[0], q.packets[source] = packets[0], Packet{}, packets[1:]
	if len(packets) == 1 {
		delete(q.packets, source)
	}
	q.packetCount--
	return packet
}

// HandleNext passes the next packet to handle, and charges the time to its source. The Queue must not be empty.
func (q *Queue) HandleNext(handle func(Packet) error) error {
	next, isFirst := packetSource{}, true
	for source := range q.packets {
		if isFirst || q.usedTimes[source] < q.usedTimes[next] {
			next, isFirst = source, false
		}
	}
	start := time.Now()
	err := handle(q.takePacket(next))
	q.usedTimes[next] += time.Since(start)
	return err
}

// Tick halves the times, so that a source recovers from a flood.
func (q *Queue) Tick() {
	for source, usedTime := range q.usedTimes {
		q.usedTimes[source] = usedTime / 2
		if usedTime == 0 {
			delete(q.usedTimes, source)
		}
	}
}
