package entry

// This file has the entries of ports that may use further addresses, which exist from feature version 3.

// PortSecurity says that a local port has PortAddressPair entries. IsDisabled exempts it from security groups.
type PortSecurity struct {
	Slot       uint16
	IsDisabled bool
	// MAC is the port's, from feature version 4. A physical network sees it as the source of all of the port's frames.
	MAC MAC
}

// Encode returns the entry.
func (p PortSecurity) Encode() Entry {
	return newExtendedEntry(KindPortSecurity, uint64(p.Slot), uint64(p.MAC)<<1|encodeBool(p.IsDisabled))
}

// PortSecurity decodes an entry of KindPortSecurity.
func (e Entry) PortSecurity() PortSecurity {
	return PortSecurity{uint16(e.Key), e.Value&1 == 1, MAC(e.Value >> 1)}
}

// PortAddressPair is the element at Index of the further source addresses of a local port.
type PortAddressPair struct {
	Slot   uint16
	Index  uint8
	Prefix Prefix
	// MAC is 0 if any is admitted.
	MAC MAC
}

// Encode returns the entry.
func (p PortAddressPair) Encode() Entry {
	return newExtendedEntry(KindPortAddressPair, uint64(p.Slot)<<40|uint64(p.Index)<<32|uint64(p.Prefix.IP), uint64(p.Prefix.Length)<<48|uint64(p.MAC))
}

// PortAddressPair decodes an entry of KindPortAddressPair.
func (e Entry) PortAddressPair() PortAddressPair {
	return PortAddressPair{uint16(e.Key >> 40), uint8(e.Key >> 32), Prefix{IP(e.Key), uint8(e.Value >> 48)}, MAC(e.Value & macMask)}
}

// VirtualPrefix, in PartitionNetwork, says that the holders of the addresses of Prefix are learned from ARP.
type VirtualPrefix struct {
	Prefix Prefix
	// IsInProvider is set, from feature version 5, in a provider network.
	IsInProvider bool
	// Tenant is the network's, from feature version 6. It selects the meter of the agents' messages about the prefix.
	Tenant uint32
}

// Encode returns the entry.
func (p VirtualPrefix) Encode() Entry {
	return newExtendedEntry(KindVirtualPrefix, p.Prefix.encode(), uint64(p.Tenant)<<1|encodeBool(p.IsInProvider))
}

// VirtualPrefix decodes an entry of KindVirtualPrefix.
func (e Entry) VirtualPrefix() VirtualPrefix {
	return VirtualPrefix{decodePrefix(e.Key), e.Value&1 == 1, uint32(e.Value >> 1)}
}

// AddressCandidate, in PartitionNetwork, says that the port with MAC may hold the addresses of its VirtualPrefix at Index.
type AddressCandidate struct {
	MAC    MAC
	Index  uint8
	Prefix Prefix
	// IsInProvider is set, from feature version 4, in a provider network.
	IsInProvider bool
}

// Encode returns the entry.
func (c AddressCandidate) Encode() Entry {
	return newExtendedEntry(KindAddressCandidate, uint64(c.Index)<<48|uint64(c.MAC), encodeBool(c.IsInProvider)<<40|c.Prefix.encode())
}

// AddressCandidate decodes an entry of KindAddressCandidate.
func (e Entry) AddressCandidate() AddressCandidate {
	return AddressCandidate{MAC(e.Key & macMask), uint8(e.Key >> 48), decodePrefix(e.Value), e.Value>>40 == 1}
}
