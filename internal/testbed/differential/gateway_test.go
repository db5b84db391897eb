package differential

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file adds routers' gateways. Each has one hypervisor that is alive, because the uplinks are not connected to each other.

var (
	gatewayAddresses = parseAddresses("198.51.100.5", "198.51.100.6", "198.51.100.7")
	remoteAddress    = netip.MustParseAddr("203.0.113.2")
)

// checkGateways makes further random changes, each of which also moves the gateways between addresses and hypervisors.
func (r *run) checkGateways() {
	const minStepCount, maxStepCount = 3, 12
	require.NoError(r.t, r.site.prepareGateways())
	for step := 0; step < minStepCount || step < maxStepCount && r.gatewayReplyCount == 0; step++ {
		r.generator.changeWorld()
		r.changeWorldWithoutFault(fmt.Sprint("gateways ", step), r.generator.assignGateways())
		require.NoError(r.t, r.site.waitForHolders(r.worlds[0]))
		if !r.worlds[0].isIPv6 {
			r.checkRound()
		}
		passes := r.traffic.generateGatewayPackets(r.worlds[0])
		const maxWaitingPacketCount = 8 // An agent holds no more while it resolves their next hop.
		for probes := range slices.Chunk(passes[0], maxWaitingPacketCount) {
			r.checkProbes(probes)
		}
		r.checkProbes(passes[1])
	}
	require.Positive(r.t, r.gatewayReplyCount, "the run must cover a reply through source NAT, or through an IPv6 gateway")
}

// assignGateways also lets one group of each tenant reach the outside. It returns a copy of the result.
func (g *generator) assignGateways() world {
	// All tenants have the same CIDRs, so the first, which is not trusted, can route them only alone.
	isFirstRouted := g.random.IntN(3) == 0
	for tenantIndex, addressIndex := range g.random.Perm(len(tenants)) {
		mayRoute := (tenantIndex == 0) == isFirstRouted
		if router := g.routers[tenants[tenantIndex]]; router != nil && g.isIPv6 && !mayRoute {
			router.Gateway = nil
		} else if router != nil {
			router.Gateway = &holdfastv1.Gateway{Network: providerNetwork, Ips: []string{gatewayAddresses[addressIndex].String()},
				Hypervisors: []string{vif{hostIndex: g.random.IntN(hostCount)}.getHypervisor()}, SnatDisabled: mayRoute && (g.isIPv6 || isFirstRouted || g.random.IntN(2) == 0)}
			if g.random.IntN(2) == 0 {
				router.Gateway.Hypervisors = slices.Insert(router.Gateway.Hypervisors, 0, absentHypervisor)
			}
			if g.random.IntN(2) == 0 {
				router.Routes = nil
			}
			id := router.Id + "-gateway"
			g.rules[id] = &holdfastv1.SecurityRule{Id: id, SecurityGroup: router.Tenant + pickOne(g.random, groupNames), Direction: "egress", Protocol: "udp", RemoteCidr: "203.0.113.0/24"}
		}
	}
	return g.clone()
}

func getGatewayIP(router *holdfastv1.Router) netip.Addr {
	return netip.MustParseAddr(router.Gateway.Ips[0])
}

func getGatewayUplink(router *holdfastv1.Router) (uplink vif) {
	for uplink.index = uplinkIndex; uplink.getHypervisor() != router.Gateway.Hypervisors[len(router.Gateway.Hypervisors)-1]; {
		uplink.hostIndex++
	}
	return uplink
}

// leaveGateway returns p as it leaves the gateway of router. No two guests use one port number, so it is not translated.
func leaveGateway(router *holdfastv1.Router, p packet) packet {
	if !router.Gateway.SnatDisabled {
		p.client = netip.AddrPortFrom(getGatewayIP(router), p.client.Port())
	}
	p.sourceMAC, p.destinationMAC, p.ttl = getFloatingMAC(getGatewayIP(router)), getMAC(uplinkGateway), p.ttl-1
	return p
}

// admitsOutboundSource reports whether the gateway of router passes a packet from address.
func (w world) admitsOutboundSource(router *holdfastv1.Router, address netip.Addr) bool {
	return !router.Gateway.SnatDisabled || router.Tenant != tenants[0] || w.isInside(router, address)
}

