package controller_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func listReferences(operations ...*holdfastv1.Operation) (references []*holdfastv1.ResourceReference) {
	for _, operation := range operations {
		if operation.GetDelete() != nil {
			references = append(references, operation.GetDelete())
			continue
		}
		kind, id := intent.IdentifyPut(operation.GetPut())
		references = append(references, &holdfastv1.ResourceReference{Kind: kind.String(), Id: id})
	}
	return references
}

// listAwaited returns the hypervisors that a wait for the resources of operations finds lagging. With
// isRepeated, it is the wait of a repeated command, whose transaction has altered no table.
func (f *fixture) listAwaited(version uint64, isRepeated bool, operations ...*holdfastv1.Operation) (lagging []string) {
	f.t.Helper()
	f.waitUntil(func() error {
		response, err := tryCall(f, f.client.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{
			Version: version, TimeoutMs: 1, Resources: listReferences(operations...), OnlyResources: isRepeated,
		})
		lagging = response.GetLaggingHypervisors()
		return err
	})
	return lagging
}

// pauseFleet returns when every thread of the fleet has stopped. On a busy machine, some run on long after the signal.
func (f *fixture) pauseFleet() {
	f.t.Helper()
	f.fleet.Pause()
	f.waitUntil(func() error {
		threads, err := procfs.AllThreads(f.fleet.GetPID())
		for _, thread := range threads {
			if statistics, err := thread.Stat(); err != nil || statistics.State != "T" {
				return fmt.Errorf("thread %d has state %q, expected T", thread.PID, statistics.State)
			}
		}
		return err
	})
}

func (f *fixture) readActualTable(hypervisor string) string {
	f.t.Helper()
	flows, err := f.fleet.ListFlows(f.ctx, hypervisor)
	f.requireNoError(err)
	return strings.TrimSpace(flows)
}

func (f *fixture) readDesiredTable(hypervisor string) (table string) {
	f.t.Helper()
	f.waitUntil(func() error {
		response, err := tryCall(f, f.client.Switches().ListFlows, &holdfastv1.ListFlowsRequest{Hypervisor: hypervisor, Desired: true})
		table = strings.Join(response.GetFlows(), "\n")
		return err
	})
	return table
}

func listRegistered(state *intent.State) (hypervisors []string) {
	for resource := range state.Snapshot().ScanResources(intent.KindHypervisor) {
		hypervisors = append(hypervisors, resource.GetMetadata().ID)
	}
	return hypervisors
}

// Each round pauses the agents, applies a few transactions, and checks every switch that a wait does not name.
func TestSwitchesAgreeWheneverAWaitSucceeds(t *testing.T) {
	const roundCount, restartInterval = 60, 20
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			clustertest.RunInParallel(t)
			f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=1"}})
			f.ctx = t.Context()
			var err error
			f.fleet, err = f.StartFleet(f.ctx, intenttest.HypervisorCount)
			f.requireNoError(err)
			generator, random, model := intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 1)), intent.NewState()
			var version uint64
			// applyNext returns the operations of a transaction, and the records that it has removed from any partition.
			applyNext := func() ([]*holdfastv1.Operation, []entry.Record) {
				request := generator.GenerateValidRequest()
				var update view.Update
				view.DeriveUpdate(intenttest.Apply(model, request).Changes, &update)
				version = f.apply(request.Operations...)
				return request.Operations, update.Removed
			}
			for range 150 {
				applyNext()
			}
			kinds, omittedCount := map[string]bool{}, 0
			for round := range roundCount {
				response := mustCall(f, f.client.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true, TimeoutMs: 60_000})
				require.True(t, response.Reached, "round %d: %v", round, response)
				tables, views := map[string]string{}, map[string][]entry.Record{}
				for _, hypervisor := range intenttest.ListHypervisors() {
					tables[hypervisor], views[hypervisor] = f.readActualTable(hypervisor), view.Compute(model.Snapshot(), hypervisor)
				}
				for _, hypervisor := range listRegistered(model) {
					require.Equal(t, f.readDesiredTable(hypervisor), tables[hypervisor], "round %d: %s", round, hypervisor)
				}

				f.pauseFleet()
				var missed []*holdfastv1.Operation
				for range 1 + random.IntN(5) {
					operations, removed := applyNext()
					missed = append(missed, operations...)
					if round%restartInterval == restartInterval-1 {
						f.requireNoError(f.Controllers[0].Stop(f.ctx))
						f.startControllers(f.Controllers[0])
					}
					first, repeated, cumulative := f.listAwaited(version, false, operations...), f.listAwaited(version, true, operations...), f.listAwaited(version, true, missed...)
					for _, hypervisor := range listRegistered(model) {
						current := view.Compute(model.Snapshot(), hypervisor)
						if slices.ContainsFunc(removed, func(record entry.Record) bool {
							return slices.Contains(views[hypervisor], record) && !slices.Contains(current, record)
						}) {
							require.Contains(t, first, hypervisor, "round %d: it holds an earlier form of %v", round, operations)
							require.Contains(t, repeated, hypervisor, "round %d: it holds an earlier form of %v", round, operations)
						}
						if !slices.Contains(cumulative, hypervisor) {
							omittedCount++
							require.Equal(t, f.readDesiredTable(hypervisor), tables[hypervisor], "round %d: %s lacks %v", round, hypervisor, missed)
						}
					}
				}
				for _, reference := range listReferences(missed...) {
					kinds[reference.Kind] = true
				}
				f.fleet.Resume()
			}
			require.Len(t, slices.Collect(maps.Keys(kinds)), len(intent.ListKinds()))
			require.Positive(t, omittedCount, "a wait does not await every switch")
		})
	}
}

