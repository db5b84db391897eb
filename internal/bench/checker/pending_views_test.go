package checker

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent/slicing"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// slicedAgent writes the changes of one simulated switch through a slicing.Scheduler.
type slicedAgent struct {
	*simulation
	hypervisor string
	scheduler  slicing.Scheduler
	records    []entry.Record
	fence      vswitch.Fence
	// plantDefect, unless nil, may alter each write.
	plantDefect func(a *slicedAgent, next *slicing.Write)
}

func (a *slicedAgent) selectRecords(isSelected func(entry.PartitionID) bool) iter.Seq[entry.Record] {
	return slices.Values(slices.DeleteFunc(slices.Clone(a.records), func(record entry.Record) bool { return !isSelected(record.Partition) }))
}

func subtractRecords(records, excluded []entry.Record) []entry.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record entry.Record) bool { return slices.Contains(excluded, record) })
}

func (a *slicedAgent) writeChanges() {
	records := view.Compute(a.state.Snapshot(), a.hypervisor)
	next := &slicing.Write{Removed: subtractRecords(a.records, records), Added: subtractRecords(records, a.records)}
	a.records, a.fence = records, vswitch.Fence{Cluster: "cluster", Hypervisor: a.hypervisor, Epoch: a.switches[a.hypervisor].epoch, Version: a.state.GetVersion()}
	if slices.ContainsFunc(slices.Concat(next.Removed, next.Added), func(record entry.Record) bool { return record.Kind() == entry.KindPipelineOptions }) {
		a.synchronizeTable()
		return
	}
	a.scheduler.Defer(next, a.selectRecords)
	a.applyWrite(next)
}

func (a *slicedAgent) synchronizeTable() {
	a.records = view.Compute(a.state.Snapshot(), a.hypervisor)
	a.synchronize(a.hypervisor)
	a.scheduler.Reset()
	batches := a.switches[a.hypervisor].batches
	for _, batch := range batches {
		for _, opened := range batch.Opened {
			batches[len(batches)-1].Closed = append(batches[len(batches)-1].Closed, opened.ID)
		}
	}
}

func (a *slicedAgent) writeSlice() {
	next := new(slicing.Write)
	a.scheduler.TakeSlice(next)
	a.applyWrite(next)
}

func (a *slicedAgent) applyWrite(next *slicing.Write) {
	if a.plantDefect != nil {
		a.plantDefect(a, next)
	}
	target, batch := a.switches[a.hypervisor], vswitch.Batch{Fence: a.fence, Slicing: next.Slicing}
	compilers[intent.SupportedFeatureVersion].Diff(next.Removed, next.Added, &batch)
	before, recorder := target.table.GetState(), history.NewRecorder(a.hypervisor, target.table)
	require.NoError(a.t, recorder.Apply(&batch))
	log := recorder.GetLog()
	batches, err := log.AppendBatches(nil)
	require.NoError(a.t, err)
	recorded := batches[0]
	recorded.Time, recorded.IdenticalWrites = a.advanceClock(), recorded.IdenticalWrites-before.IdenticalWrites
	recorded.Writes.Adds -= before.Writes.Adds
	recorded.Writes.Modifies -= before.Writes.Modifies
	recorded.Writes.Deletes -= before.Writes.Deletes
	target.batches = append(target.batches, recorded)
}

// runSlicedAgents interleaves random transactions with slices so small that most views need several.
func runSlicedAgents(t *testing.T, seed uint64, plantDefect func(*slicedAgent, *slicing.Write)) *simulation {
	generator, random := intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 0))
	s := newSimulation(t, intenttest.ListHypervisors()...)
	var agents []*slicedAgent
	for _, hypervisor := range s.names {
		agents = append(agents, &slicedAgent{simulation: s, hypervisor: hypervisor, scheduler: slicing.Scheduler{SliceSize: 1 + int(seed%3)}, plantDefect: plantDefect})
	}
	for range 300 {
		s.apply(false, generator.GenerateValidRequest().Operations...)
		for _, a := range agents {
			switch choice := random.IntN(100); {
			case choice == 0:
				a.synchronizeTable()
			case choice < 60:
				a.writeChanges()
			case a.scheduler.IsPending():
				a.writeSlice()
			}
		}
	}
	for _, a := range agents {
		for a.writeChanges(); a.scheduler.IsPending(); {
			a.writeSlice()
		}
	}
	return s
}

func TestSlicedViewsAreExact(t *testing.T) {
	t.Parallel()
	sliceCount, inactiveCounts := 0, map[entry.Kind]int{}
	for seed := range uint64(30) {
		s := runSlicedAgents(t, seed, func(a *slicedAgent, next *slicing.Write) {
			sliceCount += int(min(next.SliceOf, 1))
			for _, kind := range [...]entry.Kind{entry.KindLocalGateway, entry.KindIPv6LocalGateway} {
				if _, found := a.findInactive(kind); found {
					inactiveCounts[kind]++
				}
			}
		})
		assertViolations(t, Check(s.buildRun(), Options{Seed: seed}))
	}
	require.Greater(t, sliceCount, 1000)
	require.Len(t, inactiveCounts, 2, "kinds of gateways that have waited for a slice")
}

