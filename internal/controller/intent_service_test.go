package controller_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestIntentService(t *testing.T) {
	shared := startFixture(t, cluster.Options{VoterCount: 3})
	for name, test := range map[string]func(*fixture){
		"JSON":               testJSON,
		"gRPC":               testGRPC,
		"invalid input":      testInvalidInput,
		"delayed duplicate":  testDelayedDuplicate,
		"dry run":            testDryRun,
		"linearizable reads": testLinearizableReads,
		"paged list":         testPagedList,
		"leader hint":        testLeaderHint,
		"audit log":          testAuditLog,
	} {
		t.Run(name, func(t *testing.T) { test(shared.withTest(t)) })
	}
}

func testJSON(f *fixture) {
	post := func(procedure, request string, expectedStatus int, parts ...string) string {
		f.t.Helper()
		status, body := f.postJSON(f.HTTPClient, f.Controllers[0], procedure, request)
		if status != expectedStatus {
			f.t.Fatalf("HTTP status is %d, expected %d: %s", status, expectedStatus, body)
		}
		f.requireContains(body, parts...)
		return body
	}
	body := post(api.IntentServiceApplyProcedure, `{"operations": [{"put": {"hypervisor": {"id": "json", "tunnel_ip": "198.51.100.1"}}}]}`, http.StatusOK)
	if !regexp.MustCompile(`^\{"version": ?"\d+"\}$`).MatchString(body) {
		f.t.Fatalf("response is %s, expected only a version", body)
	}
	post(api.IntentServiceGetProcedure, `{"kind": "hypervisor", "id": "json"}`, http.StatusOK, `"tunnel_ip"`)
	post(api.IntentServiceGetProcedure, `{"kind": "hypervisor", "id": "absent"}`, http.StatusNotFound, "not_found")
	post(api.IntentServiceApplyProcedure, `{"operations": [{"put": {"network": {"id": "n", "cidr": []}}}]}`, http.StatusBadRequest, "invalid_argument", `unknown field \"cidr\"`)
	post(api.IntentServiceApplyProcedure, ``, http.StatusBadRequest, "invalid_argument", "empty")
	post("/holdfast.v1.IntentService/Absent", `{}`, http.StatusNotImplemented, "unknown procedure")
}

func testGRPC(f *fixture) {
	service := f.dial(f.Controllers[1], connect.WithGRPC())
	version := mustCall(f, service.Apply, intenttest.NewRequest(putNetwork("grpc", "10.1.0.0/24"))).Version
	if read := mustCall(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: "grpc"}); read.Resource.Version != version {
		f.t.Fatalf("resource version is %d, expected %d", read.Resource.Version, version)
	}
	f.requireOutcome(getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "netwrk"}), "invalid_argument", "netwrk")
}

func testInvalidInput(f *fixture) {
	service := f.dial(f.Controllers[2])
	apply := func(operations ...*holdfastv1.Operation) error {
		return getCallError(f, service.Apply, intenttest.NewRequest(operations...))
	}
	valid := putNetwork("partial", "10.2.0.0/24")
	f.requireOutcome(apply(valid, putNetwork("bad", "10.2.0.0/33")), "invalid_argument", "cidrs", "10.2.0.0/33")
	dangling := intenttest.Put(&holdfastv1.Port{Id: "p", Network: "absent", Mac: "02:00:00:00:00:01"})
	f.requireOutcome(apply(valid, dangling), "failed_precondition", "network", "absent")
	f.requireOutcome(apply(slices.Repeat([]*holdfastv1.Operation{valid}, intent.MaxOperations+1)...), "resource_exhausted")
	f.requireOutcome(apply(valid, putNetwork(strings.Repeat("x", apiserver.MaxRequestBytes), "10.2.0.0/24")), "resource_exhausted")
	future := putNetwork("future", "10.2.0.0/24")
	future.GetPut().GetNetwork().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	f.requireOutcome(apply(valid, future), "invalid_argument", "operations[1].put.network", "99")
	f.requireOutcome(getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: "partial"}), "not_found")
}

func testDelayedDuplicate(f *fixture) {
	first := client.NewApplyRequest(putNetwork("duplicate", "10.3.0.0/24"))
	version := mustCall(f, f.dial(f.Controllers[0]).Apply, first).Version
	latestVersion := f.apply(putNetwork("duplicate", "10.3.1.0/24"))

	service := f.dial(f.Controllers[1])
	if repeated := mustCall(f, service.Apply, first).Version; repeated != version {
		f.t.Fatalf("the duplicate has version %d, expected the first attempt's %d", repeated, version)
	}
	altered := first.CloneVT()
	altered.Operations[0] = putNetwork("duplicate", "10.3.2.0/24")
	f.requireOutcome(getCallError(f, service.Apply, altered), "invalid_argument", "request_id")
	expired := client.NewApplyRequest(first.Operations...)
	expired.IssuedAt = timestamppb.New(time.Now().Add(-2 * intent.RequestRetention))
	f.requireOutcome(getCallError(f, service.Apply, expired), "out_of_range", "issued_at")

	if read := mustCall(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: "duplicate"}); read.Resource.Version != latestVersion {
		f.t.Fatalf("an old request undid version %d: %v", latestVersion, read.Resource)
	}
}

