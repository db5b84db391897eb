package intenttest

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file generates the fields of feature version 3.

func (g *Generator) refineProtocol(rule *holdfastv1.SecurityRule) {
	switch {
	case rule.Protocol == "icmp" && g.drawChance(60):
		if rule.IcmpType = new(drawElement[uint32](g, 0, 8, 8, 13)); g.drawChance(50) {
			rule.IcmpCode = new(drawElement[uint32](g, 0, 0, 1))
		}
	case g.drawChance(15):
		rule.Protocol = drawElement(g, "sctp", "47", "112")
	}
}

func (g *Generator) addNetworkServices(network *holdfastv1.Network) {
	if network.Dhcp = nil; len(network.Cidrs) > 0 && g.drawChance(35) {
		network.Dhcp = &holdfastv1.DHCP{
			Gateway: drawElement(g, "", g.drawIP(network)), DnsServers: []string{"192.0.2.53", "192.0.2.54"}[:g.random.IntN(3)],
			Mtu: drawElement[uint32](g, 0, 1400), LeaseSeconds: drawElement[uint32](g, 0, 600),
		}
		if g.drawChance(30) {
			network.Dhcp.Routes = []*holdfastv1.Route{{Destination: "198.51.100.0/24", NextHop: g.drawIP(network)}}
		}
	}
}
