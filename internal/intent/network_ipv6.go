package intent

import (
	"cmp"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	// minIPv6MTU is the least MTU of an IPv6 link (RFC 8200, section 5).
	minIPv6MTU = 1280
	// MaxAdvertisedSubnets keeps a router advertisement within minIPv6MTU.
	MaxAdvertisedSubnets = 16
	// minIPv6LeaseSeconds leaves three advertisements, each at least 3 s after the previous one, for a lifetime.
	minIPv6LeaseSeconds = 9
)

// addressModeNames is indexed by entry.AddressMode.
var addressModeNames = []string{"", "slaac", "dhcpv6_stateless", "dhcpv6_stateful"}

// NetworkIPv6 has the IPv6 elements of a network's lists.
type NetworkIPv6 struct {
	CIDRs   IPv6List[entry.IPv6Prefix]
	Subnets IPv6List[*IPv6Subnet]
}

// IPv6Subnet has the options of an IPv6 CIDR. Zero means that a field was not set.
type IPv6Subnet struct {
	CIDR entry.IPv6Prefix
	Mode entry.AddressMode
	// HasDHCP says that the API's subnet has a dhcp, which the other fields are from.
	HasDHCP      bool
	Gateway      entry.IPv6
	DNSServers   []entry.IPv6
	MTU          uint16
	LeaseSeconds uint32
}

var noNetworkIPv6 NetworkIPv6

// GetIPv6 never returns nil. The caller must not modify the result.
func (n *Network) GetIPv6() *NetworkIPv6 { return cmp.Or(n.IPv6, &noNetworkIPv6) }

func (n *NetworkIPv6) visitFields(v fieldVisitor) {
	n.CIDRs.visitFields(v, v.visitIPv6Prefix)
	n.Subnets.visitFields(v, func(element **IPv6Subnet) {
		if v.isDecoding() {
			*element = new(IPv6Subnet)
		}
		subnet := *element
		v.visitIPv6Prefix(&subnet.CIDR)
		visitBounded(v, &subnet.Mode, entry.ModeStatefulDHCPv6)
		v.visitBool(&subnet.HasDHCP)
		v.visitIPv6(&subnet.Gateway)
		visitVarint(v, &subnet.MTU)
		visitVarint(v, &subnet.LeaseSeconds)
		for i := range visitLength(v, &subnet.DNSServers) {
			v.visitIPv6(&subnet.DNSServers[i])
		}
	})
}

// countEntries returns the entries in the network's entry.PartitionServices, and 1 for its entry.IPv6Link.
func (n *NetworkIPv6) countEntries() int {
	count := min(1, len(n.CIDRs.Items)) + len(n.CIDRs.Items)
	for _, subnet := range n.Subnets.Items {
		count += len(subnet.DNSServers)
	}
	return count
}

// FindSubnet returns the options of cidr, which are zero without a subnet.
func (n *NetworkIPv6) FindSubnet(cidr entry.IPv6Prefix) *IPv6Subnet {
	if index := slices.IndexFunc(n.Subnets.Items, func(subnet *IPv6Subnet) bool { return subnet.CIDR == cidr }); index >= 0 {
		return n.Subnets.Items[index]
	}
	return &IPv6Subnet{CIDR: cidr}
}

func (p *parser) parseIPv6CIDR(index int, text string, network *Network) {
	path := newElementField("cidrs", index, "")
	cidr := p.parseIPv6Prefix(path, text, useGlobal)
	for _, earlier := range network.GetIPv6().CIDRs.Items {
		if earlier.Prefix().Overlaps(cidr.Prefix()) {
			p.rejectValue(path, text, "overlaps %s", earlier)
		}
	}
	if network.IPv6 == nil {
		network.IPv6 = new(NetworkIPv6)
	}
	network.IPv6.CIDRs.add(index, cidr)
}

// checkIPv6MTU rejects an MTU, unless it is 0, that is too small for a network with an IPv6 CIDR.
func (p *parser) checkIPv6MTU(path field, mtu uint16, network *Network) {
	if network.IPv6 != nil && mtu != 0 && mtu < minIPv6MTU {
		p.rejectValue(path, mtu, "must be at least %d in a network with an IPv6 prefix", minIPv6MTU)
	}
}

