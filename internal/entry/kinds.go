package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"strconv"
	"strings"
)

// Kind is the type of an entry. Each kind has a struct of the same name, with
// an Encode method and a decoder on Entry.
type Kind uint8

// The entry kinds. The values are part of the wire format.
const (
	KindMACLocation     Kind = 1
	KindNeighbor        Kind = 2
	KindRouterInterface Kind = 3
	KindRoute           Kind = 4
	KindRule            Kind = 5
	KindConjunction     Kind = 6
	KindMember          Kind = 7
	KindPortName        Kind = 8
	KindPortNetwork     Kind = 9
	KindPortMAC         Kind = 10
	KindPortIP          Kind = 11
	KindPortGroup       Kind = 12
	KindPortMigration   Kind = 13
	KindPortAlias       Kind = 14

	kindLimit Kind = 15
)

// The extended kinds take eight bits of a key, whose first four are all ones.
const (
	KindHost             Kind = 0xf0
	KindTunnelPeers      Kind = 0xf1
	KindPortZone         Kind = 0xf2
	KindDomainNetwork    Kind = 0xf3
	KindDomainPrefix     Kind = 0xf4
	KindDHCPServer       Kind = 0xf5
	KindDNSServer        Kind = 0xf6
	KindGuestRoute       Kind = 0xf7
	KindPortSecurity     Kind = 0xf8
	KindPortAddressPair  Kind = 0xf9
	KindVirtualPrefix    Kind = 0xfa
	KindAddressCandidate Kind = 0xfb
	KindProvider         Kind = 0xfc
	KindFloatingIP       Kind = 0xfd
	KindMigrationCopy    Kind = 0xfe

	kindEscape        Kind = 0xff
	firstExtendedKind Kind = 0xf0
)

// The escaped kinds take the byte of a key that follows kindEscape. Their numbers are those that the other kinds leave.
const (
	KindPipelineOptions  Kind = 0x10
	KindDHCPServerIP     Kind = 0x11
	KindSubnetDHCPServer Kind = 0x12
	KindSubnetDNSServer  Kind = 0x13
	KindSubnetRoute      Kind = 0x14
	KindNetworkMTU       Kind = 0x15
	KindGateway          Kind = 0x16
	KindGatewayCandidate Kind = 0x17
	KindGatewayRoute     Kind = 0x18
	KindLocalGateway     Kind = 0x19
	KindGatewayZone      Kind = 0x1a
	KindPortDisabled     Kind = 0x1b
	KindPortBandwidth    Kind = 0x1c
	KindPortMetadata     Kind = 0x1d
	KindMetadataSource   Kind = 0x1e
	KindMetadataIdentity Kind = 0x1f
	KindHostTenant       Kind = 0x20
	KindDomainTenant     Kind = 0x21

	firstEscapedKind Kind = 0x10
	escapedKindLimit Kind = 0x22
)

// The wide kinds are escaped too. Their keys include an IPv6 address, and from firstWideValueKind on so do their values.
const (
	KindIPv6Neighbor      Kind = 0x80
	KindIPv6Interface     Kind = 0x81
	KindIPv6Rule          Kind = 0x82
	KindIPv6Member        Kind = 0x83
	KindIPv6Port          Kind = 0x84
	KindIPv6Source        Kind = 0x85
	KindIPv6VirtualPrefix Kind = 0x86
	KindIPv6Link          Kind = 0x87
	KindIPv6LocalNeighbor Kind = 0x88
	KindIPv6Gateway       Kind = 0x89
	KindDetachedCIDR      Kind = 0x8a
	KindLinkLocalAlias    Kind = 0x8b
	KindIPv6Route         Kind = 0xc0
	KindIPv6Candidate     Kind = 0xc1
	KindIPv6Subnet        Kind = 0xc2
	KindIPv6DNSServer     Kind = 0xc3
	KindIPv6LocalGateway  Kind = 0xc4

	firstWideKind, wideKindLimit           Kind = 0x80, 0x8c
	firstWideValueKind, wideValueKindLimit Kind = 0xc0, 0xc5
)

// Ranges of the numbers that the state machine allocates. All start at 1.
const (
	MaxNetwork       = 1<<24 - 1 // A Geneve VNI.
	MaxSlot          = 60000     // A port's number on its hypervisor, and its conntrack zone.
	MaxGroupIndex    = 60000     // A group's number in its tenant, and its conjunction's priority.
	MaxGroupsPerPort = 32        // Open vSwitch limits the depth of resubmit actions to 64.
)

