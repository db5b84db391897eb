package differential

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// This file sends every kind of frame from every kind of port, and requires that its path to anything shared passes a meter of that port.

// minSenderCount is the number of ports that it must take to exhaust a shared meter.
const minSenderCount = 10

// newFrameSite returns a dual-stack site with senders on the gateway's holder hv-0 and on hv-2, and floating IPs on hv-0 and hv-1.
func newFrameSite(t *testing.T, featureVersion uint32) *tracedSite {
	w := newOpenWorld()
	w.networks["red-1"].Mtu, w.networks["red-2"].Mtu, w.networks[providerNetwork].Mtu = 1300, 1500, 1400
	w.networks["red-2"].Metadata, w.networks["red-2"].MetadataAddress = true, "192.0.2.80"
	for index, hostIndex := range []int{0, 2} {
		addPort := func(network, prefix string, offset int) *holdfastv1.Port {
			return w.addOpenPort(network, fmt.Sprint(prefix, 20+10*index+offset), hostIndex)
		}
		for network, prefix := range map[string]string{"red-2": "10.0.2.", providerNetwork: "198.51.100."} {
			addPort(network, prefix, 0).Tenant = "blue"
			addPort(network, prefix, 1).AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: prefix + "100/32"}}
			unfiltered := addPort(network, prefix, 2)
			unfiltered.PortSecurityDisabled, unfiltered.SecurityGroups = true, nil
		}
		migrating := addPort(providerNetwork, "198.51.100.", 3)
		migrating.Tenant, migrating.MigrationTarget = "blue", "hv-1"
		addPort("red-2", "10.0.2.", 3).Disabled = true
		port, ip := w.addOpenPort("red-1", fmt.Sprint("10.0.1.1", index), index), floatingAddresses[index].String()
		w.floatingIPs[ip] = &holdfastv1.FloatingIP{Id: ip, Network: providerNetwork, Ip: ip, Port: port.Id}
	}
	// mapIntent moves the interfaces and the pairs to IPv6.
	dualStack := w.withIPv6().mapIntent()
	dualStack.isIPv6, dualStack.routers["red"].Interfaces = false, slices.Concat(w.routers["red"].Interfaces, dualStack.routers["red"].Interfaces)
	for id, port := range dualStack.ports {
		port.AllowedAddressPairs = append(port.AllowedAddressPairs, w.ports[id].AllowedAddressPairs...)
	}
	s := newTracedSite(t, dualStack, featureVersion)
	// The physical router and the public addresses are resolved, and 198.51.100.200 and the virtual IPs are not.
	for _, device := range s.switches {
		resolve := func(network uint32, address netip.Addr) entry.MAC {
			if slices.Contains(floatingAddresses, address) {
				return parseMAC(getFloatingMAC(address))
			} else if address.As4()[3] >= 100 {
				return 0
			}
			return s.findHolder(s.networkIDs[network], address)
		}
		device.ResolveNeighbor = func(network uint32, ip entry.IP) entry.MAC { return resolve(network, ip.Addr()) }
		device.ResolveIPv6Neighbor = func(network uint32, ip entry.IPv6) entry.MAC { return resolve(network, entry.IP(ip.Low).Addr()) }
	}
	return s
}

