// Package entry defines the normalized form in which intent travels from
// controllers to agents: 16-byte entries, and wide ones for IPv6, grouped into partitions.
//
// An entry contains everything that its flows need, and no two entries of one
// view produce the same flow. It never contains an epoch, a version or anything
// else that depends on the master.
package entry

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"unique"
)

// Entry is one key and value of a partition. The top 4, 8 or 16 bits of Key
// give its Kind, so a valid Key is never zero. The types in kinds.go give the layouts.
type Entry struct {
	Key   uint64
	Value uint64
	// wide is zero unless the kind is wide. A handle compares by value, and lets a Record stay in four registers.
	wide unique.Handle[wideOperands]
}

// Record is an entry together with its partition.
type Record struct {
	Partition PartitionID
	Entry
}

// Kind returns the type of the entry.
func (e Entry) Kind() Kind {
	switch firstByte := Kind(e.Key >> extendedKindShift); {
	case firstByte < firstExtendedKind:
		return Kind(e.Key >> kindShift)
	case firstByte == kindEscape:
		return Kind(e.Key >> escapedKindShift)
	default:
		return firstByte
	}
}

// IsValid reports whether the entry is of a known kind.
func (e Entry) IsValid() bool {
	switch kind := e.Kind(); {
	case Kind(e.Key>>extendedKindShift) != kindEscape:
		return kind != 0 && !e.IsWide()
	case e.IsWide():
		return kind >= firstWideKind && kind < wideKindLimit || kind >= firstWideValueKind && kind < wideValueKindLimit
	case kind == KindPipelineOptions:
		return e.PipelineOptions()&^Version6Options == 0
	default:
		return kind >= firstEscapedKind && kind < escapedKindLimit
	}
}

// KindCount is the number of kinds that views can have.
const KindCount = int(kindLimit-1) + int(kindEscape-firstExtendedKind) + int(escapedKindLimit-firstEscapedKind) +
	int(wideKindLimit-firstWideKind) + int(wideValueKindLimit-firstWideValueKind)

// PartitionKind is the type of a partition.
type PartitionKind uint8

// The partition kinds. The number in a PartitionID is that of the named resource.
const (
	// PartitionNetwork holds a network's MACLocation and Neighbor entries.
	PartitionNetwork PartitionKind = 1
	// PartitionRouter holds a router's RouterInterface, Route and Domain* entries.
	PartitionRouter PartitionKind = 2
	// PartitionRules holds a security group's Rule entries.
	PartitionRules PartitionKind = 3
	// PartitionSources holds a security group's Conjunction and Member entries for ingress rules.
	PartitionSources PartitionKind = 4
	// PartitionDestinations holds the same entries for egress rules.
	PartitionDestinations PartitionKind = 5
	// PartitionLocalPorts holds a hypervisor's Host and Port* entries.
	PartitionLocalPorts PartitionKind = 6
	// PartitionAttachment holds no entries. It stands for a local port in a
	// network, and depends on that network and on the network's router.
	PartitionAttachment PartitionKind = 7
	// PartitionTunnelPeers holds the cluster's TunnelPeers entries.
	PartitionTunnelPeers PartitionKind = 8
	// PartitionServices holds the entries of a network that only the hypervisors of its own ports need.
	PartitionServices PartitionKind = 9
	// PartitionPublicAddresses holds, from feature version 5, a Neighbor with RoleFloating for each floating IP and each IP of
	// another tenant's port in a provider network, and from 6 for each gateway. Only the hypervisors of that network's ports with address pairs need it.
	PartitionPublicAddresses PartitionKind = 10
)

// PartitionID identifies a partition: a resource number above four bits of
// PartitionKind. A valid ID is never zero.
type PartitionID uint64

// NewPartitionID returns the ID of the partition of kind for resource number.
func NewPartitionID(kind PartitionKind, number uint32) PartitionID {
	return PartitionID(number)<<4 | PartitionID(kind)
}

// Kind returns the type of the partition.
func (id PartitionID) Kind() PartitionKind { return PartitionKind(id & 15) }

// Number returns the number of the network, router, group or hypervisor.
func (id PartitionID) Number() uint32 { return uint32(id >> 4) }

// MAC is an Ethernet address in the low 48 bits.
type MAC uint64

// NewMAC converts a 6-byte hardware address.
func NewMAC(address []byte) MAC {
	return MAC(binary.BigEndian.Uint16(address))<<32 | MAC(binary.BigEndian.Uint32(address[2:]))
}

func (m MAC) String() string {
	text := make([]byte, 0, len("00:00:00:00:00:00:"))
	for shift := 40; shift >= 0; shift -= 8 {
		text = append(hex.AppendEncode(text, []byte{byte(m >> shift)}), ':')
	}
	return string(text[:len(text)-1])
}

// AsSlice returns the 6-byte hardware address.
func (m MAC) AsSlice() []byte { return binary.BigEndian.AppendUint64(nil, uint64(m))[2:] }

// IP is an IPv4 address.
type IP uint32

// NewIP converts an IPv4 address.
func NewIP(address netip.Addr) IP {
	bytes := address.As4()
	return IP(binary.BigEndian.Uint32(bytes[:]))
}

// Addr returns the address as a netip.Addr.
func (ip IP) Addr() netip.Addr {
	return netip.AddrFrom4([4]byte{byte(ip >> 24), byte(ip >> 16), byte(ip >> 8), byte(ip)})
}

func (ip IP) String() string { return ip.Addr().String() }

// Prefix is an IPv4 prefix whose host bits are zero.
type Prefix struct {
	IP     IP
	Length uint8
}

// NewPrefix converts an IPv4 prefix and clears its host bits.
func NewPrefix(prefix netip.Prefix) Prefix {
	return Prefix{NewIP(prefix.Masked().Addr()), uint8(prefix.Bits())}
}

func (p Prefix) String() string { return fmt.Sprintf("%s/%d", p.IP, p.Length) }

// Contains reports whether ip is in p.
func (p Prefix) Contains(ip IP) bool { return ip&^(^IP(0)>>p.Length) == p.IP }
