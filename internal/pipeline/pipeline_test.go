package pipeline_test

import (
	"flag"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

var updateGolden = flag.Bool("update", false, "rewrite the files in testdata")

// TestGoldenTable fails on any change to the flows, because agents rewrite changed flows when they upgrade.
func TestGoldenTable(t *testing.T) {
	intent := newTopology(newPort(0, 1, 1, "10.0.1.10", clients, servers), newPort(1, 1, 2, "10.0.2.10", servers))
	intent.rules = map[group][]entry.Rule{clients: intent.rules[restricted], servers: intent.rules[servers]}
	intent.routes = []entry.Route{{Destination: parsePrefix("0.0.0.0/0"), Network: 2, NextHop: parseIP("10.0.2.10")}}
	for featureVersion, file := range map[uint32]string{1: "testdata/table.golden", 2: "testdata/table-2.golden"} {
		intent.featureVersion = featureVersion
		actual := strings.Join(flow.FormatTable(intent.compileTable(0)), "\n") + "\n"
		// The table of a released feature version never changes.
		if *updateGolden && featureVersion > 1 {
			require.NoError(t, os.WriteFile(file, []byte(actual), 0o644))
		}
		expected, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, string(expected), actual)
	}
}

func newRecords(kind entry.PartitionKind, number uint32, value interface{ Encode() entry.Entry }) []entry.Record {
	return []entry.Record{{Partition: entry.NewPartitionID(kind, number), Entry: value.Encode()}}
}

func TestDiffWritesNetDifference(t *testing.T) {
	neighbor, changedNeighbor := entry.Neighbor{IP: 1, MAC: 2}, entry.Neighbor{IP: 1, MAC: 3}
	attachment := entry.RouterInterface{Network: 1, MAC: 2}
	member := entry.Member{IP: 1, Tenant: 1, GroupIndex: 1}
	source, changedSource := entry.PortIP{Slot: 1, IP: 1, MAC: 2}, entry.PortIP{Slot: 1, IP: 1, MAC: 3}
	for name, test := range map[string]struct {
		removed, added []entry.Record
		expected       vswitch.Batch
	}{
		"changed action is one put": {
			newRecords(entry.PartitionNetwork, 1, neighbor), newRecords(entry.PartitionNetwork, 1, changedNeighbor),
			vswitch.Batch{Puts: []flow.Flow{flow.NewNeighbor(1, changedNeighbor)}},
		},
		"unchanged flow moves to another partition": {
			newRecords(entry.PartitionRouter, 1, attachment), newRecords(entry.PartitionRouter, 2, attachment),
			vswitch.Batch{Puts: []flow.Flow{flow.NewRouterInput(2, attachment)}},
		},
		"another group takes the index": {
			newRecords(entry.PartitionSources, 1, member), newRecords(entry.PartitionSources, 2, member),
			vswitch.Batch{Puts: flow.AppendMember(nil, 2, false, member)},
		},
		"changed entry keeps one of its flows": {
			newRecords(entry.PartitionLocalPorts, 1, source), newRecords(entry.PartitionLocalPorts, 1, changedSource),
			vswitch.Batch{
				Puts:    []flow.Flow{flow.NewSourceIP(changedSource), flow.NewSourceARP(changedSource)},
				Deletes: []flow.Key{flow.NewSourceIP(source).Key, flow.NewSourceARP(source).Key},
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			earlier := flow.NewNeighbor(9, neighbor)
			batch := vswitch.Batch{Puts: []flow.Flow{earlier}}
			pipeline.New().Diff(test.removed, test.added, &batch)
			require.Equal(t, append([]flow.Flow{earlier}, test.expected.Puts...), batch.Puts)
			require.Equal(t, test.expected.Deletes, batch.Deletes)
		})
	}
}

// newRemotePortRecords returns three records for each port from firstPort on.
func newRemotePortRecords(firstPort, portCount int) []entry.Record {
	var records []entry.Record
	for index := range portCount {
		ip := entry.IP(10<<24 + firstPort + index)
		records = append(records, slices.Concat(
			newRecords(entry.PartitionNetwork, 1, entry.MACLocation{MAC: getMAC(ip), TunnelIP: ip}),
			newRecords(entry.PartitionNetwork, 1, entry.Neighbor{IP: ip, MAC: getMAC(ip)}),
			newRecords(entry.PartitionSources, 1, entry.Member{IP: ip, Tenant: 1, GroupIndex: 1}))...)
	}
	return records
}

func TestDiffDoesNotAllocate(t *testing.T) {
	compiler := pipeline.New()
	for _, portCount := range []int{2, 200} {
		removed, added := newRemotePortRecords(0, portCount), newRemotePortRecords(1, portCount)
		var batch vswitch.Batch
		// Under the race detector a sync.Pool drops a random quarter of its items, so one series of ten calls can allocate.
		minAllocationCount := math.Inf(1)
		for range 50 {
			minAllocationCount = min(minAllocationCount, testing.AllocsPerRun(10, func() {
				batch.Puts, batch.Deletes = batch.Puts[:0], batch.Deletes[:0]
				compiler.Diff(removed, added, &batch)
			}))
		}
		require.Zero(t, minAllocationCount)
		require.Len(t, batch.Puts, 3)
		require.Len(t, batch.Deletes, 3)
	}
}

func BenchmarkCompile(b *testing.B) {
	records := newRemotePortRecords(0, 10000)
	for b.Loop() {
		pipeline.New().Compile(slices.Values(records))
	}
}

func BenchmarkDiff(b *testing.B) {
	for _, test := range []struct {
		name                     string
		removedPorts, addedPorts int
	}{{"Add3", 0, 1}, {"Replace3", 1, 1}, {"Replace126", 42, 42}, {"Replace129", 43, 43}, {"Add30000", 0, 10000}, {"Replace30000", 10000, 10000}} {
		b.Run(test.name, func(b *testing.B) {
			removed, added := newRemotePortRecords(0, test.removedPorts), newRemotePortRecords(test.removedPorts, test.addedPorts)
			compiler := pipeline.New()
			var batch vswitch.Batch
			for b.Loop() {
				batch.Puts, batch.Deletes = batch.Puts[:0], batch.Deletes[:0]
				compiler.Diff(removed, added, &batch)
			}
		})
	}
}

// A deletion and an addition with one match would leave the switch's count of flows too low.
func TestRouteThatMovesToTheGatewayKeepsItsKey(t *testing.T) {
	destination, compiler := parsePrefix("203.0.113.0/24"), pipeline.New()
	var batch vswitch.Batch
	compiler.Diff(newRecords(entry.PartitionRouter, 6, entry.Route{Destination: destination, Network: 1, NextHop: parseIP("10.0.1.9")}),
		newRecords(entry.PartitionRouter, 6, entry.GatewayRoute{Destination: destination, Network: 2, NextHop: parseIP("198.51.100.9")}), &batch)
	require.Empty(t, batch.Deletes)
	require.Len(t, batch.Puts, 2)
}
