package entry

// This file has the entries of PartitionServices, which exists from feature version 3.

// DHCPServer says that the agent answers the DHCP requests of the network's ports.
type DHCPServer struct {
	LeaseSeconds uint32
	// MTU is 0 if it is not offered.
	MTU uint16
}

// Encode returns the entry.
func (s DHCPServer) Encode() Entry {
	return newExtendedEntry(KindDHCPServer, 0, uint64(s.MTU)<<32|uint64(s.LeaseSeconds))
}

// DHCPServer decodes an entry of KindDHCPServer.
func (e Entry) DHCPServer() DHCPServer { return DHCPServer{uint32(e.Value), uint16(e.Value >> 32)} }

// DNSServer is the element at Index of the list that DHCP offers.
type DNSServer struct {
	Index uint8
	IP    IP
}

// Encode returns the entry.
func (s DNSServer) Encode() Entry {
	return newExtendedEntry(KindDNSServer, uint64(s.Index), uint64(s.IP))
}

// DNSServer decodes an entry of KindDNSServer.
func (e Entry) DNSServer() DNSServer { return DNSServer{uint8(e.Key), IP(e.Value)} }

// GuestRoute is a route of a machine in the network. Those with NextHop 0 are the network's CIDRs.
type GuestRoute struct {
	Destination Prefix
	NextHop     IP
	// IsProvider says that floating IPs use the route as well.
	IsProvider bool
	// IsLink is set, from feature version 5, for a CIDR of a provider network.
	IsLink bool
}

// Encode returns the entry.
func (r GuestRoute) Encode() Entry {
	return newExtendedEntry(KindGuestRoute, encodeBool(r.NextHop == 0)<<38|r.Destination.encode(), encodeBool(r.IsLink)<<33|encodeBool(r.IsProvider)<<32|uint64(r.NextHop))
}

// GuestRoute decodes an entry of KindGuestRoute.
func (e Entry) GuestRoute() GuestRoute {
	return GuestRoute{decodePrefix(e.Key), IP(e.Value), e.Value>>32&1 == 1, e.Value>>33 == 1}
}

// OnLinkNextHop, as the NextHop of a GuestRoute, says that a guest resolves the destination itself. Floating IPs do not use such a route.
const OnLinkNextHop IP = 1<<32 - 1
