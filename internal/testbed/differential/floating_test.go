package differential

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file adds floating IPs. Each hypervisor has an uplink of its own to their provider network.

const providerNetwork = "public"

var (
	uplinkGateway     = netip.MustParseAddr("198.51.100.1")
	floatingAddresses = parseAddresses("198.51.100.10", "198.51.100.11", "198.51.100.12", "198.51.100.13", "198.51.100.14")
)

func getFloatingMAC(address netip.Addr) string {
	return fmt.Sprintf("0e:46:c6:33:64:%02x", address.As4()[3])
}

func (g *generator) removeFloatingIP(port *holdfastv1.Port) {
	maps.DeleteFunc(g.floatingIPs, func(_ string, floating *holdfastv1.FloatingIP) bool { return floating.Port == port.Id })
}

func (g *generator) moveFloatingIP() {
	if g.isIPv6 {
		return
	}
	port, ip := g.pickPort(), pickOne(g.random, floatingAddresses).String()
	g.removeFloatingIP(port)
	g.floatingIPs[ip] = &holdfastv1.FloatingIP{Id: ip, Network: providerNetwork, Ip: ip, Port: port.Id}
}

// admitFloatingTraffic moves a floating IP, gives every tenant a router and every group a rule for the outside, and returns a copy of the result.
func (g *generator) admitFloatingTraffic() world {
	g.moveFloatingIP()
	for _, tenant := range tenants {
		g.putRouter(tenant)
	}
	for group := range g.groups {
		g.rules[group+"-outside"] = &holdfastv1.SecurityRule{Id: group + "-outside", SecurityGroup: group, Direction: "ingress", Protocol: "udp", RemoteCidr: "203.0.113.0/24"}
	}
	return g.clone()
}

// findFloatingIP returns the zero value unless address, in network, has one.
func (w world) findFloatingIP(network string, address netip.Addr) netip.Addr {
	for _, floating := range w.floatingIPs {
		if port := w.ports[floating.Port]; port.Network == network && getFirstAddress(port) == address {
			return netip.MustParseAddr(floating.Ip)
		}
	}
	return netip.Addr{}
}

// findInboundPath is listPaths for a packet from uplink, while nothing changes.
func (w world) findInboundPath(uplink vif, p packet) path {
	if router := w.findGatewayRouter(p.destinationMAC); router != nil {
		return w.findGatewayPath(router, uplink, p)
	}
	if found, isForPort := w.findProviderPath(uplink, p); isForPort {
		return found
	}
	target := w.ports[w.floatingIPs[p.server.Addr().String()].GetPort()]
	port := target
	if holder := w.holders[w.getTenant(target)]; holder != "" && getFirstAddress(target) == virtualAddress {
		port = w.ports[holder]
	}
	router, gateway := w.findGateway(port.GetNetwork())
	isInside := w.isInside(router, p.client.Addr())
	if !w.hasVersion4Flows {
		isInside = w.findOwner(w.getTenant(port), p.client.Addr()) != nil
	}
	if gateway == nil || port.Hypervisor != uplink.getHypervisor() && port.MigrationTarget != uplink.getHypervisor() || isInside {
		return path{}
	}
	p.server, p.sourceMAC, p.destinationMAC = netip.AddrPortFrom(getFirstAddress(target), p.server.Port()), gateway.Mac, port.Mac
	return path{endpoint{vif: uplink, isUnfiltered: true}, w.findReceiver(port.Network, port.Mac), p}
}

// generateFloatingPackets returns new connections from each uplink to each floating IP, plain, fragmented and from a virtual IP, and the
// ports' replies to the first two. The plain replies must come first, because a reassembled datagram cannot wait for its next hop.
func (t *traffic) generateFloatingPackets(w world) (inbound []probe, replies [2][]probe) {
	for _, address := range floatingAddresses {
		for hostIndex := range hostCount {
			connection := t.newTuple("udp")
			client := pickOne(t.random, append(parseAddresses("203.0.113.1", "203.0.113.1", "10.0.3.1"), connection.client.Addr()))
			connection.client, connection.server = netip.AddrPortFrom(client, connection.client.Port()), netip.AddrPortFrom(address, connection.server.Port())
			sent := probe{vif{hostIndex, uplinkIndex}, packet{tuple: connection, kind: kindData, sourceMAC: getMAC(uplinkGateway), destinationMAC: getFloatingMAC(address), ttl: 64}}
			fragmented, forged := sent, sent
			fragmented.client, fragmented.payloadSize = netip.AddrPortFrom(client, sent.client.Port()+20000), 4000
			forged.client = netip.AddrPortFrom(virtualAddress, sent.client.Port())
			requests := []probe{sent, fragmented}
			if !w.hasVersion4Flows && t.isUserspace {
				requests = requests[:1] // That datapath corrupts the fragments.
			}
			inbound = append(append(inbound, requests...), forged)
			for index, request := range requests {
				if found := w.findInboundPath(request.vif, request.packet); found.receiver != (endpoint{}) && !slices.Contains(addresses, client) {
					reply := found.delivered
					reply.tuple, reply.sourceMAC, reply.destinationMAC = reply.reverse(), reply.destinationMAC, reply.sourceMAC
					replies[index] = append(replies[index], probe{found.receiver.vif, reply})
				}
			}
		}
	}
	return inbound, replies
}

func newProviderNetwork() *holdfastv1.Network {
	return &holdfastv1.Network{Id: providerNetwork, Tenant: "sentinel", Cidrs: []string{"198.51.100.0/24"},
		Dhcp: &holdfastv1.DHCP{Gateway: uplinkGateway.String()}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}}
}

// resolveUplinkGateway answers an ARP request or a solicitation for the gateway. It reports whether frame is ARP or such a solicitation.
func (f *fabric) resolveUplinkGateway(uplink vif, frame []byte) bool {
	if advertisement := answerSolicitation(frame, uplinkGateway); advertisement != nil {
		_, err := unix.Write(f.taps[uplink], advertisement)
		require.NoError(f.t, err)
		return true
	}
	if !slices.Equal(frame[12:14], encodeFields(uint16(ethTypeARP))) {
		return false
	}
	if sender := netip.AddrFrom4([4]byte(frame[28:])); netip.AddrFrom4([4]byte(frame[38:])) == uplinkGateway {
		mac := getFloatingMAC(sender)
		_, err := unix.Write(f.taps[uplink], encodeARP(2, mac, getMAC(uplinkGateway), netip.AddrPortFrom(uplinkGateway, 0), mac, netip.AddrPortFrom(sender, 0)))
		require.NoError(f.t, err)
	}
	return true
}
