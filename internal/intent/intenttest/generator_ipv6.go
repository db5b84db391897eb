package intenttest

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file adds IPv6 to generated resources, from feature version 5. 2001:db8:N::H stands for 10.0.N.H, so that both families collide alike.

// newIPv6Generator returns nil below feature version 5. Its own source of randomness leaves the rest of each history as it is.
func (g *Generator) newIPv6Generator() *Generator {
	if g.snapshot.GetFeatureVersion() < intent.FeatureVersion5 {
		return nil
	}
	return &Generator{random: rand.New(g.ipv6Source)}
}

func isIPv6(text string) bool { return strings.Contains(text, ":") }

func selectIPv4(texts []string) []string { return slices.DeleteFunc(slices.Clone(texts), isIPv6) }

// convertToIPv6 takes an address or a prefix.
func convertToIPv6(text string) string {
	ip, length, isPrefix := strings.Cut(text, "/")
	octets := netip.MustParseAddr(ip).As4()
	address := netip.MustParseAddr(fmt.Sprintf("2001:db8:%d::%d", octets[2], octets[3]))
	if !isPrefix {
		return address.String()
	}
	bits, isListed := map[string]int{"0": 0, "16": 32, "22": 46, "30": 126, "32": 128}[length]
	if !isListed {
		bits = 64
	}
	return netip.PrefixFrom(address, bits).Masked().String()
}

// insertElement adds element to list at any index, unless list has it.
func insertElement(g *Generator, list []string, element string) []string {
	if slices.Contains(list, element) {
		return list
	}
	return slices.Insert(list, g.random.IntN(len(list)+1), element)
}

// hasIPv6For reports whether the network with id has the IPv6 CIDR that stands for ip.
func (g *Generator) hasIPv6For(id, ip string) bool {
	network, _ := g.snapshot.Get(intent.KindNetwork, id)
	return slices.Contains(network.GetNetwork().GetCidrs(), convertToIPv6(ip+"/24"))
}

func (g *Generator) addNetworkIPv6(network *holdfastv1.Network) {
	v6 := g.newIPv6Generator()
	if v6 == nil || v6.drawChance(15) {
		return
	}
	for _, cidr := range selectIPv4(network.Cidrs) {
		if slices.Contains(network.Cidrs, convertToIPv6(cidr)) {
			continue
		}
		network.Cidrs = insertElement(v6, network.Cidrs, convertToIPv6(cidr))
		subnet := &holdfastv1.Subnet{Cidr: convertToIPv6(cidr), Ipv6AddressMode: drawElement(v6, "", "slaac", "dhcpv6_stateless", "dhcpv6_stateful")}
		if subnet.Ipv6AddressMode != "" && v6.drawChance(60) {
			subnet.Dhcp = &holdfastv1.DHCP{
				Gateway: drawElement(v6, "", convertToIPv6(v6.drawIP(network))), DnsServers: []string{"2001:db8:53::1", "2001:db8:53::2"}[:v6.random.IntN(3)],
				Mtu: drawElement[uint32](v6, 0, 1280), LeaseSeconds: drawElement[uint32](v6, 0, 600),
			}
			if subnet.Dhcp.Gateway != "" && !slices.Contains(network.Cidrs, netip.PrefixFrom(netip.MustParseAddr(subnet.Dhcp.Gateway), 64).Masked().String()) {
				subnet.Dhcp.Gateway = ""
			}
		}
		if v6.drawChance(75) {
			network.Subnets = slices.Insert(network.Subnets, v6.random.IntN(len(network.Subnets)+1), subnet)
		}
	}
}

func (g *Generator) addRouterIPv6(router *holdfastv1.Router) {
	v6 := g.newIPv6Generator()
	if v6 == nil {
		return
	}
	connected := map[string]bool{}
	if gateway := router.Gateway; gateway != nil {
		if ips := selectIPv4(gateway.Ips); len(ips) > 0 {
			gateway.Ips = ips
		}
		if ip := gateway.Ips[0]; !isIPv6(ip) && g.hasIPv6For(gateway.Network, ip) && v6.drawChance(80) {
			gateway.Ips, connected[convertToIPv6(ip+"/24")] = insertElement(v6, gateway.Ips, convertToIPv6(ip)), true
			if len(router.Routes) == 0 && v6.drawChance(30) {
				gateway.Ips = []string{convertToIPv6(ip)}
			}
		}
	}
	for index, attachment := range slices.Clone(router.Interfaces) {
		if !g.hasIPv6For(attachment.Network, attachment.Ip) || v6.drawChance(20) {
			continue
		}
		added := &holdfastv1.RouterInterface{Network: attachment.Network, Ip: convertToIPv6(attachment.Ip), Mac: attachment.Mac}
		connected[convertToIPv6(attachment.Ip+"/24")] = true
		if len(router.Routes) == 0 && v6.drawChance(25) {
			router.Interfaces[index] = added
		} else {
			router.Interfaces = append(router.Interfaces, added)
		}
	}
	for _, route := range slices.Clone(router.Routes) {
		if connected[convertToIPv6(route.NextHop+"/24")] {
			router.Routes = slices.Insert(router.Routes, v6.random.IntN(len(router.Routes)+1), &holdfastv1.Route{Destination: convertToIPv6(route.Destination), NextHop: convertToIPv6(route.NextHop)})
		}
	}
}

