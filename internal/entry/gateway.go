package entry

// This file has the entries of a router's gateway, which exist from feature version 5.

// Gateway, in PartitionRouter, sends the packets without a route to the hypervisor that holds IP in the provider network Network.
type Gateway struct {
	Network uint32
	IP      IP
	// The MTUs are 0 if no packet of that direction can be too long.
	OutboundMTU, InboundMTU uint16
	// ChecksReplies is set, from feature version 6, with source NAT: its packets open no connection at a port.
	ChecksReplies bool
}

// Encode returns the entry.
func (g Gateway) Encode() Entry {
	return newEscapedEntry(KindGateway, encodeBool(g.ChecksReplies)<<24|uint64(g.Network), uint64(g.OutboundMTU)<<48|uint64(g.InboundMTU)<<32|uint64(g.IP))
}

// Gateway decodes an entry of KindGateway.
func (e Entry) Gateway() Gateway {
	return Gateway{uint32(e.Key) & MaxNetwork, IP(e.Value), uint16(e.Value >> 48), uint16(e.Value >> 32), e.Key>>24&1 == 1}
}

// GatewayCandidate, in PartitionRouter, is the element at Index of the hypervisors that may hold the gateway.
// With IsFormer it is one that has left that list, and may still hold it or have its connections.
type GatewayCandidate struct {
	Index    uint8
	IsFormer bool
	TunnelIP IP
}

// Encode returns the entry.
func (c GatewayCandidate) Encode() Entry {
	return newEscapedEntry(KindGatewayCandidate, encodeBool(c.IsFormer)<<8|uint64(c.Index), uint64(c.TunnelIP))
}

// GatewayCandidate decodes an entry of KindGatewayCandidate.
func (e Entry) GatewayCandidate() GatewayCandidate {
	return GatewayCandidate{uint8(e.Key), e.Key>>8&1 == 1, IP(e.Value)}
}

// GatewayRoute, in PartitionRouter, is a static Route whose next hop is in the gateway's network.
type GatewayRoute struct {
	Destination Prefix
	Network     uint32
	NextHop     IP
}

// Encode returns the entry.
func (r GatewayRoute) Encode() Entry {
	return newEscapedEntry(KindGatewayRoute, r.Destination.encode(), uint64(r.Network)<<32|uint64(r.NextHop))
}

// GatewayRoute decodes an entry of KindGatewayRoute.
func (e Entry) GatewayRoute() GatewayRoute {
	return GatewayRoute{decodePrefix(e.Key), uint32(e.Value >> 32), IP(e.Value)}
}

// LocalGateway, in PartitionLocalPorts, lets the hypervisor hold the gateway of Router. Slot is its conntrack zone.
type LocalGateway struct {
	Slot            uint16
	Router, Network uint32
	IP              IP
	IsSNATDisabled  bool
	// IsSoleCandidate lets the switch answer ARP, because no other hypervisor can take the address over.
	IsSoleCandidate bool
	// IsTrusted lets a packet leave untranslated from any source.
	IsTrusted bool
}

// Encode returns the entry.
func (g LocalGateway) Encode() Entry {
	return newEscapedEntry(KindLocalGateway, uint64(g.Router)<<16|uint64(g.Slot),
		encodeBool(g.IsTrusted)<<58|encodeBool(g.IsSoleCandidate)<<57|encodeBool(g.IsSNATDisabled)<<56|uint64(g.Network)<<32|uint64(g.IP))
}

// LocalGateway decodes an entry of KindLocalGateway.
func (e Entry) LocalGateway() LocalGateway {
	return LocalGateway{uint16(e.Key), uint32(e.Key>>16) & MaxNetwork, uint32(e.Value>>32) & MaxNetwork, IP(e.Value), e.Value>>56&1 == 1, e.Value>>57&1 == 1, e.Value>>58&1 == 1}
}

// GatewayZone, in PartitionLocalPorts, has what only the agent needs of the LocalGateway in Slot.
type GatewayZone struct {
	Slot   uint16
	Tenant uint32
	// Generation is the low 40 bits of the version that has last changed the candidates.
	Generation uint64
}

// Encode returns the entry.
func (z GatewayZone) Encode() Entry {
	return newEscapedEntry(KindGatewayZone, uint64(z.Slot), z.Generation<<24|uint64(z.Tenant))
}

// GatewayZone decodes an entry of KindGatewayZone.
func (e Entry) GatewayZone() GatewayZone {
	return GatewayZone{uint16(e.Key), uint32(e.Value) & MaxNetwork, e.Value >> 24}
}