// isInside reports whether address is in a network of router, which may be nil.
func (w world) isInside(router *holdfastv1.Router, address netip.Addr) bool {
	return slices.ContainsFunc(router.GetInterfaces(), func(other *holdfastv1.RouterInterface) bool { return w.containsAddress(other.Network, address) })
}

func (w world) listGatewayRouters() []*holdfastv1.Router {
	return slices.DeleteFunc(listByID(w.routers), func(router *holdfastv1.Router) bool { return router.Gateway == nil })
}

// findGatewayRouter returns the router whose gateway has mac, or nil.
func (w world) findGatewayRouter(mac string) *holdfastv1.Router {
	for _, router := range w.routers {
		if router.Gateway != nil && getFloatingMAC(getGatewayIP(router)) == mac {
			return router
		}
	}
	return nil
}

// getGuestAddress returns the address that generateGatewayPackets gives portNumber.
func getGuestAddress(portNumber uint16) netip.Addr { return addresses[int(portNumber)%len(addresses)] }

// findGatewayPath is findInboundPath for a packet to the gateway of router, if that has its connection.
func (w world) findGatewayPath(router *holdfastv1.Router, uplink vif, p packet) path {
	if uplink != getGatewayUplink(router) || w.isInside(router, p.client.Addr()) || (p.server.Addr() == getGatewayIP(router)) == router.Gateway.SnatDisabled {
		return path{}
	}
	p.server, p.destinationMAC = netip.AddrPortFrom(getGuestAddress(p.server.Port()), p.server.Port()), router.Interfaces[0].Mac
	network, routed := w.routePacket(router.Interfaces[0].Network, p)
	receiver := w.findReceiver(network, routed.destinationMAC)
	if port := w.ports[receiver.portID]; port != nil && p.isIPv6 {
		routed.destinationMAC = findGuestMAC(port, routed.server.Addr())
	}
	return path{endpoint{vif: uplink, isUnfiltered: true}, receiver, routed}
}

// passGateway records a connection that source NAT translates, and passes only its replies. The packet reaches the gateway according to arrival.
func (o *oracle) passGateway(p packet, only path, arrival verdict) verdict {
	if slices.Contains(gatewayAddresses, only.delivered.client.Addr()) {
		o.translations[only.delivered.tuple] = arrival
	}
	if slices.Contains(gatewayAddresses, p.server.Addr()) {
		request := o.translations[p.reverse()]
		return verdict{arrival.mayPass && request.mayPass, arrival.mayDrop || request.mayDrop}
	}
	return arrival
}

// generateGatewayPackets returns a new connection from each address to the outside, one from an address that is not the router's, and then packets from every uplink
// to each gateway: replies, and those from another port number or from an inside address, with and without translation.
func (t *traffic) generateGatewayPackets(w world) (passes [2][]probe) {
	for range addresses {
		connection := t.newTuple("udp")
		connection.client = netip.AddrPortFrom(getGuestAddress(connection.client.Port()), connection.client.Port())
		connection.server = netip.AddrPortFrom(remoteAddress, connection.server.Port())
		passes[0] = append(passes[0], listProbes(w, connection, kindData)...)
		for _, forged := range listProbes(w, connection, kindData) {
			// It has a port number of its own, because source NAT would translate an equal one.
			forged.client = netip.AddrPortFrom(externalAddress, forged.client.Port()+20000)
			passes[0] = append(passes[0], forged)
		}
		for _, router := range w.listGatewayRouters() {
			for _, client := range []netip.AddrPort{connection.server, netip.AddrPortFrom(remoteAddress, 7), netip.AddrPortFrom(virtualAddress, 7)} {
				for _, server := range []netip.Addr{getGatewayIP(router), connection.client.Addr()} {
					sent := packet{tuple: tuple{"udp", client, netip.AddrPortFrom(server, connection.client.Port())},
						kind: kindData, sourceMAC: getMAC(uplinkGateway), destinationMAC: getFloatingMAC(getGatewayIP(router)), ttl: 64}
					for hostIndex := range hostCount {
						passes[1] = append(passes[1], probe{vif{hostIndex, uplinkIndex}, sent})
					}
				}
			}
		}
	}
	return passes
}
