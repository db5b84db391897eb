package entry

// This file has the entries of provider networks and floating IPs, which exist from feature version 3.

// HashPhysicalNetwork returns the name under which a switch's bindings have its port
// to a physical network. It differs from that of any port, whose ID has no control character.
func HashPhysicalNetwork(name string) NameHash { return HashPortName("\x00" + name) }

// Provider, in PartitionServices, connects the network to a physical one.
type Provider struct {
	PhysicalNetwork NameHash
	// VLAN is 0 for untagged frames.
	VLAN uint16
	// HasVersion4Flows selects the flows of feature version 4.
	HasVersion4Flows bool
}

// Encode returns the entry.
func (p Provider) Encode() Entry {
	return newExtendedEntry(KindProvider, encodeBool(p.HasVersion4Flows)<<48|uint64(p.VLAN)<<32|uint64(p.PhysicalNetwork.High), p.PhysicalNetwork.Low)
}

// Provider decodes an entry of KindProvider.
func (e Entry) Provider() Provider {
	return Provider{NameHash{uint32(e.Key), e.Value}, uint16(e.Key >> 32), e.Key>>48&1 == 1}
}

// GetFloatingMAC returns the MAC of a floating IP. It is the same on every hypervisor, so a move outdates no ARP cache.
func GetFloatingMAC(ip IP) MAC { return 0x0e46<<32 | MAC(ip) }

// FloatingIP, in PartitionLocalPorts, translates between IP in a provider network and PortIP of a local port.
type FloatingIP struct {
	Network     uint32
	IP          IP
	PortNetwork uint32
	PortIP      IP
	// HasVersion4Flows adds the flows of feature version 4.
	HasVersion4Flows bool
	// IsVirtual says, from feature version 5, that PortIP is a virtual IP, which the local port need not hold.
	IsVirtual bool
}

// Encode returns the entry.
func (f FloatingIP) Encode() Entry {
	return newExtendedEntry(KindFloatingIP, uint64(f.Network)<<32|uint64(f.IP), encodeBool(f.IsVirtual)<<57|encodeBool(f.HasVersion4Flows)<<56|uint64(f.PortNetwork)<<32|uint64(f.PortIP))
}

// FloatingIP decodes an entry of KindFloatingIP.
func (e Entry) FloatingIP() FloatingIP {
	return FloatingIP{uint32(e.Key>>32) & MaxNetwork, IP(e.Key), uint32(e.Value>>32) & MaxNetwork, IP(e.Value), e.Value>>56&1 == 1, e.Value>>57&1 == 1}
}
