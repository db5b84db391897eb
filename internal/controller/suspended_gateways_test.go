package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func putGatewayBesideADNSServer(ip string, version uint64) []*holdfastv1.Operation {
	router := intenttest.Put(&holdfastv1.Router{Id: "other", Tenant: "other", Gateway: &holdfastv1.Gateway{Network: "public", Ips: []string{ip}, Hypervisors: []string{"hv-1"}}})
	router.GetPut().Version = version
	return []*holdfastv1.Operation{router, intenttest.Put(&holdfastv1.Network{
		Id: "public", Tenant: "operator", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "internet"},
		Dhcp: &holdfastv1.DHCP{DnsServers: []string{"198.51.100.53"}},
	})}
}

func TestSuspendedGatewayFailsWaitsAndVerification(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.startFleet(2)
	request := &holdfastv1.WaitForVersionRequest{Resources: []*holdfastv1.ResourceReference{{Kind: "router", Id: "other"}}}
	request.Version = f.apply(putGatewayBesideADNSServer("198.51.100.53", holdfastv1.ImportedConflictVersion)...)
	waited, verified := mustCall(f, f.client.Intent().WaitForVersion, request), mustCall(f, f.client.Switches().Verify, &holdfastv1.VerifyRequest{})
	require.False(t, waited.Reached)
	require.Contains(t, waited.Problems[0].Message, "the gateway of router other carries no traffic")
	require.Len(t, verified.Differences, 1)
	require.EqualExportedValues(t, waited.Problems, verified.Differences[0].Problems)

	request.Version = f.apply(putGatewayBesideADNSServer("198.51.100.54", 0)...)
	require.True(t, mustCall(f, f.client.Intent().WaitForVersion, request).Reached)
	require.Empty(t, mustCall(f, f.client.Switches().Verify, &holdfastv1.VerifyRequest{}).Differences)
}

func TestGatewayWithTheAddressOfADNSServerIsRefusedBeforeTheRaise(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion5})
	f.apply(putHypervisor(1))
	_, err := f.client.Apply(f.ctx, client.NewApplyRequest(putGatewayBesideADNSServer("198.51.100.53", 0)...))
	f.requireOutcome(err, "failed_precondition", "belongs to another tenant")
}
