package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

const fleetSize = 40

// listMasters returns each hypervisor's master once all have one.
func (f *fixture) listMasters() map[string]string {
	f.t.Helper()
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, 1))
	switches, err := f.fleet.ListSwitches(f.ctx)
	f.requireNoError(err)
	masters := map[string]string{}
	for _, state := range switches {
		masters[state.Hypervisor] = state.Master
	}
	return masters
}

// waitForSessions waits until every agent is connected, and the controller
// called name has some of them or none.
func (f *fixture) waitForSessions(name string, expectsSessions bool) *holdfastv1.GetStatusResponse {
	f.t.Helper()
	return f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return status.Agents.UnconnectedCount == 0 && (findController(status, name).GetStatus().GetSessionCount() > 0) == expectsSessions
	})
}

func (f *fixture) requireSwitchWrites(expected uint64) {
	f.t.Helper()
	if count := f.countSwitchWrites(); count != expected {
		f.t.Fatalf("the switches count %d writes, expected %d", count, expected)
	}
}

// prepareController returns a controller with an empty disk that is neither a member nor running.
func (f *fixture) prepareController() (*cluster.Controller, *holdfastv1.Member) {
	f.t.Helper()
	f.requireNoError(f.Topology.AddController(false, f.ReserveAddress))
	index := len(f.Topology.Controllers) - 1
	addresses := f.Topology.Controllers[index]
	_, err := f.Topology.IssueCertificate(pki.Identity{Role: pki.RoleController, Name: addresses.Name})
	f.requireNoError(err)
	controller := &cluster.Controller{
		Controller: addresses, Index: index, DataDirectory: f.t.TempDir(), RuntimeDirectory: f.t.TempDir(),
		LogFile: filepath.Join(f.Topology.Directory, addresses.Name+".log"), Launcher: f.Launcher,
	}
	controller.Command = slices.Concat([]string{f.Binary},
		f.Topology.BuildControllerArguments(index, controller.DataDirectory, controller.RuntimeDirectory), []string{"--hold-down=500ms"})
	return controller, &holdfastv1.Member{
		Name: addresses.Name, PeerAddress: addresses.PeerAddress, ApiAddress: addresses.APIAddress, AgentAddress: addresses.AgentAddress,
	}
}

func (f *fixture) startController(controller *cluster.Controller) {
	f.t.Helper()
	f.requireNoError(controller.Start())
	f.t.Cleanup(controller.Kill)
}

func TestNonVoterJoinsDrainsAndLeavesOnline(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	writeCount, stopLoad, admin := f.countSwitchWrites(), f.startLoad(), f.dial(f.Controllers[0])

	joiner, member := f.prepareController()
	invalid := member.CloneVT()
	invalid.ApiAddress = "0.0.0.0:7400"
	f.requireOutcome(getCallError(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: invalid}), "invalid_argument", "0.0.0.0:7400")
	for range 2 { // The call is idempotent.
		mustCall(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member})
	}
	f.startController(joiner)
	if status := findController(f.waitForSessions(joiner.Name, true), joiner.Name); status.Status.Role != "non-voter" || !status.SafeToStop {
		t.Fatalf("unexpected status of the non-voter: %v", status)
	}

	for _, voter := range f.Controllers {
		mustCall(f, admin.SetWeight, &holdfastv1.SetWeightRequest{Controller: voter.Name, Weight: 0})
	}
	f.waitForStatus(joiner, func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, joiner.Name).Status.GetSessionCount() == fleetSize
	})
	drain := &holdfastv1.DrainRequest{Controller: joiner.Name}
	f.requireOutcome(getCallError(f, admin.Drain, drain), "failed_precondition", "accepts agents")
	for _, voter := range f.Controllers {
		mustCall(f, admin.SetWeight, &holdfastv1.SetWeightRequest{Controller: voter.Name, Weight: 100})
	}
	mustCall(f, admin.Drain, drain)
	if status := mustCall(f, f.dial(joiner).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}); status.SessionCount != 0 || !status.Draining {
		t.Fatalf("unexpected status after Drain returned: %v", status)
	}
	if members := mustCall(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: joiner.Name}).Members; len(members) != 3 {
		t.Fatalf("members are %v, expected the three voters", members)
	}
	f.waitForSessions(joiner.Name, false)
	mustCall(f, admin.Revoke, &holdfastv1.RevokeRequest{Role: "controller", Name: joiner.Name})
	f.requireOutcome(getCallError(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member}), "failed_precondition", "revoked")
	stopLoad()
	f.requireSwitchWrites(writeCount)
}

