package datagram

// Packet is one datagram to send.
type Packet struct {
	Data  []byte
	Route *Route
}

// Counts are events of senders.
type Counts struct {
	// Segments counts the messages that went to the connection.
	Segments                               uint64
	FollowUps, Retransmissions, PathProbes uint64
	Fallbacks                              uint64
}

// Batch collects the datagrams for one system call. The zero value is empty.
type Batch struct {
	Packets []Packet
	Counts  Counts
	buffer  []byte
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	clear(b.Packets)
	*b = Batch{Packets: b.Packets[:0], buffer: b.buffer[:0]}
}
