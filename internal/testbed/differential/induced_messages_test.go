package differential

import (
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

// This file checks the meters of a port that another tenant can use, by its own packets or by those that the guest sends in response.

// newDiscoveryMessage returns a message of port from its IPv6 address. A solicitation is for peer, and an advertisement for the source.
func newDiscoveryMessage(port *holdfastv1.Port, destinationMAC entry.MAC, peer netip.Addr, isAdvertisement bool) trace.Packet {
	mac, source, destination := parseMAC(port.Mac), entry.NewIPv6(mapAddress(getFirstAddress(port))), entry.NewIPv6(mapAddress(peer))
	message := trace.NewIPPacket(mac, destinationMAC, trace.Tuple{SourceIPv6: source, DestinationIPv6: destination, Protocol: flow.ProtocolICMPv6})
	message.ICMP, message.TTL, message.NeighborTarget, message.NeighborMAC = trace.NeighborSolicitation, 255, destination, mac
	if isAdvertisement {
		message.ICMP, message.NeighborTarget = trace.NeighborAdvertisement, source
	}
	return message
}

// listUplinkMeters returns the meters that packet passes from port to the physical network.
func (s *tracedSite) listUplinkMeters(t *testing.T, port *holdfastv1.Port, packet trace.Packet) []hostMeter {
	outputs := s.sendPacket(s.attachments[port.Id], packet)
	index := slices.IndexFunc(outputs, output.isUplink)
	require.NotEqual(t, -1, index, "%s does not reach the uplink", packet)
	return outputs[index].meters
}

func getMeterRate(meter hostMeter) uint32 {
	rate, _ := meter.GetLimit()
	return rate
}

var unresolvedProviderAddress = netip.MustParseAddr("198.51.100.200")

func TestInducedPacketsCannotExhaustTheMetersOfARP(t *testing.T) {
	t.Parallel()
	s, portCount := newFrameSite(t, intent.SupportedFeatureVersion), 0
	for _, port := range listByID(s.ports) {
		if port.Network != providerNetwork || port.PortSecurityDisabled {
			continue
		}
		portCount++
		mac, own := parseMAC(port.Mac), getFirstAddress(port)
		arpMeters := s.listUplinkMeters(t, port, trace.NewARPRequest(mac, entry.NewIP(own), entry.NewIP(unresolvedProviderAddress)))
		datagram := trace.NewIPPacket(mac, parseMAC(getFloatingMAC(floatingAddresses[1])), trace.Tuple{Protocol: flow.ProtocolUDP, SourcePort: 40000, DestinationPort: 53}.WithAddresses(own, floatingAddresses[1]))
		s.sendPacket(s.attachments[port.Id], datagram)
		for _, packet := range []trace.Packet{
			newDiscoveryMessage(port, flow.GetMulticastMAC(flow.AllNodes), unresolvedProviderAddress, false),
			newDiscoveryMessage(port, physicalMachineMAC, unresolvedProviderAddress, false),
			newICMPError(datagram.NewReply()),
		} {
			meters := s.listUplinkMeters(t, port, packet)
			require.NotEmpty(t, meters, "%s of %s", packet, port.Id)
			for index, meter := range meters {
				require.NotContains(t, meters[:index], meter, "%s of %s passes a meter twice", packet, port.Id)
				if slices.Contains(arpMeters, meter) {
					require.LessOrEqual(t, minSenderCount*getMeterRate(meters[0]), getMeterRate(meter), "%s of %s passes %v, and ARP passes %v", packet, port.Id, meters, arpMeters)
				}
			}
		}
	}
	require.Positive(t, portCount)
}

// newTwoTenantSite returns two ports of the provider network on two hypervisors. The receiver has an ingress limit.
func newTwoTenantSite(t *testing.T) (s *tracedSite, sender, receiver *holdfastv1.Port) {
	w := newOpenWorld()
	sender, receiver = w.addOpenPort(providerNetwork, "198.51.100.20", 0), w.addOpenPort(providerNetwork, "198.51.100.21", 1)
	sender.Tenant, sender.SecurityGroups = "blue", nil
	receiver.Bandwidth = &holdfastv1.Bandwidth{IngressKbps: 5000}
	s = newTracedSite(t, w.withIPv6(), intent.SupportedFeatureVersion)
	return s, sender, receiver
}

func TestInducedSolicitationsCannotExhaustTheMeterOfOtherSolicitations(t *testing.T) {
	knownbug.ExpectFailure(t, "both solicitations share a meter", func(t *testing.T) {
		s, sender, receiver := newTwoTenantSite(t)
		getFirstMeter := func(target netip.Addr) hostMeter {
			return s.listUplinkMeters(t, receiver, newDiscoveryMessage(receiver, flow.GetMulticastMAC(flow.AllNodes), target, false))[0]
		}
		require.NotEqual(t, getFirstMeter(getGatewayAddress(getFirstAddress(receiver))), getFirstMeter(getFirstAddress(sender)), "both solicitations share a meter")
	})
}

func TestAdvertisementsOfAnotherTenantCannotExhaustAnIngressLimit(t *testing.T) {
	knownbug.ExpectFailure(t, "passes no meter before the ingress limit", func(t *testing.T) {
		s, sender, receiver := newTwoTenantSite(t)
		address := getFirstAddress(receiver)
		outputs := s.sendPacket(s.attachments[sender.Id], newDiscoveryMessage(sender, s.findHolder(providerNetwork, address), address, true))
		index := slices.IndexFunc(outputs, func(sent output) bool { return sent.attachment == s.attachments[receiver.Id] })
		require.NotEqual(t, -1, index, "the advertisement does not arrive")
		meters := outputs[index].meters
		require.False(t, len(meters) > 0 && meters[0].LimitsBandwidth(), "the advertisement passes no meter before the ingress limit")
	})
}
