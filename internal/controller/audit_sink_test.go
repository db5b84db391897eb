package controller_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestAcknowledgedWritesAreAuditedDespiteAFailedSink(t *testing.T) {
	for _, failure := range []string{"blocked", "closed"} {
		t.Run(failure, func(t *testing.T) {
			clustertest.RunInParallel(t)
			sinkPath := filepath.Join(t.TempDir(), "audit.fifo")
			require.NoError(t, syscall.Mkfifo(sinkPath, 0o600))
			descriptor, err := syscall.Open(sinkPath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
			require.NoError(t, err)
			pipe := os.NewFile(uintptr(descriptor), sinkPath)
			defer pipe.Close()
			for err == nil {
				_, err = syscall.Write(descriptor, make([]byte, os.Getpagesize()))
			}
			f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--audit-log", sinkPath}})
			if failure == "closed" {
				require.NoError(t, pipe.Close())
			}
			var requestIDs []string
			for index := range 20 {
				request := client.NewApplyRequest(putNetwork(fmt.Sprint("network-", index), "10.0.0.0/24"))
				_, err := f.client.Apply(f.ctx, request) // It changes from Apply to ApplyStream.
				f.requireNoError(err)
				requestIDs = append(requestIDs, request.RequestId)
			}
			f.Controllers[0].Kill()
			content, _ := os.ReadFile(filepath.Join(f.Controllers[0].DataDirectory, "audit-fallback.log"))
			for _, requestID := range requestIDs {
				require.Contains(t, string(content), fmt.Sprintf(`"outcome":"ok","request_id":%q`, requestID))
			}
		})
	}
}

func TestAcknowledgedWriteIsAuditedDespiteAFullDisk(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--audit-log", "/dev/full"}})
	controller := f.Controllers[0]
	require.NoError(t, os.Symlink("/dev/full", filepath.Join(controller.DataDirectory, "audit-fallback.log")))
	f.apply(putNetwork("audited", "10.0.0.0/24"))
	f.waitUntil(func() error {
		content, err := os.ReadFile(controller.LogFile)
		if !strings.Contains(string(content), `"operations":"put network/audited"`) {
			return errors.Join(errors.New("the log has no record of the write"), err)
		}
		return nil
	})
}

func TestReplacementThatTakesEffectInPartIsAudited(t *testing.T) {
	clustertest.RunInParallel(t)
	auditFile := filepath.Join(t.TempDir(), "audit.log")
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1, ControllerArguments: []string{"--audit-log", auditFile}})
	voter, result := f.Controllers[0], make(chan error, 1)
	replacement, member := f.prepareController()
	service := f.dial(voter)
	go func() {
		result <- getCallError(f, service.ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: f.Controllers[1].Name, Replacement: member})
	}()
	f.waitForStatus(voter, func(status *holdfastv1.GetStatusResponse) bool { return findController(status, member.Name) != nil })
	f.waitUntil(func() error { // It conflicts with the removal that follows.
		return getCallError(f, service.SetWeight, &holdfastv1.SetWeightRequest{Controller: voter.Name, Weight: 50})
	})
	time.Sleep(time.Second) // The controller would repeat a shorter attempt by itself.
	f.startControllers(replacement)
	require.Error(t, <-result)
	content, err := os.ReadFile(auditFile)
	require.NoError(t, err)
	require.Regexp(t, `"method":"ReplaceMember".*"replacement":"`+member.Name+`","has_effect":true`, string(content))
}

// startFixtureInMemory keeps the files on tmpfs, so that a sync takes only the delay that the test adds, whatever the machine's disk does.
func startFixtureInMemory(t *testing.T, options cluster.Options) *fixture {
	directory, removeDirectory, err := process.CreateTemporaryDirectory("/dev/shm", "holdfast-audit-")
	require.NoError(t, err)
	t.Cleanup(removeDirectory)
	options.Directory = directory
	return startFixture(t, options)
}

