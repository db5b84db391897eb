package differential

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// This file mirrors each world and each packet into IPv6, and requires the same receivers. It needs no oracle, so it finds a guard that both the flows and the oracle omit.

// mirrorDifference is a packet whose receivers differ between the families.
type mirrorDifference struct {
	site   *tracedSite
	source attachment
	// first has opened the connection of packet. Both are those of IPv4.
	first, packet                trace.Packet
	ipv4Receivers, ipv6Receivers []attachment
}

func (d mirrorDifference) String() string {
	describe := func(attachments ...attachment) (names []string) {
		for _, current := range attachments {
			names = append(names, fmt.Sprintf("%v {%v}", current, d.site.findPort(current)))
		}
		return names
	}
	return fmt.Sprintf("%s (ICMP kind %d) from %s, after %s, reaches %s in IPv4 and %s in IPv6",
		d.packet, d.packet.ICMP, describe(d.source), d.first, describe(d.ipv4Receivers...), describe(d.ipv6Receivers...))
}

// statedDifferences lists all that may differ. docs/ipv6.md states the first two.
var statedDifferences = map[string]func(mirrorDifference) bool{
	"an ICMPv6 error toward the side that accepted a connection needs only its entry": func(d mirrorDifference) bool {
		return d.packet.ICMP == trace.ICMPError && d.packet.SourceIP == d.first.SourceIP && len(d.ipv4Receivers) == 0
	},
	"a member of a private network counts only where the routing domain has its address": func(d mirrorDifference) bool {
		return len(d.ipv6Receivers) == 0 && (d.site.isMemberElsewhere(d.source, d.packet.DestinationIP.Addr()) || d.site.isMemberElsewhere(d.ipv4Receivers[0], d.packet.SourceIP.Addr()))
	},
	"TestICMPErrorPassesBesideADetachedCIDR": func(d mirrorDifference) bool {
		return d.packet.ICMP == trace.ICMPError && len(d.ipv4Receivers) == 0 && d.site.findPort(d.source).GetNetwork() == "red-2" && d.site.containsAddress("red-1", d.packet.SourceIP.Addr())
	},
	"the counterpart of the pair 0.0.0.0/0 has no address of one link or host": func(d mirrorDifference) bool {
		return len(d.ipv6Receivers) == 0 && scopedAddresses[d.packet.SourceIP.String()] != "" && d.site.findPort(d.source).GetAllowedAddressPairs() != nil
	},
}

// isMemberElsewhere reports whether a port has address as an IP or a single pair, but none in the network in which the port at local looks it up.
func (s *tracedSite) isMemberElsewhere(local attachment, address netip.Addr) (isMember bool) {
	port := s.findPort(local)
	if port == nil {
		return false
	}
	network, isDetached := port.Network, port.Network == "red-1" && s.containsAddress("red-2", getFirstAddress(port))
	if router, _ := s.findGateway(network); router != nil && !isDetached {
		for _, attached := range router.Interfaces {
			if s.containsAddress(attached.Network, address) {
				network = attached.Network
			}
		}
	}
	for _, other := range s.ports {
		if getFirstAddress(other) == address || hasSinglePair(other, address) {
			if isMember = true; other.Network == network {
				return false
			}
		}
	}
	return isMember
}

// listReceivers returns the ports, other than source, and the physical networks that get a packet. It omits the answers of routers and gateways.
func listReceivers(outputs []output, sent trace.Packet) (receivers []attachment, last output) {
	for _, current := range outputs {
		if current.port == flow.PortAgent || current.packet.ICMP != sent.ICMP || current.isUplink() && current.packet.DestinationMAC != physicalMachineMAC {
			continue
		}
		receivers, last = append(receivers, current.attachment), current
	}
	return receivers, last
}

