package intenttest

import (
	"cmp"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// addGateway often keeps the router's address, so that its gateway only moves.
func (g *Generator) addGateway(router *holdfastv1.Router) {
	// Another source of randomness leaves the rest of each history as it is at earlier feature versions.
	draws := &Generator{random: g.subnetRandom}
	if g.snapshot.GetFeatureVersion() < intent.FeatureVersion5 || draws.drawChance(40) {
		return
	}
	networks := slices.DeleteFunc(g.listResources(intent.Filter{Kind: intent.KindNetwork}), func(resource *holdfastv1.Resource) bool {
		return resource.GetNetwork().Provider == nil && draws.drawChance(99)
	})
	network := drawElement(draws, networks...).GetNetwork()
	if network == nil {
		return
	}
	router.Gateway = &holdfastv1.Gateway{Network: network.Id, Ips: []string{draws.drawIP(network)}, SnatDisabled: draws.drawChance(20)}
	if existing, _ := g.snapshot.Get(intent.KindRouter, router.Id); existing.GetRouter().GetGateway().GetNetwork() == network.Id && draws.drawChance(70) {
		router.Gateway.Ips = existing.GetRouter().Gateway.Ips
	}
	hypervisors := g.listResources(intent.Filter{Kind: intent.KindHypervisor})
	for _, index := range draws.random.Perm(len(hypervisors))[:min(len(hypervisors), 1+draws.random.IntN(3))] {
		router.Gateway.Hypervisors = append(router.Gateway.Hypervisors, hypervisors[index].GetHypervisor().Id)
	}
	if draws.drawChance(40) {
		router.Routes = append(router.Routes, &holdfastv1.Route{Destination: drawElement(draws, "0.0.0.0/0", "203.0.113.0/24"), NextHop: draws.drawIP(network)})
	}
}

// addFloatingPair often makes port a holder of the private address of a floating IP.
func (g *Generator) addFloatingPair(port *holdfastv1.Port) {
	draws := &Generator{random: g.subnetRandom}
	if g.snapshot.GetFeatureVersion() < intent.FeatureVersion5 || len(port.AllowedAddressPairs) > 0 {
		return
	}
	for _, floating := range g.listResources(intent.Filter{Kind: intent.KindFloatingIP}) {
		reserver, _ := g.snapshot.Get(intent.KindPort, floating.GetFloatingIp().Port)
		if other := reserver.GetPort(); other != nil && other.Network == port.Network && other.Id != port.Id && draws.drawChance(50) {
			port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: cmp.Or(floating.GetFloatingIp().PortIp, other.Ips[0]) + "/32"}}
		}
	}
}
