package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/load"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/scenario"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/platform/precisetimer"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// drainTimeout bounds the wait for the calls that are outstanding at the end of the load.
	drainTimeout          = 2 * time.Minute
	replayConflictTimeout = 30 * time.Second
	progressInterval      = 5 * time.Second
	// stallWarningLimit is the longest stall that the product is meant to ignore.
	stallWarningLimit = 150 * time.Millisecond
)

// The violations that the runner itself finds.
const (
	kindScenarioFailed checker.Kind = "scenario_failed"
	kindIdleWrite      checker.Kind = "idle_write"
)

// driveLoad runs the load and the scenario side by side.
func (r *run) driveLoad(ctx context.Context) error {
	if r.Scenario.NeedsOldDisks && r.cluster != nil {
		for _, controller := range r.cluster.Controllers {
			if err := controller.SaveDisk(); err != nil {
				return err
			}
		}
	}
	stopWatchers, err := r.startWatchers(ctx)
	if err != nil {
		return err
	}
	defer stopWatchers()
	schedule := load.NewSchedule(r.workload.Changes)
	// A collection of this process's large heap would delay the schedule: do one now, and few later.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	before, err := r.measureUsage(ctx)
	if err != nil {
		return err
	}

	pool, disconnect, err := r.connectLoad(ctx)
	if err != nil {
		return err
	}
	defer disconnect()
	callContext, abandonCalls := context.WithCancel(ctx)
	defer abandonCalls()
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	sampler := waitSampler{pool, make(chan uint64)}
	generator := load.NewGenerator(sampler)
	generator.Sleep = precisetimer.Sleep
	if r.Replay != nil {
		generator.ConflictTimeout = replayConflictTimeout
	}
	runFlood := func() []history.Call { return nil }
	if r.workload.Flood != nil {
		runFlood = load.PrepareFlood(callContext, loadContext, pool, r.workload.Flood, r.Seed)
	}
	r.loadInterval.Start = time.Now()
	var group sync.WaitGroup
	group.Go(func() {
		calls := generator.Run(callContext, schedule, r.toRecordTime(r.loadInterval.Start), loadContext.Done())
		r.evidence.Calls = append(r.evidence.Calls, calls...)
	})
	var floodCalls []history.Call
	group.Go(func() { floodCalls = runFlood() })
	group.Go(func() { r.runBulkReads(loadContext) })
	if !r.Scenario.Idle {
		group.Go(func() { r.runProbes(loadContext, sampler) })
	}
	var floorErr error
	group.Go(func() { r.floorProbes, floorErr = r.runFloor(loadContext) })
	group.Go(func() { r.logProgress(loadContext, generator) })
	var longestStall time.Duration
	group.Go(func() { longestStall = measureLongestStall(loadContext) })
	if r.ProfileDirectory != "" {
		group.Go(func() { r.captureProfiles(ctx) })
	}
	r.Logger.Info("load started")

	r.runScenario(ctx)
	r.loadInterval.End = time.Now()
	stopLoad()
	after, err := r.measureUsage(ctx)
	defer time.AfterFunc(drainTimeout, abandonCalls).Stop()
	group.Wait()
	if err != nil {
		return err
	}

	if floorErr != nil {
		r.addWarning("the floor is incomplete: " + floorErr.Error())
	}
	r.addFloodCalls(floodCalls)
	stopWatchers()
	r.recordUsage(before, after)
	r.report.DriverStallMs = report.ToMilliseconds(longestStall)
	if longestStall > stallWarningLimit {
		r.addWarning(fmt.Sprintf("the driver itself did not run for %v: the machine is overloaded, and the latencies include that", longestStall.Round(time.Millisecond)))
	}
	if r.cluster == nil {
		if err := r.addExternalEvents(); err != nil {
			return err
		}
	}
	r.markZoneLoss()
	if r.Scenario.Idle && r.report.SwitchWrites > 0 {
		message := fmt.Sprintf("the switches were written %d times while the intent did not change", r.report.SwitchWrites)
		r.report.AddViolation(checker.Violation{Promise: "P2", Kind: kindIdleWrite, Message: message})
	}
	return context.Cause(ctx)
}

// addFloodCalls keeps the calls after the setup parallel to the workload's changes.
func (r *run) addFloodCalls(calls []history.Call) {
	if len(calls) > 0 {
		sent := r.workload.Changes[:len(r.evidence.Calls)-r.setupCount]
		r.workload.Changes = append(sent, slices.Repeat([]workload.Change{{Bulk: true}}, len(calls))...)
		r.evidence.Calls = append(r.evidence.Calls, calls...)
	}
}

