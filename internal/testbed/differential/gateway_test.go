package differential

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
)

// This file adds routers' gateways. Each has one hypervisor, because the uplinks are not connected to each other.

var (
	gatewayAddresses = parseAddresses("198.51.100.5", "198.51.100.6", "198.51.100.7")
	remoteAddress    = netip.MustParseAddr("203.0.113.2")
)

// checkGateways makes further random changes, each of which also moves the gateways between addresses and hypervisors.
func (r *run) checkGateways() {
	const minStepCount, maxStepCount = 3, 12
	for step := 0; step < minStepCount || step < maxStepCount && r.translatedCount == 0; step++ {
		r.generator.changeWorld()
		r.changeWorld(fmt.Sprint("gateways ", step), r.generator.assignGateways(), func(change func() error) error { return change() })
		require.NoError(r.t, r.site.waitForHolders(r.worlds[0]))
		r.checkRound()
		for _, pass := range r.traffic.generateGatewayPackets(r.worlds[0]) {
			r.checkProbes(pass)
		}
	}
	require.Positive(r.t, r.translatedCount, "the run must cover a reply through source NAT")
}

// assignGateways also lets one group of each tenant reach the outside. It returns a copy of the result.
func (g *generator) assignGateways() world {
	for tenantIndex, addressIndex := range g.random.Perm(len(tenants)) {
		if router := g.routers[tenants[tenantIndex]]; router != nil {
			router.Gateway = &holdfastv1.Gateway{Network: providerNetwork, Ips: []string{gatewayAddresses[addressIndex].String()},
				Hypervisors: []string{vif{hostIndex: g.random.IntN(hostCount)}.getHypervisor()}, SnatDisabled: g.random.IntN(3) == 0}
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
	for uplink.index = uplinkIndex; uplink.getHypervisor() != router.Gateway.Hypervisors[0]; {
		uplink.hostIndex++
	}
	return uplink
}

// waitForHolders returns when each gateway answers ARP, which follows the installation of its flows.
func (s *site) waitForHolders(w world) error {
	buffer := make([]byte, 2000)
	for _, router := range w.routers {
		uplink, mac := getGatewayUplink(router), getFloatingMAC(getGatewayIP(router))
		request := packet{kind: kindARP, sourceMAC: getMAC(uplinkGateway), destinationMAC: "ff:ff:ff:ff:ff:ff",
			tuple: tuple{client: netip.AddrPortFrom(uplinkGateway, 0), server: netip.AddrPortFrom(getGatewayIP(router), 0)}}
		expectedReply := encodeARP(2, request.sourceMAC, mac, request.server, request.sourceMAC, request.client)
		err := cluster.WaitUntil(s.ctx, func() error {
			for {
				size, err := unix.Read(s.fabric.taps[uplink], buffer)
				if err != nil {
					return errors.Join(fmt.Errorf("the gateway of %s has not answered: %w", router.Id, err), s.fabric.sendPacket(uplink, request))
				}
				if bytes.HasPrefix(buffer[:size], expectedReply) {
					return nil
				}
				s.fabric.handleUplinkARP(uplink, buffer[:size])
			}
		})
		if err != nil {
			return err
		}
	}
	return s.fabric.waitForRevalidation()
}

// leaveGateway returns p as it leaves the gateway of router. No two guests use one port number, so it is not translated.
func leaveGateway(router *holdfastv1.Router, p packet) packet {
	if !router.Gateway.SnatDisabled {
		p.client = netip.AddrPortFrom(getGatewayIP(router), p.client.Port())
	}
	p.sourceMAC, p.destinationMAC, p.ttl = getFloatingMAC(getGatewayIP(router)), getMAC(uplinkGateway), p.ttl-1
	return p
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
	isInside := slices.ContainsFunc(router.Interfaces, func(other *holdfastv1.RouterInterface) bool { return w.containsAddress(other.Network, p.client.Addr()) })
	if uplink != getGatewayUplink(router) || isInside || (p.server.Addr() == getGatewayIP(router)) == router.Gateway.SnatDisabled {
		return path{}
	}
	p.server, p.destinationMAC = netip.AddrPortFrom(getGuestAddress(p.server.Port()), p.server.Port()), router.Interfaces[0].Mac
	network, routed := w.routePacket(router.Interfaces[0].Network, p)
	return path{endpoint{vif: uplink, isUnfiltered: true}, w.findReceiver(network, routed.destinationMAC), routed}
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

// generateGatewayPackets returns a new connection from each address to the outside, and then packets from every uplink
// to each gateway: replies, and those from another port number or from an inside address, with and without translation.
func (t *traffic) generateGatewayPackets(w world) (passes [2][]probe) {
	for range addresses {
		connection := t.newTuple("udp")
		connection.client = netip.AddrPortFrom(getGuestAddress(connection.client.Port()), connection.client.Port())
		connection.server = netip.AddrPortFrom(remoteAddress, connection.server.Port())
		passes[0] = append(passes[0], listProbes(w, connection, kindData)...)
		for _, router := range listByID(w.routers) {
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