func TestRepeatedWaitAwaitsEveryFormerHolder(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	newPort := func(id, network, ip, hypervisor string, groups ...string) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.Port{Id: id, Network: network, Mac: "02:00:00:00:01:0" + id[len(id)-1:], Ips: []string{ip}, Hypervisor: hypervisor, SecurityGroups: groups})
	}
	newFloatingIP := func(port string) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.FloatingIP{Id: "floating", Network: "public", Ip: "198.51.100.10", Port: port})
	}
	f.apply(putHypervisor(0), putHypervisor(1), putHypervisor(2), putNetwork("web", "10.0.1.0/24"), putNetwork("db", "10.0.2.0/24"), putNetwork("shop", "10.0.3.0/24"),
		intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "acme", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physnet"}}),
		intenttest.Put(&holdfastv1.Router{Id: "router", Tenant: "acme", Interfaces: []*holdfastv1.RouterInterface{
			{Network: "web", Ip: "10.0.1.1", Mac: "02:00:00:00:02:01"}, {Network: "db", Ip: "10.0.2.1", Mac: "02:00:00:00:02:02"},
		}}),
		intenttest.Put(&holdfastv1.SecurityGroup{Id: "ssh", Tenant: "acme"}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "ssh", SecurityGroup: "ssh", Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22}),
		newPort("web-1", "web", "10.0.1.10", "hv-1"), newPort("web-2", "web", "10.0.1.20", "hv-1", "ssh"), newPort("shop-3", "shop", "10.0.3.10", "hv-0"), newFloatingIP("web-1"))
	f.apply(newPort("web-2", "web", "10.0.1.20", "hv-1"))
	// No agent runs, so a wait names every switch that it awaits.
	for _, step := range []struct {
		operation *holdfastv1.Operation
		expected  []string
	}{
		{newFloatingIP("shop-3"), []string{"hv-0", "hv-1"}},
		{newFloatingIP(""), []string{"hv-0", "hv-1"}},
		{intenttest.Put(&holdfastv1.Network{Id: "db", Tenant: "acme", Cidrs: []string{"10.0.2.0/24", "10.0.4.0/24"}}), []string{"hv-1"}},
		{intenttest.Delete(intent.KindSecurityRule, "ssh"), []string{"hv-1"}},
		{intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-2", TunnelIp: "192.0.2.99"}), []string{"hv-0", "hv-1", "hv-2"}},
		{intenttest.Delete(intent.KindHypervisor, "hv-2"), []string{"hv-0", "hv-1"}},
	} {
		require.Equal(t, step.expected, f.listAwaited(f.apply(step.operation), true, step.operation), "%v", step.operation)
	}
}

