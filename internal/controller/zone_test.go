package controller_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func (f *fixture) waitForZone(name, expected string) {
	f.t.Helper()
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, name).GetMember().GetZone() == expected
	})
}

func TestZoneComesFromTheCallOrTheFlagAndEndsWithTheMember(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1, ControllerArguments: []string{"--zone=east"}})
	admin, spare := f.client.Cluster(), f.Controllers[1]
	f.waitForZone(spare.Name, "east")
	spare.Kill()
	spare.Command = append(spare.Command, "--zone=north")
	f.requireNoError(spare.Start())
	f.waitForZone(spare.Name, "north")

	spare.Kill()
	member := &holdfastv1.Member{Name: spare.Name, PeerAddress: spare.PeerAddress, ApiAddress: spare.APIAddress, AgentAddress: spare.AgentAddress}
	for _, member.Zone = range []string{"west", ""} {
		mustCall(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: member.Name})
		require.Equal(t, member.Zone, mustCall(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member}).Members[1].Zone)
	}
	member.Zone = strings.Repeat("z", intent.MaxNameLength+1)
	f.requireOutcome(getCallError(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member}), "invalid_argument", "zone", "256 bytes")
}

func TestZoneWaitsForFeatureVersion5(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion4, ControllerArguments: []string{"--zone=east"}})
	admin := f.client.Cluster()
	_, member := f.prepareController()
	member.Zone = "west"
	f.requireOutcome(getCallError(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member}), "failed_precondition", `zone "west" needs feature version 5`)
	require.Empty(t, mustCall(f, admin.GetStatus, &holdfastv1.GetStatusRequest{}).Controllers[0].Member.Zone)
	mustCall(f, admin.RaiseFeatureVersion, &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.FeatureVersion5})
	f.waitForZone("controller-0", "east")
}

func TestRepeatedMemberCallsDoWhatTheyReport(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 1})
	admin, voter := f.client.Cluster(), f.Controllers[0]
	member := &holdfastv1.Member{Name: "spare", PeerAddress: "127.0.0.1:1", ApiAddress: "127.0.0.1:2", AgentAddress: "127.0.0.1:3"}
	for _, member.Zone = range []string{"east", "west"} {
		require.Equal(t, member.Zone, mustCall(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member}).Members[1].Zone)
	}
	for range 2 {
		mustCall(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: member.Name})
	}
	output, err := exec.Command(f.Binary, "member", "add", voter.Name, "--peer-address", voter.PeerAddress, "--api-address", voter.APIAddress,
		"--agent-address", voter.AgentAddress, "--config", f.ClientConfigFile).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "is already a voter")
}

func TestRemovedMembersDoNotUseUpTheSettings(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	admin := f.client.Cluster()
	for index := range intent.MaxControllerSettings + 1 {
		member := &holdfastv1.Member{Name: fmt.Sprint("spare-", index), PeerAddress: "127.0.0.1:1", ApiAddress: "127.0.0.1:2", AgentAddress: "127.0.0.1:3", Zone: "east"}
		mustCall(f, admin.AddMember, &holdfastv1.AddMemberRequest{Member: member})
		mustCall(f, admin.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: member.Name})
	}
}
