package ovs_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestCountersShowOnlyTheFlowsThatHaveMatched(t *testing.T) {
	t.Parallel()
	f, flows := newFixture(t), newNeighbors(40)
	f.synchronizeTable(newFence(1, 1), flows)
	network, neighbor, _ := flows[7].GetNeighbor()
	f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 packet-out br-int in_port=controller,packet=%028d,actions=set_field:%d->metadata,set_field:%d->reg6,resubmit(,50)", 0, network, uint32(neighbor.IP))
	var counters []vswitch.Counter
	for _, current := range flows {
		address, found := current.Expand().GetPortAddress()
		require.True(t, found)
		counters = append(counters, vswitch.Counter{Rule: current.Expand(), IsExact: true}, vswitch.Counter{Rule: address.NewLookup()})
	}
	counts, err := f.CountPackets(counters)
	require.NoError(t, err)
	expected := make([]uint64, len(counters))
	expected[14], expected[15] = 1, 1
	require.Equal(t, expected, counts)
}

// BenchmarkCountPackets gives the basis of GetCountCost. One operation is 100 counters of a table of 30,000 neighbors.
func BenchmarkCountPackets(b *testing.B) {
	f, flows := newFixture(b), newNeighbors(30000)
	f.synchronizeTable(newFence(1, 1), flows)
	address, _ := flows[0].Expand().GetPortAddress()
	for name, counter := range map[string]vswitch.Counter{"cookie": {Rule: flows[0].Expand(), IsExact: true}, "address": {Rule: address.NewLookup()}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := f.CountPackets(slices.Repeat([]vswitch.Counter{counter}, 100))
				require.NoError(b, err)
			}
		})
	}
}
