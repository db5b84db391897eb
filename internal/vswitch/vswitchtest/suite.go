// Package vswitchtest is the conformance suite of vswitch.Switch.
package vswitchtest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// RunSuite checks the contract of vswitch.Switch. For each subtest, newSwitch
// returns a switch that has no flows and has never accepted a batch.
func RunSuite(t *testing.T, newSwitch func(t *testing.T) vswitch.Switch) {
	for name, test := range map[string]func(*harness){
		"EveryShape":                   testEveryShape,
		"Counters":                     testCounters,
		"EmptyBatchRaisesFence":        testEmptyBatchRaisesFence,
		"FenceRejectsWholeBatch":       testFenceRejectsWholeBatch,
		"SynchronizeWritesDifference":  testSynchronizeWritesDifference,
		"DryRunWritesNothing":          testDryRunWritesNothing,
		"AdoptReplacesFence":           testAdoptReplacesFence,
		"ArgumentsAreNotRetained":      testArgumentsAreNotRetained,
		"ReadersSeeOnlyWholeBatches":   testReadersSeeOnlyWholeBatches,
		"RandomHistoryMatchesTheModel": testRandomHistory,
	} {
		t.Run(name, func(t *testing.T) {
			h := &harness{T: t, device: newSwitch(t), table: map[flow.Key]flow.Flow{}}
			h.checkSwitch()
			test(h)
		})
	}
}

// harness performs each operation on a switch and on a model, and compares them.
type harness struct {
	*testing.T
	device vswitch.Switch
	table  map[flow.Key]flow.Flow
	state  vswitch.State
}

func newFence(epoch, version uint64) vswitch.Fence {
	return vswitch.Fence{Cluster: "cluster-a", Hypervisor: "hv-0", Epoch: epoch, Version: version}
}

func newNeighborFlows(mac entry.MAC, indexes ...int) []flow.Flow {
	flows := make([]flow.Flow, len(indexes))
	for position, index := range indexes {
		flows[position] = NewNeighborFlow(index, mac)
	}
	return flows
}

func getKeys(flows []flow.Flow) []flow.Key {
	keys := make([]flow.Key, len(flows))
	for index, current := range flows {
		keys[index] = current.Key
	}
	return keys
}

func (h *harness) checkSwitch() {
	h.Helper()
	h.state.FlowCount = uint64(len(h.table))
	if actual := h.device.GetState(); actual != h.state {
		h.Fatalf("GetState() = %+v, expected %+v", actual, h.state)
	}
	actual, err := h.device.ListFlows()
	if err != nil {
		h.Fatalf("ListFlows: %v", err)
	}
	expected := flow.FormatTable(slices.Collect(maps.Values(h.table)))
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			h.Fatalf("ListFlows()[%d] = %q, expected %q", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		h.Fatalf("ListFlows returned %d flows, expected %d", len(actual), len(expected))
	}
}

func (h *harness) applyBatch(fence vswitch.Fence, puts []flow.Flow, deletes []flow.Key) {
	h.Helper()
	if err := h.device.Apply(&vswitch.Batch{Fence: fence, Puts: puts, Deletes: deletes}); err != nil {
		h.Fatalf("Apply at %+v: %v", fence, err)
	}
	h.state.Fence = fence
	for _, key := range deletes {
		if _, found := h.table[key]; found {
			h.state.Writes.Deletes++
		} else {
			h.state.IdenticalWrites++
		}
		delete(h.table, key)
	}
	for _, put := range puts {
		switch previous, found := h.table[put.Key]; {
		case !found:
			h.state.Writes.Adds++
		case previous != put:
			h.state.Writes.Modifies++
		default:
			h.state.IdenticalWrites++
		}
		h.table[put.Key] = put
	}
	h.checkSwitch()
}

