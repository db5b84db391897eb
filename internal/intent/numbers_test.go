package intent_test

import (
	"fmt"
	"slices"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/stretchr/testify/require"
)

func findPort(state *intent.State, id string) *intent.Port {
	return state.Snapshot().FindResource(intent.KindPort, id).(*intent.Port)
}

func formatIP(number int) string  { return entry.IP(10<<24 + number).String() }
func formatMAC(number int) string { return entry.MAC(2<<40 + number).String() }

func applyInBatches(t testing.TB, state *intent.State, operations []*holdfastv1.Operation) {
	t.Helper()
	for batch := range slices.Chunk(operations, 10000) {
		require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(batch...)).Result.Error)
	}
}

func TestNumbersAreStableAndNotReusedSoon(t *testing.T) {
	state := newBaseState(t)
	before := findPort(state, "a")
	applyValid(t, state, newPort+"hypervisor: hv-0}\n"+baseIntent[1:])
	after := findPort(state, "a")
	before.Version = after.Version
	require.Equal(t, before, after)
	require.EqualValues(t, 2, findPort(state, "c").Slot)

	applyValid(t, state, "delete: {kind: port, id: c}\ndelete: {kind: network, id: foreign}\ndelete: {kind: security_group, id: foreign}")
	require.Empty(t, state.Snapshot().GetTenantName(2))
	applyValid(t, state, newPort+"hypervisor: hv-0}\nnetwork: {id: foreign, tenant: other}")
	require.EqualValues(t, 3, findPort(state, "c").Slot)
	network := state.Snapshot().FindResource(intent.KindNetwork, "foreign").GetMetadata()
	require.Equal(t, &intent.Metadata{ID: "foreign", Version: 4, Number: 5, Tenant: 3}, network)
}

func TestReverseLookups(t *testing.T) {
	state := newBaseState(t)
	port, snapshot := findPort(state, "a"), state.Snapshot()
	require.Equal(t, "web", snapshot.GetID(intent.KindNetwork, port.Network))
	require.Equal(t, "default", snapshot.GetID(intent.KindSecurityGroup, port.Groups[0].Number))
	require.Equal(t, "acme", snapshot.GetTenantName(port.Tenant))
	require.Equal(t, "a", snapshot.GetPortIDBySlot(port.Hypervisor, port.Slot))
	require.Equal(t, "hv-0", snapshot.GetHypervisorIDByTunnelIP(port.TunnelIP))
	require.Equal(t, "r", snapshot.GetRouterIDByNetwork(port.Network))
	kind, id := snapshot.GetIPOwner(port.Network, port.IPs[0])
	require.Equal(t, "port/a", kind.String()+"/"+id)
	_, id = snapshot.GetIPOwner(port.Network, 1)
	require.Empty(t, id)
	require.Empty(t, snapshot.GetID(intent.KindNetwork, 0)+snapshot.GetID(intent.KindNetwork, 99)+snapshot.GetID(intent.KindPort, 1))
}

func TestSlotsWrapAroundAndAreLimited(t *testing.T) {
	t.Parallel()
	state := intent.NewState()
	applyValid(t, state, "hypervisor: {id: hv, tunnel_ip: 192.0.2.1}\nnetwork: {id: net, tenant: t, cidrs: [10.0.0.0/8]}\nsecurity_group: {id: g, tenant: t}")
	putPort := func(number int) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.Port{
			Id: fmt.Sprint(number), Network: "net", Mac: formatMAC(number), Ips: []string{formatIP(number)},
			Hypervisor: "hv", SecurityGroups: []string{"g"},
		})
	}
	var operations []*holdfastv1.Operation
	for number := 1; number <= intent.MaxPortsPerHypervisor; number++ {
		operations = append(operations, putPort(number))
	}
	applyInBatches(t, state, operations)

	// The slot of port 5 is not free, although the transaction replaces that port.
	err := intenttest.Apply(state, intenttest.NewRequest(putPort(60001), putPort(5))).Result.Error
	require.EqualError(t, err, `operations[0]: port "60001": hypervisor "hv": exceeds the limit of 60000 ports per hypervisor`)
	require.Equal(t, intent.Code_RESOURCE_EXHAUSTED, err.Code)
	applyInBatches(t, state, []*holdfastv1.Operation{putPort(60001), putPort(5), intenttest.Delete(intent.KindPort, "777")})
	require.EqualValues(t, 777, findPort(state, "60001").Slot)
	require.EqualValues(t, 5, findPort(state, "5").Slot)

	// Changes that alter no entry of the ports do not visit them.
	outcome := applyValid(t, state, "network: {id: net, tenant: t, cidrs: [10.0.0.0/16, 10.9.0.0/16]}\nsecurity_group: {id: g, tenant: t}")
	require.Len(t, outcome.Changes, 2)
}

func TestGroupsPerTenantAreLimited(t *testing.T) {
	t.Parallel()
	state := intent.NewState()
	var operations []*holdfastv1.Operation
	for number := range intent.MaxGroupsPerTenant {
		operations = append(operations, intenttest.Put(&holdfastv1.SecurityGroup{Id: fmt.Sprint(number), Tenant: "t"}))
	}
	applyInBatches(t, state, operations)
	err := intenttest.Apply(state, parseRequest(t, "security_group: {id: x, tenant: t}")).Result.Error
	require.ErrorContains(t, err, "exceeds the limit of 60000 security groups per tenant")
	applyValid(t, state, "security_group: {id: x, tenant: t}\nsecurity_group: {id: '7', tenant: other}")
}

func TestRouterOfMaximumSizeSurvivesACheckpoint(t *testing.T) {
	t.Parallel()
	const cidrsPerNetwork = intent.MaxCIDRsPerRouter / intent.MaxInterfacesPerRouter
	router := &holdfastv1.Router{Id: "r", Tenant: "t"}
	operations := []*holdfastv1.Operation{intenttest.Put(router)}
	for i := range intent.MaxInterfacesPerRouter {
		network := &holdfastv1.Network{Id: fmt.Sprint(i), Tenant: "t"}
		for j := range cidrsPerNetwork {
			address := formatIP((i*cidrsPerNetwork + j) << 8)
			network.Cidrs = append(network.Cidrs, address+"/24")
			router.Routes = append(router.Routes, &holdfastv1.Route{Destination: address + "/32", NextHop: formatIP((i*cidrsPerNetwork+j)<<8 + 2)})
		}
		operations = append(operations, intenttest.Put(network))
		router.Interfaces = append(router.Interfaces,
			&holdfastv1.RouterInterface{Network: network.Id, Ip: formatIP(i*cidrsPerNetwork<<8 + 1), Mac: formatMAC(1)})
	}
	state := intent.NewState()
	applyInBatches(t, state, operations)
	actual, _ := restoreCopy(t, state).Snapshot().Get(intent.KindRouter, "r")
	require.True(t, router.EqualVT(actual.GetRouter()))

	extended := operations[1].GetPut().GetNetwork()
	extended.Cidrs = append(extended.Cidrs, "192.168.0.0/24")
	err := intenttest.Apply(state, intenttest.NewRequest(operations[1])).Result.Error
	require.ErrorContains(t, err, "exceeds the limit of 16384 cidrs per router")
}
