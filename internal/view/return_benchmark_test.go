package view_test

import (
	"flag"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/view"
)

var (
	macBitCount = flag.Int("mac-bits", 0, "scatter this many low bits of the ports' MACs in BenchmarkReturn; the workload's are consecutive")
	maxOutage   = flag.Duration("max-outage", 20*time.Second, "the longest outage of BenchmarkReturn")
)

func scatterMACs(t testing.TB, operations []*holdfastv1.Operation) {
	for _, operation := range operations {
		if port := operation.GetPut().GetPort(); port != nil {
			address, err := net.ParseMAC(port.Mac)
			require.NoError(t, err)
			mac, mask := entry.NewMAC(address), entry.MAC(1)<<*macBitCount-1
			port.Mac = (mac&^mask | mac*0x9e3779b97f&mask).String()
		}
	}
}

// estimateMinimumSize returns the bytes that a sender who knows the agent's entries needs for change: the
// choice of the removed entries in each partition, and the added ones at the size that they have in a packed view.
func estimateMinimumSize(change *reconcile.Change, input *reconcile.Input) (size float64) {
	entries, removedCounts, addedCounts := map[entry.PartitionID][]entry.Entry{}, map[entry.PartitionID]int{}, map[entry.PartitionID]int{}
	for record := range input.All() {
		entries[record.Partition] = append(entries[record.Partition], record.Entry)
	}
	for _, record := range change.Removed {
		removedCounts[record.Partition]++
	}
	for _, record := range change.Added {
		addedCounts[record.Partition]++
	}
	for id, current := range entries {
		var encoder entry.Encoder
		encoder.Put(id, current)
		size += float64(entry.GetSize(entry.Compact(encoder.Finish(), nil))*addedCounts[id]) / float64(len(current))
		for index := range removedCounts[id] {
			size += math.Log2(float64(len(current)-addedCounts[id]+removedCounts[id]-index)/float64(index+1)) / 8
		}
	}
	return size
}

// BenchmarkReturn prints the mean cost of an agent's return after outages under the profile's load, for each design.
func BenchmarkReturn(b *testing.B) {
	const agentCount, changesPerReturn = 100, 4
	profile, err := workload.ParseProfile(*profileName)
	require.NoError(b, err)
	generated := workload.Generate(workload.Options{Profile: profile, Seed: 1, Duration: *maxOutage + time.Minute})
	state, seed := intent.NewState(), entry.NewSeed(testCluster)
	scatterMACs(b, generated.Initial)
	for operations := range slices.Chunk(generated.Initial, 1000) {
		intenttest.Apply(state, intenttest.NewRequest(operations...))
	}
	newStore := func() *view.Store { return view.NewStore(seed, state.GetVersion(), view.DeriveState(state.Snapshot())) }
	initial, running, longRunning, restarted := newStore(), newStore(), newStore(), newStore()
	longRunning.SetMaxHistorySize(math.MaxInt)
	var update view.Update
	changes := generated.Changes
	applyChange := func() {
		scatterMACs(b, changes[0].Operations)
		view.DeriveUpdate(intenttest.Apply(state, intenttest.NewRequest(changes[0].Operations...)).Changes, &update)
		for _, store := range []*view.Store{running, longRunning, restarted} {
			store.Apply(state.GetVersion(), &update)
		}
		changes = changes[1:]
	}
	fmt.Println("outage design | hello sketches down (bytes) | minimum | entries | locked unlocked agent (µs) | sketch count | history MiB")
	for _, outage := range []time.Duration{-1, time.Second, 20 * time.Second, 5 * time.Minute, 20 * time.Minute} {
		if outage > *maxOutage {
			break
		}
		for changes[0].At < outage {
			applyChange()
		}
		restarted = newStore()
		for _, design := range []struct {
			name string
			transfer
		}{
			{"plain", transfer{store: restarted, isPlain: true, declinesSketches: true}},
			{"packed", transfer{store: restarted, declinesSketches: true}},
			{"sketches", transfer{store: restarted}},
			{"unbounded history", transfer{store: longRunning, declinesSketches: true}},
			{"default", transfer{store: running}},
		} {
			var cost transferCost
			minimumSize, entryCount := 0.0, 0
			runtime.GC()
			for _, hypervisor := range generated.ListHypervisors()[:agentCount] {
				design.hypervisor, design.input = hypervisor, &reconcile.Input{}
				if outage >= 0 { // Otherwise it is a cold start.
					transfer{store: initial, hypervisor: hypervisor, input: design.input}.complete(b, &transferCost{})
				}
				// The changes keep invalidating the cached partitions, as at 500 returns per second.
				for range changesPerReturn {
					applyChange()
				}
				change := design.complete(b, &cost)
				minimumSize, entryCount = minimumSize+estimateMinimumSize(change, design.input), entryCount+len(change.Removed)+len(change.Added)
			}
			fmt.Printf("%6v %-17s | %5d %6d %6d | %6.0f | %5d | %5d %5d %5d | %3d | %d\n", outage, design.name,
				cost.helloSize/agentCount, cost.sketchSize/agentCount, cost.downstreamSize/agentCount, minimumSize/agentCount, entryCount/agentCount,
				cost.lockedTime.Microseconds()/agentCount, cost.unlockedTime.Microseconds()/agentCount, cost.agentTime.Microseconds()/agentCount,
				cost.sketchCount/agentCount, design.store.GetHistorySize()>>20)
		}
	}
}