func (h *harness) synchronizeTable(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) {
	h.Helper()
	var expected vswitch.Difference
	table := map[flow.Key]flow.Flow{}
	for _, current := range desired {
		table[current.Key] = current
		if previous, found := h.table[current.Key]; !found {
			expected.Adds++
		} else if previous != current {
			expected.Modifies++
		}
	}
	for key := range h.table {
		if _, found := table[key]; !found {
			expected.Deletes++
		}
	}
	if actual, err := h.device.Synchronize(fence, desired, mode); err != nil || actual != expected {
		h.Fatalf("Synchronize at %+v in mode %d = %+v, %v; expected %+v", fence, mode, actual, err, expected)
	}
	if mode != vswitch.DryRun {
		h.table, h.state.Fence = table, fence
		h.state.Writes.Adds += expected.Adds
		h.state.Writes.Modifies += expected.Modifies
		h.state.Writes.Deletes += expected.Deletes
	}
	h.checkSwitch()
}

// checkRejection requires that Apply and Synchronize at fence change only RejectedBatches.
func (h *harness) checkRejection(fence vswitch.Fence) {
	h.Helper()
	puts := newNeighborFlows(0xbad, 1000)
	err := h.device.Apply(&vswitch.Batch{Fence: fence, Puts: puts, Deletes: slices.Collect(maps.Keys(h.table))})
	if !errors.Is(err, vswitch.ErrFenced) {
		h.Fatalf("Apply at %+v returned %v, expected ErrFenced", fence, err)
	}
	if _, err := h.device.Synchronize(fence, puts, vswitch.Fenced); !errors.Is(err, vswitch.ErrFenced) {
		h.Fatalf("Synchronize at %+v returned %v, expected ErrFenced", fence, err)
	}
	h.state.RejectedBatches += 2
	h.checkSwitch()
}

func testEveryShape(h *harness) {
	var version uint64
	getNextFence := func() vswitch.Fence {
		version++
		return newFence(1, version)
	}
	for _, flows := range ListSampleTables() {
		h.applyBatch(getNextFence(), flows, nil)
		h.synchronizeTable(getNextFence(), flows, vswitch.Fenced)
		h.applyBatch(getNextFence(), nil, getKeys(flows))
		h.synchronizeTable(getNextFence(), flows, vswitch.Fenced)
		h.synchronizeTable(getNextFence(), nil, vswitch.Fenced)
	}
	h.synchronizeTable(getNextFence(), NewSampleTable(), vswitch.Fenced)
	h.synchronizeTable(getNextFence(), NewConvertedSampleTable(), vswitch.Fenced)
	// Only the wide value of this flow changes.
	for _, nextHop := range []entry.IPv6{{High: 1}, {Low: 1}, {}} {
		h.applyBatch(getNextFence(), []flow.Flow{flow.NewIPv6Route(1, entry.IPv6Route{Network: 1, NextHop: nextHop})}, nil)
	}
}

func testCounters(h *harness) {
	h.applyBatch(newFence(1, 1), newNeighborFlows(1, 1, 2, 3), nil)
	h.applyBatch(newFence(1, 2), append(newNeighborFlows(1, 1, 4), NewNeighborFlow(2, 2)), getKeys(newNeighborFlows(1, 3, 5)))
	state := h.device.GetState()
	if state.Writes != (vswitch.Difference{Adds: 4, Modifies: 1, Deletes: 1}) || state.IdenticalWrites != 2 || state.FlowCount != 3 {
		h.Fatalf("state = %+v, expected 4 adds, 1 modify, 1 delete, 2 identical writes and 3 flows", state)
	}
}

func testEmptyBatchRaisesFence(h *harness) {
	h.applyBatch(newFence(5, 10), nil, nil)
	h.checkRejection(newFence(4, 10))
	h.applyBatch(newFence(12, 12), nil, nil)
	h.checkRejection(newFence(5, 13))
	h.synchronizeTable(newFence(14, 15), nil, vswitch.Fenced)
	h.checkRejection(newFence(12, 16))
}

func testFenceRejectsWholeBatch(h *harness) {
	h.applyBatch(newFence(5, 10), newNeighborFlows(1, 1, 2), nil)
	h.checkRejection(newFence(4, 11))
	h.checkRejection(newFence(6, 9))
	h.checkRejection(vswitch.Fence{Cluster: "cluster-b", Hypervisor: "hv-0", Epoch: 20, Version: 20})
	h.checkRejection(vswitch.Fence{Cluster: "cluster-a", Hypervisor: "hv-1", Epoch: 20, Version: 20})
	h.checkRejection(vswitch.Fence{})
	h.applyBatch(newFence(5, 10), newNeighborFlows(1, 3), nil)
}

