package controller_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestPortStatusSurvivesEveryFailover(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(6)
	for _, id := range []string{"port-0", "port-1", "port-2", "port-3", "port-4", "port-5"} {
		_, err := f.client.WaitForPort(f.ctx, id)
		require.NoError(t, err)
	}
	changes := make(chan string, 100)
	go func() {
		defer close(changes)
		_ = f.client.WatchPortStatus(f.ctx, &holdfastv1.WatchRequest{Network: "shared"}, func(statuses []*holdfastv1.PortStatus) error {
			for _, status := range statuses {
				// Whether a round sees a port before its switch has confirmed it depends on timing.
				if status.State != "pending" {
					changes <- status.Id + " " + status.State
				}
			}
			return nil
		})
	}()
	for range 6 {
		require.Regexp(t, `^port-\d active$`, <-changes)
	}
	for _, controller := range f.Controllers {
		controller.Kill()
		f.apply(intenttest.Delete(intent.KindPort, "port-0"))
		require.Equal(t, "port-0 removed", <-changes)
		require.NoError(t, controller.Start())
		require.NoError(t, f.WaitUntilReady(f.ctx))
		f.apply(putPort(0))
		require.Equal(t, "port-0 active", <-changes)
	}

	f.apply(putHypervisor(9), putPort(9))
	require.Equal(t, "port-9 unknown", <-changes)
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	_, err := f.client.WaitForPort(ctx, "port-9")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = f.client.WaitForPort(f.ctx, "port-8")
	f.requireOutcome(err, "not_found", "port-8")
	_, body := f.postJSON(f.dial(f.Controllers[0]).httpClient, f.Controllers[0], api.IntentServiceGetProcedure, `{"kind": "port", "id": "port-9", "include_status": true}`)
	f.requireContains(body, `"port_status"`, `"unknown"`, "no agent is connected")
}

func TestWaitForPortCoversItsMigrationTarget(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.startFleet(2)
	migrating := putPort(0)
	migrating.GetPut().GetPort().MigrationTarget = "hv-1"
	f.apply(migrating)
	status, err := f.client.WaitForPort(f.ctx, "port-0")
	require.NoError(t, err)
	require.Equal(t, []string{"active", "active", "hv-1"}, []string{status.State, status.TargetState, status.MigrationTarget})

	migrating.GetPut().GetPort().MigrationTarget = "hv-9"
	f.apply(putHypervisor(9), migrating)
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	status, err = f.client.WaitForPort(ctx, "port-0")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, []string{"unknown", "no agent is connected"}, []string{status.GetTargetState(), status.GetTargetReason()})
}
