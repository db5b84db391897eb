package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestFloatingIPOnAVirtualIPFailsWaitsAndVerificationBeforeTheRaise(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion4})
	f.startFleet(2)
	request := &holdfastv1.WaitForVersionRequest{Resources: []*holdfastv1.ResourceReference{{Kind: "floating_ip", Id: "front"}}}
	request.Version = f.apply(
		intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "operator", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "internet"}}),
		intenttest.Put(&holdfastv1.Port{Id: "reservation", Network: "shared", Mac: "02:00:00:00:ff:ff", Ips: []string{"10.0.0.200"}}),
		intenttest.Put(&holdfastv1.FloatingIP{Id: "front", Network: "public", Ip: "198.51.100.10", Port: "reservation"}))
	require.True(t, mustCall(f, f.client.Intent().WaitForVersion, request).Reached, "the port may belong to a stopped machine")

	holder := putPort(1)
	holder.GetPut().GetPort().AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "10.0.0.200/32"}}
	request.Version = f.apply(holder)
	expected := []*holdfastv1.SwitchProblem{{
		Hypervisor: "hv-1", Scope: "port", Port: "port-1", Message: "floating IP front carries no traffic, because it needs feature version 5 to follow the virtual IP of port reservation",
	}}
	waited, verified := mustCall(f, f.client.Intent().WaitForVersion, request), mustCall(f, f.client.Switches().Verify, &holdfastv1.VerifyRequest{})
	require.False(t, waited.Reached)
	require.EqualExportedValues(t, expected, waited.Problems)
	require.Len(t, verified.Differences, 1)
	require.EqualExportedValues(t, expected, verified.Differences[0].Problems)
}
