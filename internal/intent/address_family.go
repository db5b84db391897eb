package intent

import (
	"net/netip"
	"slices"
	"sort"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// A resource keeps the IPv6 elements of its lists apart, so that one without any has the size and the stored form
// of earlier feature versions. The checks that concern both families read a list in the API's order, as netip values.

// isIPv6Text reports whether text can only be meant as an IPv6 address or prefix.
func isIPv6Text(text string) bool { return strings.IndexByte(text, ':') >= 0 }

// IPv6List has the IPv6 elements of a list of the API.
type IPv6List[T comparable] struct {
	Items []T
	// positions has their indexes in that list.
	positions []uint16
}

func (l *IPv6List[T]) add(position int, item T) {
	l.Items, l.positions = append(l.Items, item), append(l.positions, uint16(position))
}

func (l *IPv6List[T]) isEqual(other *IPv6List[T]) bool {
	return slices.Equal(l.Items, other.Items) && slices.Equal(l.positions, other.positions)
}

// getIPv4Position returns the index in the API's list of the IPv4 element at index.
func (l *IPv6List[T]) getIPv4Position(index int) int {
	// The IPv6 element at count follows positions[count]-count IPv4 elements.
	return index + sort.Search(len(l.positions), func(count int) bool { return int(l.positions[count])-count > index })
}

func (l *IPv6List[T]) visitFields(v fieldVisitor, visitItem func(*T)) {
	count := visitLength(v, &l.Items)
	if v.isDecoding() {
		l.positions = resize(l.positions, count)
	}
	for i := range count {
		visitVarint(v, &l.positions[i])
		visitItem(&l.Items[i])
	}
}

// mergeFamilies returns the API's list, given its IPv4 elements.
func mergeFamilies[T comparable, Merged any](ipv4 []Merged, ipv6 *IPv6List[T], convert func(T) Merged) []Merged {
	if len(ipv6.Items) == 0 {
		return ipv4
	}
	merged := make([]Merged, 0, len(ipv4)+len(ipv6.Items))
	for index, item := range ipv6.Items {
		count := min(max(0, int(ipv6.positions[index])-len(merged)), len(ipv4))
		merged, ipv4 = append(append(merged, ipv4[:count]...), convert(item)), ipv4[count:]
	}
	return append(merged, ipv4...)
}

func convertItems[T, Converted any](items []T, convert func(T) Converted) (converted []Converted) {
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}

func newHostPrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, address.BitLen())
}

func (v fieldVisitor) visitIPv6(ip *entry.IPv6) {
	if v.isDecoding() {
		*ip = entry.IPv6{High: v.decoder.readFixedWidth(8), Low: v.decoder.readFixedWidth(8)}
	} else {
		v.encoder.writeFixed64(ip.High)
		v.encoder.writeFixed64(ip.Low)
	}
}

func (v fieldVisitor) visitIPv6Prefix(prefix *entry.IPv6Prefix) {
	v.visitIPv6(&prefix.IP)
	visitBounded(v, &prefix.Length, 128)
}

// ipv6Use says which of the special ranges of RFC 4291 a value may be in.
type ipv6Use uint8

const (
	// useAny admits all ranges, useOnLink only the link-local one, and useGlobal none.
	useAny ipv6Use = iota
	useOnLink
	useGlobal
)

var specialIPv6Ranges = []struct {
	prefix netip.Prefix
	name   string
	// refusedFrom is the first use that excludes the range.
	refusedFrom ipv6Use
}{
	{netip.MustParsePrefix("::/96"), "the range of the unspecified and loopback addresses", useOnLink},
	{netip.MustParsePrefix("::ffff:0.0.0.0/96"), "the IPv4-mapped range", useOnLink},
	{netip.MustParsePrefix("ff00::/8"), "the multicast range", useOnLink},
	{entry.LinkLocalRange.Prefix(), "the link-local range", useGlobal},
}

// acceptIPv6 rejects prefix, which the request spells as text, if it lies entirely in a range that use excludes.
func (p *parser) acceptIPv6(path field, text string, prefix netip.Prefix, use ipv6Use) entry.IPv6Prefix {
	p.canonical.writeCount(MaxNameLength + 1)
	p.requireFeature(FeatureVersion5, path, text)
	for _, special := range specialIPv6Ranges {
		if use >= special.refusedFrom && prefix.Bits() >= special.prefix.Bits() && special.prefix.Contains(prefix.Addr()) {
			p.rejectValue(path, text, "is in %s %s, which this field cannot use", special.name, special.prefix)
		}
	}
	accepted := entry.NewIPv6Prefix(prefix)
	fieldVisitor{encoder: &p.canonical}.visitIPv6Prefix(&accepted)
	return accepted
}

func (p *parser) parseIPv6(path field, text string, use ipv6Use) entry.IPv6 {
	address, err := netip.ParseAddr(text)
	if err != nil || !address.Is6() || address.Zone() != "" {
		p.rejectValue(path, text, "must be an IPv6 address such as 2001:db8::1")
		return entry.IPv6{}
	}
	return p.acceptIPv6(path, text, newHostPrefix(address), use).IP
}

func (p *parser) parseIPv6Prefix(path field, text string, use ipv6Use) entry.IPv6Prefix {
	prefix, err := netip.ParsePrefix(text)
	if err != nil || !prefix.Addr().Is6() {
		p.rejectValue(path, text, "must be an IPv6 prefix such as 2001:db8::/64")
		return entry.IPv6Prefix{}
	}
	if prefix != prefix.Masked() {
		p.rejectValue(path, text, "has host bits set; the prefix is %s", prefix.Masked())
	}
	return p.acceptIPv6(path, text, prefix, use)
}
