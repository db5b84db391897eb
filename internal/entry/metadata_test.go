package entry

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetadataIdentitiesSurviveTheirEntries(t *testing.T) {
	var entries []Entry
	expected := map[uint16]MetadataIdentity{MaxSlot: {strings.Repeat("é", 127), strings.Repeat("t", 255)}}
	for slot := uint16(1); slot <= 2*identityPartSize; slot++ {
		expected[slot] = MetadataIdentity{strings.Repeat("i", int(slot)), "acme"}
	}
	for slot, identity := range expected {
		entries = append(entries, identity.Encode(slot)...)
	}
	slices.Reverse(entries)
	require.Equal(t, expected, DecodeMetadataIdentities(entries))
}

func TestProxiedIPsOfOnePortDiffer(t *testing.T) {
	for _, slot := range []uint16{1, MaxSlot} {
		isUsed := map[IP]bool{}
		for index := range 256 {
			address := ComputeProxiedIP(slot, MaxOwner, MetadataIdentity{InstanceID: "instance"}, index)
			require.Equal(t, slot, GetProxiedSlot(address))
			require.True(t, Prefix{240 << 24, 4}.Contains(address), address)
			isUsed[address] = true
		}
		require.Len(t, isUsed, 256)
	}
}
