package entry

import (
	"encoding/binary"
	"fmt"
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

// IPv6Prefix is an IPv6 prefix whose host bits are zero.
type IPv6Prefix struct {
	IP     IPv6
	Length uint8
}

func (p IPv6Prefix) String() string { return fmt.Sprintf("%s/%d", p.IP, p.Length) }

// IPv6Neighbor, in PartitionNetwork, is Neighbor for an IPv6 address.
type IPv6Neighbor struct {
	IP    IPv6
	MAC   MAC
	Owner Owner
}

// IPv6Route, in PartitionRouter, is Route for an IPv6 prefix.
type IPv6Route struct {
	Destination IPv6Prefix
	Connected   bool
	Network     uint32
	NextHop     IPv6
}
