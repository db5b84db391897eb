package differential

import (
	"net/netip"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file adds networks' MTUs, and routed packets that may not be fragmented.

var mtus = []uint32{1280, 1340}

// checkMTUs gives each network a random MTU, and routes packets of each MTU's length and 2 bytes more between all addresses.
func (r *run) checkMTUs() {
	for index, network := range listByID(r.generator.networks) {
		// The two networks of the first tenant differ.
		if network.Mtu = mtus[index%2]; network.Tenant != tenants[0] {
			network.Mtu = pickOne(r.generator.random, mtus)
		}
	}
	r.generator.admitFirstPortNumber()
	r.changeWorldWithoutFault("MTUs", r.generator.clone())
	w := r.worlds[0]
	var probes []probe
	for _, client := range addresses {
		for _, server := range addresses {
			for _, length := range []uint32{mtus[0], mtus[0] + 2, mtus[1], mtus[1] + 2} {
				for _, next := range listProbes(w, r.traffic.newUDPTuple(client, server), kindData) {
					next.isIPv6, next.isUnfragmentable = w.isIPv6, true
					next.payloadSize = int(length) - next.getIPLength()
					if found := listPaths(r.worlds, next.vif, next.packet)[0]; found.receiver != (endpoint{}) && found.delivered.ttl < next.ttl {
						probes = append(probes, next)
					}
				}
			}
		}
	}
	r.checkProbes(probes)
	require.Positive(r.t, r.lengthErrorCount, "the run must cover a packet above the MTU")
}

// admitFirstPortNumber gives every tenant a router, and every group rules for UDP to portNumbers[0].
func (g *generator) admitFirstPortNumber() {
	for _, tenant := range tenants {
		if g.routers[tenant] == nil {
			g.putRouter(tenant)
		}
	}
	for group := range g.groups {
		for _, direction := range []string{"ingress", "egress"} {
			id, number := group+"-first-"+direction, uint32(portNumbers[0])
			g.rules[id] = &holdfastv1.SecurityRule{Id: id, SecurityGroup: group, Direction: direction, Protocol: "udp", PortMin: number, PortMax: number}
		}
	}
}

// newUDPTuple has portNumbers[0] as the server's port more often than newTuple.
func (t *traffic) newUDPTuple(client, server netip.Addr) tuple {
	connection := t.newTuple("udp")
	return tuple{"udp", netip.AddrPortFrom(client, connection.client.Port()),
		netip.AddrPortFrom(server, pickOne(t.random, []uint16{portNumbers[0], connection.server.Port()}))}
}

// getIPLength returns the length of p, which is UDP, with its IP header.
func (p packet) getIPLength() int {
	return map[bool]int{false: 20, true: 40}[p.isIPv6] + 8 + p.payloadSize
}

// findExceededMTU returns the MTU of the network to which a router sends p from network, or 0 if p fits, may be fragmented, or comes from the same MTU.
func (w world) findExceededMTU(network string, p packet) uint32 {
	if !p.isUnfragmentable {
		return 0
	}
	next, _ := w.routePacket(network, p)
	if mtu := w.networks[next].GetMtu(); mtu != w.networks[network].GetMtu() && int(mtu) < p.getIPLength() {
		return mtu
	}
	return 0
}
