package controller_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func listRoles(members []*holdfastv1.Member) (roles []string) {
	for _, member := range members {
		roles = append(roles, fmt.Sprint(member.Name, " ", member.Voter))
	}
	return roles
}

// forceQuorum runs the manual's command on the stopped controller.
func (f *fixture) forceQuorum(controller *cluster.Controller, clusterID string) error {
	files := f.Topology.GetServerFiles(controller.Name)
	return f.runHoldfast("controller", "force-quorum", "--cluster-id", clusterID, "--accept-data-loss", "--data-directory", controller.DataDirectory,
		"--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile)
}

func TestPeerServiceAdmitsOnlyMembers(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	voter, removed := f.Controllers[0], f.Controllers[1]
	mustCall(f, f.dial(voter).RemoveMember, &holdfastv1.RemoveMemberRequest{Name: removed.Name})
	service := peerapi.File_internal_controller_peerapi_peer_proto.Services().Get(0)
	for _, name := range []string{"spare", removed.Name} {
		httpClient := f.dialAs(voter, pki.Identity{Role: pki.RoleController, Name: name}).httpClient
		for index := range service.Methods().Len() {
			status, body := f.postJSON(httpClient, voter, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name()), "{}")
			require.Equal(t, http.StatusForbidden, status, body)
		}
	}

	// The removed controller still gives the cluster's status.
	f.waitForStatus(removed, func(status *holdfastv1.GetStatusResponse) bool {
		return status.HasQuorum && strings.Contains(strings.Join(status.Warnings, " "), removed.Name+", which was asked, is not a member")
	})
	mustCall(f, f.dial(voter).Revoke, &holdfastv1.RevokeRequest{Role: "reader", Name: "bob"})
	revoked := f.dialAs(removed, pki.Identity{Role: pki.RoleReader, Name: "bob"})
	f.waitUntil(func() error {
		status, err := tryCall(f, revoked.GetStatus, &holdfastv1.GetStatusRequest{})
		require.False(t, status.GetHasQuorum(), "a revoked identity got the status of a member")
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			return fmt.Errorf("the revoked identity was not denied: %w", err)
		}
		return nil
	})
}

func TestReplacementTakesTheRoleOfANonVoter(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	admin := f.dial(f.Controllers[0])
	joiner, member := f.prepareController()
	f.startController(joiner)
	for range 2 { // The call is idempotent.
		response := mustCall(f, admin.ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: "controller-1", Replacement: member})
		require.Equal(t, []string{"controller-0 true", "controller-2 false"}, listRoles(response.Members))
	}

	// A mistyped name changes nothing, although the replacement is a member.
	f.requireOutcome(getCallError(f, admin.ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: "controler-0", Replacement: member}), "failed_precondition", "not a member")
	require.Equal(t, []string{"controller-0 true", "controller-2 false"}, listRoles(mustCall(f, admin.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).Members))
}

func TestWaitingReplacementDoesNotContinueAfterALaterMemberCall(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	admin := f.dial(f.Controllers[0])
	joiner, member := f.prepareController()
	request := connect.NewRequest(&holdfastv1.ReplaceMemberRequest{Name: "controller-1", Replacement: member})
	request.Header().Set(holdfastv1.FenceHeader, fmt.Sprint(f.apply(putHypervisor(0))))
	outcome := make(chan error, 1)
	go func() {
		_, err := admin.ReplaceMember(f.ctx, request)
		outcome <- err
	}()
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return len(status.Controllers) == 3 })
	mustCall(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: member.Name})
	mustCall(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member})
	f.startController(joiner)
	f.requireOutcome(<-outcome, "unavailable", "in part")
	require.Len(t, mustCall(f, admin.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).Members, 3)
}

func TestMemberCallWithSeveralStepsDoesNotConflictWithItself(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	for range 16 {
		defer f.startLoad()()
	}
	admin, spare := f.client.Cluster(), f.Controllers[1]
	member := &holdfastv1.Member{Name: spare.Name, PeerAddress: spare.PeerAddress, ApiAddress: spare.APIAddress, AgentAddress: spare.AgentAddress}
	spare.Kill()
	for range 20 {
		mustCall(f, admin.SetWeight, &holdfastv1.SetWeightRequest{Controller: member.Name, Weight: 1})
		mustCall(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: member.Name})
		mustCall(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member}) // It first resets the weight.
	}
}

func TestPendingReplacementIsNotTakenForAnother(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	admin := f.dial(f.Controllers[0])
	joiner, member := f.prepareController()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _ = admin.ReplaceMember(ctx, connect.NewRequest(&holdfastv1.ReplaceMemberRequest{Name: "controller-1", Replacement: member}))
		}
	}()
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return len(status.Controllers) == 4 })
	cancel()

	f.requireOutcome(getCallError(f, admin.ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: "controller-2", Replacement: member}), "failed_precondition", `replaces "controller-1"`)
	f.requireOutcome(getCallError(f, admin.PromoteMember, &holdfastv1.PromoteMemberRequest{Name: member.Name}), "failed_precondition", `replaces "controller-1"`)
	f.startController(joiner)
	response := mustCall(f, admin.ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: "controller-1", Replacement: member})
	require.Equal(t, []string{"controller-0 true", "controller-2 true", "controller-3 true"}, listRoles(response.Members))
}