func TestSlowAuditDiskDelaysNoAnswer(t *testing.T) {
	const syncDelay = 150 * time.Millisecond
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1, NonVoterCount: 1, InterceptSyncs: true})
	slow := f.Controllers[1]
	defer slow.DelaySyncs(syncDelay)() //nolint:errcheck // It returns nil.
	service := f.dial(slow)
	// A call that waits for a sync takes at least syncDelay. The first ones also sync the directory, which counts as a stall.
	applyQuickly := func() error {
		startedAt := time.Now()
		_, err := tryCall(f, service.Apply, client.NewApplyRequest(putNetwork("audited", "10.0.0.0/24")))
		if elapsed := time.Since(startedAt); err == nil && elapsed >= syncDelay {
			return fmt.Errorf("the call took %s, expected less than %s", elapsed, syncDelay)
		}
		return err
	}
	for range 5 {
		f.waitUntil(applyQuickly)
		time.Sleep(2 * syncDelay)
	}
}

func TestAcknowledgedWriteIsAuditedAfterAPowerCut(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{FeatureVersion: 4, VoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
	controller := f.Controllers[0]
	controller.Kill()
	auditFile := filepath.Join(controller.DataDirectory, "audit.log") // The power cut affects only this directory.
	controller.Command = append(controller.Command, "--audit-log", auditFile)
	// A process always waits for its first sync, but only for 250 ms, which a loaded machine can exceed.
	for checkedCount := 0; checkedCount < 3; {
		f.startControllers(controller)
		f.requireNoError(f.WaitUntilReady(f.ctx))
		request, startedAt := client.NewApplyRequest(putNetwork("audited", "10.0.0.0/24")), time.Now()
		err := getCallError(f, f.dial(controller).Apply, request)
		elapsed := time.Since(startedAt)
		f.requireNoError(controller.PowerOff())
		f.requireNoError(f.ctx.Err())
		if err == nil && elapsed < 250*time.Millisecond {
			checkedCount++
			content, err := os.ReadFile(auditFile)
			f.requireNoError(err)
			require.Contains(t, string(content), request.RequestId)
		}
	}
}

// restartWithAuditLog moves the audit log of controller into its data directory, which alone a power cut affects.
func (f *fixture) restartWithAuditLog(controller *cluster.Controller) {
	controller.Kill()
	// The simulated disk would give a later file the synced length of a deleted one with the same inode.
	for _, name := range []string{"audit.log", "audit-fallback.log"} {
		f.requireNoError(os.WriteFile(filepath.Join(controller.DataDirectory, name), nil, 0o600))
	}
	controller.Command = append(controller.Command, "--audit-log", filepath.Join(controller.DataDirectory, "audit.log"))
	f.startControllers(controller)
	f.requireNoError(f.WaitUntilReady(f.ctx))
}

// requireAuditRecord needs restartWithAuditLog.
func (f *fixture) requireAuditRecord(controller *cluster.Controller, requestID string) {
	content, err := os.ReadFile(filepath.Join(controller.DataDirectory, "audit.log"))
	f.requireNoError(err)
	diverted, err := os.ReadFile(filepath.Join(controller.DataDirectory, "audit-fallback.log"))
	f.requireNoError(err)
	require.Contains(f.t, string(content)+string(diverted), requestID, "the acknowledged write has no audit record")
}

func TestAcknowledgedWriteIsAuditedAfterAPowerCutDespiteSlowSyncs(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{FeatureVersion: 4, VoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
	controller := f.Controllers[0]
	for range 3 {
		f.restartWithAuditLog(controller)
		service, undo := f.dial(controller), controller.DelaySyncs(25*time.Millisecond)
		var requestID string
		// The first calls show both files that their syncs are slow. A call waits only 250 ms for a sync, which a loaded machine can exceed.
		for quickCallCount := 0; quickCallCount < 3; {
			request, startedAt := client.NewApplyRequest(putNetwork("audited", "10.0.0.0/24")), time.Now()
			_, err := tryCall(f, service.Apply, request)
			f.requireNoError(f.ctx.Err())
			if quickCallCount++; err != nil || time.Since(startedAt) >= 250*time.Millisecond {
				quickCallCount = 0
			}
			requestID = request.RequestId
		}
		f.requireNoError(controller.PowerOff())
		f.requireNoError(undo())
		f.requireAuditRecord(controller, requestID)
	}
}

func TestAcknowledgedWriteIsAuditedAfterAPowerCutDespiteAStalledDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "the acknowledged write has no audit record", func(t *testing.T) {
		clustertest.RunInParallel(t)
		f := startFixtureInMemory(t, cluster.Options{FeatureVersion: 4, VoterCount: 1, NonVoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
		stalled := f.Controllers[1]
		for range 3 { // The sync completes if the machine stalls before the power cut.
			f.restartWithAuditLog(stalled)
			undo := stalled.DelaySyncs(5 * time.Second) // Just after its start, it can need a sync before it applies the write.
			service, request := f.dial(stalled), client.NewApplyRequest(putNetwork("audited", "10.0.0.0/24"))
			f.waitUntil(func() error { return getCallError(f, service.Apply, request) })
			f.requireNoError(stalled.PowerOff())
			f.requireNoError(undo())
			f.requireAuditRecord(stalled, request.RequestId)
		}
	})
}

// requireQuickCallsAtALowRate sends calls through a controller with a slow disk. The pauses keep the disk from getting a verdict.
// Without waits for it, most calls are quick even on a loaded machine.
func requireQuickCallsAtALowRate(t *testing.T, sendCall func(*fixture, stubs) error) {
	const syncDelay = 200 * time.Millisecond
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1, NonVoterCount: 1, InterceptSyncs: true})
	slow := f.Controllers[1]
	defer slow.DelaySyncs(syncDelay)() //nolint:errcheck // It returns nil.
	service := f.dial(slow)
	for quickCallCount := 0; quickCallCount < 3; {
		time.Sleep(time.Second)
		require.NoError(t, f.ctx.Err(), "only %d calls took less than %s, expected 3", quickCallCount, syncDelay)
		startedAt := time.Now()
		if sendCall(f, service) == nil && time.Since(startedAt) < syncDelay {
			quickCallCount++
		}
	}
}

