package intenttest

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file generates the fields of feature version 3.

func (g *Generator) refineProtocol(rule *holdfastv1.SecurityRule) {
	switch {
	case rule.Protocol == "icmp" && g.drawChance(60):
		rule.IcmpType = new(drawElement[uint32](g, 0, 8, 8, 13))
		if g.drawChance(50) {
			rule.IcmpCode = new(drawElement[uint32](g, 0, 0, 1))
		}
	case g.drawChance(15):
		rule.Protocol = drawElement(g, "sctp", "47", "112")
	}
}

func (g *Generator) addNetworkServices(network *holdfastv1.Network) {
	if network.Id == "net-0" && g.drawChance(90) || g.drawChance(4) {
		network.Provider = &holdfastv1.Provider{PhysicalNetwork: drawElement(g, "public", "storage"), Vlan: drawElement[uint32](g, 0, 100)}
	} else if g.drawChance(20) {
		network.Provider = nil
	}
	network.Shared = g.drawChance(25) || network.Shared && g.drawChance(80)
	network.Dhcp, network.Mtu, network.Subnets = nil, 0, nil
	if len(network.Cidrs) > 0 && g.drawChance(35) {
		network.Dhcp = g.generateDHCP(network)
	}
	// Another source of randomness leaves the rest of each history as it is at earlier feature versions.
	subnets := &Generator{random: g.subnetRandom}
	if g.snapshot.GetFeatureVersion() < intent.FeatureVersion5 {
		return
	}
	network.Mtu = drawElement[uint32](subnets, 0, 0, 1400, 9000)
	for _, cidr := range slices.Compact(slices.Clone(network.Cidrs)) {
		if subnets.drawChance(25) {
			network.Subnets = append(network.Subnets, &holdfastv1.Subnet{Cidr: cidr, Dhcp: drawElement(subnets, nil, subnets.generateDHCP(network), &holdfastv1.DHCP{Mtu: 1300})})
		}
	}
}

func (g *Generator) generateDHCP(network *holdfastv1.Network) *holdfastv1.DHCP {
	dhcp := &holdfastv1.DHCP{
		Gateway: drawElement(g, "", g.drawIP(network)), DnsServers: []string{"192.0.2.53", "192.0.2.54"}[:g.random.IntN(3)],
		Mtu: drawElement[uint32](g, 0, 1400), LeaseSeconds: drawElement[uint32](g, 0, 600),
	}
	if g.drawChance(30) {
		dhcp.Routes = []*holdfastv1.Route{{Destination: "198.51.100.0/24", NextHop: g.drawIP(network)}}
	}
	return dhcp
}

func (g *Generator) addPortServices(port *holdfastv1.Port, network *holdfastv1.Network) {
	if port.MigrationTarget != "" && g.drawChance(50) {
		port.Hypervisor = port.MigrationTarget
	}
	port.MigrationTarget = ""
	if g.drawChance(15) {
		port.MigrationTarget = g.drawID(intent.KindHypervisor)
	}
	port.Tenant = ""
	if network.GetShared() && g.drawChance(60) || g.drawChance(3) {
		port.Tenant, port.SecurityGroups, port.AllowedAddressPairs = g.drawTenant(), nil, nil
		if group := g.drawResource(intent.KindSecurityGroup, port.Tenant); group != nil {
			port.SecurityGroups = []string{group.GetSecurityGroup().Id}
		}
	}
	if g.drawChance(50) {
		port.AllowedAddressPairs = nil
	}
	port.PortSecurityDisabled = g.drawChance(6)
	if port.PortSecurityDisabled {
		port.SecurityGroups, port.AllowedAddressPairs = nil, nil
		return
	}
	g.addFloatingPair(port)
	for chance := 15; g.drawChance(chance); chance = 30 {
		port.AllowedAddressPairs = append(port.AllowedAddressPairs, &holdfastv1.AddressPair{
			Cidr: drawElement(g, g.drawIP(network)+"/32", g.drawIP(network)+"/32", "10.0.1.0/29", "0.0.0.0/0"), Mac: drawElement(g, "", "", g.drawMAC()),
		})
	}
}

// generateFloatingIP returns a put, a delete or nothing.
func (g *Generator) generateFloatingIP() []*holdfastv1.Operation {
	floating := &holdfastv1.FloatingIP{Id: g.drawID(intent.KindFloatingIP)}
	if g.drawChance(30) {
		return []*holdfastv1.Operation{Delete(intent.KindFloatingIP, floating.Id)}
	}
	for _, resource := range g.listResources(intent.Filter{Kind: intent.KindNetwork}) {
		if network := resource.GetNetwork(); network.Provider != nil || g.drawChance(1) {
			floating.Network, floating.Ip = network.Id, g.drawIP(network)
		}
	}
	if floating.Network == "" {
		return nil
	}
	if port := g.drawResource(intent.KindPort, "").GetPort(); port != nil && g.drawChance(90) {
		floating.Port, floating.PortIp = port.Id, drawElement(g, append(selectIPv4(port.Ips), "")...)
	}
	return []*holdfastv1.Operation{Put(floating)}
}

// NewAliasRequest returns a valid request, at feature version 4, for a bound port with an alias. Few generated histories have one.
func NewAliasRequest() *holdfastv1.ApplyRequest {
	return NewRequest(
		Put(&holdfastv1.Hypervisor{Id: ListHypervisors()[0], TunnelIp: "198.18.0.1"}),
		Put(&holdfastv1.Network{Id: "alias", Tenant: "host", Cidrs: []string{"10.0.0.0/24"}, Shared: true, Provider: &holdfastv1.Provider{PhysicalNetwork: "alias"}}),
		Put(&holdfastv1.Port{Id: "alias", Network: "alias", Tenant: "guest", Mac: "02:00:00:00:00:01", Ips: []string{"10.0.0.2"}, Hypervisor: ListHypervisors()[0]}))
}