// findMirrorDifferences sends packets, their replies and ICMP errors in both families. It also returns how many have arrived in both.
func findMirrorDifferences(t *testing.T, seed uint64, featureVersion uint32) (differences []mirrorDifference, deliveredCount int) {
	const packetCount = 500
	random := rand.New(rand.NewPCG(seed, 3))
	w := removeRefusedPorts(t, generateTracedWorld(random), featureVersion)
	ipv4, ipv6 := newTracedSite(t, w, featureVersion), newTracedSite(t, w.withIPv6(), featureVersion)
	ipv4.resolveAllNeighbors()
	ipv6.resolveAllNeighbors()
	for range packetCount {
		for _, device := range slices.Concat(ipv4.switches[:], ipv6.switches[:]) {
			device.ClearConnections()
		}
		source, packet := ipv4.generatePacket(random)
		for first, hopCount := packet, 0; hopCount < 3; hopCount++ {
			ipv4Outputs := ipv4.sendPacket(source, packet)
			if slices.ContainsFunc(ipv4Outputs, func(current output) bool { return current.request == flow.RequestOutboundError }) {
				break // The agent would translate it and send it on.
			}
			ipv4Receivers, _ := listReceivers(ipv4Outputs, packet)
			ipv6Receivers, last := listReceivers(ipv6.sendPacket(source, mapPacket(packet)), packet)
			if !slices.Equal(ipv4Receivers, ipv6Receivers) {
				differences = append(differences, mirrorDifference{ipv4, source, first, packet, ipv4Receivers, ipv6Receivers})
			}
			if !slices.Equal(ipv4Receivers, ipv6Receivers) || len(ipv4Receivers) == 0 || packet.ICMP == trace.ICMPError {
				break
			}
			deliveredCount++
			received := packet
			received.SourceMAC, received.DestinationMAC = last.packet.SourceMAC, last.packet.DestinationMAC
			source, packet = last.attachment, received.NewReply()
			if packet.Protocol == flow.ProtocolUDP && random.IntN(3) == 0 {
				packet = newICMPError(received)
			}
		}
	}
	return differences, deliveredCount
}

func isStated(difference mirrorDifference) bool {
	for _, applies := range statedDifferences {
		if applies(difference) {
			return true
		}
	}
	return false
}

const mirroredWorldCount = 60

func TestBothFamiliesReachTheSameReceivers(t *testing.T) {
	t.Parallel()
	totalCount := 0
	for seed := *firstSeed; seed < *firstSeed+mirroredWorldCount**seedCount; seed++ {
		differences, deliveredCount := findMirrorDifferences(t, seed, intent.SupportedFeatureVersion)
		totalCount += deliveredCount
		for _, difference := range slices.DeleteFunc(differences, isStated) {
			t.Errorf("seed %d: %s", seed, difference)
		}
	}
	require.Greater(t, totalCount, 50*mirroredWorldCount, "packets that have arrived in both families")
}

func TestMirrorFindsTheGuardsThatFeatureVersion5Lacks(t *testing.T) {
	t.Parallel()
	var passesGateway, passesProviderPort bool
	for seed := uint64(1); seed <= mirroredWorldCount && (!passesGateway || !passesProviderPort); seed++ {
		differences, _ := findMirrorDifferences(t, seed, intent.FeatureVersion5)
		for _, difference := range slices.DeleteFunc(differences, isStated) {
			if len(difference.ipv6Receivers) > 0 && difference.source.isUplink() {
				isProviderPort := difference.site.networks[difference.site.findPort(difference.ipv6Receivers[0]).GetNetwork()].GetProvider() != nil
				passesGateway, passesProviderPort = passesGateway || !isProviderPort, passesProviderPort || isProviderPort
			}
		}
	}
	require.True(t, passesGateway, "an outside machine passes for a member behind a gateway")
	require.True(t, passesProviderPort, "an outside machine passes for a member at a port of a provider network")
}

func TestICMPErrorPassesBesideADetachedCIDR(t *testing.T) {
	knownbug.ExpectFailure(t, "the error is dropped", func(t *testing.T) {
		w := newOpenWorld()
		w.networks["red-1"].Cidrs = []string{"10.0.1.0/24", "10.0.2.0/24"}
		client, server := w.addOpenPort("red-1", "10.0.1.10", 0), w.addOpenPort("red-2", "10.0.2.10", 1)
		s := newTracedSite(t, w, intent.SupportedFeatureVersion)
		tuple := trace.Tuple{Protocol: flow.ProtocolUDP, SourcePort: 40000, DestinationPort: 53}.WithAddresses(getFirstAddress(client), getFirstAddress(server))
		outputs := s.sendPacket(s.attachments[client.Id], trace.NewIPPacket(parseMAC(client.Mac), parseMAC(w.routers["red"].Interfaces[0].Mac), tuple))
		require.Len(t, outputs, 1)
		require.NotEmpty(t, s.sendPacket(s.attachments[server.Id], newICMPError(outputs[0].packet)), "the error is dropped")
	})
}
