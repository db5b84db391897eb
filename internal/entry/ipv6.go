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

// Encode returns the entry.
func (n IPv6Neighbor) Encode() Entry {
	return newEscapedEntry(KindIPv6Neighbor, 0, uint64(n.Owner)<<ownerShift|uint64(n.MAC)).widen(wideOperands{key: n.IP})
}

// IPv6Neighbor decodes an entry of KindIPv6Neighbor.
func (e Entry) IPv6Neighbor() IPv6Neighbor {
	return IPv6Neighbor{e.wide.Value().key, MAC(e.Value & macMask), Owner(e.Value >> ownerShift)}
}

// IPv6Route, in PartitionRouter, is Route for an IPv6 prefix.
type IPv6Route struct {
	Destination IPv6Prefix
	Connected   bool
	Network     uint32
	NextHop     IPv6
}

// Encode returns the entry.
func (r IPv6Route) Encode() Entry {
	return newEscapedEntry(KindIPv6Route, encodeBool(r.Connected)<<8|uint64(r.Destination.Length), uint64(r.Network)).widen(wideOperands{r.Destination.IP, r.NextHop})
}

// IPv6Route decodes an entry of KindIPv6Route.
func (e Entry) IPv6Route() IPv6Route {
	wide := e.wide.Value()
	return IPv6Route{IPv6Prefix{wide.key, uint8(e.Key)}, e.Key>>8&1 == 1, uint32(e.Value), wide.value}
}