func testSynchronizeWritesDifference(h *harness) {
	h.synchronizeTable(newFence(1, 1), newNeighborFlows(1, 1, 2, 3), vswitch.Fenced)
	h.synchronizeTable(newFence(2, 2), newNeighborFlows(1, 3, 2, 1), vswitch.Fenced)
	h.synchronizeTable(newFence(2, 3), append(newNeighborFlows(1, 1, 4), NewNeighborFlow(2, 2)), vswitch.Fenced)
	h.applyBatch(newFence(2, 4), newNeighborFlows(2, 4), getKeys(newNeighborFlows(1, 1)))
}

func testDryRunWritesNothing(h *harness) {
	h.synchronizeTable(newFence(9, 9), newNeighborFlows(1, 1), vswitch.DryRun)
	h.applyBatch(newFence(5, 5), newNeighborFlows(1, 1, 2), nil)
	h.synchronizeTable(vswitch.Fence{Cluster: "cluster-b"}, newNeighborFlows(2, 2, 3), vswitch.DryRun)
}

func testAdoptReplacesFence(h *harness) {
	h.applyBatch(newFence(50, 60), newNeighborFlows(1, 1, 2), nil)
	adopted := vswitch.Fence{Cluster: "cluster-b", Hypervisor: "hv-1", Epoch: 2, Version: 3}
	h.synchronizeTable(adopted, newNeighborFlows(1, 2, 3), vswitch.Adopt)
	h.checkRejection(newFence(51, 61))
	h.applyBatch(adopted, newNeighborFlows(1, 4), nil)
}

func testArgumentsAreNotRetained(h *harness) {
	flows := newNeighborFlows(1, 1, 2)
	h.synchronizeTable(newFence(1, 1), flows, vswitch.Fenced)
	copy(flows, newNeighborFlows(2, 3, 4))
	h.checkSwitch()
	h.applyBatch(newFence(1, 2), flows, nil)
	clear(flows)
	h.checkSwitch()
}

// testReadersSeeOnlyWholeBatches replaces all flows with each batch, so a reader
// that sees part of a batch sees the wrong flow count or a mixed table.
func testReadersSeeOnlyWholeBatches(h *harness) {
	tables := [2][]flow.Flow{newNeighborFlows(1, 1, 2, 3, 4), newNeighborFlows(2, 5, 6, 7, 8)}
	h.applyBatch(newFence(1, 0), tables[0], nil)

	stop := make(chan struct{})
	var reader sync.WaitGroup
	defer reader.Wait()
	defer close(stop)
	reader.Go(func() {
		for {
			if state := h.device.GetState(); state.FlowCount != 4 || state.Writes.Deletes != 4*state.Fence.Version {
				h.Errorf("state %+v is not the state after a batch", state)
				return
			}
			lines, err := h.device.ListFlows()
			if err != nil || !slices.Equal(lines, flow.FormatTable(tables[0])) && !slices.Equal(lines, flow.FormatTable(tables[1])) {
				h.Errorf("ListFlows() = %q, %v; expected the table after a batch", lines, err)
				return
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	for version := uint64(1); version <= 100; version++ {
		h.applyBatch(newFence(1, version), tables[version%2], getKeys(tables[1-version%2]))
	}
}

func testRandomHistory(h *harness) {
	const keyCount = 300
	random := rand.New(rand.NewPCG(1, 2))
	for version := uint64(1); version <= 100; version++ {
		var flows []flow.Flow
		for _, index := range random.Perm(keyCount)[:random.IntN(keyCount)] {
			flows = append(flows, NewNeighborFlow(index, entry.MAC(1+random.IntN(2))))
		}
		fence := newFence(1+version/10, version)
		if version%7 == 0 {
			h.synchronizeTable(fence, flows, vswitch.Fenced)
			continue
		}
		putCount := random.IntN(len(flows) + 1)
		h.applyBatch(fence, flows[:putCount], getKeys(flows[putCount:]))
	}
}
