package entry

// This file has the entries of IPv6, which exist from feature version 5. All are wide, also those without an address.

func newWideEntry(kind Kind, key uint64, keyAddress IPv6, value uint64, valueAddress IPv6) Entry {
	return newEscapedEntry(kind, key, value).widen(wideOperands{keyAddress, valueAddress})
}

// getKeyPrefix returns the address of the key, with the length in the low 8 bits of Key.
func (e Entry) getKeyPrefix() IPv6Prefix { return IPv6Prefix{e.wide.Value().key, uint8(e.Key)} }

// IPv6Neighbor, in PartitionNetwork or PartitionPublicAddresses, is Neighbor for an IPv6 address, link-local ones included.
type IPv6Neighbor struct {
	IP  IPv6
	MAC MAC
	// Owner and Tenant are 0 for a router. Owner is 0 in PartitionPublicAddresses too, because only some switches have that.
	Owner  Owner
	Tenant uint32
	// IsFixed is set for a router and a bound port. No address pair takes such an address.
	IsFixed bool
}

// Encode returns the entry.
func (n IPv6Neighbor) Encode() Entry {
	return newWideEntry(KindIPv6Neighbor, encodeBool(n.IsFixed)<<32|uint64(n.Tenant), n.IP, uint64(n.Owner)<<ownerShift|uint64(n.MAC), IPv6{})
}

// IPv6Neighbor decodes an entry of KindIPv6Neighbor.
func (e Entry) IPv6Neighbor() IPv6Neighbor {
	return IPv6Neighbor{e.wide.Value().key, MAC(e.Value & macMask), Owner(e.Value >> ownerShift), uint32(e.Key), e.Key>>32&1 == 1}
}

// IsRouter reports whether the address is a router's.
func (n IPv6Neighbor) IsRouter() bool { return n.Tenant == 0 }

// IPv6LocalNeighbor, in PartitionLocalPorts, is LocalAddress for an IPv6 address. Its IPv6Neighbor is in PartitionPublicAddresses.
type IPv6LocalNeighbor struct {
	Slot    uint16
	Network uint32
	IP      IPv6
	MAC     MAC
	Owner   Owner
	// NamesOwner is set from feature version 6: the packets from IP to other ports carry Owner.
	NamesOwner bool
}

// Encode returns the entry.
func (n IPv6LocalNeighbor) Encode() Entry {
	return newWideEntry(KindIPv6LocalNeighbor, encodeBool(n.NamesOwner)<<40|uint64(n.Network)<<16|uint64(n.Slot), n.IP, uint64(n.Owner)<<ownerShift|uint64(n.MAC), IPv6{})
}

// IPv6LocalNeighbor decodes an entry of KindIPv6LocalNeighbor.
func (e Entry) IPv6LocalNeighbor() IPv6LocalNeighbor {
	return IPv6LocalNeighbor{uint16(e.Key), uint32(e.Key>>16) & MaxNetwork, e.wide.Value().key, MAC(e.Value & macMask), Owner(e.Value >> ownerShift), e.Key>>40&1 == 1}
}

// IPv6Interface, in PartitionRouter, is RouterInterface for a network in which the router has an IPv6 address.
type IPv6Interface RouterInterface

// Encode returns the entry.
func (i IPv6Interface) Encode() Entry {
	return newWideEntry(KindIPv6Interface, uint64(i.Network), IPv6{}, uint64(i.MAC), IPv6{})
}

// IPv6Interface decodes an entry of KindIPv6Interface.
func (e Entry) IPv6Interface() IPv6Interface { return IPv6Interface(e.RouterInterface()) }

// IPv6Route, in PartitionRouter, is Route for an IPv6 prefix.
type IPv6Route struct {
	Destination IPv6Prefix
	Connected   bool
	Network     uint32
	NextHop     IPv6
	// IsExternal says that Network is that of the router's gateway.
	IsExternal bool
}

// Encode returns the entry.
func (r IPv6Route) Encode() Entry {
	return newWideEntry(KindIPv6Route, encodeBool(r.IsExternal)<<9|encodeBool(r.Connected)<<8|uint64(r.Destination.Length), r.Destination.IP, uint64(r.Network), r.NextHop)
}

// IPv6Route decodes an entry of KindIPv6Route.
func (e Entry) IPv6Route() IPv6Route {
	return IPv6Route{e.getKeyPrefix(), e.Key>>8&1 == 1, uint32(e.Value), e.wide.Value().value, e.Key>>9&1 == 1}
}

// IPv6Rule, in PartitionRules, is a Rule for IPv6 connections. Its ICMP protocols stand for ICMPv6.
type IPv6Rule struct {
	// Rule has no RemoteCIDR.
	Rule
	// RemotePrefix applies when RemoteGroup is 0.
	RemotePrefix IPv6Prefix
}