func TestVoterIsReplacedOnline(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	stopLoad, admin := f.startLoad(), f.dial(f.Controllers[0])
	f.Controllers[2].Kill()
	replacement, member := f.prepareController()
	request := &holdfastv1.ReplaceMemberRequest{Name: f.Controllers[2].Name, Replacement: member}
	interrupted, cancel := context.WithCancel(f.ctx)
	result := make(chan error)
	go func() {
		_, err := admin.ReplaceMember(interrupted, connect.NewRequest(request))
		result <- err
	}()
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return len(status.Controllers) == 4 })
	cancel()
	f.requireOutcome(<-result, "canceled") // The replacement has not started, so the call cannot have succeeded.
	f.startController(replacement)
	for range 2 { // The call is idempotent.
		members := mustCall(f, admin.ReplaceMember, request).Members
		if len(members) != 3 || members[2].Name != member.Name || !members[2].Voter {
			t.Fatalf("unexpected members after ReplaceMember returned: %v", members)
		}
	}
	f.waitForStatus(replacement, func(status *holdfastv1.GetStatusResponse) bool {
		return status.HasQuorum && !slices.ContainsFunc(status.Warnings, func(warning string) bool {
			// The cluster has no agents, and the replaced voter stays in the others' peers.
			return !strings.HasPrefix(warning, "No agent is connected") && !strings.HasPrefix(warning, "The peer address")
		})
	})
	stopLoad()
	f.Controllers[1].Kill() // The replacement now completes the majority.
	f.apply(putNetwork("after", "10.0.0.0/24"))
	f.requireOutcome(getCallError(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: "absent"}), "failed_precondition", "absent")
}

func TestPromoteMemberReturnsOnceTheMemberVotes(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	members := mustCall(f, f.dial(f.Controllers[0]).PromoteMember, &holdfastv1.PromoteMemberRequest{Name: f.Controllers[1].Name}).Members
	if !members[1].Voter {
		t.Fatalf("unexpected members after PromoteMember returned: %v", members)
	}
}

func TestDrainMovesLeadershipAndOnlyThatControllersAgents(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	leader, followers := f.findRoles()
	admin, writeCount, stopLoad := f.dial(followers[0]), f.countSwitchWrites(), f.startLoad()
	f.waitForSessions(leader.Name, true)
	before := f.listMasters()

	mustCall(f, admin.Drain, &holdfastv1.DrainRequest{Controller: leader.Name})
	if status := mustCall(f, f.dial(leader).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}); status.Role == "leader" || status.SessionCount != 0 {
		t.Fatalf("unexpected status after Drain returned: %v", status)
	}
	f.waitUntil(func() error {
		for hypervisor, master := range f.listMasters() {
			if master == leader.Name || before[hypervisor] != leader.Name && master != before[hypervisor] {
				return fmt.Errorf("%s moved from %s to %s", hypervisor, before[hypervisor], master)
			}
		}
		return nil
	})
	mustCall(f, admin.Drain, &holdfastv1.DrainRequest{Controller: leader.Name, Undo: true})
	f.waitForSessions(leader.Name, true)
	stopLoad()
	f.requireSwitchWrites(writeCount)
	f.requireOutcome(getCallError(f, admin.Drain, &holdfastv1.DrainRequest{Controller: "absent"}), "not_found")
}

func TestRollingRestartFailsNoWriteAndRewritesNothing(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	writeCount, stopLoad := f.countSwitchWrites(), f.startLoad()
	for index, controller := range f.Controllers {
		observer := f.Controllers[(index+1)%3]
		f.waitForStatus(observer, func(status *holdfastv1.GetStatusResponse) bool {
			return findController(status, controller.Name).SafeToStop
		})
		f.requireNoError(controller.Stop(f.ctx))
		for hypervisor, master := range f.listMasters() {
			if master == controller.Name {
				t.Fatalf("%s still has master %s after it stopped", hypervisor, master)
			}
		}
		status := mustCall(f, f.dial(observer).GetStatus, &holdfastv1.GetStatusRequest{})
		if status.Leader == controller.Name || findController(status, observer.Name).SafeToStop {
			t.Fatalf("unexpected status with %s stopped: %v", controller.Name, status)
		}
		f.requireNoError(controller.Start())
		f.requireNoError(f.WaitUntilReady(f.ctx))
	}
	stopLoad()
	f.requireSwitchWrites(writeCount)
	for _, controller := range f.Controllers { // The last ones have no peer to hand over to.
		f.requireNoError(controller.Stop(f.ctx))
	}
}

