package runner_test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// uploadTrigger times each fault by the state of the cluster, and so alike on every machine.
type uploadTrigger struct {
	hitCount atomic.Int32
}

var pendingUploadPattern = regexp.MustCompile(`(?m)^holdfast_pending_uploads [1-9]`)

// hasPendingUpload is false for a controller that does not answer.
func hasPendingUpload(ctx context.Context, controller *cluster.Controller) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+controller.MetricsAddress+"/metrics", nil) // The URL is valid.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	return pendingUploadPattern.Match(metrics)
}

// waitForUpload returns when target has a whole upload and not its commit.
func (u *uploadTrigger) waitForUpload(ctx context.Context, target *cluster.Controller) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if hasPendingUpload(ctx, target) {
			u.hitCount.Add(1)
			return
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// The checker executes each acknowledged transaction directly at its version, so it
// finds any part of one that arrives early or twice, and any slot that a speculation got wrong.
func TestLargeTransactionsWithAFaultBetweenUploadAndCommit(t *testing.T) {
	clustertest.RunInParallel(t)
	// A poll can miss an upload. Five more large transactions follow the last fault's, so that it can wait for another.
	generated := workload.Generate(workload.Options{
		Profile: getSmallProfile(t), Seed: 3, Duration: 50 * time.Second, Fairness: true, BulkLoad: workload.BulkTransaction,
	})
	faults := []workload.Fault{
		{Action: workload.ActionKill, Target: workload.TargetLeader},
		{Action: workload.ActionKill, Target: workload.TargetLeader},
		{Action: workload.ActionIsolate, Target: workload.TargetLeader},
		{Action: workload.ActionKill, Target: workload.TargetFollower},
		{Action: workload.ActionPause, Target: workload.TargetLeader},
	}
	// The large transactions, and with them the faults, come 2 s apart instead of 5.
	for index := range generated.Changes {
		if change := &generated.Changes[index]; change.Bulk {
			change.At = change.At * 2 / 5
		}
	}
	generated.Changes = slices.DeleteFunc(generated.Changes, func(change workload.Change) bool { return change.At >= 25*time.Second })
	slices.SortStableFunc(generated.Changes, func(a, b workload.Change) int { return cmp.Compare(a.At, b.At) })
	for _, change := range generated.Changes {
		if change.Bulk && len(generated.Faults) < len(faults) {
			planned := faults[len(generated.Faults)]
			planned.At, planned.Duration = change.At, time.Second
			generated.Faults = append(generated.Faults, planned)
		}
	}
	var trigger uploadTrigger
	result := runAndCheck(t, runner.Options{Replay: generated, Hooks: runner.Hooks{BeforeFault: trigger.waitForUpload}})

	faultCount := 0
	for _, reported := range result.Faults {
		faultCount += len(reported.Targets) // The report joins faults that start together.
	}
	if result.ChangesAcknowledged != len(generated.Changes) || faultCount != len(faults) {
		t.Errorf("%d changes acknowledged and %d faults, expected %d and %d", result.ChangesAcknowledged, faultCount, len(generated.Changes), len(faults))
	}
	if hitCount := int(trigger.hitCount.Load()); hitCount != len(faults) {
		t.Errorf("%d faults were between an upload and its commit, expected %d", hitCount, len(faults))
	}
}
