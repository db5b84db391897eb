package entry

import "github.com/zeebo/xxh3"

// This file has the entries of a port whose tenant does not choose its MAC or its link-local address in the network. The first exists from feature version 4.

// The first two bytes of an alias.
const (
	addressAliasPrefix MAC = 0x0e49 << 32
	nameAliasPrefix    MAC = 0x0e4a << 32
	aliasSuffixMask        = 1<<40 - 1
)

// ComputeAlias returns the MAC that stands for a port in another tenant's provider network. Every release must compute the same value.
func ComputeAlias(portID string, ips []IP) MAC {
	if len(ips) == 0 {
		return nameAliasPrefix | MAC(uint32(xxh3.HashString(portID)))
	}
	return addressAliasPrefix | MAC(ips[0])
}

// PortAlias says that the guest of a local port has InterfaceMAC, while the network knows the port by Alias, a result of ComputeAlias.
type PortAlias struct {
	Slot                uint16
	Alias, InterfaceMAC MAC
}

// Encode returns the entry.
func (a PortAlias) Encode() Entry {
	return newPortEntry(KindPortAlias, a.Slot, uint64(a.Alias&aliasSuffixMask), uint64(a.InterfaceMAC))
}

// PortAlias decodes an entry of KindPortAlias.
func (e Entry) PortAlias() PortAlias {
	return PortAlias{e.getSlot(), addressAliasPrefix&^aliasSuffixMask | MAC(e.Key&aliasSuffixMask), MAC(e.Value)}
}

// AgentMAC is the source of the frames that the agent sends in its own name.
const AgentMAC MAC = 0x0248_4600_0043

// ComputeLinkLocalAlias returns a link-local address that follows from m, and is the EUI-64 address of no MAC: it has ff:fd instead of ff:fe.
func (m MAC) ComputeLinkLocalAlias() IPv6 {
	alias := m.ComputeLinkLocal()
	alias.Low -= 1 << 24
	return alias
}

// LinkLocalAlias, from feature version 6, says that the network knows the link-local address of a local port's InterfaceMAC as Alias.
type LinkLocalAlias struct {
	Slot         uint16
	Alias        IPv6
	InterfaceMAC MAC
}

// Encode returns the entry.
func (a LinkLocalAlias) Encode() Entry {
	return newWideEntry(KindLinkLocalAlias, uint64(a.Slot), a.Alias, uint64(a.InterfaceMAC), IPv6{})
}

// LinkLocalAlias decodes an entry of KindLinkLocalAlias.
func (e Entry) LinkLocalAlias() LinkLocalAlias {
	return LinkLocalAlias{uint16(e.Key), e.wide.Value().key, MAC(e.Value)}
}
