package controller_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestDeniedCallsAreCountedAndDisplaceNoAuditRecord(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const deniedCount = 1200
	auditFile := filepath.Join(t.TempDir(), "audit.log")
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--audit-log", auditFile}})
	f.apply(putNetwork("first", "10.0.0.0/24"))
	reader, startedAt := f.dialAs(f.Controllers[0], pki.Identity{Role: pki.RoleReader, Name: "denied"}), time.Now()
	for range deniedCount {
		f.requireOutcome(getCallError(f, reader.Apply, &holdfastv1.ApplyRequest{}), "permission_denied")
	}
	f.requireNoError(f.Controllers[0].Stop(f.ctx))
	intervalCount := int(time.Since(startedAt)/time.Minute) + 2

	content, err := os.ReadFile(auditFile)
	f.requireNoError(err)
	f.requireContains(string(content), "put network/first")
	recordCount, callCount := 0, 0
	for line := range strings.Lines(string(content)) {
		var record struct {
			Caller string         `json:"caller"`
			Counts map[string]int `json:"counts"`
		}
		f.requireNoError(json.Unmarshal([]byte(line), &record))
		if record.Caller == "reader/denied" {
			recordCount++
			callCount += max(1, record.Counts[holdfastv1connect.IntentServiceApplyProcedure])
		}
	}
	require.Equal(t, deniedCount, callCount)
	require.LessOrEqual(t, recordCount, 11*intervalCount)
}

func TestDeniedCallsAndEveryAdoptAreLoggedAtAnyLevel(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--audit-log=", "--log-level=error"}})
	reader, admin := f.dialAs(f.Controllers[0], pki.Identity{Role: pki.RoleReader, Name: "denied"}), f.dial(f.Controllers[0])
	f.requireOutcome(getCallError(f, reader.Apply, &holdfastv1.ApplyRequest{}), "permission_denied")
	mustCall(f, admin.Adopt, &holdfastv1.AdoptRequest{})
	mustCall(f, admin.Adopt, &holdfastv1.AdoptRequest{Preview: true})
	require.Error(t, getCallError(f, admin.Adopt, &holdfastv1.AdoptRequest{Hypervisors: []string{""}}))
	f.requireNoError(f.Controllers[0].Stop(f.ctx))
	log, err := os.ReadFile(f.Controllers[0].LogFile)
	f.requireNoError(err)
	f.requireContains(string(log), `msg="call denied" caller=reader/denied`)
	require.Equal(t, 3, strings.Count(string(log), "method=Adopt"), "%s", log)
}
