package pipeline_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// encodeFragments returns a UDP datagram without a checksum, in fragments with fragmentSize bytes of it.
func encodeFragments(packet trace.Packet, datagramSize, fragmentSize uint16) [][]byte {
	const moreFragments = 0x2000
	datagram := encodeFields([]uint16{packet.SourcePort, packet.DestinationPort, datagramSize, 0}, make([]byte, datagramSize-8))
	var frames [][]byte
	payloads := slices.Collect(slices.Chunk(datagram, int(fragmentSize)))
	for index, payload := range payloads {
		flagsAndOffset := uint16(index) * fragmentSize / 8
		if index+1 < len(payloads) {
			flagsAndOffset |= moreFragments
		}
		frames = append(frames, encodeFields(packet.DestinationMAC, packet.SourceMAC, packet.EthType,
			encodeIPv4Header(packet, len(payload), flagsAndOffset), payload))
	}
	return frames
}

func TestFragmentsOnOpenVSwitch(t *testing.T) {
	hypervisor := startOVSHypervisor(t, 0)
	client, admitting, denying := newPort(0, 1, 1, "10.0.1.10", clients), newPort(0, 2, 1, "10.0.1.11", open), newPort(0, 3, 1, "10.0.1.12", servers)
	topology := newTopology(client, admitting, denying)
	for _, topology.featureVersion = range []uint32{intent.FeatureVersion1, intent.FeatureVersion2} {
		hypervisor.replaceFlows(t, topology.compileTable(0))
		hypervisor.MustRun(t, "ovs-appctl dpctl/flush-conntrack")

		// Conntrack holds the first fragment until the datagram is complete.
		admitted := encodeFragments(newPacket(client, admitting, udp, 54), 2000, 1376)
		require.Empty(t, hypervisor.exchangeFrame(t, 1, admitted[0]))
		require.Equal(t, map[uint32][][]byte{2: admitted}, hypervisor.exchangeFrame(t, 1, admitted[1]))

		for _, fragment := range encodeFragments(newPacket(client, denying, udp, 54), 2000, 1376) {
			require.Empty(t, hypervisor.exchangeFrame(t, 1, fragment))
		}
	}
}

// Each conntrack action returns at most 32 queued fragments. Those of this
// datagram last for the other tenant's lookup and for its commit.
func TestQueuedFragmentsStayInTheirZone(t *testing.T) {
	t.Parallel()
	hypervisor := startOVSHypervisor(t, 0)
	hypervisor.MustRun(t, "ovs-appctl dpctl/ipf-set-min-frag v4 400")
	sender, receiver := newPort(0, 1, 1, "10.0.1.10"), newPort(1, 1, 1, "10.0.1.11", open)
	foreignSender, foreignReceiver := newPort(0, 2, 3, "10.0.1.10", foreign), newPort(1, 2, 3, "10.0.1.11", foreign)
	topology := newTopology(sender, receiver, foreignSender, foreignReceiver)
	topology.featureVersion = intent.FeatureVersion2
	hypervisor.replaceFlows(t, topology.compileTable(0))
	for _, fragment := range encodeFragments(newPacket(sender, receiver, udp, 54), 36000, 400) {
		hypervisor.MustRun(t, "ovs-appctl netdev-dummy/receive p1 %x", fragment)
	}
	sent := hypervisor.exchangeFrame(t, 2, encodeFrame(newPacket(foreignSender, foreignReceiver, udp, 54), false))
	require.Equal(t, 1, len(sent[underlayPort]), "Geneve frames") //nolint:testifylint // require.Len would print them all.
	require.Regexp(t, `v4 frags completed: +90\n`, hypervisor.MustRun(t, "ovs-appctl dpctl/ipf-get-status"))
}
