package entry

import "github.com/zeebo/xxh3"

// This file has the entries that views contain from feature version 2 on. A
// view's entries alone determine its flows, so an agent needs no feature version.

// TunnelPeersPartition is the only partition of PartitionTunnelPeers.
const TunnelPeersPartition = PartitionID(1<<4 | PartitionTunnelPeers)

// Owner identifies the port that has an IP, in conntrack entries. 0 means no port.
type Owner uint16

// MaxOwner leaves the highest value for entries that belong to no owner any more.
const MaxOwner = 1<<16 - 2

// ComputeOwner returns a hash, from 1 to MaxOwner, of what a port cannot change
// without losing its connections. Every release must compute the same value.
func ComputeOwner(portID string, portNumber, network, tenant uint32) Owner {
	hash := xxh3.HashStringSeed(portID, uint64(network)<<32|uint64(tenant))
	return Owner(1 + (hash%MaxOwner+uint64(portNumber))%MaxOwner)
}

// Host describes the view's own hypervisor. Its flows replace the static flows
// that only feature version 1 has.
type Host struct {
	TunnelIP IP
	// HasServices adds the static flows of feature version 3.
	HasServices bool
	// HasVersion4Flows adds those of feature version 4.
	HasVersion4Flows bool
}

// Encode returns the entry.
func (h Host) Encode() Entry {
	return newExtendedEntry(KindHost, 0, encodeBool(h.HasVersion4Flows)<<33|encodeBool(h.HasServices)<<32|uint64(h.TunnelIP))
}

// Host decodes an entry of KindHost.
func (e Entry) Host() Host { return Host{IP(e.Value), e.Value>>32&1 == 1, e.Value>>33 == 1} }

// TunnelPeers is a maximal prefix in which every address is the tunnel IP of a registered hypervisor.
type TunnelPeers struct {
	Prefix Prefix
}

// Encode returns the entry.
func (p TunnelPeers) Encode() Entry { return newExtendedEntry(KindTunnelPeers, p.Prefix.encode(), 0) }

// TunnelPeers decodes an entry of KindTunnelPeers.
func (e Entry) TunnelPeers() TunnelPeers { return TunnelPeers{decodePrefix(e.Key)} }

// PortZone says that the conntrack zone with the number Slot is in use.
type PortZone struct {
	Slot uint16
	// HasMeter is set from feature version 3: the meter with the same number limits the port's packets to the agent.
	HasMeter bool
	// IsForeign is set, from feature version 4, for a port in another tenant's network.
	IsForeign bool
	// IsInProvider is set, from feature version 4, for a port in a provider network.
	IsInProvider bool
	// HasVersion4Flows is set from feature version 4: a further meter limits the port's ARP.
	HasVersion4Flows bool
	// IsUnrestricted lets a port with IsForeign receive for other IPs than its own, from feature version 5.
	IsUnrestricted bool
}

// Encode returns the entry.
func (p PortZone) Encode() Entry {
	return newExtendedEntry(KindPortZone, uint64(p.Slot), encodeBool(p.IsUnrestricted)<<4|encodeBool(p.HasVersion4Flows)<<3|encodeBool(p.IsInProvider)<<2|encodeBool(p.IsForeign)<<1|encodeBool(p.HasMeter))
}

// PortZone decodes an entry of KindPortZone.
func (e Entry) PortZone() PortZone {
	return PortZone{uint16(e.Key), e.Value&1 == 1, e.Value>>1&1 == 1, e.Value>>2&1 == 1, e.Value>>3&1 == 1, e.Value>>4 == 1}
}

// DomainNetwork says that Network is in the routing domain of the partition's router.
type DomainNetwork struct {
	Network uint32
}

// Encode returns the entry.
func (n DomainNetwork) Encode() Entry {
	return newExtendedEntry(KindDomainNetwork, uint64(n.Network), 0)
}

// DomainNetwork decodes an entry of KindDomainNetwork.
func (e Entry) DomainNetwork() DomainNetwork { return DomainNetwork{uint32(e.Key)} }

// DomainPrefix says which Network has the owners of Prefix in the routing domain of the partition's router.
type DomainPrefix struct {
	Prefix  Prefix
	Network uint32
}

// Encode returns the entry.
func (p DomainPrefix) Encode() Entry {
	return newExtendedEntry(KindDomainPrefix, p.Prefix.encode(), uint64(p.Network))
}

// DomainPrefix decodes an entry of KindDomainPrefix.
func (e Entry) DomainPrefix() DomainPrefix { return DomainPrefix{decodePrefix(e.Key), uint32(e.Value)} }