func (f *fixture) saveBackup() (path string) {
	f.t.Helper()
	path = filepath.Join(f.t.TempDir(), "intent.backup")
	f.requireNoError(f.runHoldfast("backup", path, "--config", f.ClientConfigFile))
	return path
}

// adoptHeldAgents waits until every agent holds its table, and returns the writes of adopting them.
func (f *fixture) adoptHeldAgents(writeCount uint64) (adoptedWriteCount uint64) {
	f.t.Helper()
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.HeldCount == fleetSize })
	admin := f.dial(f.Controllers[0])
	preview := mustCall(f, admin.Adopt, &holdfastv1.AdoptRequest{Preview: true})
	if verified := mustCall(f, admin.Verify, &holdfastv1.VerifyRequest{}); verified.MatchingCount != 0 {
		f.t.Fatalf("%d held switches count as matching", verified.MatchingCount)
	}
	f.requireSwitchWrites(writeCount)
	adopted := mustCall(f, admin.Adopt, &holdfastv1.AdoptRequest{})
	if !adopted.EqualVT(preview) || len(adopted.Switches) != fleetSize {
		f.t.Fatalf("adopted %v, previewed %v", adopted, preview)
	}
	for _, difference := range adopted.Switches {
		adoptedWriteCount += difference.Adds + difference.Modifies + difference.Deletes
	}
	f.requireSwitchWrites(writeCount + adoptedWriteCount)
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(putPort(fleetSize-1), putHypervisor(fleetSize), putPort(fleetSize))))
	return adoptedWriteCount
}

func TestRestoredBackupIsANewIncarnationThatAgentsMustAdopt(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	path := f.saveBackup()
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(putHypervisor(200), putPort(200)))) // Not in the backup.
	writeCount := f.countSwitchWrites()
	for _, controller := range f.Controllers {
		f.requireNoError(controller.WipeDisk())
	}
	restore := func(index int, path string) error {
		flags := f.Topology.BuildInitArguments(index, f.Controllers[index].DataDirectory, f.Controllers[index].RuntimeDirectory)[2:]
		return f.runHoldfast(append([]string{"restore", path}, flags...)...)
	}
	content, err := os.ReadFile(path)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(path+".truncated", content[:len(content)-1], 0o600))
	f.requireContains(fmt.Sprint(restore(0, path+".truncated")), "truncated or corrupt")
	for index, controller := range f.Controllers {
		f.requireNoError(restore(index, path))
		if restore(index, path) == nil {
			t.Fatal("restore overwrote a data directory")
		}
		f.requireNoError(controller.Start())
	}
	f.requireNoError(f.WaitUntilReady(f.ctx))
	if f.adoptHeldAgents(writeCount) == 0 {
		t.Fatal("adopt wrote nothing, expected it to remove the port that is not in the backup")
	}
}

func TestForcedQuorumKeepsTheIntent(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	survivor, writeCount := f.Controllers[0], f.countSwitchWrites()
	mustCall(f, f.dial(survivor).Get, &holdfastv1.GetRequest{Kind: "network", Id: "shared"})
	for _, controller := range f.Controllers {
		controller.Kill()
	}
	arguments := []string{"controller", "force-quorum", "--data-directory", survivor.DataDirectory, "--cluster-id", "forced"}
	f.requireContains(fmt.Sprint(f.runHoldfast(arguments...)), "--accept-data-loss")
	f.requireNoError(f.runHoldfast(append(arguments, "--accept-data-loss")...))
	f.requireNoError(survivor.Start())
	f.requireNoError(f.WaitUntilReady(f.ctx, survivor))
	if count := f.adoptHeldAgents(writeCount); count != 0 {
		t.Fatalf("adopt made %d writes, expected none for an unchanged intent", count)
	}
}
