package controller_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/consensus/transport"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestEveryMethodAdmitsExactlyItsRoles(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	reads := strings.Fields("GetStatus GetLocalStatus WatchRouting Get BatchGet List Watch WatchPortStatus WaitForPort WaitForVersion ListAgents ListFlows StreamFlows Trace Verify ListQuotas")
	expectedMethods := map[pki.Role][]string{
		pki.RoleAgent:      nil,
		pki.RoleController: strings.Fields("GetStatus GetLocalStatus WatchRouting GetReport FindCaller WaitForSwitches ListSwitchStates QuerySwitches ListWitnesses"),
		pki.RoleReader:     reads,
		pki.RoleOperator:   slices.Concat(reads, []string{"Apply", "ApplyStream", "SetMaintenance"}),
		pki.RoleAdmin:      slices.Concat(reads, strings.Fields("Apply ApplyStream Drain SetWeight AddMember PromoteMember RemoveMember ReplaceMember Backup Revoke RaiseFeatureVersion Resume Adopt SetQuota SetMaintenance")),
	}
	for role, expected := range expectedMethods {
		httpClient := f.dialAs(f.Controllers[0], pki.Identity{Role: role, Name: f.Controllers[0].Name}).httpClient
		for _, file := range []protoreflect.FileDescriptor{
			holdfastv1.File_api_holdfast_v1_intent_service_proto, holdfastv1.File_api_holdfast_v1_cluster_service_proto,
			holdfastv1.File_api_holdfast_v1_switch_service_proto, holdfastv1.File_api_holdfast_v1_quota_service_proto,
			peerapi.File_internal_controller_peerapi_peer_proto,
		} {
			service := file.Services().Get(0)
			for index := range service.Methods().Len() {
				name := string(service.Methods().Get(index).Name())
				request := "{}"
				if strings.HasPrefix(name, "Watch") {
					request = `{"unknown_field": 1}` // The stream would not end.
				}
				status, body := f.postJSON(httpClient, f.Controllers[0], fmt.Sprintf("/%s/%s", service.FullName(), name), request)
				if status >= http.StatusInternalServerError || (status != http.StatusForbidden) != slices.Contains(expected, name) {
					t.Errorf("role %s calling %s got HTTP status %d: %s", role, name, status, body)
				}
			}
		}
	}
}

func TestRevocation(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(2)
	admin := f.dial(f.Controllers[0])
	revoke := func(role, name string, undo bool) error {
		return getCallError(f, admin.Revoke, &holdfastv1.RevokeRequest{Role: role, Name: name, Undo: undo})
	}
	f.requireOutcome(revoke("admin", "test", false), "failed_precondition", "caller's own")
	f.requireOutcome(revoke("controller", "controller-1", false), "failed_precondition", "is a member")
	f.requireOutcome(revoke("root", "x", false), "invalid_argument", "root")

	reader := f.dialAs(f.Controllers[1], pki.Identity{Role: pki.RoleReader, Name: "alice"})
	waitForOutcome := func(expected string) {
		t.Helper()
		f.waitUntil(func() error {
			if err := getCallError(f, reader.List, &holdfastv1.ListRequest{}); apiserver.GetOutcome(err) != expected {
				return fmt.Errorf("expected outcome %s: %w", expected, err)
			}
			return nil
		})
	}
	// hv-2 has no agent, so this call would last for its whole timeout.
	version := f.apply(putHypervisor(2), putPort(2))
	waitForOutcome("ok")
	interrupted := make(chan error)
	go func() {
		interrupted <- getCallError(f, reader.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: 300_000})
	}()
	f.requireNoError(revoke("reader", "alice", false))
	if err := <-interrupted; err == nil || f.ctx.Err() != nil {
		t.Fatalf("the call in progress was not interrupted: %v", err)
	}
	waitForOutcome("permission_denied")

	f.Controllers[1].Kill()
	f.requireNoError(f.Controllers[1].Start())
	f.waitUntil(func() error {
		err := getCallError(f, reader.List, &holdfastv1.ListRequest{})
		if err == nil {
			t.Fatal("a restarted controller admitted the revoked identity")
		} else if apiserver.GetOutcome(err) == "permission_denied" {
			return nil
		}
		return err
	})
	f.requireNoError(revoke("reader", "alice", true))
	waitForOutcome("ok")

	writeCount := f.countSwitchWrites()
	for _, step := range []struct {
		undo        bool
		unconnected []string
	}{{false, []string{"hv-1", "hv-2"}}, {true, []string{"hv-2"}}} {
		f.requireNoError(revoke("agent", "hv-1", step.undo))
		f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool {
			return slices.Equal(status.Agents.Unconnected, step.unconnected) && slices.Contains(status.RevokedIdentities, "agent/hv-1") != step.undo
		})
	}
	if after := f.countSwitchWrites(); after != writeCount {
		t.Fatalf("revoking an agent changed the switch write count from %d to %d", writeCount, after)
	}
}

func TestRevokedControllerIsRejectedOnThePeerListener(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "removed"})
	f.requireNoError(err)
	peer := transport.New(transport.Config{Credentials: credentials, DialerAdapter: virtualtime.GetNetwork().AdaptDialer})
	waitForAdmission := func(isExpected bool) {
		t.Helper()
		f.waitUntil(func() error {
			if _, err := peer.Discover(f.Controllers[1].PeerAddress); (err == nil) != isExpected {
				return fmt.Errorf("expected admission to be %t, but discovery returned: %w", isExpected, err)
			}
			return nil
		})
	}

	waitForAdmission(true)
	for _, undo := range []bool{false, true} {
		mustCall(f, f.dial(f.Controllers[0]).Revoke, &holdfastv1.RevokeRequest{Role: "controller", Name: "removed", Undo: undo})
		waitForAdmission(undo)
	}
}