// parseIPv6Subnet needs the CIDRs, the MTU and the provider of network.
func (p *parser) parseIPv6Subnet(index int, source *holdfastv1.Subnet, network *Network) {
	path, modePath := newElementField("subnets", index, "cidr"), newElementField("subnets", index, "ipv6_address_mode")
	subnet := &IPv6Subnet{CIDR: p.parseIPv6Prefix(path, source.Cidr, useGlobal), HasDHCP: source.Dhcp != nil}
	if !slices.Contains(network.GetIPv6().CIDRs.Items, subnet.CIDR) {
		p.rejectValue(path, source.Cidr, "is not one of the cidrs of the network")
		return
	}
	p.canonical.writeBool(source.Ipv6AddressMode != "")
	if source.Ipv6AddressMode != "" {
		subnet.Mode = entry.AddressMode(1 + p.parseChoice(modePath, source.Ipv6AddressMode, addressModeNames[1:]))
	}
	advertisedCount := 0
	for _, earlier := range network.IPv6.Subnets.Items {
		if earlier.CIDR == subnet.CIDR {
			p.rejectValue(path, source.Cidr, "already has a subnet")
		} else if earlier.Mode != entry.ModeStatic {
			advertisedCount++
		}
	}
	switch {
	case subnet.Mode == entry.ModeStatic:
	case subnet.Mode != entry.ModeStatefulDHCPv6 && subnet.CIDR.Length != 64:
		p.rejectValue(modePath, source.Ipv6AddressMode, "needs a prefix length of 64, but the cidr is %s", subnet.CIDR)
	case advertisedCount == MaxAdvertisedSubnets:
		p.err = cmp.Or(p.err, newLimitError(modePath.String(), source.Ipv6AddressMode, MaxAdvertisedSubnets, "subnets with an ipv6_address_mode per network"))
	}
	p.canonical.writeBool(subnet.HasDHCP)
	if subnet.HasDHCP {
		p.parseIPv6Options(getSubnetDHCPPath(index), source.Dhcp, subnet, network)
	}
	network.IPv6.Subnets.add(index, subnet)
}

func (p *parser) parseIPv6Options(fieldPath string, source *holdfastv1.DHCP, subnet *IPv6Subnet, network *Network) {
	p.canonical.writeBool(source.Gateway != "")
	if path := (field{name: fieldPath + ".gateway"}); source.Gateway != "" {
		subnet.Gateway = p.parseIPv6(path, source.Gateway, useOnLink)
		isPhysicalRouter := network.Provider != nil && entry.LinkLocalRange.Contains(subnet.Gateway)
		if !isPhysicalRouter && !network.findPrefix(subnet.Gateway.Addr()).IsValid() {
			p.rejectValue(path, source.Gateway, "is outside the cidrs of the network")
		}
	}
	subnet.MTU, subnet.LeaseSeconds = p.parseMTU(field{name: fieldPath + ".mtu"}, source.Mtu, network.MTU), source.LeaseSeconds
	p.checkIPv6MTU(field{name: fieldPath + ".mtu"}, subnet.MTU, network)
	p.canonical.writeNumber(source.LeaseSeconds)
	if source.LeaseSeconds != 0 && source.LeaseSeconds < minIPv6LeaseSeconds {
		p.rejectValue(field{name: fieldPath + ".lease_seconds"}, source.LeaseSeconds, "must be at least %d for an IPv6 prefix", minIPv6LeaseSeconds)
	}
	for i := range p.checkCount(fieldPath+".dns_servers", len(source.DnsServers), MaxDNSServers) {
		subnet.DNSServers = append(subnet.DNSServers, p.parseIPv6(newElementField(fieldPath+".dns_servers", i, ""), source.DnsServers[i], useOnLink))
	}
	if len(source.Routes) > 0 {
		p.rejectValue(newElementField(fieldPath+".routes", 0, "destination"), source.Routes[0].GetDestination(),
			"cannot be offered for an IPv6 prefix, because neither DHCPv6 nor an advertisement names another next hop; add the route to the router")
	}
	if subnet.Mode == entry.ModeStatic && (subnet.MTU != 0 || subnet.LeaseSeconds != 0 || len(subnet.DNSServers) > 0) {
		p.rejectValue(field{name: fieldPath}, subnet.CIDR, "may have only a gateway without an ipv6_address_mode, because the guests are told nothing")
	}
}