// listGuestFrames returns each kind of frame for each kind of destination. A UDP datagram precedes the ICMP error about its reply.
func listGuestFrames(port *holdfastv1.Port) (frames []trace.Packet) {
	const broadcastMAC = 1<<48 - 1
	mac, own := parseMAC(port.Mac), getFirstAddress(port)
	virtual := netip.AddrFrom4([4]byte{own.As4()[0], own.As4()[1], own.As4()[2], 100})
	destinationMACs := []entry.MAC{
		broadcastMAC, flow.GetMulticastMAC(flow.AllNodes), physicalMachineMAC, flow.AgentMAC, flow.GetGatewayHostMAC(entry.NewIP(netip.MustParseAddr(getTunnelIP(1)))),
		parseMAC(getMAC(getGatewayAddress(own))), parseMAC(getFloatingMAC(gatewayAddresses[0])), parseMAC(getFloatingMAC(floatingAddresses[0])), parseMAC(getFloatingMAC(floatingAddresses[1])),
	}
	destinations := slices.Concat([]netip.Addr{own, virtual, getGatewayAddress(own), gatewayAddresses[0], remoteAddress}, floatingAddresses[:2],
		parseAddresses("198.51.100.200", "10.0.1.10", "192.0.2.80", "224.0.0.18", "255.255.255.255"))
	for _, destinationMAC := range destinationMACs {
		for _, ethType := range []uint16{flow.EthTypeRARP, flow.EthTypeMPLS, 0x88cc} {
			frames = append(frames, trace.Packet{SourceMAC: mac, DestinationMAC: destinationMAC, EthType: ethType})
		}
		for _, destination := range destinations {
			for _, source := range []netip.Addr{own, virtual, gatewayAddresses[0]} {
				for _, operation := range []uint16{0, flow.ARPRequest, flow.ARPReply, flow.ARPGatewayMessage} {
					arp := trace.NewARPRequest(mac, entry.NewIP(source), entry.NewIP(destination))
					arp.DestinationMAC, arp.ARPOperation = destinationMAC, operation
					frames = append(frames, arp)
				}
				for _, ipv4 := range listIPv4Frames(trace.NewIPPacket(mac, destinationMAC, trace.Tuple{}.WithAddresses(source, destination))) {
					frames = append(frames, ipv4, mapPacket(ipv4))
				}
			}
			frames = append(frames, listDiscoveryFrames(port, destinationMAC, entry.NewIPv6(mapAddress(destination)))...)
		}
	}
	return frames
}

func listIPv4Frames(header trace.Packet) []trace.Packet {
	withTransport := func(protocol uint8, sourcePort, destinationPort uint16) trace.Packet {
		packet := header
		packet.Protocol, packet.SourcePort, packet.DestinationPort = protocol, sourcePort, destinationPort
		return packet
	}
	datagram := withTransport(flow.ProtocolUDP, 40000, 53)
	expired, expiring, oversized := datagram, datagram, datagram
	expired.TTL, expiring.TTL, oversized.Length = 1, 2, 1350
	longest := datagram
	longest.Length = 1514
	return []trace.Packet{
		datagram, newICMPError(datagram.NewReply()), expired, expiring, oversized, longest,
		withTransport(flow.ProtocolICMP, 0, 0), withTransport(flow.ProtocolUDP, 68, 67), withTransport(flow.ProtocolTCP, 40000, 80),
	}
}

// listDiscoveryFrames returns the messages of neighbor discovery and DHCPv6 for target, to destinationMAC.
func listDiscoveryFrames(port *holdfastv1.Port, destinationMAC entry.MAC, target entry.IPv6) (frames []trace.Packet) {
	mac := parseMAC(port.Mac)
	for _, source := range []entry.IPv6{entry.NewIPv6(mapAddress(getFirstAddress(port))), mac.ComputeLinkLocal(), flow.AgentIPv6} {
		for _, destination := range []entry.IPv6{target, flow.AllNodes} {
			for kind := trace.RouterSolicitation; kind <= trace.NeighborAdvertisement; kind++ {
				frame := trace.NewIPPacket(mac, destinationMAC, trace.Tuple{SourceIPv6: source, DestinationIPv6: destination, Protocol: flow.ProtocolICMPv6})
				frame.ICMP, frame.TTL, frame.NeighborTarget, frame.NeighborMAC = kind, 255, target, mac
				frames = append(frames, frame)
			}
		}
		frames = append(frames, trace.NewIPPacket(mac, destinationMAC, trace.Tuple{
			SourceIPv6: source, DestinationIPv6: entry.NewIPv6(netip.MustParseAddr("ff02::1:2")), Protocol: flow.ProtocolUDP, SourcePort: 546, DestinationPort: 547,
		}))
	}
	return frames
}

