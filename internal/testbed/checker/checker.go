// Package checker evaluates a recorded run against the promises P1 to P5.
//
// It replays the client's acknowledged transactions in version order, and
// derives from them the expected table of every switch at every version. That
// gives the switches that each change affects, and the exact writes that each
// batch may make. docs/guarantees.md lists the checks.
package checker

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/testbed/history"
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
	tallies  []deliveryTally // Indexed by step.
	phase    atomic.Pointer[progress]
}

// Check returns the verdict on run, which it does not modify. It uses all cores.
func Check(run *history.Run, options Options) *Result {
	c := &checker{run: run, options: options, grants: map[string][]uint64{}, logs: map[string]*history.SwitchLog{}}
	ctx, stopLogging := context.WithCancel(context.Background())
	var logging sync.WaitGroup
	defer logging.Wait()
	defer stopLogging()
	logging.Go(func() { c.logProgress(ctx, progressInterval) })

	c.indexEvidence()
	c.orderCalls()
	c.checkMajorityLosses()
	c.checkAvailability()
	var background sync.WaitGroup
	background.Go(c.checkRegisters)

	samples := c.scanSwitchLogs()
	c.result.Coverage.RecompiledTables = len(samples)
	// Each snapshot that waits here retains the pages that the replay has replaced since.
	sampledSteps := make(chan sampledStep, 4)
	for range cap(sampledSteps) {
		background.Go(func() {
			for sampled := range sampledSteps {
				c.recompileTables(sampled, &progress{})
			}
		})
	}
	replayed := c.replayTransactions(samples, sampledSteps)
	close(sampledSteps)
	background.Go(func() { c.checkFinalIntent(replayed.final) })
	background.Go(func() { c.checkForwarding(replayed.final) })
	c.checkSwitches(c.buildModel(replayed))
	c.summarizeDeliveries()
	if options.OnDeliveries != nil {
		options.OnDeliveries(c.result.Deliveries)
	}

	c.recompileTables(sampledStep{replayed.final, replayed.finalSamples}, c.startPhase("recompile the final tables", len(replayed.finalSamples)))
	c.startPhase("compare the final intent and trace packets", 1)
	background.Wait()
	c.checkWaits()
	c.result.Coverage.RegisterCalls = len(run.Registers)
	c.result.Violations, c.result.ViolationCounts = c.violations.listExamples(), c.violations.counts
	return &c.result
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

// scanSwitchLogs runs the checks that need no model, and selects the tables to recompile.
func (c *checker) scanSwitchLogs() []tableSample {
	var mutex sync.Mutex
	var candidates sampleCandidates
	var flowCount uint64
	phase := c.startPhase("scan the switch logs", len(c.run.Switches))
	forEachIndex(len(c.run.Switches), func(index int, batches *[]history.Batch) {
		defer phase.doneCount.Add(1)
		log := &c.run.Switches[index]
		var err error
		if *batches, err = log.AppendBatches((*batches)[:0]); err != nil {
			c.violations.addf(KindMissingEvidence, "%v", err)
		}
		c.checkCompleteness(log, *batches)
		c.checkFencing(log.Hypervisor, *batches)
		var sweeps []history.Batch
		for position := 1; position < len(*batches); position++ {
			if (*batches)[position].Epoch != (*batches)[position-1].Epoch {
				sweeps = append(sweeps, (*batches)[position])
			}
		}

		mutex.Lock()
		defer mutex.Unlock()
		candidates.add(log, *batches, sweeps, c.options.Seed+uint64(index))
		for _, sweep := range sweeps {
			c.result.Sweeps = append(c.result.Sweeps, Sweep{log.Hypervisor, sweep.Time, sweep.Epoch})
		}
		c.result.Coverage.Batches += len(*batches)
		c.result.RejectedBatches += log.Final.RejectedBatches
		flowCount += log.Final.FlowCount
	})
	slices.SortFunc(c.result.Sweeps, func(a, b Sweep) int { return cmp.Compare(a.Time, b.Time) })
	c.result.FlowsPerSwitchMean = float64(flowCount) / float64(max(len(c.run.Switches), 1))
	return candidates.selectSamples()
}

// checkSwitches compares each switch with its expected timeline. A hypervisor
// without an agent only counts toward the fan-out.
func (c *checker) checkSwitches(subscriptions map[string][]subscription) {
	hypervisors := make([]string, 0, len(subscriptions))
	for hypervisor := range subscriptions {
		hypervisors = append(hypervisors, hypervisor)
	}
	for hypervisor := range c.logs {
		if _, found := subscriptions[hypervisor]; !found {
			hypervisors = append(hypervisors, hypervisor)
		}
	}
	type buffers struct {
		expected timeline
		batches  []history.Batch
	}
	var redundantWrites atomic.Uint64
	c.tallies = make([]deliveryTally, len(c.transactions)+1)
	phase := c.startPhase("compare the switches with the model", len(hypervisors))
	forEachIndex(len(hypervisors), func(index int, own *buffers) {
		defer phase.doneCount.Add(1)
		hypervisor := hypervisors[index]
		c.buildTimeline(&own.expected, subscriptions[hypervisor])
		for _, state := range own.expected.states[1:] {
			c.tallies[state.step].fanOut.Add(1)
		}
		if log := c.logs[hypervisor]; log != nil {
			own.batches, _ = log.AppendBatches(own.batches[:0]) // scanSwitchLogs reported the error.
			redundantWrites.Add(c.checkWrites(hypervisor, own.batches, &own.expected))
			c.checkDeliveries(hypervisor, own.batches, &own.expected)
		}
	})
	c.result.RedundantWrites = redundantWrites.Load()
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