func testDryRun(f *fixture) {
	f.apply(putNetwork("dry-updated", "10.4.0.0/24"), putNetwork("dry-deleted", "10.4.0.0/24"))
	service := f.dial(f.Controllers[0])
	request := intenttest.NewRequest(putNetwork("dry-created", "10.4.0.0/24"), putNetwork("dry-updated", "10.4.1.0/24"), intenttest.Delete(intent.KindNetwork, "dry-deleted"))
	request.DryRun = true
	var changes []string
	for _, change := range mustCall(f, service.Apply, request).Changes {
		changes = append(changes, change.Action+" "+change.Id)
	}
	if slices.Sort(changes); !slices.Equal(changes, []string{"create dry-created", "delete dry-deleted", "update dry-updated"}) {
		f.t.Fatalf("unexpected changes %q", changes)
	}
	f.requireOutcome(getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: "dry-created"}), "not_found")
	request.Operations[1].ExpectedVersion = new(uint64(1))
	f.requireOutcome(getCallError(f, service.Apply, request), "failed_precondition", "expected_version")
}

func testLinearizableReads(f *fixture) {
	services := []stubs{f.dial(f.Controllers[0]), f.dial(f.Controllers[1]), f.dial(f.Controllers[2])}
	for round := range 60 {
		version := mustCall(f, services[round%3].Apply, intenttest.NewRequest(putNetwork("register", "10.5.0.0/24"))).Version
		if read := mustCall(f, services[(round+1)%3].Get, &holdfastv1.GetRequest{Kind: "network", Id: "register"}); read.Resource.Version != version {
			f.t.Fatalf("read version %d after version %d was acknowledged", read.Resource.Version, version)
		}
	}
}

func testPagedList(f *fixture) {
	var expected, listed []string
	var operations []*holdfastv1.Operation
	for index := range 25 {
		expected = append(expected, fmt.Sprintf("group-%02d", index))
		operations = append(operations, intenttest.Put(&holdfastv1.SecurityGroup{Id: expected[index], Tenant: "paged"}),
			intenttest.Put(&holdfastv1.SecurityGroup{Id: expected[index] + "-other", Tenant: "other"}))
	}
	f.apply(operations...)
	request := &holdfastv1.ListRequest{Kind: "security_group", Tenant: "paged", PageSize: 10}
	for _, controller := range f.Controllers { // A token is valid on every controller.
		page := mustCall(f, f.dial(controller).List, request)
		for _, resource := range page.Resources {
			listed = append(listed, resource.GetSecurityGroup().Id)
		}
		request.PageToken = page.NextPageToken
	}
	if !slices.Equal(listed, expected) || request.PageToken != "" {
		f.t.Fatalf("listed %q with the final token %q, expected %q", listed, request.PageToken, expected)
	}
}

func testLeaderHint(f *fixture) {
	f.waitUntil(func() error {
		leader, followers := f.findRoles()
		response, err := f.dial(followers[0]).Apply(f.ctx, connect.NewRequest(intenttest.NewRequest(putNetwork("hint", "10.6.0.0/24"))))
		if err == nil && response.Header().Get("Holdfast-Leader") != leader.APIAddress {
			return fmt.Errorf("headers are %v, expected the leader %s", response.Header(), leader.APIAddress)
		}
		return err
	})
}

func testAuditLog(f *fixture) {
	request := client.NewApplyRequest(putNetwork("audited", "10.7.0.0/24"), intenttest.Delete(intent.KindPort, "absent"))
	version := mustCall(f, f.dial(f.Controllers[0]).Apply, request).Version
	expected := regexp.MustCompile(fmt.Sprintf(
		`"method":"Apply","caller":"admin/test","address":"[^"]+","outcome":"ok","request_id":"%s","version":%d,"operations":"put network/audited, delete port/absent"`,
		regexp.QuoteMeta(request.RequestId), version))
	command := f.Controllers[0].Command
	f.waitUntil(func() error {
		log, err := os.ReadFile(command[slices.Index(command, "--audit-log")+1])
		if err == nil && !expected.Match(log) {
			return fmt.Errorf("the log has no record that matches %s", expected)
		}
		return err
	})
}

