package controller_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/controller/statecheck"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

const (
	// disputedID names a network, and the request that creates it.
	disputedID = "disputed"
	// comparisonPeriod covers two periodic comparisons, and observationPeriod a replacement.
	comparisonPeriod, observationPeriod = 2500 * time.Millisecond, 6 * time.Second
)

func startDifferingFixture(t *testing.T, options cluster.Options) *fixture {
	clustertest.ExpectDifferingStates(t)
	f := startFixture(t, options)
	time.Sleep(comparisonPeriod)
	return f
}

// plantRejection kills controller, and makes it reject the disputed request whenever it executes that again. Its
// founding checkpoint gets the outcome of another request with that ID, which changes nothing that is compared.
func (f *fixture) plantRejection(controller *cluster.Controller) {
	f.t.Helper()
	controller.Kill()
	store, err := checkpoint.Open(vfs.Default, filepath.Join(controller.DataDirectory, "checkpoints"))
	f.requireNoError(err)
	header := checkpoint.Header{Index: store.FindLatest(), Term: 1}
	require.Equal(f.t, uint64(intent.SupportedFeatureVersion), header.Index, "the index of the founding checkpoint")
	state := intent.NewState()
	invalid := &holdfastv1.ApplyRequest{RequestId: disputedID, Operations: []*holdfastv1.Operation{putPort(0)}}
	require.NotNil(f.t, state.Apply(header.Index, time.Now(), intent.NewTransactionCommand(invalid)).Result.Error)
	_, err = store.Write(f.ctx, header, state.Snapshot())
	f.requireNoError(err)
}

// restartWithRejection plants a rejection in each of controllers in turn, before the disputed request is made.
func (f *fixture) restartWithRejection(controllers ...*cluster.Controller) {
	for _, controller := range controllers {
		f.plantRejection(controller)
		f.startController(controller)
		f.requireNoError(f.WaitUntilReady(f.ctx, controller))
	}
	time.Sleep(comparisonPeriod)
}

func (f *fixture) applyDisputed(receiver *cluster.Controller) error {
	request := &holdfastv1.ApplyRequest{RequestId: disputedID, Operations: []*holdfastv1.Operation{putNetwork(disputedID, "10.7.0.0/24")}}
	if f.fleet != nil { // Every switch of a master that rejects it then has a wrong table.
		request.Operations = append(request.Operations, intenttest.Put(&holdfastv1.Port{
			Id: disputedID, Network: "shared", Hypervisor: "hv-1", Mac: "02:00:00:00:01:00", Ips: []string{"10.0.0.200"},
		}))
	}
	return getCallError(f, f.dial(receiver).Apply, request)
}

func (f *fixture) getDisputed(service stubs) string {
	return apiserver.GetOutcome(getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: disputedID}))
}

// waitForAnswers reads the disputed network from all controllers until each has the expected outcome. It fails at once at the opposite one.
func (f *fixture) waitForAnswers(expected string, controllers ...*cluster.Controller) {
	f.t.Helper()
	var services []stubs
	for _, controller := range controllers {
		services = append(services, f.dial(controller))
	}
	f.waitUntil(func() (err error) {
		for index, service := range services {
			if outcome := f.getDisputed(service); outcome != expected {
				require.NotContains(f.t, []string{"ok", "not_found"}, outcome, "the answer of %s", controllers[index].Name)
				err = fmt.Errorf("%s has the outcome %s, expected %s", controllers[index].Name, outcome, expected)
			}
		}
		return err
	})
}

// waitUntilStopped requires that controller refuses calls, and reports a cause with causePart in its status, its metrics and its log.
func (f *fixture) waitUntilStopped(controller *cluster.Controller, causePart string) {
	f.t.Helper()
	status := f.waitForStatus(controller, func(status *holdfastv1.GetStatusResponse) bool {
		return strings.Contains(findController(status, controller.Name).GetStatus().GetRecoveryState(), causePart)
	})
	own := findController(status, controller.Name).Status
	require.False(f.t, own.Current || own.Ready)
	f.requireContains(strings.Join(status.Warnings, "\n"), causePart)
	require.Equal(f.t, "not_ready", f.getDisputed(f.dial(controller)))
	f.requireOutcome(f.applyDisputed(controller), "not_ready", "its state differs")
	monitor := &http.Client{Transport: virtualtime.NewTransport(nil)}
	defer monitor.CloseIdleConnections()
	_, metrics := f.readResponse(monitor.Get("http://" + controller.MetricsAddress + "/metrics"))
	f.requireContains(metrics, "holdfast_state_differs 1")
	f.waitUntil(func() error {
		if log, err := os.ReadFile(controller.LogFile); !bytes.Contains(log, []byte(causePart)) {
			return fmt.Errorf("the log of %s lacks %q: %w", controller.Name, causePart, err)
		}
		return nil
	})
}

