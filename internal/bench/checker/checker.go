// Package checker evaluates a recorded run against the promises P1 to P5.
//
// It replays the client's acknowledged transactions in version order, and
// derives from them the expected table of every switch at every version. That
// gives the switches that each change affects, and the exact writes that each
// batch may make. docs/guarantees.md lists the checks.
package checker

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

type checker struct {
	run        *history.Run
	options    Options
	violations violationLog
	result     Result

	// transactions holds the indexes of the acknowledged run.Calls, and commits
	// every acknowledged write. Both are in version order.
	transactions []int
	commits      []commit
	// versions is indexed by step. It spares the hot loops a cache miss in run.Calls.
	versions []uint64
	grants   map[string][]uint64
	logs     map[string]*history.SwitchLog
	// tallies, callTimes and each of fleetDelays are indexed by step.
	tallies     []deliveryTally
	callTimes   []callTimes
	fleetDelays [][]atomic.Uint32
	phase       atomic.Pointer[progress]
	// expectedWatch is what a watcher gets after the first run.Watches starts.
	expectedWatch []history.WatchedTransaction

	samplesByStep       map[step][]*tableSample
	samplesByHypervisor map[string][]*tableSample
}

// Check returns the verdict on run, which it does not modify. It uses all cores.
func Check(run *history.Run, options Options) *Result { return Start(run, options)() }

// Start begins to derive the expected tables from run's Calls, Registers, Watches, Hypervisors and
// InitialFeatureVersion. The caller may collect the rest of run until it calls finish.
func Start(run *history.Run, options Options) (finish func() *Result) {
	c := &checker{run: run, options: options, grants: map[string][]uint64{}, logs: map[string]*history.SwitchLog{}}
	var final *intent.Snapshot
	var subscriptions map[string][]subscription
	var modeling sync.WaitGroup
	modeling.Go(func() {
		defer c.startLogging()()
		c.orderCalls()
		c.selectSamples()
		replayed := c.replayTransactions()
		final = replayed.final
		subscriptions = c.buildModel(replayed)
	})
	return func() *Result {
		modeling.Wait()
		defer c.startLogging()()
		c.indexEvidence()
		c.checkSwitches(subscriptions)
		subscriptions = nil // The model is most of the heap.
		c.summarizeDeliveries()
		if options.OnDeliveries != nil {
			options.OnDeliveries(c.result.Deliveries)
		}
		c.checkRemainingPromises(final)
		c.result.Violations, c.result.ViolationCounts = c.violations.listExamples(), c.violations.counts
		return &c.result
	}
}

// checkRemainingPromises runs the checks on which no latency depends.
func (c *checker) checkRemainingPromises(final *intent.Snapshot) {
	var background sync.WaitGroup
	background.Go(c.checkRegisters)
	background.Go(func() { c.checkFinalIntent(final) })
	background.Go(func() { c.checkForwarding(final) })
	c.checkMajorityLosses()
	c.checkAvailability()
	c.checkWaits()
	c.checkWatches()
	samples := c.samplesByStep[step(len(c.transactions))]
	recompileTables(final, samples, c.startPhase("recompile the final tables", len(samples)))
	c.compareSamples()
	c.startPhase("compare the final intent and trace packets", 1)
	background.Wait()
	c.result.Coverage.RegisterCalls = len(c.run.Registers)
}

func (c *checker) indexEvidence() {
	for _, grant := range c.run.Grants {
		c.grants[grant.Hypervisor] = append(c.grants[grant.Hypervisor], grant.Epoch)
	}
	for index := range c.run.Switches {
		log := &c.run.Switches[index]
		if c.logs[log.Hypervisor] != nil {
			c.violations.addf(KindMissingEvidence, "%s has two switch logs", log.Hypervisor)
		}
		c.logs[log.Hypervisor] = log
	}
	if len(c.run.Hypervisors) == 0 {
		c.violations.addf(KindMissingEvidence, "the run names no hypervisor with an agent")
	}
	for _, hypervisor := range c.run.Hypervisors {
		if c.logs[hypervisor] == nil {
			c.violations.addf(KindMissingEvidence, "%s had an agent but has no switch log", hypervisor)
		}
	}
}

// checkSwitches compares each switch with its expected timeline. A hypervisor
// without an agent only counts toward the fan-out.
func (c *checker) checkSwitches(subscriptions map[string][]subscription) {
	hypervisors := slices.Concat(slices.Collect(maps.Keys(subscriptions)), slices.Collect(maps.Keys(c.logs)), c.run.Hypervisors)
	slices.Sort(hypervisors)
	hypervisors = slices.Compact(hypervisors)
	type buffers struct {
		expected timeline
		batches  []history.Batch
		// fanOuts is indexed by step. Shared counters would cost a cache miss for each delivery.
		fanOuts []uint32
	}
	c.createTallies()
	var mutex sync.Mutex
	var flowCount uint64
	var fanOuts [][]uint32
	phase := c.startPhase("compare the switches with the model", len(hypervisors))
	forEachIndex(len(hypervisors), func(index int, own *buffers) {
		defer phase.doneCount.Add(1)
		hypervisor := hypervisors[index]
		c.buildTimeline(&own.expected, subscriptions[hypervisor])
		if own.fanOuts == nil {
			own.fanOuts = make([]uint32, len(c.tallies))
			mutex.Lock()
			fanOuts = append(fanOuts, own.fanOuts)
			mutex.Unlock()
		}
		for _, state := range own.expected.states[1:] {
			own.fanOuts[state.step]++
		}
		for _, sample := range c.samplesByHypervisor[hypervisor] {
			sample.modeled = own.expected.states[own.expected.findState(c.versions[sample.step], 0)].digest
		}
		log := c.logs[hypervisor]
		if log == nil {
			return
		}
		batches, err := log.AppendBatches(own.batches[:0])
		if err != nil {
			c.violations.addf(KindMissingEvidence, "%v", err)
		}
		own.batches = batches
		c.checkCompleteness(log, batches)
		c.checkFencing(hypervisor, batches)
		redundantWrites, lateArrivals := c.checkWrites(hypervisor, batches, &own.expected, subscriptions[hypervisor])
		c.checkDeliveries(hypervisor, batches, &own.expected, lateArrivals)
		sweeps := listSweeps(hypervisor, batches)

		mutex.Lock()
		defer mutex.Unlock()
		c.result.Sweeps = append(c.result.Sweeps, sweeps...)
		c.result.RedundantWrites += redundantWrites
		c.result.Coverage.Batches += len(batches)
		c.result.RejectedBatches += log.Final.RejectedBatches
		flowCount += log.Final.FlowCount
	})
	for _, counts := range fanOuts {
		for index, count := range counts {
			c.tallies[index].fanOut += int(count)
		}
	}
	slices.SortFunc(c.result.Sweeps, func(a, b Sweep) int { return cmp.Compare(a.Time, b.Time) })
	c.result.FlowsPerSwitchMean = float64(flowCount) / float64(max(len(c.logs), 1))
}

func listSweeps(hypervisor string, batches []history.Batch) (sweeps []Sweep) {
	for position := 1; position < len(batches); position++ {
		if batch := &batches[position]; batch.Epoch != batches[position-1].Epoch {
			sweeps = append(sweeps, Sweep{hypervisor, batch.Time, batch.Epoch})
		}
	}
	return sweeps
}

// forEachIndex calls visit for each index below count, on all cores. Each
// goroutine passes its own reusable buffers.
func forEachIndex[Buffers any](count int, visit func(index int, buffers *Buffers)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			var buffers Buffers
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				visit(index, &buffers)
			}
		})
	}
	workers.Wait()
}
