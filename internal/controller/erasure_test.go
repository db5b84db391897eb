package controller_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// dialWithoutSchemaVersion returns a stub that, without options, sends what the clients of earlier releases send.
func (f *fixture) dialWithoutSchemaVersion(controller *cluster.Controller, options ...connect.ClientOption) api.IntentServiceClient {
	return api.NewIntentServiceClient(f.dial(controller).httpClient, controller.GetAPIURL(), options...)
}

func TestEarlierClientErasesNoField(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	_, followers := f.findRoles()
	earlier, labels := f.dialWithoutSchemaVersion(followers[0]), map[string]string{"owner": "billing"}
	f.apply(putHypervisor(0), putHypervisor(1), putNetwork("shared", "10.0.0.0/24"), intenttest.Put(&holdfastv1.SecurityGroup{Id: "g", Tenant: "acme"}))
	putRule := intenttest.Put(&holdfastv1.SecurityRule{Id: "r", SecurityGroup: "g", Direction: "ingress", Protocol: "icmp"})
	putRouter := intenttest.Put(&holdfastv1.Router{Id: "r", Tenant: "acme"})
	for _, tested := range []struct {
		field    string
		plain    *holdfastv1.Operation
		setField func(*holdfastv1.Resource)
	}{
		{"dhcp", putNetwork("n", "10.1.0.0/24"), func(r *holdfastv1.Resource) { r.GetNetwork().Dhcp = &holdfastv1.DHCP{} }},
		{"provider", putNetwork("n", "10.1.0.0/24"), func(r *holdfastv1.Resource) { r.GetNetwork().Provider = &holdfastv1.Provider{PhysicalNetwork: "p"} }},
		{"icmp_type", putRule, func(r *holdfastv1.Resource) { r.GetSecurityRule().IcmpType = new(uint32(0)) }},
		{"labels", putRouter, func(r *holdfastv1.Resource) { r.GetRouter().Labels = labels }},
		{"port_security_disabled", putPort(0), func(r *holdfastv1.Resource) { r.GetPort().PortSecurityDisabled = true }},
		{"migration_target", putPort(0), func(r *holdfastv1.Resource) { r.GetPort().MigrationTarget = "hv-1" }},
	} {
		extended := tested.plain.CloneVT()
		tested.setField(extended.GetPut())
		f.apply(extended)
		request, message := client.NewApplyRequest(putHypervisor(1), tested.plain), fmt.Sprintf("field %q: would be erased", tested.field)
		f.requireOutcome(getCallError(f, earlier.Apply, request), "failed_precondition", "operations[1]", message, holdfastv1.SchemaVersionHeader)
		f.requireOutcome(getCallError(f, earlier.Apply, &holdfastv1.ApplyRequest{Operations: request.Operations, DryRun: true}), "failed_precondition", message)

		stream := earlier.ApplyStream(f.ctx)
		require.NoError(t, stream.Send(&holdfastv1.ApplyStreamRequest{Calls: []*holdfastv1.ApplyCall{{Request: client.NewApplyRequest(tested.plain)}}}))
		require.NoError(t, stream.CloseRequest())
		var response *holdfastv1.ApplyStreamResponse
		for len(response.GetResults()) == 0 {
			var err error
			response, err = stream.Receive()
			require.NoError(t, err)
		}
		require.Contains(t, response.Results[0].Error.GetMessage(), message)
		require.NoError(t, stream.CloseResponse())

		f.apply(tested.plain) // This release's client clears the field.
		f.requireOutcome(getCallError(f, earlier.Apply, request), "failed_precondition", message)
		mustCall(f, earlier.Apply, client.NewApplyRequest(tested.plain))
	}

	// A large transaction is uploaded, and executed speculatively.
	labeled := intenttest.PutHypervisors(5000)
	plain := client.NewApplyRequest(labeled...).CloneVT()
	labeled[4999].GetPut().GetHypervisor().Labels = labels
	f.apply(labeled...)
	f.requireOutcome(getCallError(f, earlier.Apply, plain), "failed_precondition", "operations[4999]", "would be erased")
}

