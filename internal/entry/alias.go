package entry

import "github.com/zeebo/xxh3"

// This file has the entry of a port whose tenant does not choose its MAC in the network, which exists from feature version 4.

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