// requireKeptStates checks whether each state that controller has kept has the disputed network.
func (f *fixture) requireKeptStates(controller *cluster.Controller, expected ...bool) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(controller.DataDirectory, "differing-state-*.backup"))
	f.requireNoError(err)
	var hasNetwork []bool
	for _, path := range paths {
		content, err := os.ReadFile(path)
		f.requireNoError(err)
		var payload io.Reader
		_, payload, err = backup.Open(content)
		f.requireNoError(err)
		state, err := intent.ReadCheckpoint(payload)
		f.requireNoError(err)
		hasNetwork = append(hasNetwork, state.Peek().FindResource(intent.KindNetwork, disputedID) != nil)
	}
	require.Equal(f.t, expected, slices.Compact(hasNetwork), "the states that %s has kept", controller.Name)
}

func (f *fixture) moveLeadership(successor *cluster.Controller) {
	f.t.Helper()
	for leader, _ := f.findRoles(); leader != successor; leader, _ = f.findRoles() {
		for _, controller := range f.Controllers {
			mustCall(f, f.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: controller.Name, Undo: controller == successor})
		}
		time.Sleep(comparisonPeriod)
	}
	for _, controller := range f.Controllers {
		mustCall(f, f.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: controller.Name, Undo: true})
	}
}

func TestControllerThatDiffersStopsAndTakesTheAcknowledgedState(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for role, index := range map[string]int{"leader": 0, "follower": 1, "non-voter": 3} {
		t.Run(role, func(t *testing.T) {
			f := startDifferingFixture(t, cluster.Options{VoterCount: 3, NonVoterCount: 1})
			differing, receiver := f.Controllers[index], f.Controllers[2]
			f.restartWithRejection(differing)
			f.moveLeadership(f.Controllers[0])
			f.startFleet(16)
			f.waitForStatus(receiver, func(status *holdfastv1.GetStatusResponse) bool {
				return findController(status, differing.Name).GetStatus().GetSessionCount() > 0
			})
			stopLoad := f.startLoad()

			f.requireNoError(f.applyDisputed(receiver))
			f.waitUntilStopped(differing, "which has answered the request at version")
			f.waitForStatus(receiver, func(status *holdfastv1.GetStatusResponse) bool {
				own := findController(status, differing.Name).GetStatus()
				require.NotEmpty(t, own.GetRecoveryState(), "it must lose its agents and the leadership while it is stopped")
				return own.SessionCount == 0 && status.Agents.ConnectedCount == 16 && status.Leader != differing.Name
			})
			f.waitForAnswers("ok", f.Controllers...)
			stopLoad()

			f.requireKeptStates(differing, false)
			f.requireKeptStates(receiver)
			status := f.waitForStatus(receiver, func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.ConnectedCount == 16 })
			f.requireContains(strings.Join(status.Warnings, "\n"), differing.Name+" has had a state that differed")
			f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(intenttest.Delete(intent.KindPort, "port-0"))))
			f.requireNoError(f.runHoldfast("verify", "--config", f.ClientConfigFile))
			differing.Kill()
			f.startController(differing)
			f.waitForAnswers("ok", differing)
		})
	}
}

func TestMinorityThatAnsweredPrevailsOverTheMajority(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, expected := range []string{"ok", "not_found"} {
		t.Run(expected, func(t *testing.T) {
			f := startDifferingFixture(t, cluster.Options{VoterCount: 3})
			receiver, others := f.Controllers[0], f.Controllers[1:]
			if expected == "ok" {
				f.restartWithRejection(others...)
			} else {
				f.restartWithRejection(receiver)
			}
			require.Equal(t, expected == "ok", f.applyDisputed(receiver) == nil)
			for _, other := range others {
				f.waitUntilStopped(other, "which has answered the request at version")
			}
			f.waitForAnswers(expected, f.Controllers...)
			f.requireKeptStates(others[0], expected != "ok")
		})
	}
}

func TestReplayThatDiffersIsNeverServed(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, differingCount := range map[string]int{"minority": 1, "majority": 2} {
		t.Run(name, func(t *testing.T) {
			f := startDifferingFixture(t, cluster.Options{VoterCount: 3})
			differing := f.Controllers[:differingCount]
			f.requireNoError(f.applyDisputed(f.Controllers[0]))
			time.Sleep(200 * time.Millisecond)
			for _, controller := range differing {
				f.plantRejection(controller)
			}
			f.startControllers(differing...)
			f.waitForAnswers("ok", f.Controllers...)
			for _, controller := range differing {
				f.requireKeptStates(controller, false)
			}
			f.requireKeptStates(f.Controllers[2])
		})
	}
}