func TestSecondForcedQuorumIsRefusedAndALostVoterIsReplaced(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3})
	first, second := f.Controllers[0], f.Controllers[1]
	f.powerOff(f.Controllers...)
	f.requireNoError(f.forceQuorum(first, "forced"))
	f.startControllers(first)
	f.requireNoError(f.WaitUntilReady(f.ctx, first))
	for _, clusterID := range []string{"forced", "other"} {
		f.requireContains(fmt.Sprint(f.forceQuorum(second, clusterID)), "exit status 7", `controller-0 runs in cluster "forced"`)
	}

	joiner, member := f.prepareController()
	f.startController(joiner)
	response := mustCall(f, f.dial(first).ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: "controller-2", Replacement: member})
	require.Equal(t, []string{"controller-0 true", "controller-1 false", "controller-3 true"}, listRoles(response.Members))
}

func TestStatusOfAnEmptyDiskNamesTheSurvivingLog(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3})
	survivor, wiped := f.Controllers[0], f.Controllers[1:]
	version := f.apply(putNetwork("shared", "10.0.0.0/24"), putHypervisor(0), putPort(0))
	f.requirePort(survivor, "port-0")
	f.powerOff(wiped...)
	for _, controller := range wiped {
		f.requireNoError(controller.WipeDisk())
	}
	f.startControllers(wiped...)
	f.waitForStatus(wiped[0], func(status *holdfastv1.GetStatusResponse) bool {
		warnings := strings.Join(status.Warnings, " ")
		return status.ClusterId != "" && status.Version >= version && status.Agents.RegisteredCount == 1 && !strings.Contains(warnings, "does not answer") &&
			strings.Contains(warnings, "(1 answered; missing: controller-1, controller-2); controller-0 has the best surviving log")
	})
}

func TestControllerThatLacksTheFeatureVersionGetsNoVote(t *testing.T) {
	releasedBinary := release.GetBinary(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	admin := f.dial(f.Controllers[0])
	joiner, member := f.prepareController()
	joiner.Command[0] = releasedBinary
	f.startController(joiner)
	f.waitUntil(func() error {
		return getCallError(f, f.dial(joiner).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{})
	})
	f.requireOutcome(getCallError(f, admin.ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: "controller-0", Replacement: member}),
		"failed_precondition", "supports feature versions up to")
	require.Len(t, mustCall(f, admin.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).Members, 1)
}

func TestRestoreRefusesARevokedMember(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	_, member := f.prepareController()
	mustCall(f, f.dial(f.Controllers[0]).Revoke, &holdfastv1.RevokeRequest{Role: "controller", Name: member.Name})
	backupFile, dataDirectory := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	f.requireNoError(f.runHoldfast("backup", backupFile, "--config", f.ClientConfigFile))
	err := f.runHoldfast(slices.Concat([]string{"restore", backupFile}, f.Topology.BuildInitArguments(0, dataDirectory, t.TempDir())[2:])...)
	f.requireContains(fmt.Sprint(err), "controller/"+member.Name+" is revoked")
	_, err = os.Stat(dataDirectory)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestStatusAndClientNoticeTwoForcedQuorums(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3})
	survivors := f.Controllers[:2]
	f.powerOff(f.Controllers...)
	for _, survivor := range survivors { // Neither answers the other's query.
		f.requireNoError(f.forceQuorum(survivor, "forced"))
	}
	f.startControllers(survivors...)
	f.waitForStatus(survivors[0], func(status *holdfastv1.GetStatusResponse) bool {
		return strings.Contains(strings.Join(status.Warnings, " "), `controller-1 answers, but it belongs to another cluster with the same ID "forced". That cluster accepts writes`)
	})
	f.waitUntil(func() error {
		if err := f.runHoldfast("status", "--config", f.ClientConfigFile); !strings.Contains(fmt.Sprint(err), "exit status 7") {
			return fmt.Errorf("status did not report two clusters: %w", err)
		}
		return nil
	})
	f.waitUntil(func() error {
		if _, err := f.client.Apply(f.ctx, client.NewApplyRequest(putNetwork("split", "10.0.0.0/24"))); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "two clusters") {
			return fmt.Errorf("the write was not refused for two clusters: %w", err)
		}
		return nil
	})

	survivors[1].Kill()
	f.apply(putNetwork("after", "10.0.0.0/24"))
}

func TestDiskFromBeforeAnUpgradeRejoinsAfterTheRaise(t *testing.T) {
	currentBinary, releasedBinary := clustertest.GetBinary(t), release.GetBinary(t)
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3, Binary: releasedBinary})
	restored, rebooted := f.Controllers[0], f.Controllers[1]
	restored.Kill()
	restoreDisk := f.copyDirectory(restored.DataDirectory)
	f.startControllers(restored)
	f.requireNoError(f.WaitUntilReady(f.ctx))

	// The rejoin changes the membership under the previous release.
	f.powerOff(rebooted)
	f.startControllers(rebooted)
	f.requireNoError(f.WaitUntilReady(f.ctx))
	for _, controller := range f.Controllers {
		f.requireNoError(f.ReplaceBinary(f.ctx, controller, currentBinary))
	}
	f.waitUntil(func() error {
		return getCallError(f, f.dial(rebooted).RaiseFeatureVersion, &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.SupportedFeatureVersion})
	})
	f.apply(putNetwork("shared", "10.0.0.0/24"), putHypervisor(0), putPort(0))

	f.powerOff(restored)
	restoreDisk()
	f.startControllers(restored)
	f.requirePort(restored, "port-0")
}
