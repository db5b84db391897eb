package controller_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// readAuditFiles needs restartWithAuditLog.
func readAuditFiles(controller *cluster.Controller) string {
	content, _ := os.ReadFile(filepath.Join(controller.DataDirectory, "audit.log"))
	diverted, _ := os.ReadFile(filepath.Join(controller.DataDirectory, "audit-fallback.log"))
	return string(content) + string(diverted)
}

func (f *fixture) waitForAuditRecords(controller *cluster.Controller, expectedParts ...string) {
	f.waitUntil(func() error {
		content := readAuditFiles(controller)
		for _, part := range expectedParts {
			if !strings.Contains(content, part) {
				return fmt.Errorf("the audit log lacks %s", part)
			}
		}
		return nil
	})
}

// applyAudited returns the end of the write's record.
func (f *fixture) applyAudited(controller *cluster.Controller, operations ...*holdfastv1.Operation) (recordPart string) {
	service, request := f.dial(controller), client.NewApplyRequest(operations...)
	f.waitUntil(func() error {
		response, err := tryCall(f, service.Apply, request)
		recordPart = fmt.Sprintf(`"outcome":"ok","request_id":%q,"version":%d,"operations":"put network/%s`,
			request.RequestId, response.GetVersion(), operations[0].GetPut().GetNetwork().GetId())
		return err
	})
	return recordPart
}

func TestAuditRecordComesFromTheLogAfterAPowerCut(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1, Disk: cluster.DiskOptions{
		LosesUnsyncedWrites: true, IgnoresSync: func(path string) bool { return strings.HasPrefix(filepath.Base(path), "audit") },
	}})
	controller := f.Controllers[0]
	f.restartWithAuditLog(controller)
	var operations []*holdfastv1.Operation // They are uploaded in slices.
	for index := range 5000 {
		operations = append(operations, putNetwork(fmt.Sprint("large-", index), "10.0.0.0/24"))
	}
	for _, transaction := range [][]*holdfastv1.Operation{{putNetwork("small", "10.0.0.0/24")}, operations} {
		expected := f.applyAudited(controller, transaction...)
		require.Contains(t, readAuditFiles(controller), expected, "the record does not precede the answer")
		f.requireNoError(controller.PowerOff())
		require.Empty(t, readAuditFiles(controller))
		f.startControllers(controller)
		f.waitForAuditRecords(controller, expected, `"method":"Apply","caller":"admin/test","address":"127.`)
	}
}

func TestOthersWriteTheAuditRecordsOfARemovedController(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	remaining, removed := f.Controllers[0], f.Controllers[1]
	f.restartWithAuditLog(remaining)
	expected := f.applyAudited(removed, putNetwork("last", "10.0.0.0/24"))
	removed.Kill()
	require.NotContains(t, readAuditFiles(remaining), expected)
	mustCall(f, f.dial(remaining).RemoveMember, &holdfastv1.RemoveMemberRequest{Name: removed.Name})
	f.waitForAuditRecords(remaining, expected, `"controller":"controller-1"`)
}

// The controller has synced neither the entries nor their records, and returns through a checkpoint that follows them.
func TestAuditRecordsOfAStalledDiskComeFromACheckpoint(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{
		VoterCount: 1, NonVoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}, ControllerArguments: []string{"--checkpoint-log-bytes=1024"},
	})
	voter, stalled := f.Controllers[0], f.Controllers[1]
	f.restartWithAuditLog(stalled)
	f.applyAudited(stalled, putNetwork("first", "10.0.0.0/24")) // Just after its start, it can need a sync before it applies a write.
	undo := stalled.DelaySyncs(20 * time.Second)
	expected := []string{f.applyAudited(stalled, putNetwork("audited", "10.0.0.0/24")), `"identity":"operator/audited","undo":false`}
	mustCall(f, f.dial(stalled).Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "audited"})
	f.requireNoError(stalled.PowerOff())
	f.requireNoError(undo())
	require.NotContains(t, readAuditFiles(stalled), "audited")

	countInLog := func(controller *cluster.Controller, text string) int {
		content, err := os.ReadFile(controller.LogFile)
		f.requireNoError(err)
		return strings.Count(string(content), text)
	}
	// The first of these checkpoints may have begun before the power cut, and the last may not be recorded yet.
	for expectedCount := countInLog(voter, "wrote a checkpoint") + 3; countInLog(voter, "wrote a checkpoint") < expectedCount; {
		f.applyAudited(voter, putNetwork("later", "10.0.0.0/24"))
	}
	for _, name := range []string{"log", "checkpoints"} {
		f.requireNoError(os.RemoveAll(filepath.Join(stalled.DataDirectory, name)))
	}
	f.startControllers(stalled)
	f.waitForAuditRecords(stalled, expected...)
	require.NotContains(t, readAuditFiles(stalled), "network/later")
}

func TestAuditRecordOfAStalledDiskOutlastsAStallOfTheMajority(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1, NonVoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
	voter, stalled := f.Controllers[0], f.Controllers[1]
	f.restartWithAuditLog(stalled)
	f.applyAudited(stalled, putNetwork("first", "10.0.0.0/24"))
	undo := stalled.DelaySyncs(20 * time.Second)
	service, errs := f.dial(stalled), make(chan error, 1)
	go func() {
		errs <- cluster.WaitUntil(f.ctx, func() error {
			return getCallError(f, service.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "audited"})
		})
	}()
	// The call now waits for its audit log, and then commits the record.
	f.waitForStatus(voter, func(status *holdfastv1.GetStatusResponse) bool { return len(status.RevokedIdentities) > 0 })
	voter.Pause()
	time.Sleep(1800 * time.Millisecond)
	voter.Resume()
	f.requireNoError(<-errs)
	f.requireNoError(stalled.PowerOff())
	f.requireNoError(undo())
	f.startControllers(stalled)
	f.waitForAuditRecords(stalled, `"identity":"operator/audited","undo":false`)
}

func TestRestartRepeatsNoSyncedAuditRecord(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixtureInMemory(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	f.restartWithAuditLog(controller)
	first := f.applyAudited(controller, putNetwork("first", "10.0.0.0/24"))
	f.waitUntil(func() error {
		content, err := os.ReadFile(filepath.Join(controller.DataDirectory, "audit-position"))
		if err == nil && len(content) == 0 {
			return os.ErrNotExist
		}
		return err
	})
	controller.Kill()
	f.startControllers(controller)
	f.applyAudited(controller, putNetwork("second", "10.0.0.0/24"))
	content, err := os.ReadFile(filepath.Join(controller.DataDirectory, "audit.log"))
	f.requireNoError(err)
	require.Equal(t, 1, strings.Count(string(content), first))
}
