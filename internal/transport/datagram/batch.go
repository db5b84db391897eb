package datagram

// Packet is one datagram to send.
type Packet struct {
	Data   []byte
	Route  *Route
	Stream *Sender
}

// Cause is the reason for bytes that are not a message's first copy.
type Cause uint8

// The causes. The first two add bytes to a message's datagram, and the others are datagrams of their own.
const (
	CauseHeader Cause = iota
	CauseRedundancy
	CauseTailLossProbe
	CauseRetransmission
	CausePathProbe
	CauseCount
)

// Batch collects the datagrams for one system call. The zero value is empty.
type Batch struct {
	Packets []Packet
	ByCause [CauseCount]struct{ Messages, Bytes int }
	// FallbackCount counts the streams that have moved to their connection.
	FallbackCount int
	buffer        []byte
}

func (b *Batch) addMessage(cause Cause, size uint64) {
	b.ByCause[cause].Messages++
	b.ByCause[cause].Bytes += int(size)
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	clear(b.Packets)
	*b = Batch{Packets: b.Packets[:0], buffer: b.buffer[:0]}
}
