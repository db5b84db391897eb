package entry

import "net/netip"

// DetachedCIDR, in PartitionRouter, is a CIDR of Network, of either family, that the router does not
// connect because it overlaps another. Its addresses reach only each other. It exists from feature version 5.
type DetachedCIDR struct {
	Network uint32
	Prefix  netip.Prefix
}

// Encode returns the entry.
func (d DetachedCIDR) Encode() Entry {
	mapped := MapPrefix(d.Prefix)
	return newWideEntry(KindDetachedCIDR, uint64(d.Network)<<8|uint64(mapped.Length), mapped.IP, 0, IPv6{})
}

// DetachedCIDR decodes an entry of KindDetachedCIDR.
func (e Entry) DetachedCIDR() DetachedCIDR {
	return DetachedCIDR{uint32(e.Key>>8) & MaxNetwork, IPv6Prefix{e.wide.Value().key, uint8(e.Key)}.Unmap()}
}

// mappedRangeLength is that of ::ffff:0:0/96, which no IPv6 CIDR can be in.
const mappedRangeLength = 96

// MapPrefix converts a prefix of either family. One of IPv4 becomes a part of the IPv4-mapped range.
func MapPrefix(prefix netip.Prefix) IPv6Prefix {
	return IPv6Prefix{NewIPv6(prefix.Addr()), uint8(prefix.Bits() + 128 - prefix.Addr().BitLen())}
}

// Unmap is the inverse of MapPrefix.
func (p IPv6Prefix) Unmap() netip.Prefix {
	if address := p.IP.Addr(); address.Is4In6() {
		return netip.PrefixFrom(address.Unmap(), int(p.Length)-mappedRangeLength)
	}
	return p.Prefix()
}
