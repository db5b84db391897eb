package trace

import "github.com/nalora-cloud/holdfast/internal/flow"

type connectionKey struct {
	zone     uint16
	original Tuple
}

type connection struct {
	hasReply bool
	mark     uint64
	label    flow.Bits
}

// conntrack has the committed connections. It models neither timeouts nor TCP
// flags: any packet of an unknown TCP connection opens it.
type conntrack map[connectionKey]connection

// findConnection returns the connection that a packet with tuple belongs to.
func (c conntrack) findConnection(zone uint16, tuple Tuple, icmp ICMPKind) (key connectionKey, reply, found bool) {
	isICMP := tuple.isICMP()
	forward, backward := connectionKey{zone, tuple}, connectionKey{zone, tuple.reverse()}
	if _, found := c[forward]; found && (!isICMP || icmp != EchoReply) {
		return forward, false, true
	}
	if _, found := c[backward]; found && (!isICMP || icmp != EchoRequest) {
		return backward, true, true
	}
	return forward, false, false
}

// trackPacket returns the ct_state of packet and its connection's original tuple.
func (c conntrack) trackPacket(zone uint16, packet Packet) (state uint64, original Tuple) {
	isICMP := packet.isICMP()
	isError := isICMP && packet.ICMP == ICMPError
	tuple := packet.Tuple
	if isError {
		// An error travels against the packet that it quotes, to that packet's source.
		tuple = packet.Quoted.reverse()
		if tuple.DestinationIP != packet.DestinationIP || tuple.DestinationIPv6 != packet.DestinationIPv6 {
			return flow.StateTracked | flow.StateInvalid, Tuple{}
		}
	}
	key, reply, found := c.findConnection(zone, tuple, packet.ICMP)
	state = flow.StateTracked
	if reply {
		state |= flow.StateReply
	}
	switch {
	case !found && isICMP && packet.ICMP != EchoRequest:
		return state | flow.StateInvalid, Tuple{}
	case isError:
		state |= flow.StateRelated
	case reply || c[key].hasReply:
		c[key] = connection{true, c[key].mark, c[key].label}
		state |= flow.StateEstablished
	default:
		state |= flow.StateNew
	}
	return state, key.original
}

// commitPacket gives the connection of a valid packet mark and label. With force, a reply starts a new connection.
func (c conntrack) commitPacket(zone uint16, packet Packet, mark uint64, label flow.Bits, force bool) {
	state, original := c.trackPacket(zone, packet)
	if force && state&flow.StateReply != 0 {
		delete(c, connectionKey{zone, original})
		state, original = c.trackPacket(zone, packet)
	}
	if key := (connectionKey{zone, original}); state&flow.StateInvalid == 0 {
		c[key] = connection{c[key].hasReply, mark, label}
	}
}