func TestConcurrentPutOfAnEarlierClientErasesNoFieldBeforeTheRaise(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion3})
	earlier := f.dialWithoutSchemaVersion(f.Controllers[0])
	for index := range 200 {
		plain := putHypervisor(index)
		labeled := plain.CloneVT()
		labeled.GetPut().GetHypervisor().Labels = map[string]string{"rack": "7"}
		var puts sync.WaitGroup
		for range 4 {
			puts.Go(func() { _ = getCallError(f, earlier.Apply, client.NewApplyRequest(plain)) }) // A rejection is correct.
		}
		f.apply(labeled)
		puts.Wait()
		stored := mustCall(f, earlier.Get, &holdfastv1.GetRequest{Kind: "hypervisor", Id: plain.GetPut().GetID()}).Resource
		require.NotEmpty(t, stored.GetLabels(), "the field was erased")
	}
}

func TestPutOfAnEarlierClientIsRefusedWithoutAMajorityBeforeTheRaise(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, FeatureVersion: intent.FeatureVersion3})
	leader, followers := f.findRoles()
	earlier := f.dialWithoutSchemaVersion(followers[0])
	leader.Kill()
	followers[1].Kill()
	f.requireOutcome(getCallError(f, earlier.Apply, client.NewApplyRequest(putHypervisor(0))), "no_majority")
}

func TestFieldCanBeClearedOnPurpose(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	earlier, plain := f.dialWithoutSchemaVersion(controller), putHypervisor(0)
	labeled := plain.CloneVT()
	labeled.GetPut().GetHypervisor().Labels = map[string]string{"rack": "7"}
	applyWithHeader := func(schemaVersion string) error {
		request := connect.NewRequest(client.NewApplyRequest(plain))
		request.Header().Set(holdfastv1.SchemaVersionHeader, schemaVersion)
		_, err := earlier.Apply(f.ctx, request)
		return err
	}
	migrating, migrated := putPort(0), putPort(0)
	migrating.GetPut().GetPort().MigrationTarget, migrated.GetPut().GetPort().Hypervisor = "hv-1", "hv-1"
	f.apply(labeled, putHypervisor(1), putNetwork("shared", "10.0.0.0/24"), migrating)
	mustCall(f, earlier.Apply, client.NewApplyRequest(migrated))
	f.requireOutcome(applyWithHeader("2"), "failed_precondition", "would be erased")
	f.requireOutcome(applyWithHeader("latest"), "invalid_argument", holdfastv1.SchemaVersionHeader)
	for name, clearLabels := range map[string]func(){
		"header": func() { f.requireNoError(applyWithHeader("3")) },
		"option": func() {
			mustCall(f, f.dialWithoutSchemaVersion(controller, client.WithSchemaVersion()).Apply, client.NewApplyRequest(plain))
		},
		"gRPC": func() {
			mustCall(f, f.dialWithoutSchemaVersion(controller, connect.WithGRPC()).Apply, client.NewApplyRequest(plain))
		},
		"later field in the request": func() { mustCall(f, earlier.Apply, client.NewApplyRequest(plain, migrating)) },
		"JSON": func() {
			status, body := f.postJSON(f.dial(controller).httpClient, controller, "/holdfast.v1.IntentService/Apply", `{"operations": [{"put": {"hypervisor": {"id": "hv-0", "tunnel_ip": "192.0.2.1"}}}]}`)
			require.Equal(t, http.StatusOK, status, body)
		},
	} {
		f.apply(labeled)
		clearLabels()
		require.Empty(t, mustCall(f, earlier.Get, &holdfastv1.GetRequest{Kind: "hypervisor", Id: "hv-0"}).Resource.GetLabels(), name)
	}
	for range 50 { // The client changes to a stream.
		f.apply(labeled)
		_, err := f.client.Apply(f.ctx, client.NewApplyRequest(plain))
		f.requireNoError(err)
	}
}