// sharedUse is a kind of output that other ports share.
type sharedUse struct {
	// purpose is a flow.Request, or names a multicast or the metadata proxy.
	purpose any
	// meter is the last one before an agent, and 0 if that is the sender's own.
	meter uint32
}

// traceSharedUses returns the shared outputs of all frames, and an example for each that a port can reach too fast.
func traceSharedUses(t *testing.T, featureVersion uint32) (uses map[sharedUse]bool, unmetered map[sharedUse]string) {
	s := newFrameSite(t, featureVersion)
	uses, unmetered = map[sharedUse]bool{}, map[sharedUse]string{}
	for _, port := range listByID(s.ports) {
		source := s.attachments[port.Id]
		isOwn := func(meter hostMeter) bool {
			return meter.hostIndex == source.hostIndex && slices.Contains(flow.ListPortMeters(uint16(source.port)), meter.Meter)
		}
		for _, frame := range listGuestFrames(port) {
			for _, sent := range s.sendPacket(source, frame) {
				require.False(t, port.Disabled, "%s of a disabled port has an output", frame)
				// A physical network takes a multicast to every hypervisor.
				use, maxRate := sharedUse{purpose: "multicast"}, uint32(50)
				switch {
				case sent.port == flow.PortAgent && len(sent.meters) > 0 && !isOwn(sent.meters[len(sent.meters)-1]):
					shared := sent.meters[len(sent.meters)-1]
					rate, _ := shared.GetLimit()
					use, maxRate = sharedUse{sent.request, shared.ID}, rate/minSenderCount
				case sent.port == flow.PortAgent:
					use.purpose = sent.request
				case sent.port == flow.PortMetadata:
					use.purpose, maxRate = "metadata", 2000
				case !sent.isUplink() || sent.packet.DestinationMAC>>40&1 == 0:
					continue
				}
				uses[use] = true
				if !slices.ContainsFunc(sent.meters, func(meter hostMeter) bool {
					rate, _ := meter.GetLimit()
					return isOwn(meter) && rate <= maxRate
				}) {
					unmetered[use] = fmt.Sprintf("%s (ICMP kind %d) of {%v} passes only %v", frame, frame.ICMP, port, sent.meters)
				}
			}
		}
	}
	return uses, unmetered
}

// isKnownOnlyToItsReceiver reports whether the sender's switch cannot tell the packets of use from those that need no agent.
func isKnownOnlyToItsReceiver(use sharedUse, _ string) bool {
	isAtGateway := use.meter != 0 && use.meter%100000 <= entry.MaxSlot
	return use.purpose == flow.RequestOversized && use.meter != 0 || isAtGateway && use.purpose != flow.RequestGatewayARP
}

func TestGuestFramesPassTheirPortsMeterFirst(t *testing.T) {
	t.Parallel()
	uses, unmetered := traceSharedUses(t, intent.SupportedFeatureVersion)
	metersByPurpose := map[any][]uint32{}
	for use := range uses {
		metersByPurpose[use.purpose] = append(metersByPurpose[use.purpose], use.meter)
	}
	for _, purpose := range []any{
		"multicast", "metadata", flow.RequestDHCP, flow.RequestTimeExceeded, flow.RequestResolve, flow.RequestPortARP, flow.RequestProviderARP, flow.RequestOutboundError,
		flow.RequestInboundError, flow.RequestUnverifiedARP, flow.RequestOversized, flow.RequestGatewayARP, flow.RequestIPv6Configuration, flow.RequestIPv6Solicitation,
		flow.RequestIPv6Router, flow.RequestIPv6Oversized, flow.RequestIPv6Resolve, flow.RequestIPv6PortMessage, flow.RequestIPv6ProviderMessage,
	} {
		require.Contains(t, metersByPurpose, purpose, "the frames must cover every purpose")
	}
	for use, example := range unmetered {
		if !isKnownOnlyToItsReceiver(use, example) {
			t.Errorf("%#v: %s", use, example)
		}
		// What no port's meter limits must not delay the resolution of a gateway, nor errors and next hops each other.
		require.NotContains(t, metersByPurpose[flow.RequestGatewayARP], use.meter, example)
		if use.purpose != flow.RequestResolve && use.purpose != flow.RequestIPv6Resolve {
			require.NotContains(t, slices.Concat(metersByPurpose[flow.RequestResolve], metersByPurpose[flow.RequestIPv6Resolve]), use.meter, example)
		}
	}
}

