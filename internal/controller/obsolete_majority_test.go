package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestObsoleteMajorityAndForcedQuorumReportEachOther(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	forced := f.Controllers[0]
	for _, controller := range f.Controllers {
		controller.Kill()
	}
	f.requireNoError(f.forceQuorum(forced, "forced"))
	f.startControllers(f.Controllers...)
	for _, obsolete := range f.Controllers[1:] {
		f.waitUntil(func() error {
			status, err := tryCall(f, f.dial(obsolete).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{})
			if err != nil {
				return err
			}
			if !status.HasMajority() || !slices.Equal(status.MembersInOtherCluster, []string{forced.Name}) {
				return fmt.Errorf("%s has not found the forced quorum: %v", obsolete.Name, status)
			}
			return nil
		})
	}
	f.waitUntil(func() error {
		if err := f.runHoldfast("status", "--config", f.ClientConfigFile, "--endpoints", forced.APIAddress); !strings.Contains(fmt.Sprint(err), "exit status 7") {
			return fmt.Errorf("status did not report two clusters: %w", err)
		}
		return nil
	})
}

func TestObsoleteMajorityCountsNoSwitchOfTheForcedQuorum(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	forced, obsolete := f.Controllers[0], f.Controllers[1]
	for _, controller := range f.Controllers[1:] {
		mustCall(f, f.client.Cluster().SetWeight, &holdfastv1.SetWeightRequest{Controller: controller.Name})
	}
	f.startFleet(1)
	f.waitForStatus(forced, func(status *holdfastv1.GetStatusResponse) bool {
		return mustCall(f, f.dial(forced).ListAgents, &holdfastv1.ListAgentsRequest{}).Agents[0].Master == forced.Name
	})
	for _, controller := range f.Controllers {
		controller.Kill()
	}
	f.requireNoError(f.forceQuorum(forced, "forced"))
	f.startControllers(forced)
	f.waitForStatus(forced, func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.GetHeldCount() == 1 })
	mustCall(f, f.dial(forced).Adopt, &holdfastv1.AdoptRequest{})

	f.startControllers(f.Controllers[1:]...)
	var applied *holdfastv1.ApplyResponse
	f.waitUntil(func() (err error) {
		applied, err = tryCall(f, f.dial(obsolete).Apply, client.NewApplyRequest(intenttest.Delete(intent.KindPort, "port-0")))
		return err
	})
	require.False(t, mustCall(f, f.dial(obsolete).WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: applied.Version, TimeoutMs: 2000}).Reached)
	require.Zero(t, mustCall(f, f.dial(obsolete).Verify, &holdfastv1.VerifyRequest{}).MatchingCount)
}