func TestRestoreKeepsAwaitingHypervisorsWhoseAgentsAreDown(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion3})
	f.startFleet(2)
	f.fleet.Kill()
	deletion := intenttest.Delete(intent.KindPort, "port-1")
	f.apply(deletion)
	f.restoreOnlyController()

	require.Equal(t, []string{"hv-0", "hv-1"}, f.listAwaited(f.apply(putHypervisor(2)), true, deletion))
	err := getCallError(f, f.dial(f.Controllers[0]).RaiseFeatureVersion, &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.FeatureVersion4})
	f.requireOutcome(err, "failed_precondition", "hv-0 (no agent is connected), hv-1 (no agent is connected)")
	require.NotContains(t, err.Error(), "hv-2")
}

// restoreWithThePreviousRelease leaves the only controller stopped, with two hypervisors whose agents are down.
func restoreWithThePreviousRelease(t *testing.T) *fixture {
	clustertest.RunInParallel(t)
	previousBinary := release.GetBinaryAt(t, release.ThirdCommit)
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion3, ControllerArguments: []string{"--checkpoint-log-bytes=1"}})
	f.startFleet(2)
	f.fleet.Kill()
	path, controller := f.saveBackup(), f.Controllers[0]
	f.requireNoError(controller.WipeDisk())
	arguments := append([]string{"restore", path}, f.Topology.BuildInitArguments(0, controller.DataDirectory, controller.RuntimeDirectory)[2:]...)
	output, err := exec.CommandContext(f.ctx, previousBinary, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return f
}

func (f *fixture) requireRaiseNeedsTheAgents() {
	f.startControllers(f.Controllers[0])
	f.requireNoError(f.WaitUntilReady(f.ctx))
	err := getCallError(f, f.dial(f.Controllers[0]).RaiseFeatureVersion, &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.FeatureVersion4, DryRun: true})
	require.ErrorContains(f.t, err, "hv-0 (no agent is connected)", "the raise omits the hypervisors")
}

func TestRestoreByThePreviousReleaseKeepsAwaitingHypervisors(t *testing.T) {
	restoreWithThePreviousRelease(t).requireRaiseNeedsTheAgents()
}

func TestRestoredClusterThatThePreviousReleaseRanKeepsAwaitingHypervisors(t *testing.T) {
	f := restoreWithThePreviousRelease(t)
	controller := f.Controllers[0]
	controller.Command[0] = release.GetBinaryAt(t, release.ThirdCommit)
	f.startControllers(controller)
	f.apply(putHypervisor(2))
	f.restartFromCheckpoint()
	controller.Kill()
	controller.Command[0] = f.Binary
	f.requireRaiseNeedsTheAgents()
	created := putNetwork("new", "10.1.0.0/24")
	require.Equal(t, []string{"hv-0", "hv-1"}, f.listAwaited(f.apply(created), true, created), "hv-2 has never had an agent")
}

func TestWaitIgnoresAnUnrelatedHostThatMissedTheUpgrade(t *testing.T) {
	knownbug.ExpectFailure(t, "the wait awaits an unrelated host", func(t *testing.T) {
		clustertest.RunInParallel(t)
		f := startFixture(t, cluster.Options{
			Binary: release.GetBinaryAt(t, release.ThirdCommit), VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=1"},
		})
		f.startFleet(2)
		f.fleet.Kill()
		f.restartFromCheckpoint()
		controller := f.Controllers[0]
		controller.Kill()
		controller.Command[0] = clustertest.GetBinary(t)
		f.startControllers(controller)
		created := putNetwork("new", "10.1.0.0/24")
		require.Empty(t, f.listAwaited(f.apply(created), false, created), "the wait awaits an unrelated host")
	})
}

