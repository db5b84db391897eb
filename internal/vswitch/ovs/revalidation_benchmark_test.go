package ovs_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// BenchmarkCountPackets gives the basis of GetCountCost. One operation is 100 counters of a table of 30,000 neighbors.
func BenchmarkCountPackets(b *testing.B) {
	f, flows := newFixture(b), newNeighbors(30000)
	f.synchronizeTable(newFence(1, 1), flows)
	address, _ := flows[0].Expand().GetAddressLookup()
	for name, counter := range map[string]vswitch.Counter{"cookie": {Rule: flows[0].Expand(), IsExact: true}, "address": {Rule: address}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := f.CountPackets(slices.Repeat([]vswitch.Counter{counter}, 100))
				require.NoError(b, err)
			}
		})
	}
}