func (g *Generator) addRuleIPv6(rule *holdfastv1.SecurityRule) {
	v6 := g.newIPv6Generator()
	if v6 == nil {
		return
	}
	if rule.IpVersion = drawElement[uint32](v6, 0, 0, 4, 6, 6); rule.IpVersion != 6 {
		return
	}
	if rule.RemoteCidr != "" {
		rule.RemoteCidr = convertToIPv6(rule.RemoteCidr)
	}
	if rule.Protocol == "icmp" {
		rule.Protocol = "icmpv6"
	}
	if rule.GetIcmpType() == 8 {
		rule.IcmpType = new(uint32(128))
	}
}

// addPortIPv6 replaces the IPv6 elements that port has from its previous form.
func (g *Generator) addPortIPv6(port *holdfastv1.Port) {
	v6 := g.newIPv6Generator()
	if v6 == nil {
		return
	}
	port.Ips = selectIPv4(port.Ips)
	port.AllowedAddressPairs = slices.DeleteFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool { return isIPv6(pair.Cidr) })
	for _, ip := range slices.Clone(port.Ips) {
		if g.hasIPv6For(port.Network, ip) && v6.drawChance(85) {
			port.Ips = insertElement(v6, port.Ips, convertToIPv6(ip))
		}
	}
	for _, pair := range slices.Clone(port.AllowedAddressPairs) {
		if v6.drawChance(70) {
			added := &holdfastv1.AddressPair{Cidr: drawElement(v6, convertToIPv6(pair.Cidr), convertToIPv6(pair.Cidr), "fe80::1/128"), Mac: pair.Mac}
			port.AllowedAddressPairs = slices.Insert(port.AllowedAddressPairs, v6.random.IntN(len(port.AllowedAddressPairs)+1), added)
		}
	}
}

// NewIPv6Request returns a valid request, at feature version 5, that gives the view of the first hypervisor every wide kind of entry. Few generated histories have all.
func NewIPv6Request() *holdfastv1.ApplyRequest {
	hypervisor := ListHypervisors()[0]
	return NewRequest(
		Put(&holdfastv1.Hypervisor{Id: hypervisor, TunnelIp: "198.18.0.1"}),
		Put(&holdfastv1.Network{Id: "six", Tenant: "six", Cidrs: []string{"2001:db8:600::/64", "2001:db8:602::/63"}, Subnets: []*holdfastv1.Subnet{
			{Cidr: "2001:db8:600::/64", Ipv6AddressMode: "slaac", Dhcp: &holdfastv1.DHCP{DnsServers: []string{"2001:db8:53::1"}}},
		}}),
		Put(&holdfastv1.Network{Id: "six-public", Tenant: "host", Cidrs: []string{"2001:db8:601::/64", "198.18.6.0/24"}, Shared: true, Provider: &holdfastv1.Provider{PhysicalNetwork: "six"}}),
		Put(&holdfastv1.Network{Id: "six-overlap", Tenant: "six", Cidrs: []string{"2001:db8:602::/64"}}),
		Put(&holdfastv1.Router{Id: "six", Tenant: "six", Interfaces: []*holdfastv1.RouterInterface{
			{Network: "six", Ip: "2001:db8:600::1", Mac: "02:00:00:00:06:01"}, {Network: "six-overlap", Ip: "2001:db8:602::1", Mac: "02:00:00:00:06:01"}},
			Gateway: &holdfastv1.Gateway{Network: "six-public", Ips: []string{"198.18.6.1", "2001:db8:601::1"}, Hypervisors: []string{hypervisor}}}),
		Put(&holdfastv1.SecurityGroup{Id: "six", Tenant: "six"}),
		Put(&holdfastv1.SecurityRule{Id: "six", SecurityGroup: "six", Direction: "ingress", IpVersion: 6, RemoteGroup: "six"}),
		Put(&holdfastv1.Port{
			Id: "six", Network: "six", Mac: "02:00:00:00:06:02", Ips: []string{"2001:db8:600::2"}, Hypervisor: hypervisor, SecurityGroups: []string{"six"},
			AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "2001:db8:600::100/128", Mac: "00:00:5e:00:02:01"}},
		}),
		Put(&holdfastv1.Port{Id: "six-public", Network: "six-public", Tenant: "six", Mac: "02:00:00:00:06:03", Ips: []string{"2001:db8:601::3"}, Hypervisor: hypervisor}))
}