func TestPacketsForAGatewaysAgentPassTheirPortsMeterFirst(t *testing.T) {
	knownbug.ExpectFailure(t, "one port can exhaust these meters", func(t *testing.T) {
		_, unmetered := traceSharedUses(t, intent.SupportedFeatureVersion)
		require.Empty(t, unmetered, "one port can exhaust these meters")
	})
}

func TestFramesShowTheMetersThatFeatureVersion5Lacks(t *testing.T) {
	t.Parallel()
	_, unmetered := traceSharedUses(t, intent.FeatureVersion5)
	maps.DeleteFunc(unmetered, isKnownOnlyToItsReceiver)
	purposes := map[any]bool{}
	for use := range unmetered {
		purposes[use.purpose] = true
	}
	for _, purpose := range []any{"multicast", flow.RequestGatewayARP, flow.RequestIPv6ProviderMessage, flow.RequestInboundError} {
		require.Contains(t, purposes, purpose)
	}
}

// Ten ports, each within its own meter, reach the rate of the meter that their announcements pass on another hypervisor.
func TestAnnouncementsOfTwoTenantsHaveSeparateMeters(t *testing.T) {
	w, ip := newOpenWorld(), entry.NewIP(virtualAddress)
	w.networks["blue-1"].Cidrs, w.networks["blue-1"].Dhcp = w.networks["red-1"].Cidrs, nil
	for _, network := range []string{"red-1", "blue-1"} {
		w.addOpenPort(network, "10.0.1.10", 0).AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: virtualAddress.String() + "/32"}}
		w.addOpenPort(network, "10.0.1.11", 1)
	}
	advertisement := trace.NewIPPacket(flow.AgentMAC, flow.GetMulticastMAC(flow.AllNodes), trace.Tuple{SourceIPv6: flow.AgentIPv6, DestinationIPv6: flow.AllNodes, Protocol: flow.ProtocolICMPv6})
	advertisement.ICMP, advertisement.TTL, advertisement.NeighborTarget = trace.NeighborAdvertisement, 255, entry.NewIPv6(mapAddress(virtualAddress))
	solicitation := advertisement
	solicitation.ICMP = trace.NeighborSolicitation
	for _, message := range []trace.Packet{trace.NewARPRequest(flow.AgentMAC, ip, ip), trace.NewARPRequest(flow.AgentMAC, 0, ip), advertisement, solicitation} {
		w.isIPv6 = message.IsIPv6()
		s, meters := newTracedSite(t, w, intent.SupportedFeatureVersion), map[string][]hostMeter{}
		for number, network := range s.networkIDs {
			tunnel := trace.Tunnel{SourceIP: entry.NewIP(netip.MustParseAddr(getTunnelIP(0))), TunnelIP: entry.NewIP(netip.MustParseAddr(getTunnelIP(1))), VNI: number}
			outputs := s.followPacket(1, nil, func(device *trace.Switch) { device.ReceiveFromTunnel(tunnel, message) })
			require.Len(t, outputs, 1, "%s", message)
			require.Len(t, outputs[0].meters, 1, "%s", message)
			meters[network] = outputs[0].meters
		}
		require.NotEqual(t, meters["red-1"], meters["blue-1"], "both tenants share a meter for %s", message)
	}
}
