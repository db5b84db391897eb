package datagram

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func sealText(s *sealer) []byte { return s.sealPacket(append(s.appendHeader(nil), "text"...), 0) }

func isAccepted(o *opener, packet []byte) bool {
	plaintext, accepted := o.openPacket(slices.Clone(packet))
	return accepted && string(plaintext) == "text"
}

func TestOpenerRejectsModifiedAndForeignPackets(t *testing.T) {
	packet, o := sealText(&sealer{secret: testSecrets.fromController}), &opener{secret: testSecrets.fromController}
	require.NotContains(t, string(packet), "text")
	for bit := range 8 * len(packet) {
		modified := slices.Clone(packet)
		modified[bit/8] ^= 1 << (bit % 8)
		require.False(t, isAccepted(o, modified), "bit %d", bit)
		require.False(t, isAccepted(o, packet[:bit/8]))
	}
	require.False(t, isAccepted(&opener{secret: testSecrets.fromAgent}, packet), "a reflected packet")
	require.True(t, isAccepted(o, packet))
}

func TestOpenerAcceptsEachNumberOnce(t *testing.T) {
	s, o := &sealer{secret: testSecrets.fromAgent}, &opener{secret: testSecrets.fromAgent}
	var packets [][]byte
	for range 100 {
		packets = append(packets, sealText(s))
	}
	for index, packet := range slices.Backward(packets) {
		require.Equal(t, index >= 100-replayWindowSize, isAccepted(o, packet), "index %d", index)
		require.False(t, isAccepted(o, packet))
	}
	require.Equal(t, uint64(100-replayWindowSize), o.getLostCount())
}

func TestKeyChangesAtItsLimit(t *testing.T) {
	s, o := &sealer{secret: testSecrets.fromAgent, lastNumber: packetsPerKey - 3}, &opener{secret: testSecrets.fromAgent}
	for generation := range uint64(3) {
		s.lastNumber = (generation+1)*packetsPerKey - 3
		require.True(t, isAccepted(o, sealText(s)))
		oldKey := s.key
		for range 3 {
			require.True(t, isAccepted(o, sealText(s)))
		}
		require.False(t, isAccepted(o, sealText(&sealer{key: oldKey, lastNumber: s.lastNumber})), "a packet under the previous key")
	}
}