// A restarted agent numbers its views from 1 again, and a new view must not inherit the partitions of a closed one.
func TestReusedViewIDsAreNoViolation(t *testing.T) {
	t.Parallel()
	s := runSlicedAgents(t, 1, func(a *slicedAgent, _ *slicing.Write) {
		if !a.scheduler.IsPending() {
			a.scheduler = slicing.Scheduler{SliceSize: a.scheduler.SliceSize}
		}
	})
	assertViolations(t, Check(s.buildRun(), Options{}))
}

// findInactive returns the record of kind of a port or a gateway that waits for a slice.
func (a *slicedAgent) findInactive(kind entry.Kind) (entry.Record, bool) {
	for _, record := range a.records {
		slot := record.LocalGateway().Slot
		if kind == entry.KindPortNetwork {
			slot = record.PortNetwork().Slot
		}
		if record.Kind() == kind && slices.Contains(a.scheduler.ListInactiveSlots(), slot) {
			return record, true
		}
	}
	return entry.Record{}, false
}

func TestDefectsOfSlicesAreFound(t *testing.T) {
	t.Parallel()
	// activateEarly writes each such port once, so that only its time is wrong.
	activateEarly := func(kind entry.Kind, isInSlice bool) func(*slicedAgent, *slicing.Write) {
		isActive := map[entry.Record]bool{}
		return func(a *slicedAgent, next *slicing.Write) {
			next.Added = slices.DeleteFunc(next.Added, func(record entry.Record) bool { return isActive[record] })
			if port, found := a.findInactive(kind); found && (next.SliceOf != 0) == isInSlice && len(isActive) == 0 {
				next.Added, isActive[port] = append(next.Added, port), true
			}
		}
	}
	var written []entry.Record
	for name, test := range map[string]struct {
		plantDefect func(*slicedAgent, *slicing.Write)
		expected    Kind
		message     string
	}{
		"a port is active from the first batch": {activateEarly(entry.KindPortNetwork, false), KindWrongTable, "has a table with digest"},
		"a slice activates a port":              {activateEarly(entry.KindPortNetwork, true), KindWrongTable, "in a slice"},
		"a slice is lost": {func(_ *slicedAgent, next *slicing.Write) {
			if next.SliceOf != 0 {
				next.Added = nil
			}
		}, KindWrongTable, "has a table with digest"},
		"a slice repeats the last one": {func(_ *slicedAgent, next *slicing.Write) {
			if next.SliceOf == 0 || len(next.Removed) > 0 {
				written = nil
			} else {
				next.Added, written = append(next.Added, written...), slices.Clone(next.Added)
			}
		}, KindRedundantWrite, "writes"},
		"an active port's network is pending": {func(a *slicedAgent, next *slicing.Write) {
			for _, record := range a.records {
				if len(next.Opened) > 0 && record.Kind() == entry.KindPortNetwork {
					next.Opened[0].Partitions = append(slices.Clip(next.Opened[0].Partitions), entry.NewPartitionID(entry.PartitionNetwork, record.PortNetwork().Network))
				}
			}
		}, KindWrongTable, ""},
		"a view is never closed": {func(_ *slicedAgent, next *slicing.Write) { next.Closed = nil }, KindUndeliveredChange, "slices are not all written"},
	} {
		result := Check(runSlicedAgents(t, 1, test.plantDefect).buildRun(), Options{})
		require.True(t, slices.ContainsFunc(result.Violations, func(found Violation) bool {
			return found.Kind == test.expected && strings.Contains(found.Message, test.message)
		}), "%s: %v", name, result.Violations)
	}
}

func TestWaitBeforeTheLastSliceIsPremature(t *testing.T) {
	t.Parallel()
	var waits []history.Wait
	s := runSlicedAgents(t, 1, func(a *slicedAgent, next *slicing.Write) {
		if _, found := a.findInactive(entry.KindPortNetwork); found && len(next.Opened) > 0 {
			waits = append(waits, history.Wait{Version: a.fence.Version})
		}
	})
	run := s.buildRun()
	// Each wait returns when all switches have a batch of its version.
	for _, wait := range waits {
		for _, target := range s.switches {
			wait.Returned = max(wait.Returned, target.batches[slices.IndexFunc(target.batches, func(batch history.Batch) bool { return batch.Version >= wait.Version })].Time)
		}
		run.Waits = append(run.Waits, wait)
	}
	assertViolations(t, Check(run, Options{}), KindPrematureWait)
}