func TestCatchUpThatDiffersIsNeverServed(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startDifferingFixture(t, cluster.Options{VoterCount: 3})
	leader, followers := f.findRoles()
	f.plantRejection(followers[0])
	f.requireNoError(f.applyDisputed(leader))
	// Only the majority can decide, because nobody remembers the answer.
	leader.Kill()
	f.startController(leader)
	f.requireNoError(f.WaitUntilReady(f.ctx, leader))
	f.startController(followers[0])
	f.waitForAnswers("ok", f.Controllers...)
	f.requireKeptStates(followers[0], false)
}

func TestOperatorDecidesIfEveryReplayDiffers(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, voterCount := range []int{1, 3} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			f := startDifferingFixture(t, cluster.Options{VoterCount: voterCount})
			f.requireNoError(f.applyDisputed(f.Controllers[0]))
			time.Sleep(200 * time.Millisecond)
			for range 2 { // A restart forgets nothing.
				for _, controller := range f.Controllers {
					f.plantRejection(controller)
				}
				f.startControllers(f.Controllers...)
				time.Sleep(observationPeriod)
				for _, controller := range f.Controllers {
					f.waitUntilStopped(controller, "from the one that it had before its restart")
				}
			}
			require.ErrorContains(t, f.runHoldfast("resume", "--config", f.ClientConfigFile, "--state-of", "absent"), `state_of is "absent"`)
			readRecord := func() []byte {
				record, err := os.ReadFile(filepath.Join(f.Controllers[0].DataDirectory, statecheck.RecordFileName))
				f.requireNoError(err)
				return record
			}
			refutingRecord := readRecord()
			f.requireNoError(f.runHoldfast("resume", "--config", f.ClientConfigFile, "--state-of", f.Controllers[0].Name))
			require.NotEqual(t, refutingRecord, readRecord(), "the choice must survive a crash")
			f.waitForAnswers("not_found", f.Controllers...)
			for _, controller := range f.Controllers {
				controller.Kill()
			}
			f.startControllers(f.Controllers...)
			f.waitForAnswers("not_found", f.Controllers...)
		})
	}
}

// startWithoutRecords returns three stopped controllers that differ, as release 92ef98e4 leaves them. The last rejectingCount lack the disputed network.
func startWithoutRecords(t *testing.T, rejectingCount int) *fixture {
	f := startDifferingFixture(t, cluster.Options{VoterCount: 3})
	f.requireNoError(f.applyDisputed(f.Controllers[0]))
	for index, controller := range f.Controllers {
		if controller.Kill(); index >= 3-rejectingCount {
			f.plantRejection(controller)
		}
		f.requireNoError(os.Remove(filepath.Join(controller.DataDirectory, statecheck.RecordFileName)))
	}
	f.startControllers(f.Controllers[0], f.Controllers[2])
	f.waitUntilStopped(f.Controllers[0], "neither has a majority")
	f.waitUntilStopped(f.Controllers[2], "neither has a majority")
	f.startController(f.Controllers[1])
	time.Sleep(observationPeriod)
	return f
}

func TestMinorityThatDifferedBeforeTheFirstComparisonIsReplacedOnlyByAnOperator(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startWithoutRecords(t, 1)
	minority := f.Controllers[2]
	f.waitUntilStopped(minority, "a majority of the voters; either side may have acknowledged writes")
	f.requireKeptStates(minority, false)
	f.waitForAnswers("ok", f.Controllers[:2]...)
	f.apply(putNetwork("later", "10.8.0.0/24"))
	f.requireNoError(f.runHoldfast("resume", "--config", f.ClientConfigFile, "--state-of", f.Controllers[0].Name))
	f.waitForAnswers("ok", f.Controllers...)
}

func TestMajorityThatLacksAWriteAtTheFirstComparisonStopsUntilAnOperatorChooses(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for chosenIndex, expected := range []string{"ok", "not_found"} {
		t.Run(expected, func(t *testing.T) {
			f := startWithoutRecords(t, 2)
			f.waitUntilStopped(f.Controllers[0], "a majority of the voters; either side may have acknowledged writes")
			f.requireKeptStates(f.Controllers[0], true)
			for _, controller := range f.Controllers[1:] {
				f.waitUntilStopped(controller, "which has a write of network")
			}
			f.requireNoError(f.runHoldfast("resume", "--config", f.ClientConfigFile, "--state-of", f.Controllers[chosenIndex].Name))
			f.waitForAnswers(expected, f.Controllers...)
			time.Sleep(observationPeriod)
			f.waitForAnswers(expected, f.Controllers...)
		})
	}
}
