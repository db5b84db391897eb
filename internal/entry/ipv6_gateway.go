package entry

// IPv6Gateway, in PartitionRouter, lets a Gateway route IPv6. Its IP names the gateway's MAC.
type IPv6Gateway struct {
	Network uint32
	IP      IP
}

// Encode returns the entry.
func (g IPv6Gateway) Encode() Entry {
	return newWideEntry(KindIPv6Gateway, 0, IPv6{}, uint64(g.Network)<<32|uint64(g.IP), IPv6{})
}

// IPv6Gateway decodes an entry of KindIPv6Gateway.
func (e Entry) IPv6Gateway() IPv6Gateway { return IPv6Gateway{uint32(e.Value >> 32), IP(e.Value)} }

// IPv6LocalGateway, in PartitionLocalPorts, gives a LocalGateway the address IPv6. It translates no IPv6 packet.
type IPv6LocalGateway struct {
	// LocalGateway has no IsSNATDisabled.
	LocalGateway
	IPv6 IPv6
	// TunnelIP is the hypervisor's.
	TunnelIP IP
}

// Encode returns the entry.
func (g IPv6LocalGateway) Encode() Entry {
	encoded := g.LocalGateway.Encode()
	return newWideEntry(KindIPv6LocalGateway, encoded.Key&(1<<escapedKindShift-1), g.IPv6, encoded.Value, IPv6{Low: uint64(g.TunnelIP)})
}

// IPv6LocalGateway decodes an entry of KindIPv6LocalGateway.
func (e Entry) IPv6LocalGateway() IPv6LocalGateway {
	wide := e.wide.Value()
	return IPv6LocalGateway{e.LocalGateway(), wide.key, IP(wide.value.Low)}
}