func TestWriteWaitsOutAnElection(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3})
	leader, followers := f.findRoles()
	service := f.dial(followers[0])
	mustCall(f, service.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{})
	leader.Pause() // The follower relays to it, and must propose again by itself.
	creation := putNetwork("once", "10.0.0.0/24")
	creation.ExpectedVersion = new(uint64(0))
	version := mustCall(f, service.Apply, intenttest.NewRequest(creation)).Version
	leader.Resume()
	f.requireNoError(f.WaitUntilReady(f.ctx))
	if read := mustCall(f, f.client.Intent().Get, &holdfastv1.GetRequest{Kind: "network", Id: "once"}); read.Resource.Version != version {
		t.Fatalf("resource version is %d, expected %d", read.Resource.Version, version)
	}
}

func TestWritesWithoutMajorityAreRefusedAndNeverTakeEffect(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3})
	leader, followers := f.findRoles()
	service := f.dial(leader)
	followers[0].Kill()
	followers[1].Pause()

	outcomes := map[string]string{}
	refusalCount := 0
	for index := 0; refusalCount < 3; index++ {
		id := fmt.Sprintf("attempt-%d", index)
		err := getCallError(f, service.Apply, intenttest.NewRequest(putNetwork(id, "10.0.0.0/24")))
		if outcomes[id] = apiserver.GetOutcome(err); outcomes[id] == apiserver.ReasonNoMajority {
			refusalCount++
		} else {
			f.requireOutcome(err, "unavailable", "outcome is unknown") // The loss was not detected yet.
		}
	}
	f.requireOutcome(getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: "attempt-0"}), apiserver.ReasonNoMajority)
	_, body := f.postJSON(f.HTTPClient, leader, api.IntentServiceApplyProcedure, `{"operations": [{"delete": {"kind": "port", "id": "p"}}]}`)
	f.requireContains(body, `"unavailable"`, `"holdfast.v1.Refused"`)

	status := mustCall(f, service.GetStatus, &holdfastv1.GetStatusRequest{})
	if status.HasQuorum || status.Leader != "" || findController(status, leader.Name).SafeToStop {
		t.Fatalf("unexpected status without a majority: %v", status)
	}
	f.requireContains(strings.Join(status.Warnings, "\n"), "No quorum", followers[0].Name+" does not answer", followers[1].Name+" does not answer")
	for path, expected := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		if statusCode, body := f.fetchMonitor(leader, path); statusCode != expected {
			t.Errorf("%s has HTTP status %d, expected %d: %s", path, statusCode, expected, body)
		}
	}

	followers[1].Resume()
	f.apply(putNetwork("recovered", "10.0.0.0/24"))
	for _, resource := range mustCall(f, f.client.Intent().List, &holdfastv1.ListRequest{Kind: "network"}).Resources {
		if id := resource.GetNetwork().Id; outcomes[id] == apiserver.ReasonNoMajority {
			t.Errorf("the refused write %s took effect", id)
		}
	}
}

func TestLoadAboveCapacityIsRefusedAndAcknowledgedWritesSurvive(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3, ControllerArguments: []string{"--max-concurrent-writes=4"}})
	service := f.dial(f.Controllers[0])
	mustCall(f, service.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{})
	const writerCount, writesPerWriter = 100, 20
	outcomes := make([]string, writerCount*writesPerWriter)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := writer * writesPerWriter; index < (writer+1)*writesPerWriter; index++ {
				outcomes[index] = apiserver.GetOutcome(getCallError(f, service.Apply, intenttest.NewRequest(putNetwork(fmt.Sprint(index), "10.0.0.0/24"))))
			}
		})
	}
	mustCall(f, service.GetStatus, &holdfastv1.GetStatusRequest{}) // Status is exempt from the limit.
	writers.Wait()

	stored := map[string]bool{}
	for _, resource := range mustCall(f, service.List, &holdfastv1.ListRequest{PageSize: intent.MaxPageSize}).Resources {
		stored[resource.GetNetwork().Id] = true
	}
	for index, outcome := range outcomes {
		if isStored := stored[fmt.Sprint(index)]; isStored && outcome != "ok" || !isStored && outcome != apiserver.ReasonOverloaded {
			t.Fatalf("write %d has outcome %s, and stored is %t", index, outcome, isStored)
		}
	}
	if len(stored) == 0 || len(stored) == len(outcomes) {
		t.Fatalf("%d of %d writes were applied, expected both applied and refused ones", len(stored), len(outcomes))
	}
	mustCall(f, service.Apply, intenttest.NewRequest(putNetwork("after", "10.0.0.0/24")))
}