func (s *IPv6Subnet) export() *holdfastv1.Subnet {
	exported := &holdfastv1.Subnet{Cidr: s.CIDR.String(), Ipv6AddressMode: addressModeNames[s.Mode]}
	if s.HasDHCP {
		exported.Dhcp = &holdfastv1.DHCP{DnsServers: convertItems(s.DNSServers, entry.IPv6.String), Mtu: uint32(s.MTU), LeaseSeconds: s.LeaseSeconds}
		if !s.Gateway.IsZero() {
			exported.Dhcp.Gateway = s.Gateway.String()
		}
	}
	return exported
}

// GetAdvertisedMTU returns the MTU that subnet tells its guests, or 0.
func (n *Network) GetAdvertisedMTU(subnet *IPv6Subnet) uint16 {
	if subnet.Mode == entry.ModeStatic {
		return 0
	}
	return n.GetOfferedMTU(&DHCP{MTU: subnet.MTU})
}

// GetIPv6LinkMTU is GetLinkMTU for IPv6. A guest that is told no MTU for IPv6 uses that of its interface.
func (n *Network) GetIPv6LinkMTU() (mtu uint16) {
	if n.MTU != 0 {
		return n.MTU
	}
	linkMTU := n.GetLinkMTU()
	for _, cidr := range n.GetIPv6().CIDRs.Items {
		offered := cmp.Or(n.GetAdvertisedMTU(n.IPv6.FindSubnet(cidr)), linkMTU)
		if offered == 0 {
			return 0
		}
		mtu = max(mtu, offered, minIPv6MTU)
	}
	return mtu
}

// findPrefix returns the CIDR of n that contains address, or the invalid prefix.
func (n *Network) findPrefix(address netip.Addr) netip.Prefix {
	if address.Is4() {
		if cidr, found := n.findCIDR(entry.NewIP(address)); found {
			return cidr.Prefix()
		}
		return netip.Prefix{}
	}
	for _, cidr := range n.GetIPv6().CIDRs.Items {
		if cidr.Prefix().Contains(address) {
			return cidr.Prefix()
		}
	}
	return netip.Prefix{}
}

func (n *Network) hasEqualCIDRs(other *Network) bool {
	return slices.Equal(n.CIDRs, other.CIDRs) && slices.Equal(n.GetIPv6().CIDRs.Items, other.GetIPv6().CIDRs.Items)
}

// addressUse is an address in a network's options, and its field.
type addressUse struct {
	path    field
	address netip.Addr
}

// listNextHops returns the gateways and the next hops that the network's options name.
func (n *Network) listNextHops() (uses []addressUse) {
	for fieldPath, dhcp := range n.scanDHCP() {
		for index, route := range dhcp.ListRoutes() {
			path := field{name: fieldPath + ".gateway"}
			if index < len(dhcp.Routes) {
				path = newElementField(fieldPath+".routes", index, "next_hop")
			}
			uses = append(uses, addressUse{path, route.NextHop.Addr()})
		}
	}
	for index, subnet := range n.GetIPv6().Subnets.Items {
		if !subnet.Gateway.IsZero() {
			uses = append(uses, addressUse{field{name: getSubnetDHCPPath(int(n.IPv6.Subnets.positions[index])) + ".gateway"}, subnet.Gateway.Addr()})
		}
	}
	return uses
}

// listDNSServers returns nil if n is nil.
func (n *Network) listDNSServers() (uses []addressUse) {
	if n == nil {
		return nil
	}
	addServers := func(fieldPath string, servers []netip.Addr) {
		for index, server := range servers {
			uses = append(uses, addressUse{newElementField(fieldPath+".dns_servers", index, ""), server})
		}
	}
	for fieldPath, dhcp := range n.scanDHCP() {
		addServers(fieldPath, convertItems(dhcp.DNSServers, entry.IP.Addr))
	}
	for index, subnet := range n.GetIPv6().Subnets.Items {
		addServers(getSubnetDHCPPath(int(n.IPv6.Subnets.positions[index])), convertItems(subnet.DNSServers, entry.IPv6.Addr))
	}
	return uses
}