// GroupBlockSize is the number of group indexes whose flows can have the same match, from feature version 4.
const GroupBlockSize = 64

const (
	kindShift         = 60
	extendedKindShift = 56
	escapedKindShift  = 48
	ownerShift        = 48
	slotShift         = 44
	macMask           = 1<<48 - 1
)

func newEntry(kind Kind, key, value uint64) Entry {
	return Entry{Key: uint64(kind)<<kindShift | key, Value: value}
}

func newExtendedEntry(kind Kind, key, value uint64) Entry {
	return Entry{Key: uint64(kind)<<extendedKindShift | key, Value: value}
}

func newEscapedEntry(kind Kind, key, value uint64) Entry {
	return newExtendedEntry(kindEscape, uint64(kind)<<escapedKindShift|key, value)
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func (p Prefix) encode() uint64 { return uint64(p.Length)<<32 | uint64(p.IP) }

func decodePrefix(key uint64) Prefix { return Prefix{IP(key), uint8(key >> 32 & 63)} }

// MACLocation says which hypervisor hosts a bound port's MAC.
type MACLocation struct {
	MAC      MAC
	TunnelIP IP
	Tag      NetworkTag
}

// Encode returns the entry.
func (l MACLocation) Encode() Entry {
	return newEntry(KindMACLocation, uint64(l.MAC), uint64(l.Tag)<<32|uint64(l.TunnelIP))
}

// MACLocation decodes an entry of KindMACLocation.
func (e Entry) MACLocation() MACLocation {
	return MACLocation{MAC(e.Key & macMask), IP(e.Value), NetworkTag(e.Value >> 32)}
}

// Neighbor resolves the IP of a port (bound or not) or of a router interface.
type Neighbor struct {
	IP  IP
	MAC MAC
	// Owner is 0 for a router interface, and at feature version 1.
	Owner Owner
	// ForeignTenant is the port's tenant if that is not the network's, from feature version 4. Otherwise it is 0.
	ForeignTenant uint32
	// Role is RoleDefault before feature version 4.
	Role NeighborRole
}

// NeighborRole tells apart the addresses of a provider network that no address pair may take.
type NeighborRole uint8

// The roles. The values are part of the wire format.
const (
	RoleDefault NeighborRole = 0
	// RoleBound is for the IP of a bound port.
	RoleBound NeighborRole = 1
	// RoleFloating is for a floating IP, which has the Owner of its port and no MAC, or for a foreign port's IP in PartitionPublicAddresses. It resolves nothing.
	RoleFloating NeighborRole = 2
	// RoleLocal marks a LocalAddress.
	RoleLocal NeighborRole = 3
)

// Encode returns the entry.
func (n Neighbor) Encode() Entry {
	return newEntry(KindNeighbor, uint64(n.Role)<<56|uint64(n.ForeignTenant)<<32|uint64(n.IP), uint64(n.Owner)<<ownerShift|uint64(n.MAC))
}

// Neighbor decodes an entry of KindNeighbor.
func (e Entry) Neighbor() Neighbor {
	return Neighbor{IP(e.Key), MAC(e.Value & macMask), Owner(e.Value >> ownerShift), uint32(e.Key>>32) & MaxNetwork, NeighborRole(e.Key >> 56 & 3)}
}

// RouterInterface attaches a network to the partition's router.
type RouterInterface struct {
	Network uint32
	MAC     MAC
}

// Encode returns the entry.
func (i RouterInterface) Encode() Entry {
	return newEntry(KindRouterInterface, uint64(i.Network), uint64(i.MAC))
}

// RouterInterface decodes an entry of KindRouterInterface.
func (e Entry) RouterInterface() RouterInterface { return RouterInterface{uint32(e.Key), MAC(e.Value)} }

// Route sends Destination to Network. The longest prefix wins; at equal length
// a connected route wins over a static one.
type Route struct {
	Destination Prefix
	Connected   bool // The next hop is the packet's destination.
	Network     uint32
	NextHop     IP
}

// Encode returns the entry.
func (r Route) Encode() Entry {
	return newEntry(KindRoute, encodeBool(r.Connected)<<38|r.Destination.encode(),
		uint64(r.Network)<<32|uint64(r.NextHop))
}

// Route decodes an entry of KindRoute.
func (e Entry) Route() Route {
	return Route{decodePrefix(e.Key), e.Key>>38&1 == 1, uint32(e.Value >> 32), IP(e.Value)}
}

// Protocol is the IP protocol that a Rule admits.
type Protocol uint8

// The protocols. The values are part of the wire format.
const (
	ProtocolAny  Protocol = 0
	ProtocolTCP  Protocol = 1
	ProtocolUDP  Protocol = 2
	ProtocolICMP Protocol = 3
	// The others exist from feature version 3. The last three have a Detail instead of ports.
	ProtocolSCTP Protocol = 4
	// ProtocolNumbered is any protocol without a name. Its Detail is the protocol number.
	ProtocolNumbered Protocol = 5
	// ProtocolICMPType has the type as its Detail, and ProtocolICMPCode the type above the code.
	ProtocolICMPType Protocol = 6
	ProtocolICMPCode Protocol = 7
)

var protocols = [...]struct {
	name   string
	number uint8
}{
	ProtocolAny: {"any", 0}, ProtocolTCP: {"tcp", 6}, ProtocolUDP: {"udp", 17}, ProtocolICMP: {"icmp", 1},
	ProtocolSCTP: {"sctp", 132}, ProtocolICMPType: {"icmp", 1}, ProtocolICMPCode: {"icmp", 1},
}

// HasPorts reports whether a rule for p may have a port range.
func (p Protocol) HasPorts() bool { return p == ProtocolTCP || p == ProtocolUDP || p == ProtocolSCTP }

// GetNumber returns the IP protocol number, or 0 for ProtocolAny.
func (p Protocol) GetNumber(detail uint16) uint8 {
	if p == ProtocolNumbered {
		return uint8(detail)
	}
	return protocols[p].number
}

// GetName returns the protocol as the API spells it.
func (p Protocol) GetName(detail uint16) string {
	if p == ProtocolNumbered {
		return strconv.Itoa(int(detail))
	}
	return protocols[p].name
}

// GetICMPMatch returns the ICMP type and code that a rule requires. Each is nil if it admits all.
func (p Protocol) GetICMPMatch(detail uint16) (icmpType, icmpCode *uint32) {
	switch p {
	case ProtocolICMPType:
		return new(uint32(detail)), nil
	case ProtocolICMPCode:
		return new(uint32(detail >> 8)), new(uint32(detail & 0xff))
	}
	return nil, nil
}

// ParseProtocol accepts a name in any letter case, or a decimal number from 1 to 255.
func ParseProtocol(text string) (protocol Protocol, detail uint16, isValid bool) {
	var number uint64
	if text != "" && text[0] > '0' && text[0] <= '9' {
		number, _ = strconv.ParseUint(text, 10, 16) // An error gives 0 or 65535.
	}
	for protocol := range ProtocolNumbered {
		if strings.EqualFold(text, protocols[protocol].name) || number != 0 && number == uint64(protocols[protocol].number) {
			return protocol, 0, true
		}
	}
	return ProtocolNumbered, uint16(number), number > 0 && number < 256
}

// Rule admits connections for the partition's group. A security rule becomes
// one Rule for each aligned power-of-two block of its port range.
type Rule struct {
	Egress   bool
	Protocol Protocol
	Detail   uint16
	// Port and PortPrefixLength (0 to 16) match the destination port like an IP prefix.
	Port             uint16
	PortPrefixLength uint8
	// RemoteCIDR applies when RemoteGroup is 0.
	RemoteCIDR       Prefix
	RemoteGroup      uint32
	RemoteGroupIndex uint16
	// HasVersion4Flows selects the flow of feature version 4. Encode omits it where that equals the earlier flow.
	HasVersion4Flows bool
}

// SelectsZero reports whether the rule admits destination port 0 or ICMP type 0, but not all ports or types.
func (r Rule) SelectsZero() bool {
	return r.Port == 0 && r.PortPrefixLength > 0 || r.Protocol >= ProtocolICMPType && r.Detail == 0
}

// remoteGroupMarker replaces the prefix length in a Rule that names a group.
const remoteGroupMarker = 63

// Encode returns the entry.
func (r Rule) Encode() Entry {
	remote := r.RemoteCIDR
	if r.RemoteGroup != 0 {
		remote = Prefix{IP(r.RemoteGroup), remoteGroupMarker}
	}
	// A 1 bit after the port prefix encodes both the prefix and its length in 17 bits.
	ports := uint64(r.Port)<<1 | 1<<(16-r.PortPrefixLength)
	if r.Protocol >= ProtocolNumbered {
		ports = uint64(r.Detail)
	}
	key := uint64(r.Protocol>>2)<<58 | encodeBool(r.Egress)<<57 | uint64(r.Protocol&3)<<55 | ports<<38 | remote.encode()
	hasVersion4Flows := r.HasVersion4Flows && (r.RemoteGroupIndex >= GroupBlockSize || r.SelectsZero())
	return newEntry(KindRule, key, encodeBool(hasVersion4Flows)<<16|uint64(r.RemoteGroupIndex))
}

// Rule decodes an entry of KindRule.
func (e Entry) Rule() Rule {
	ports := uint32(e.Key>>38) & (1<<17 - 1)
	rule := Rule{
		Egress:           e.Key>>57&1 == 1,
		Protocol:         Protocol(e.Key>>56&4 | e.Key>>55&3),
		Port:             uint16(ports & (ports - 1) >> 1),
		PortPrefixLength: uint8(16 - bits.TrailingZeros32(ports|1<<16)),
		RemoteGroupIndex: uint16(e.Value),
		HasVersion4Flows: e.Value>>16 == 1,
	}
	if rule.Protocol >= ProtocolNumbered {
		rule.Detail, rule.Port, rule.PortPrefixLength = uint16(ports), 0, 0
	}
	if remote := decodePrefix(e.Key); remote.Length == remoteGroupMarker {
		rule.RemoteGroup = uint32(remote.IP)
	} else {
		rule.RemoteCIDR = remote
	}
	return rule
}

// Conjunction declares the partition's group as a remote group. Every
// PartitionSources and PartitionDestinations partition has exactly one.
type Conjunction struct {
	Tenant     uint32
	GroupIndex uint16
}

// Encode returns the entry.
func (c Conjunction) Encode() Entry {
	if IsSharedIndex(c.GroupIndex) {
		c.Tenant = 0 // Two groups then have equal values exactly if their members' flows can have equal keys.
	}
	return newEntry(KindConjunction, 0, uint64(c.GroupIndex)<<32|uint64(c.Tenant))
}

// Conjunction decodes an entry of KindConjunction.
func (e Entry) Conjunction() Conjunction { return Conjunction{uint32(e.Value), uint16(e.Value >> 32)} }

// Member is an IP of a port in the partition's group.
type Member struct {
	IP         IP
	Tenant     uint32
	GroupIndex uint16
	// HasVersion4Flows is as in a Rule.
	HasVersion4Flows bool
	// IsInProvider is set, from feature version 4, if the port is in a provider network. Only then can its packets arrive at a floating IP.
	IsInProvider bool
	// IsScoped is set with IsInProvider from feature version 5. The entry then applies only where the address is in a CIDR of
	// the rule's port's provider network, if that is Network. With Network 0 it applies only where the address is in no such CIDR.
	IsScoped bool
	Network  uint32
}

// Encode returns the entry.
func (m Member) Encode() Entry {
	hasVersion4Flows := m.HasVersion4Flows && m.GroupIndex >= GroupBlockSize
	scope := uint64(m.Network)
	if !m.IsInProvider {
		scope = getKeyTenant(m.Tenant, m.GroupIndex)
	}
	return newEntry(KindMember, scope<<34|encodeBool(m.IsScoped)<<33|encodeBool(m.IsInProvider)<<32|uint64(m.IP), encodeBool(hasVersion4Flows)<<48|uint64(m.GroupIndex)<<32|uint64(m.Tenant))
}

// Member decodes an entry of KindMember.
func (e Entry) Member() Member {
	member := Member{IP(e.Key), uint32(e.Value), uint16(e.Value >> 32), e.Value>>48 == 1, e.Key>>32&1 == 1, e.Key>>33&1 == 1, 0}
	if member.IsInProvider {
		member.Network = uint32(e.Key>>34) & MaxNetwork
	}
	return member
}

func newPortEntry(kind Kind, slot uint16, key, value uint64) Entry {
	return newEntry(kind, uint64(slot)<<slotShift|key, value)
}

func (e Entry) getSlot() uint16 { return uint16(e.Key >> slotShift) }

// NameHash is the first 96 bits of the SHA-256 of a port ID.
type NameHash struct {
	High uint32
	Low  uint64
}

// HashPortName returns the NameHash of portID.
func HashPortName(portID string) NameHash {
	sum := sha256.Sum256([]byte(portID))
	return NameHash{binary.BigEndian.Uint32(sum[:]), binary.BigEndian.Uint64(sum[4:])}
}

// PortName connects a slot to the local interface that carries the port's ID.
type PortName struct {
	Slot uint16
	Name NameHash
}

// Encode returns the entry.
func (p PortName) Encode() Entry {
	return newPortEntry(KindPortName, p.Slot, uint64(p.Name.High), p.Name.Low)
}

// PortName decodes an entry of KindPortName.
func (e Entry) PortName() PortName { return PortName{e.getSlot(), NameHash{uint32(e.Key), e.Value}} }

// PortNetwork gives a local port's network and tenant.
type PortNetwork struct {
	Slot    uint16
	Network uint32
	Tenant  uint32
}

// Encode returns the entry.
func (p PortNetwork) Encode() Entry {
	return newPortEntry(KindPortNetwork, p.Slot, 0, uint64(p.Network)<<32|uint64(p.Tenant))
}

// PortNetwork decodes an entry of KindPortNetwork.
func (e Entry) PortNetwork() PortNetwork {
	return PortNetwork{e.getSlot(), uint32(e.Value >> 32), uint32(e.Value)}
}

// PortMAC delivers a MAC of a network to a local port.
type PortMAC struct {
	Slot    uint16
	Network uint32
	MAC     MAC
	Tag     NetworkTag
}

// Encode returns the entry. The halves of Tag are above Network and above MAC.
func (p PortMAC) Encode() Entry {
	return newPortEntry(KindPortMAC, p.Slot, uint64(p.Tag>>16)<<24|uint64(p.Network), uint64(p.Tag)<<48|uint64(p.MAC))
}

// PortMAC decodes an entry of KindPortMAC.
func (e Entry) PortMAC() PortMAC {
	return PortMAC{e.getSlot(), uint32(e.Key & MaxNetwork), MAC(e.Value & macMask), NetworkTag(e.Key>>24)<<16 | NetworkTag(e.Value>>48)}
}

// PortIP is a source address pair that a local port may use.
type PortIP struct {
	Slot uint16
	IP   IP
	MAC  MAC
	// IsSecondary is set, from feature version 3, on all but the port's first IP, which DHCP offers.
	IsSecondary bool
	// IsForeign is set if the port's PortZone has IsForeign, but not IsUnrestricted.
	IsForeign bool
	// AliasNetwork is the port's network if it has a PortAlias, and otherwise 0.
	AliasNetwork uint32
}

// Encode returns the entry. The halves of AliasNetwork are above IP and above the flags.
func (p PortIP) Encode() Entry {
	return newPortEntry(KindPortIP, p.Slot, uint64(p.AliasNetwork>>12)<<32|uint64(p.IP), uint64(p.AliasNetwork&0xfff)<<50|encodeBool(p.IsForeign)<<49|encodeBool(p.IsSecondary)<<48|uint64(p.MAC))
}

// PortIP decodes an entry of KindPortIP.
func (e Entry) PortIP() PortIP {
	return PortIP{e.getSlot(), IP(e.Key), MAC(e.Value & macMask), e.Value>>48&1 == 1, e.Value>>49&1 == 1, uint32(e.Key>>32&0xfff<<12 | e.Value>>50)}
}

// PortGroup is one of a local port's groups. A port's Index values count from
// 0 without gaps, in ascending order of Group.
type PortGroup struct {
	Slot  uint16
	Index uint8
	Group uint32
}

// Encode returns the entry.
func (p PortGroup) Encode() Entry {
	return newPortEntry(KindPortGroup, p.Slot, uint64(p.Index), uint64(p.Group))
}

// PortGroup decodes an entry of KindPortGroup.
func (e Entry) PortGroup() PortGroup { return PortGroup{e.getSlot(), uint8(e.Key), uint32(e.Value)} }