func TestSlowAuditDiskDelaysNoAnswerAtALowRate(t *testing.T) {
	requireQuickCallsAtALowRate(t, func(f *fixture, service stubs) error {
		return getCallError(f, service.Apply, client.NewApplyRequest(putNetwork("audited", "10.0.0.0/24")))
	})
}

func TestSlowAuditDiskDelaysNoMaintenanceCall(t *testing.T) {
	requireQuickCallsAtALowRate(t, func(f *fixture, service stubs) error {
		return getCallError(f, service.SetWeight, &holdfastv1.SetWeightRequest{Controller: f.Controllers[0].Name, Weight: 100})
	})
}

func TestRevocationIsAuditedAfterAPowerCutDespiteAnEarlierQuickCommit(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
	controller := f.Controllers[0]
	f.restartWithAuditLog(controller)
	for range 5 {
		f.apply(putNetwork("quick", "10.0.0.0/24"))
	}
	defer controller.DelaySyncs(25 * time.Millisecond)() //nolint:errcheck // It returns nil.
	service, name := f.dial(controller), ""
	// A call waits only 250 ms for a sync, which a loaded machine can exceed.
	for index, quickCallCount := 0, 0; index < 8 || quickCallCount < 3; index++ {
		name = fmt.Sprint("user-", index, "-end")
		startedAt := time.Now()
		err := getCallError(f, service.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: name})
		f.requireNoError(f.ctx.Err())
		if quickCallCount++; err != nil || time.Since(startedAt) >= 250*time.Millisecond {
			quickCallCount = 0
		}
	}
	f.requireNoError(controller.PowerOff())
	f.requireAuditRecord(controller, name)
}
