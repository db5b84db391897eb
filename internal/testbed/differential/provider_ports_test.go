package differential

import (
	"fmt"
	"net/netip"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file adds ports in the provider network. They talk only to the outside, because the uplinks are not connected to each other.

var providerAddresses = parseAddresses("198.51.100.20", "198.51.100.21", "198.51.100.22", "198.51.100.23")

// getPhysicalMAC returns the MAC by which the physical network knows port, which is in the provider network.
func getPhysicalMAC(port *holdfastv1.Port) string {
	if port.Tenant == "" {
		return port.Mac
	}
	return fmt.Sprintf("0e:49:c6:33:64:%02x", getFirstAddress(port).As4()[3])
}

// checkProviderPorts twice replaces random ports by ports in the provider network. The first is of the network's own tenant.
func (r *run) checkProviderPorts() {
	g, previousCount := r.generator, 0
	r.ignoresARP = true
	for step := range 2 {
		for index, address := range providerAddresses {
			port := &holdfastv1.Port{Id: address.String(), Network: providerNetwork, Mac: getMAC(address), Ips: []string{address.String()}, SecurityGroups: []string{tenants[0] + groupNames[0]}}
			if index > 0 {
				port.Tenant = tenants[0]
				port.SecurityGroups = []string{tenants[0] + pickOne(g.random, groupNames)}
			}
			for g.unplugPort(port); len(g.listInterfaces("")) == 0; {
				g.deletePort(g.pickPort())
			}
			g.ports[port.Id] = port
			g.migratePort(port)
		}
		r.changeWorldWithoutFault(fmt.Sprint("provider ports ", step), g.world.clone())
		previousCount = r.deliveredCount
		for _, pass := range r.traffic.generateProviderPackets(r.worlds[0]) {
			r.checkProbes(pass)
		}
	}
	require.Greater(r.t, r.deliveredCount, previousCount, "the run must cover a port in the provider network")
}

// generateProviderPackets returns new connections in both directions, also from a private member's address and from a forged one, and then their replies.
func (t *traffic) generateProviderPackets(w world) (passes [2][]probe) {
	for _, address := range providerAddresses {
		port := w.ports[address.String()]
		if port == nil {
			continue
		}
		newOutbound := func(connection tuple) (probes []probe) {
			for _, v := range w.listInterfaces(port.Id) {
				probes = append(probes, probe{v, packet{tuple: connection, kind: kindData, sourceMAC: port.Mac, destinationMAC: getMAC(uplinkGateway), ttl: 64}})
			}
			return probes
		}
		newInbound := func(connection tuple) (probes []probe) {
			for hostIndex := range hostCount {
				probes = append(probes, probe{vif{hostIndex, uplinkIndex}, packet{tuple: connection, kind: kindData, sourceMAC: getMAC(uplinkGateway), destinationMAC: getPhysicalMAC(port), ttl: 64}})
			}
			return probes
		}
		for _, remote := range append([]netip.Addr{remoteAddress, remoteAddress, remoteAddress, externalAddress}, addresses...) {
			outbound, inbound := t.newUDPTuple(address, remote), t.newUDPTuple(remote, address)
			passes[0] = append(append(passes[0], newOutbound(outbound)...), newInbound(inbound)...)
			passes[1] = append(append(passes[1], newInbound(outbound.reverse())...), newOutbound(inbound.reverse())...)
		}
		passes[0] = append(passes[0], newOutbound(t.newUDPTuple(gatewayAddresses[0].Prev(), remoteAddress))...)
	}
	return passes
}

// findProviderPath is findInboundPath for a packet to the MAC of a port in the provider network. It returns false for any other MAC.
func (w world) findProviderPath(uplink vif, p packet) (path, bool) {
	for _, port := range w.ports {
		if port.Network == providerNetwork && getPhysicalMAC(port) == p.destinationMAC {
			if port.Hypervisor != uplink.getHypervisor() {
				return path{}, true
			}
			p.destinationMAC = port.Mac
			return path{endpoint{vif: uplink, isUnfiltered: true}, w.findReceiver(providerNetwork, port.Mac), p}, true
		}
	}
	return path{}, false
}