// ruleKeyShift is the offset of all but the remote in the key of a Rule.
const ruleKeyShift = 38

// Encode returns the entry. A remote group takes the low bits of the key's address.
func (r IPv6Rule) Encode() Entry {
	encoded := r.Rule.Encode()
	return newWideEntry(KindIPv6Rule, (encoded.Key&(1<<kindShift-1))>>ruleKeyShift<<9|encodeBool(r.RemoteGroup != 0)<<8|uint64(r.RemotePrefix.Length),
		IPv6{r.RemotePrefix.IP.High, r.RemotePrefix.IP.Low | uint64(r.RemoteGroup)}, encoded.Value, IPv6{})
}

// IPv6Rule decodes an entry of KindIPv6Rule.
func (e Entry) IPv6Rule() IPv6Rule {
	rule := IPv6Rule{Entry{Key: uint64(uint32(e.Key)) >> 9 << ruleKeyShift, Value: e.Value}.Rule(), e.getKeyPrefix()}
	if e.Key>>8&1 == 1 {
		rule.RemoteGroup, rule.RemotePrefix = uint32(rule.RemotePrefix.IP.Low), IPv6Prefix{}
	}
	return rule
}

// IPv6Member is Member for an IPv6 address.
type IPv6Member struct {
	IP           IPv6
	Tenant       uint32
	GroupIndex   uint16
	IsInProvider bool
	// IsScoped and Network are set from feature version 6.
	IsScoped bool
	Network  uint32
}

// Encode returns the entry.
func (m IPv6Member) Encode() Entry {
	scope := getKeyTenant(m.Tenant, m.GroupIndex)
	if m.IsScoped {
		scope = uint64(m.Network)
	}
	return newWideEntry(KindIPv6Member, encodeBool(m.IsScoped)<<33|scope<<1|encodeBool(m.IsInProvider), m.IP, uint64(m.GroupIndex)<<32|uint64(m.Tenant), IPv6{})
}

// IPv6Member decodes an entry of KindIPv6Member.
func (e Entry) IPv6Member() IPv6Member {
	member := IPv6Member{e.wide.Value().key, uint32(e.Value), uint16(e.Value >> 32), e.Key&1 == 1, e.Key>>33&1 == 1, 0}
	if member.IsScoped {
		member.Network = uint32(e.Key >> 1)
	}
	return member
}

// IPv6Port, in PartitionLocalPorts, lets a local port send and receive IPv6.
type IPv6Port struct {
	Slot uint16
	// MAC is the one by which the network knows the port.
	MAC MAC
	// IsUnfiltered is set without port security, and IsForeign in another tenant's network, where the port then receives only for its IPs.
	IsUnfiltered, IsForeign bool
	// ArrivalNetwork is the port's network on the target of its migration, and otherwise 0.
	ArrivalNetwork uint32
}

// Encode returns the entry.
func (p IPv6Port) Encode() Entry {
	return newWideEntry(KindIPv6Port, uint64(p.ArrivalNetwork)<<16|uint64(p.Slot), IPv6{}, encodeBool(p.IsForeign)<<49|encodeBool(p.IsUnfiltered)<<48|uint64(p.MAC), IPv6{})
}

// IPv6Port decodes an entry of KindIPv6Port.
func (e Entry) IPv6Port() IPv6Port {
	return IPv6Port{uint16(e.Key), MAC(e.Value & macMask), e.Value>>48&1 == 1, e.Value>>49&1 == 1, uint32(e.Key >> 16)}
}

// IPv6Source, in PartitionLocalPorts, is the element at Index of the addresses that a local port may use: its
// link-local address, its IPs and then its pairs.
type IPv6Source struct {
	Slot, Index uint16
	Prefix      IPv6Prefix
	// MAC is the guest's. It is 0 if any is admitted.
	MAC    MAC
	IsPair bool
	// SelectsMAC says that the port receives for the address only, and with MAC. A foreign port needs the
	// former, and a port with a pair of another MAC the latter. The lowest Index wins.
	SelectsMAC bool
}

// Encode returns the entry.
func (s IPv6Source) Encode() Entry {
	return newWideEntry(KindIPv6Source, uint64(s.Slot)<<24|uint64(s.Index)<<8|uint64(s.Prefix.Length), s.Prefix.IP,
		encodeBool(s.SelectsMAC)<<49|encodeBool(s.IsPair)<<48|uint64(s.MAC), IPv6{})
}

// IPv6Source decodes an entry of KindIPv6Source.
func (e Entry) IPv6Source() IPv6Source {
	return IPv6Source{uint16(e.Key >> 24), uint16(e.Key >> 8), e.getKeyPrefix(), MAC(e.Value & macMask), e.Value>>48&1 == 1, e.Value>>49&1 == 1}
}

