package memory_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

var fence = vswitch.Fence{Cluster: "cluster", Hypervisor: "hv-0", Epoch: 1, Version: 1}

func TestConformance(t *testing.T) {
	vswitchtest.RunSuite(t, func(*testing.T) vswitch.Switch { return memory.New() })
}

func newTable(flowCount int) []flow.Flow {
	flows := make([]flow.Flow, flowCount)
	for index := range flows {
		flows[index] = vswitchtest.NewNeighborFlow(index, 1)
	}
	return flows
}

func newFilledSwitch(tb testing.TB, flows []flow.Flow) *memory.Switch {
	device := memory.New()
	if _, err := device.Synchronize(fence, flows, vswitch.Fenced); err != nil {
		tb.Fatal(err)
	}
	return device
}

func TestDigestFollowsTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	device := newFilledSwitch(t, newTable(50))
	for step := range 1000 {
		indexes := random.Perm(100)
		err := device.Apply(&vswitch.Batch{
			Fence:   fence,
			Puts:    []flow.Flow{vswitchtest.NewNeighborFlow(indexes[0], entry.MAC(random.IntN(3)))},
			Deletes: []flow.Key{vswitchtest.NewNeighborFlow(indexes[1], 0).Key},
		})
		if err != nil {
			t.Fatal(err)
		}
		flows, copiedState := device.CopyFlows()
		if digest, state := device.GetDigest(); digest != flow.ComputeDigest(flows) || state != copiedState {
			t.Fatalf("step %d: GetDigest() = %#x, %+v; expected %#x, %+v", step, digest, state, flow.ComputeDigest(flows), copiedState)
		}
	}
}

func TestMalformedWritesChangeNothing(t *testing.T) {
	flows := newTable(3)
	device := newFilledSwitch(t, flows[:1])
	digest, state := device.GetDigest()
	withZeroKey := []flow.Flow{flows[1], {}}
	if err := device.Apply(&vswitch.Batch{Fence: fence, Puts: withZeroKey}); err == nil {
		t.Error("Apply accepted the zero key")
	}
	for _, desired := range [][]flow.Flow{withZeroKey, {flows[1], flows[2], flows[1]}} {
		if _, err := device.Synchronize(fence, desired, vswitch.Fenced); err == nil {
			t.Errorf("Synchronize accepted %#v", desired)
		}
	}
	actual, actualState := device.CopyFlows()
	if !slices.Equal(actual, flows[:1]) || actualState != state || flow.ComputeDigest(actual) != digest {
		t.Errorf("the switch changed to %v, %+v", actual, actualState)
	}
}

func TestApplyDoesNotAllocate(t *testing.T) {
	flows := newTable(1001)
	device := newFilledSwitch(t, flows[:1000])
	add := &vswitch.Batch{Fence: fence, Puts: flows[1000:]}
	remove := &vswitch.Batch{Fence: fence, Deletes: []flow.Key{flows[1000].Key}}
	allocations := testing.AllocsPerRun(100, func() {
		if device.Apply(add) != nil || device.Apply(remove) != nil {
			t.Fatal("Apply failed")
		}
	})
	if allocations != 0 {
		t.Errorf("two batches made %v allocations, expected 0", allocations)
	}
}

const benchmarkFlowCount = 30000

// BenchmarkApplyCold adds or deletes 3 flows per batch, across 1.1 GB of tables.
func BenchmarkApplyCold(b *testing.B) {
	flows := newTable(benchmarkFlowCount)
	devices := make([]*memory.Switch, 1000)
	for index := range devices {
		devices[index] = newFilledSwitch(b, flows)
	}
	batch := vswitch.Batch{Fence: fence}
	for iteration := 0; b.Loop(); iteration++ {
		round := iteration / len(devices)
		batch.Puts, batch.Deletes = batch.Puts[:0], batch.Deletes[:0]
		for offset := range 3 {
			current := vswitchtest.NewNeighborFlow(benchmarkFlowCount+round/2*3+offset, 1)
			if round%2 == 0 {
				batch.Puts = append(batch.Puts, current)
			} else {
				batch.Deletes = append(batch.Deletes, current.Key)
			}
		}
		if err := devices[iteration%len(devices)].Apply(&batch); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkSynchronizeEmpty(b *testing.B) {
	flows := newTable(benchmarkFlowCount)
	for b.Loop() {
		newFilledSwitch(b, flows)
	}
}

func BenchmarkSynchronizeUnchanged(b *testing.B) {
	flows := newTable(benchmarkFlowCount)
	device := newFilledSwitch(b, flows)
	for b.Loop() {
		if _, err := device.Synchronize(fence, flows, vswitch.Fenced); err != nil {
			b.Fatal(err)
		}
	}
}
