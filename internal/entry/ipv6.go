package entry

import (
	"encoding/binary"
	"net/netip"
)

// IPv6 is an IPv6 address.
type IPv6 struct{ High, Low uint64 }

// NewIPv6 converts an IPv6 address.
func NewIPv6(address netip.Addr) IPv6 {
	bytes := address.As16()
	return IPv6{binary.BigEndian.Uint64(bytes[:]), binary.BigEndian.Uint64(bytes[8:])}
}

// Addr returns the address as a netip.Addr.
func (ip IPv6) Addr() netip.Addr {
	var bytes [16]byte
	binary.BigEndian.PutUint64(bytes[:], ip.High)
	binary.BigEndian.PutUint64(bytes[8:], ip.Low)
	return netip.AddrFrom16(bytes)
}

func (ip IPv6) String() string { return ip.Addr().String() }

// IsZero reports whether ip is the unspecified address.
func (ip IPv6) IsZero() bool { return ip == IPv6{} }

// AsPrefix returns the prefix that contains only ip.
func (ip IPv6) AsPrefix() IPv6Prefix { return IPv6Prefix{ip, 128} }

// ComputeInterfaceID returns the modified EUI-64 of m (RFC 4291, appendix A).
func (m MAC) ComputeInterfaceID() uint64 {
	const universalBit = 1 << 57
	return (uint64(m>>24)<<40 | 0xfffe<<24 | uint64(m&0xffffff)) ^ universalBit
}

// ExtractMAC is the inverse of ComputeInterfaceID for the low half of ip. It ignores the two bytes in the middle.
func (ip IPv6) ExtractMAC() MAC { return MAC(ip.Low>>40<<24|ip.Low&0xffffff) ^ 1<<41 }

// LinkLocalRange is fe80::/10.
var LinkLocalRange = IPv6Prefix{IPv6{High: 0xfe80 << 48}, 10}

// ComputeLinkLocal returns the link-local address of an interface with m.
func (m MAC) ComputeLinkLocal() IPv6 { return IPv6{LinkLocalRange.IP.High, m.ComputeInterfaceID()} }

// IPv6Prefix is an IPv6 prefix whose host bits are zero.
type IPv6Prefix struct {
	IP     IPv6
	Length uint8
}

// NewIPv6Prefix converts an IPv6 prefix and clears its host bits.
func NewIPv6Prefix(prefix netip.Prefix) IPv6Prefix {
	return IPv6Prefix{NewIPv6(prefix.Masked().Addr()), uint8(prefix.Bits())}
}

// Prefix returns p as a netip.Prefix.
func (p IPv6Prefix) Prefix() netip.Prefix { return netip.PrefixFrom(p.IP.Addr(), int(p.Length)) }

// Prefix returns p as a netip.Prefix.
func (p Prefix) Prefix() netip.Prefix { return netip.PrefixFrom(p.IP.Addr(), int(p.Length)) }

func (p IPv6Prefix) String() string { return p.Prefix().String() }

// Contains reports whether ip is in p.
func (p IPv6Prefix) Contains(ip IPv6) bool { return p.Prefix().Contains(ip.Addr()) }

// ICMPv6Name is the API's name of ICMP in a rule for IPv6.
const ICMPv6Name = "icmpv6"

func (p Protocol) isICMP() bool { return p == ProtocolICMP || p >= ProtocolICMPType }

// GetIPv6Name is GetName in an IPv6Rule.
func (p Protocol) GetIPv6Name(detail uint16) string {
	if p.isICMP() {
		return ICMPv6Name
	}
	return p.GetName(detail)
}

// GetIPv6Number is GetNumber in an IPv6Rule.
func (p Protocol) GetIPv6Number(detail uint16) uint8 {
	if p.isICMP() {
		return 58
	}
	return p.GetNumber(detail)
}
