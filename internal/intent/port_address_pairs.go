package intent

import (
	"cmp"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// AddressPair is an allowed address pair. Its MAC is 0 for that of the port.
type AddressPair struct {
	Prefix entry.Prefix
	MAC    entry.MAC
}

func (p *parser) parsePortSecurity(source *holdfastv1.Port, port *Port) {
	const list = "allowed_address_pairs"
	port.IsSecurityDisabled = source.PortSecurityDisabled
	if port.IsSecurityDisabled {
		p.beginExtension("port_security_disabled", true)
		if len(source.SecurityGroups)+len(source.AllowedAddressPairs) > 0 {
			p.rejectValue(field{name: "port_security_disabled"}, true, "must not be set together with security_groups or %s", list)
		}
	}
	if len(source.AllowedAddressPairs) == 0 {
		return
	}
	p.beginExtension(list, source.AllowedAddressPairs[0].GetCidr())
	for i := range p.checkCount(list, len(source.AllowedAddressPairs), MaxAddressPairs) {
		path, written := newElementField(list, i, "cidr"), source.AllowedAddressPairs[i]
		if isIPv6Text(written.GetCidr()) {
			p.parseIPv6Pair(i, written, port)
			continue
		}
		pair := AddressPair{p.parsePrefix(path, written.GetCidr()), p.parsePairMAC(i, written)}
		if slices.ContainsFunc(port.Pairs, func(other AddressPair) bool {
			return other.Prefix == pair.Prefix && cmp.Or(other.MAC, port.MAC) == cmp.Or(pair.MAC, port.MAC)
		}) {
			p.rejectValue(path, written.GetCidr(), "is listed twice with one MAC")
		}
		p.err = cmp.Or(p.err, checkUsable(path, pair.Prefix, false))
		port.Pairs = append(port.Pairs, pair)
	}
}

// parsePairMAC returns 0 if the pair at index has no MAC.
func (p *parser) parsePairMAC(index int, source *holdfastv1.AddressPair) entry.MAC {
	p.canonical.writeBool(source.GetMac() != "")
	if source.GetMac() == "" {
		return 0
	}
	return p.parseMAC(newElementField("allowed_address_pairs", index, "mac"), source.Mac)
}

func exportPair(cidr string, mac entry.MAC) *holdfastv1.AddressPair {
	exported := &holdfastv1.AddressPair{Cidr: cidr}
	if mac != 0 {
		exported.Mac = mac.String()
	}
	return exported
}

func (p *Port) exportPairs() []*holdfastv1.AddressPair {
	return mergeFamilies(convertItems(p.Pairs, func(pair AddressPair) *holdfastv1.AddressPair { return exportPair(pair.Prefix.String(), pair.MAC) }),
		&p.GetIPv6().Pairs, func(pair IPv6Pair) *holdfastv1.AddressPair { return exportPair(pair.Prefix.String(), pair.MAC) })
}

// ListVirtualPrefixes returns the addresses besides its IPs for which the port may receive packets.
func (p *Port) ListVirtualPrefixes() (prefixes []entry.Prefix) {
	if p.IsSecurityDisabled {
		return []entry.Prefix{{}}
	}
	for _, pair := range p.Pairs {
		if pair.Prefix.Length < 32 || !slices.Contains(p.IPs, pair.Prefix.IP) {
			prefixes = append(prefixes, pair.Prefix)
		}
	}
	return prefixes
}

// ListMemberIPs returns the addresses that the port's groups stand for as remote groups: its IPs, and
// those of its pairs that are single addresses. A wider pair would open the other members to ports outside the group.
func (p *Port) ListMemberIPs() []entry.IP {
	ips := slices.Clip(p.IPs)
	for _, pair := range p.Pairs {
		if pair.Prefix.Length == 32 {
			ips = append(ips, pair.Prefix.IP)
		}
	}
	return ips
}

// countPairEntries bounds the entries of the port's virtual prefixes in its network's partition.
func (p *Port) countPairEntries() int {
	if p.IsSecurityDisabled {
		return 2 + 2*min(1, p.countIPv6Neighbors())
	}
	return 2 * (len(p.Pairs) + len(p.GetIPv6().Pairs.Items))
}

// hasFurtherEntries reports whether the port has entries in its network's partition that no index has.
func (p *Port) hasFurtherEntries() bool { return p.countPairEntries()+p.countMigrations() > 0 }

func (p *Port) hasEqualAddresses(other *Port) bool {
	return slices.Equal(p.IPs, other.IPs) && slices.Equal(p.Pairs, other.Pairs) && p.IsSecurityDisabled == other.IsSecurityDisabled &&
		p.countMigrations() == other.countMigrations() && p.hasEqualIPv6(other)
}

// ListExtendedPorts returns the ports of network that may have virtual prefixes or a migration target.
func (s *Snapshot) ListExtendedPorts(network uint32) (ports []*Port) {
	for key := range s.tables[tableExtendedPorts].AscendPrefix(newScopeKey(network)) {
		ports = append(ports, s.FindResource(KindPort, getIDFromKey(key, nil)).(*Port))
	}
	return ports
}