// IPv6VirtualPrefix, in PartitionNetwork, is VirtualPrefix for an IPv6 prefix.
type IPv6VirtualPrefix struct {
	Prefix IPv6Prefix
	// Tenant is that of the network. With HasMeter, from feature version 6, it selects a meter.
	Tenant   uint32
	HasMeter bool
}

// Encode returns the entry.
func (p IPv6VirtualPrefix) Encode() Entry {
	return newWideEntry(KindIPv6VirtualPrefix, uint64(p.Prefix.Length), p.Prefix.IP, encodeBool(p.HasMeter)<<32|uint64(p.Tenant), IPv6{})
}

// IPv6VirtualPrefix decodes an entry of KindIPv6VirtualPrefix.
func (e Entry) IPv6VirtualPrefix() IPv6VirtualPrefix {
	return IPv6VirtualPrefix{e.getKeyPrefix(), uint32(e.Value), e.Value>>32 == 1}
}

// IPv6Candidate, in PartitionNetwork, is AddressCandidate for an IPv6 prefix.
type IPv6Candidate struct {
	MAC    MAC
	Index  uint8
	Prefix IPv6Prefix
	// IsInProvider is set, from feature version 6, in a provider network.
	IsInProvider bool
}

// Encode returns the entry.
func (c IPv6Candidate) Encode() Entry {
	return newWideEntry(KindIPv6Candidate, uint64(c.Index), IPv6{Low: uint64(c.MAC)}, encodeBool(c.IsInProvider)<<8|uint64(c.Prefix.Length), c.Prefix.IP)
}

// IPv6Candidate decodes an entry of KindIPv6Candidate.
func (e Entry) IPv6Candidate() IPv6Candidate {
	wide := e.wide.Value()
	return IPv6Candidate{MAC(wide.key.Low), uint8(e.Key), IPv6Prefix{wide.value, uint8(e.Value)}, e.Value>>8 == 1}
}

// IPv6Link describes a network that has an IPv6 CIDR. It is in PartitionNetwork, or with IsProvider in PartitionServices.
type IPv6Link struct {
	// MTU is the length of the longest packet that may be routed into the network, or 0 if the intent does not say.
	MTU        uint16
	IsProvider bool
}

// Encode returns the entry.
func (l IPv6Link) Encode() Entry {
	return newWideEntry(KindIPv6Link, 0, IPv6{}, NetworkMTU(l).Encode().Value, IPv6{})
}

// IPv6Link decodes an entry of KindIPv6Link.
func (e Entry) IPv6Link() IPv6Link { return IPv6Link(e.NetworkMTU()) }

// AddressMode says how the guests of an IPv6 CIDR get their addresses and options.
type AddressMode uint8

// The modes. The values are part of the wire format.
const (
	// ModeStatic sends no advertisement for the CIDR.
	ModeStatic          AddressMode = 0
	ModeSLAAC           AddressMode = 1
	ModeStatelessDHCPv6 AddressMode = 2
	ModeStatefulDHCPv6  AddressMode = 3
)

// IPv6Subnet, in PartitionServices, has the options of one IPv6 CIDR of the network.
type IPv6Subnet struct {
	CIDR IPv6Prefix
	Mode AddressMode
	DHCPServer
	// Gateway is zero for the network's router.
	Gateway IPv6
	// IsProvider says that the gateways of routers use the CIDR and its Gateway as well.
	IsProvider bool
}

// Encode returns the entry.
func (s IPv6Subnet) Encode() Entry {
	return newWideEntry(KindIPv6Subnet, uint64(s.CIDR.Length), s.CIDR.IP, encodeBool(s.IsProvider)<<56|uint64(s.Mode)<<48|s.DHCPServer.Encode().Value, s.Gateway)
}

// IPv6Subnet decodes an entry of KindIPv6Subnet.
func (e Entry) IPv6Subnet() IPv6Subnet {
	return IPv6Subnet{e.getKeyPrefix(), AddressMode(e.Value >> 48), e.DHCPServer(), e.wide.Value().value, e.Value>>56 == 1}
}

// IPv6DNSServer, in PartitionServices, is the element at Index of the DNS servers of an IPv6Subnet.
type IPv6DNSServer struct {
	CIDR  IPv6Prefix
	Index uint8
	IP    IPv6
}

// Encode returns the entry.
func (s IPv6DNSServer) Encode() Entry {
	return newWideEntry(KindIPv6DNSServer, uint64(s.Index)<<8|uint64(s.CIDR.Length), s.CIDR.IP, 0, s.IP)
}

// IPv6DNSServer decodes an entry of KindIPv6DNSServer.
func (e Entry) IPv6DNSServer() IPv6DNSServer {
	return IPv6DNSServer{e.getKeyPrefix(), uint8(e.Key >> 8), e.wide.Value().value}
}
