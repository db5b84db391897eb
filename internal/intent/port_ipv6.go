package intent

import (
	"cmp"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// PortIPv6 has the IPv6 elements of a port's lists. A port without any neither sends nor receives IPv6.
type PortIPv6 struct {
	IPs   IPv6List[entry.IPv6]
	Pairs IPv6List[IPv6Pair]
}

// IPv6Pair is an AddressPair for IPv6.
type IPv6Pair struct {
	Prefix entry.IPv6Prefix
	MAC    entry.MAC
}

var noPortIPv6 PortIPv6

// GetIPv6 never returns nil. The caller must not modify the result.
func (p *Port) GetIPv6() *PortIPv6 { return cmp.Or(p.IPv6, &noPortIPv6) }

func (p *PortIPv6) visitFields(v fieldVisitor) {
	p.IPs.visitFields(v, v.visitIPv6)
	p.Pairs.visitFields(v, func(pair *IPv6Pair) {
		v.visitIPv6Prefix(&pair.Prefix)
		v.visitMAC(&pair.MAC)
	})
}

func (p *Port) hasEqualIPv6(other *Port) bool {
	return p.IPv6 == other.IPv6 || p.GetIPv6().IPs.isEqual(&other.GetIPv6().IPs) && p.GetIPv6().Pairs.isEqual(&other.GetIPv6().Pairs)
}

func (p *Port) enableIPv6() *PortIPv6 {
	if p.IPv6 == nil {
		p.IPv6 = new(PortIPv6)
	}
	return p.IPv6
}

func (p *parser) parsePortIPv6(index int, text string, port *Port) {
	path := newElementField("ips", index, "")
	ip := p.parseIPv6(path, text, useGlobal)
	if slices.Contains(port.GetIPv6().IPs.Items, ip) {
		p.rejectValue(path, text, "is listed twice")
	}
	port.enableIPv6().IPs.add(index, ip)
}

func (p *parser) parseIPv6Pair(index int, source *holdfastv1.AddressPair, port *Port) {
	path := newElementField("allowed_address_pairs", index, "cidr")
	pair := IPv6Pair{p.parseIPv6Prefix(path, source.Cidr, useOnLink), p.parsePairMAC(index, source)}
	if slices.ContainsFunc(port.GetIPv6().Pairs.Items, func(other IPv6Pair) bool {
		return other.Prefix == pair.Prefix && cmp.Or(other.MAC, port.MAC) == cmp.Or(pair.MAC, port.MAC)
	}) {
		p.rejectValue(path, source.Cidr, "is listed twice with one MAC")
	}
	port.enableIPv6().Pairs.add(index, pair)
}

// ListAddresses returns the API's ips.
func (p *Port) ListAddresses() []netip.Addr {
	return mergeFamilies(convertItems(p.IPs, entry.IP.Addr), &p.GetIPv6().IPs, entry.IPv6.Addr)
}

// listPairPrefixes returns the prefixes of the API's allowed_address_pairs.
func (p *Port) listPairPrefixes() []netip.Prefix {
	return mergeFamilies(convertItems(p.Pairs, func(pair AddressPair) netip.Prefix { return pair.Prefix.Prefix() }),
		&p.GetIPv6().Pairs, func(pair IPv6Pair) netip.Prefix { return pair.Prefix.Prefix() })
}

// HasPairs reports whether the port has an allowed address pair of either family.
func (p *Port) HasPairs() bool { return len(p.Pairs)+len(p.GetIPv6().Pairs.Items) > 0 }

// ListIPv6Neighbors returns the port's link-local address and its IPv6 IPs, or nothing for a port without IPv6.
func (p *Port) ListIPv6Neighbors() []entry.IPv6 {
	if p.IPv6 == nil {
		return nil
	}
	return append([]entry.IPv6{p.GetLinkLocal()}, p.IPv6.IPs.Items...)
}

// ListIPv6VirtualPrefixes is ListVirtualPrefixes for IPv6.
func (p *Port) ListIPv6VirtualPrefixes() (prefixes []entry.IPv6Prefix) {
	if p.IPv6 != nil && p.IsSecurityDisabled {
		return []entry.IPv6Prefix{{}}
	}
	for _, pair := range p.GetIPv6().Pairs.Items {
		if pair.Prefix.Length < 128 || !slices.Contains(p.ListIPv6Neighbors(), pair.Prefix.IP) {
			prefixes = append(prefixes, pair.Prefix)
		}
	}
	return prefixes
}

// ListIPv6MemberIPs is ListMemberIPs for IPv6. It has no link-local address, which a port of another network could have too.
func (p *Port) ListIPv6MemberIPs() []entry.IPv6 {
	ips := slices.Clip(p.GetIPv6().IPs.Items)
	for _, pair := range p.GetIPv6().Pairs.Items {
		if pair.Prefix.Length == 128 && !entry.LinkLocalRange.Contains(pair.Prefix.IP) {
			ips = append(ips, pair.Prefix.IP)
		}
	}
	return ips
}

// countIPv6Neighbors is the length of ListIPv6Neighbors.
func (p *Port) countIPv6Neighbors() int {
	if p.IPv6 == nil {
		return 0
	}
	return 1 + len(p.IPv6.IPs.Items)
}

// countNeighbors returns the number of the port's neighbor entries, of both families.
func (p *Port) countNeighbors() int { return len(p.IPs) + p.countIPv6Neighbors() }

// countMembers bounds the port's entries in one partition of each of its groups.
func (p *Port) countMembers() int {
	return len(p.IPs) + len(p.Pairs) + len(p.GetIPv6().IPs.Items) + len(p.GetIPv6().Pairs.Items)
}

func (t *transaction) claimPortIPv6(port *Port, network *Network) *Error {
	ips := &port.GetIPv6().IPs
	for i, ip := range ips.Items {
		if err := t.claimIPv6(newElementField("ips", int(ips.positions[i]), ""), network, ip, port.MAC); err != nil {
			return err
		}
	}
	return nil
}