func TestWaitForANewResourceIgnoresAHostFromBeforeTheControllersStart(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=1"}})
	f.startFleet(2)
	f.fleet.Kill()
	f.apply(intenttest.Delete(intent.KindPort, "port-0"))
	f.restartFromCheckpoint()
	created := putNetwork("new", "10.1.0.0/24")
	require.Empty(t, f.listAwaited(f.apply(created), false, created))
	changed := putNetwork("new", "10.2.0.0/24")
	require.Empty(t, f.listAwaited(f.apply(changed), true, changed))

	// The switches may hold an earlier form of a resource that the controller has not seen created.
	deletion, unbound := intenttest.Delete(intent.KindPort, "port-1"), intenttest.Put(&holdfastv1.Port{Id: "port-1", Network: "new", Mac: "02:00:00:00:00:01"})
	f.apply(deletion)
	require.Equal(t, []string{"hv-0", "hv-1"}, f.listAwaited(f.apply(unbound), true, unbound))
}

// restartFromCheckpoint kills the only controller once a checkpoint covers the last write, and starts it again. It needs --checkpoint-log-bytes=1.
func (f *fixture) restartFromCheckpoint() {
	f.t.Helper()
	controller, version := f.Controllers[0], f.apply(putNetwork("padding", "10.8.0.0/24"))
	f.waitUntil(func() error {
		f.apply(putNetwork("padding", "10.8.0.0/24"))
		paths, err := filepath.Glob(filepath.Join(controller.DataDirectory, "*", "*.checkpoint"))
		if len(paths) == 0 || filepath.Base(paths[0]) < fmt.Sprintf("%020d", version) {
			return fmt.Errorf("the checkpoints are %v, expected none before index %d", paths, version)
		}
		return err
	})
	controller.Kill()
	f.startControllers(controller)
	f.requireNoError(f.WaitUntilReady(f.ctx))
}

func TestWaitAwaitsTheHolderOfAResourceThatWasDeletedBeforeTheControllersStart(t *testing.T) {
	for name, restart := range map[string]func(*fixture){"restart": (*fixture).restartFromCheckpoint, "restore": (*fixture).restoreOnlyController} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInParallel(t)
			f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=1"}})
			f.startFleet(2)
			f.fleet.Kill()
			f.apply(intenttest.Delete(intent.KindPort, "port-1"))
			restart(f)
			recreated := intenttest.Put(&holdfastv1.Port{Id: "port-1", Network: "shared", Mac: "02:00:00:00:00:01"})
			require.Contains(t, f.listAwaited(f.apply(recreated), true, recreated), "hv-1", "it still has the deleted port")
		})
	}
}

func TestWaitIgnoresAHostThatHadADeletionBeforeItWentDown(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=1"}})
	f.startFleet(2)
	version := f.apply(intenttest.Delete(intent.KindPort, "port-1"))
	require.True(t, mustCall(f, f.client.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true, TimeoutMs: 60_000}).Reached)
	f.fleet.Kill()
	f.restartFromCheckpoint()
	recreated := intenttest.Put(&holdfastv1.Port{Id: "port-1", Network: "shared", Mac: "02:00:00:00:00:01"})
	require.NotContains(t, f.listAwaited(f.apply(recreated), true, recreated), "hv-1")
}

func TestPlannedRestartKeepsTheVersionsThatSwitchesHaveConfirmed(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.apply(putHypervisor(0), putHypervisor(1))
	f.restoreOnlyController() // Like that of an earlier release, its checkpoint has no trailer.
	f.startFleet(2)
	require.True(t, mustCall(f, f.client.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: f.apply(putPort(0)), AllHypervisors: true, TimeoutMs: 60_000}).Reached)
	f.fleet.Kill()
	f.requireNoError(f.Controllers[0].Stop(f.ctx))
	f.startControllers(f.Controllers[0])
	created := putNetwork("new", "10.1.0.0/24")
	require.Empty(t, f.listAwaited(f.apply(created), true, created))
}

func TestWaitAfterAForcedQuorumAwaitsTheSwitchesOfTheDiscardedLog(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.startFleet(2)
	f.fleet.Kill()
	f.Controllers[0].Kill()
	f.requireNoError(f.forceQuorum(f.Controllers[0], "forced"))
	f.startControllers(f.Controllers[0])
	created := putNetwork("new", "10.1.0.0/24")
	require.Equal(t, []string{"hv-0", "hv-1"}, f.listAwaited(f.apply(created), true, created))
}
