package intent

import (
	"cmp"
	"iter"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// defaultMTU leaves 50 of 1,500 bytes to the Geneve encapsulation.
const defaultMTU = 1450

// NetworkLayout has the fields of FeatureVersion5.
type NetworkLayout struct {
	// MTU is 0 if it was not set.
	MTU     uint16
	Subnets []Subnet
	// IPv6 is nil without an IPv6 CIDR. The network's other lists have only IPv4.
	IPv6 *NetworkIPv6
	MetadataService
	TrustedTenants []string
}

// Subnet replaces the network's DHCP for one of its CIDRs. A nil DHCP disables it there.
type Subnet struct {
	CIDR entry.Prefix
	DHCP *DHCP
}

func (l *NetworkLayout) hasLayout() bool {
	return l.MTU != 0 || len(l.Subnets) > 0 || l.IPv6 != nil || l.HasMetadata || len(l.TrustedTenants) > 0
}

func (l *NetworkLayout) visitFields(v fieldVisitor) {
	visitVarint(v, &l.MTU)
	if visitPresence(v, &l.IPv6) {
		l.IPv6.visitFields(v)
	}
	l.visitMetadataFields(v)
	for i := range visitLength(v, &l.TrustedTenants) {
		v.visitString(&l.TrustedTenants[i])
	}
	for i := range visitLength(v, &l.Subnets) {
		v.visitPrefix(&l.Subnets[i].CIDR)
		if visitPresence(v, &l.Subnets[i].DHCP) {
			l.Subnets[i].DHCP.visitFields(v)
		}
	}
}

func (p *parser) parseNetworkMTU(mtu uint32) uint16 {
	if mtu == 0 {
		return 0
	}
	p.beginExtensionOf(FeatureVersion5, "mtu", mtu)
	return p.parseMTU(field{name: "mtu"}, mtu, 0)
}

// parseSubnets needs the CIDRs, the MTU and the provider of network.
func (p *parser) parseSubnets(sources []*holdfastv1.Subnet, network *Network) (subnets []Subnet) {
	if len(sources) == 0 {
		return nil
	}
	p.beginExtensionOf(FeatureVersion5, "subnets", sources[0].GetCidr())
	for i := range p.checkCount("subnets", len(sources), MaxCIDRsPerNetwork) {
		path, text := newElementField("subnets", i, "cidr"), sources[i].GetCidr()
		if isIPv6Text(text) {
			p.parseIPv6Subnet(i, sources[i], network)
			continue
		}
		if mode := sources[i].GetIpv6AddressMode(); mode != "" {
			p.rejectValue(newElementField("subnets", i, "ipv6_address_mode"), mode, "needs an IPv6 prefix, but the cidr is %s", text)
		}
		subnet := Subnet{CIDR: p.parsePrefix(path, text)}
		if !slices.Contains(network.CIDRs, subnet.CIDR) {
			p.rejectValue(path, text, "is not one of the cidrs of the network")
		} else if slices.ContainsFunc(subnets, func(earlier Subnet) bool { return earlier.CIDR == subnet.CIDR }) {
			p.rejectValue(path, text, "already has a subnet")
		}
		p.canonical.writeBool(sources[i].GetDhcp() != nil)
		subnet.DHCP = p.parseDHCP(getSubnetDHCPPath(i), sources[i].GetDhcp(), network)
		subnets = append(subnets, subnet)
	}
	return subnets
}

func getSubnetDHCPPath(index int) string { return newElementField("subnets", index, "dhcp").String() }

func (n *Network) exportSubnets() (exported []*holdfastv1.Subnet) {
	for _, subnet := range n.Subnets {
		exported = append(exported, &holdfastv1.Subnet{Cidr: subnet.CIDR.String(), Dhcp: subnet.DHCP.export()})
	}
	return mergeFamilies(exported, &n.GetIPv6().Subnets, (*IPv6Subnet).export)
}

// FindDHCP returns the options of the CIDR that contains ip, or nil if that has no DHCP.
func (n *Network) FindDHCP(ip entry.IP) *DHCP {
	if index := slices.IndexFunc(n.Subnets, func(subnet Subnet) bool { return subnet.CIDR.Contains(ip) }); index >= 0 {
		return n.Subnets[index].DHCP
	}
	return n.DHCP
}

// scanDHCP iterates over the network's options and those of its subnets, each with the path of its field. n may be nil.
func (n *Network) scanDHCP() iter.Seq2[string, *DHCP] {
	return func(yield func(string, *DHCP) bool) {
		if n == nil || n.DHCP != nil && !yield("dhcp", n.DHCP) {
			return
		}
		for index, subnet := range n.Subnets {
			if subnet.DHCP != nil && !yield(getSubnetDHCPPath(n.GetIPv6().Subnets.getIPv4Position(index)), subnet.DHCP) {
				return
			}
		}
	}
}

// ScanSubnetDHCP iterates over each CIDR that has DHCP, with its options, if the network has subnets.
func (n *Network) ScanSubnetDHCP() iter.Seq2[entry.Prefix, *DHCP] {
	return func(yield func(entry.Prefix, *DHCP) bool) {
		for _, cidr := range n.CIDRs {
			if dhcp := n.FindDHCP(cidr.IP); len(n.Subnets) > 0 && dhcp != nil && !yield(cidr, dhcp) {
				return
			}
		}
	}
}

// GetOfferedMTU returns the MTU that dhcp, options of the network, tells its guests, or 0.
func (n *Network) GetOfferedMTU(dhcp *DHCP) uint16 {
	if n.Provider != nil {
		return cmp.Or(dhcp.MTU, n.MTU)
	}
	return cmp.Or(dhcp.MTU, n.MTU, defaultMTU)
}

// GetLinkMTU returns the length above which no guest of the network accepts a packet, or 0 if the intent does not say.
func (n *Network) GetLinkMTU() (mtu uint16) {
	if n.MTU != 0 || n.DHCP == nil && len(n.Subnets) == 0 {
		return n.MTU
	}
	if len(n.Subnets) == 0 {
		return n.GetOfferedMTU(n.DHCP)
	}
	// Each subnet has another of the CIDRs, and the remaining ones have the network's options.
	for index := range min(len(n.Subnets)+1, len(n.CIDRs)) {
		dhcp := n.DHCP
		if index < len(n.Subnets) {
			dhcp = n.Subnets[index].DHCP
		}
		if dhcp == nil || n.GetOfferedMTU(dhcp) == 0 {
			return 0
		}
		mtu = max(mtu, n.GetOfferedMTU(dhcp))
	}
	return mtu
}
