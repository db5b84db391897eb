package pipeline_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/trace"
)

// encodeFragments returns a 2,000-byte UDP datagram without a checksum, in two frames.
func encodeFragments(packet trace.Packet) [][]byte {
	const datagramSize, fragmentSize, moreFragments = 2000, 1376, 0x2000
	datagram := encodeFields([]uint16{packet.SourcePort, packet.DestinationPort, datagramSize, 0}, make([]byte, datagramSize-8))
	var frames [][]byte
	for index, payload := range slices.Collect(slices.Chunk(datagram, fragmentSize)) {
		flagsAndOffset := []uint16{moreFragments, fragmentSize / 8}[index]
		frames = append(frames, encodeFields(packet.DestinationMAC, packet.SourceMAC, packet.EthType,
			encodeIPv4Header(packet, len(payload), flagsAndOffset), payload))
	}
	return frames
}

func TestFragmentsOnOpenVSwitch(t *testing.T) {
	hypervisor := startOVSHypervisor(t, 0)
	client, admitting, denying := newPort(0, 1, 1, "10.0.1.10", clients), newPort(0, 2, 1, "10.0.1.11", open), newPort(0, 3, 1, "10.0.1.12", servers)
	hypervisor.replaceFlows(t, newTopology(client, admitting, denying).compileTable(0))

	// Conntrack holds the first fragment until the datagram is complete.
	admitted := encodeFragments(newPacket(client, admitting, udp, 54))
	require.Empty(t, hypervisor.exchangeFrame(t, 1, admitted[0]))
	require.Equal(t, map[uint32][][]byte{2: admitted}, hypervisor.exchangeFrame(t, 1, admitted[1]))

	for _, fragment := range encodeFragments(newPacket(client, denying, udp, 54)) {
		require.Empty(t, hypervisor.exchangeFrame(t, 1, fragment))
	}
}
