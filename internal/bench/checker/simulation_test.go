package checker

import (
	"slices"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// simulation produces the history of a correct cluster, by synchronizing
// switches with whole tables compiled from scratch. Each event takes 1 ms.
type simulation struct {
	t        testing.TB
	state    *intent.State
	now      history.Time
	calls    []history.Call
	names    []string
	switches map[string]*simulatedSwitch

	initialFeatureVersion uint32
}

type simulatedSwitch struct {
	table   *memory.Switch
	epoch   uint64
	batches []history.Batch
}

func newSimulation(t testing.TB, hypervisors ...string) *simulation {
	return newSimulationAt(t, intent.SupportedFeatureVersion, hypervisors...)
}

func newSimulationAt(t testing.TB, featureVersion uint32, hypervisors ...string) *simulation {
	s := &simulation{t: t, state: intent.NewStateAt(featureVersion), initialFeatureVersion: featureVersion,
		now: history.Time(time.Hour), names: hypervisors, switches: map[string]*simulatedSwitch{}}
	for _, hypervisor := range hypervisors {
		s.switches[hypervisor] = &simulatedSwitch{table: memory.New()}
		s.acquire(hypervisor)
	}
	return s
}

func (s *simulation) advanceClock() history.Time {
	s.now = s.now.Add(time.Millisecond)
	return s.now
}

func (s *simulation) apply(setup bool, operations ...*holdfastv1.Operation) {
	s.t.Helper()
	version := s.state.GetVersion() + 1
	outcome := s.state.Apply(version, time.Time{}, intent.NewTransactionCommand(&holdfastv1.ApplyRequest{Operations: operations}))
	if err := outcome.Result.GetError(); err != nil {
		s.t.Fatalf("transaction %d: %v", version, err)
	}
	sent := s.advanceClock()
	s.calls = append(s.calls, history.Call{
		Operations: operations, Setup: setup, Scheduled: sent, Sent: sent, Returned: s.advanceClock(),
		Outcome: history.Acknowledged, Version: version,
	})
}

func (s *simulation) raiseFeatureVersion(featureVersion uint32) {
	version, sent := s.state.GetVersion()+1, s.advanceClock()
	s.state.Apply(version, time.Time{}, intent.NewRaiseCommand(featureVersion))
	s.calls = append(s.calls, history.Call{
		FeatureVersion: featureVersion, Scheduled: sent, Sent: sent, Returned: s.advanceClock(), Outcome: history.Acknowledged, Version: version,
	})
}

func (s *simulation) applyWorkload(generated *workload.Workload, afterChange func()) {
	for operations := range slices.Chunk(generated.Initial, 10_000) {
		s.apply(true, operations...)
	}
	for _, change := range generated.Changes {
		s.apply(false, change.Operations...)
		afterChange()
	}
}

// acquire starts a new epoch of hypervisor, and sweeps.
func (s *simulation) acquire(hypervisor string) {
	s.state.Apply(s.state.GetVersion()+1, time.Time{}, nil)
	s.switches[hypervisor].epoch = s.state.GetVersion()
	s.synchronize(hypervisor)
}

// synchronize brings a switch to the current version, and reports whether its table changed.
func (s *simulation) synchronize(hypervisor string) bool {
	return s.installTable(hypervisor, compileTable(view.NewComputer(s.state.Snapshot()), hypervisor))
}

func (s *simulation) installTable(hypervisor string, flows []flow.Flow) bool {
	target := s.switches[hypervisor]
	fence := vswitch.Fence{Cluster: "cluster", Hypervisor: hypervisor, Epoch: target.epoch, Version: s.state.GetVersion()}
	writes, err := target.table.Synchronize(fence, flows, vswitch.Fenced)
	if err != nil {
		s.t.Fatal(err)
	}
	target.batches = append(target.batches, history.Batch{
		Time: s.advanceClock(), Epoch: fence.Epoch, Version: fence.Version, Writes: writes, Digest: flow.ComputeDigest(flows),
	})
	return writes != vswitch.Difference{}
}

func (s *simulation) synchronizeAll() (changedCount int) {
	for _, hypervisor := range s.names {
		if s.synchronize(hypervisor) {
			changedCount++
		}
	}
	return changedCount
}

// buildRun returns the evidence. Each switch's final state follows from its batches, which a test may have altered.
func (s *simulation) buildRun() *history.Run {
	run := &history.Run{InitialFeatureVersion: s.initialFeatureVersion, Calls: s.calls, Hypervisors: s.names}
	snapshot := s.state.Snapshot()
	for _, kind := range intent.ListKinds() {
		for resource := range snapshot.ScanResources(kind) {
			run.Resources = append(run.Resources, snapshot.Export(resource))
		}
	}
	for _, hypervisor := range s.names {
		var encoder history.BatchEncoder
		log := history.SwitchLog{Hypervisor: hypervisor, Final: s.switches[hypervisor].table.GetState()}
		log.Final.IdenticalWrites = 0
		for _, batch := range s.switches[hypervisor].batches {
			encoder.Append(batch)
			log.Final.Fence.Epoch, log.Final.Fence.Version, log.FinalDigest = batch.Epoch, batch.Version, batch.Digest
			log.Final.IdenticalWrites += batch.IdenticalWrites
		}
		log.Encoded = encoder.Bytes()
		run.Switches = append(run.Switches, log)
	}
	return run
}

func generateWorkload(t testing.TB, profileName string, options workload.Options) *workload.Workload {
	t.Helper()
	var err error
	if options.Profile, err = workload.ParseProfile(profileName); err != nil {
		t.Fatal(err)
	}
	options.Services = true
	return workload.Generate(options)
}

// assertViolations fails unless result has violations of exactly the expected kinds.
func assertViolations(t testing.TB, result *Result, expected ...Kind) {
	t.Helper()
	matches := len(result.ViolationCounts) == len(expected)
	for _, kind := range expected {
		matches = matches && result.ViolationCounts[kind] > 0
	}
	if !matches {
		t.Fatalf("violations are %v, expected the kinds %v", result.Violations, expected)
	}
}
