package entry

import "math/bits"

// This file has the entries of subnets and MTUs, which exist from feature version 5. In a network with subnets,
// PartitionServices has the options of each CIDR in these, and its DHCPServer has no lease time.

// encodeCompact takes 33 bits: a 1 bit after the prefix encodes its length.
func (p Prefix) encodeCompact() uint64 { return uint64(p.IP)<<1 | 1<<(32-p.Length) }

func decodeCompactPrefix(key uint64) Prefix {
	key &= 1<<33 - 1
	return Prefix{IP(key & (key - 1) >> 1), uint8(32 - bits.TrailingZeros64(key|1<<32))}
}

const (
	subnetIndexShift       = 33
	subnetRouteLengthShift = 41
	subnetProviderShift    = 47
)

// GetSubnet returns the CIDR of a SubnetDHCPServer, a SubnetDNSServer or a SubnetRoute.
func (e Entry) GetSubnet() (subnet Prefix, found bool) {
	return decodeCompactPrefix(e.Key), e.Kind() >= KindSubnetDHCPServer && e.Kind() <= KindSubnetRoute
}

// SubnetDHCPServer is the DHCPServer of the ports whose first IP is in Subnet.
type SubnetDHCPServer struct {
	Subnet Prefix
	DHCPServer
}

// Encode returns the entry.
func (s SubnetDHCPServer) Encode() Entry {
	return newEscapedEntry(KindSubnetDHCPServer, s.Subnet.encodeCompact(), s.DHCPServer.Encode().Value)
}

// SubnetDHCPServer decodes an entry of KindSubnetDHCPServer.
func (e Entry) SubnetDHCPServer() SubnetDHCPServer {
	return SubnetDHCPServer{decodeCompactPrefix(e.Key), e.DHCPServer()}
}

// SubnetDNSServer is a DNSServer of those ports.
type SubnetDNSServer struct {
	Subnet Prefix
	DNSServer
}

// Encode returns the entry.
func (s SubnetDNSServer) Encode() Entry {
	return newEscapedEntry(KindSubnetDNSServer, uint64(s.Index)<<subnetIndexShift|s.Subnet.encodeCompact(), uint64(s.IP))
}

// SubnetDNSServer decodes an entry of KindSubnetDNSServer.
func (e Entry) SubnetDNSServer() SubnetDNSServer {
	return SubnetDNSServer{decodeCompactPrefix(e.Key), DNSServer{uint8(e.Key >> subnetIndexShift), IP(e.Value)}}
}

// SubnetRoute is the element at Index of the routes with a next hop, of those ports and of the floating IPs in Subnet.
type SubnetRoute struct {
	Subnet Prefix
	Index  uint8
	GuestRoute
}

// Encode returns the entry.
func (r SubnetRoute) Encode() Entry {
	key := encodeBool(r.IsProvider)<<subnetProviderShift | uint64(r.Destination.Length)<<subnetRouteLengthShift | uint64(r.Index)<<subnetIndexShift | r.Subnet.encodeCompact()
	return newEscapedEntry(KindSubnetRoute, key, uint64(r.Destination.IP)<<32|uint64(r.NextHop))
}

// SubnetRoute decodes an entry of KindSubnetRoute.
func (e Entry) SubnetRoute() SubnetRoute {
	destination := Prefix{IP(e.Value >> 32), uint8(e.Key >> subnetRouteLengthShift & 63)}
	return SubnetRoute{decodeCompactPrefix(e.Key), uint8(e.Key >> subnetIndexShift), GuestRoute{Destination: destination, NextHop: IP(e.Value), IsProvider: e.Key>>subnetProviderShift&1 == 1}}
}

// NetworkMTU is the length of the longest IP packet that may be routed into a network. It is in
// PartitionNetwork, or with IsProvider in PartitionServices, which the hypervisors of floating IPs have.
type NetworkMTU struct {
	MTU        uint16
	IsProvider bool
}

// Encode returns the entry.
func (m NetworkMTU) Encode() Entry {
	return newEscapedEntry(KindNetworkMTU, 0, encodeBool(m.IsProvider)<<16|uint64(m.MTU))
}

// NetworkMTU decodes an entry of KindNetworkMTU.
func (e Entry) NetworkMTU() NetworkMTU { return NetworkMTU{uint16(e.Value), e.Value>>16 == 1} }
