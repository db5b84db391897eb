package entry

// NetworkTag names the cluster incarnation that created a network. It is 0 for
// the first incarnation. Two incarnations can give one VNI to different networks,
// so between hypervisors the tag is part of each frame's destination MAC.
type NetworkTag uint32

// ApplyTo returns the destination of a tunneled frame for mac, for a nonzero t.
// It has the multicast bit, so it equals no MAC of a network without a tag.
func (t NetworkTag) ApplyTo(mac MAC) MAC {
	const multicastBit = 1 << 40
	return mac ^ multicastBit ^ MAC(t)
}