// addExternalEvents adds the faults in FaultLog and, if the scenario expects them, the others that the polls
// detected. Overload looks like a fault to the polls, so elsewhere it is a warning and exempts nothing.
func (r *run) addExternalEvents() (err error) {
	var declared, undeclared []fault.Event
	for index, controller := range r.topology.Controllers {
		undeclared = append(undeclared, fault.DetectEvents(controller, r.monitor.GetTransitions(index), r.loadInterval)...)
	}
	if r.FaultLog != nil {
		declared, undeclared, err = fault.ReadDeclaredEvents(undeclared, r.FaultLog, r.topology.Controllers, r.monitor.GetLeaderAt)
		if err != nil {
			return fmt.Errorf("read the fault log: %w", err)
		}
	}
	r.events = append(r.events, declared...)
	for _, event := range undeclared {
		if r.Scenario.DetectsFaults || slices.ContainsFunc(r.announcedEvents, func(announced fault.Event) bool { return announced.Explains(event) }) {
			r.events = append(r.events, event)
		} else {
			r.addWarning(fmt.Sprintf("%s was %s from %v to %v of the load, without a declared fault", event.Controller, event.Action,
				event.Start.Sub(r.loadInterval.Start).Round(time.Millisecond), event.Recovered.Sub(r.loadInterval.Start).Round(time.Millisecond)))
		}
	}
	slices.SortFunc(r.events, func(a, b fault.Event) int { return a.Start.Compare(b.Start) })
	r.checkAnnouncedFaults()
	return nil
}

// checkAnnouncedFaults warns if the controllers on other machines had fewer faults than the scenario asked for.
func (r *run) checkAnnouncedFaults() {
	plannedCount, seenCount := len(r.announcedEvents), 0
	for _, event := range r.events {
		if event.Controller != "" {
			seenCount++
		}
	}
	if seenCount < plannedCount {
		r.addWarning(fmt.Sprintf("the %s has %d faults of controllers, but the polls and the fault log show %d", r.Scenario.Name, plannedCount, seenCount))
	}
}

func (r *run) runScenario(ctx context.Context) {
	environment := &scenario.Environment{
		Topology: r.topology, Cluster: r.cluster, Fleets: r.fleetProcesses,
		Injector: fault.NewInjector(r.cluster, r.monitor, r, r.Seed, r.Logger), Agents: r.fleets,
		Hypervisors: r.hypervisors, Placement: r.buildPlacement(r.hypervisors),
		WaitForBalance: func(ctx context.Context) error { return r.waitForBalance(ctx, r.hypervisors) }, WaitForConvergence: r.waitForConvergence,
		Random: rand.New(rand.NewPCG(r.Seed, 1)),
		Start:  r.loadInterval.Start, Duration: r.Duration, FaultCount: r.FaultCount, BeforeFault: r.Hooks.BeforeFault,
	}
	if err := r.Scenario.Run(ctx, environment); err != nil {
		r.report.AddViolation(checker.Violation{Kind: kindScenarioFailed, Message: err.Error()})
	}
	r.events, r.announcedEvents, r.stalls = environment.Injector.GetEvents(), environment.Injector.GetAnnouncedEvents(), environment.Stalls
	if len(r.events) > 0 && r.events[0].Action == fault.ColdStart {
		r.events[0].Start = r.loadInterval.Start // Those agents were also absent for the very first change.
	}

	prepared := r.Scenario.EstimateMaxDuration(r.Duration, r.FaultCount)
	if elapsed := time.Since(r.loadInterval.Start); r.Replay == nil && !r.Scenario.Idle && elapsed > prepared+time.Second {
		r.addWarning(fmt.Sprintf("the scenario took %v, but the load ended after %v; give a longer duration", elapsed.Round(time.Second), prepared))
	}
}

func (r *run) logProgress(ctx context.Context, generator *load.Generator) {
	for wait.Sleep(ctx, progressInterval) == nil {
		sentCount, resolvedCount := generator.GetCounts()
		var sessionCounts []uint32
		var term uint64
		for _, sample := range r.monitor.GetSamples() {
			sessionCounts = append(sessionCounts, sample.Status.GetSessionCount())
			term = max(term, sample.Status.GetTerm())
		}
		r.Logger.Info("load", "sent", sentCount, "outstanding", sentCount-resolvedCount, "term", term, "agents_per_controller", sessionCounts)
	}
}

// measureLongestStall returns by how much a short sleep overran at most, until ctx ended.
func measureLongestStall(ctx context.Context) (longest time.Duration) {
	const interval = 10 * time.Millisecond
	for start := time.Now(); wait.Sleep(ctx, interval) == nil; start = time.Now() {
		longest = max(longest, time.Since(start)-interval)
	}
	return longest
}
