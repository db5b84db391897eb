package entry

// NetworkTag names the cluster incarnation that created a network, and any change of its tenant since. It is 0
// for the first incarnation and tenant. Two switches can use one VNI for different networks or tenants,
// so between hypervisors the tag is part of each frame's destination MAC.
type NetworkTag uint32

// ApplyTo returns the destination of a tunneled frame for mac, for a nonzero t.
// It has the multicast bit, so it equals no MAC of a network without a tag.
func (t NetworkTag) ApplyTo(mac MAC) MAC {
	const multicastBit = 1 << 40
	return mac ^ multicastBit ^ MAC(t)
}
