package ovscluster

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent/slicing"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// The target's switch gets the tenant's view in slices while the source already sends it the connections.
func TestConnectionsMigrateToASwitchThatGetsTheViewInSlices(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	operations := append(newTenant("red"), newGroup("red", "members", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "members"}, &holdfastv1.SecurityRule{Direction: "egress"})...)
	s.applyIntent(t, append(operations, newLargeNetwork("members")...)...)
	server, client := s.addMachine(t, 0, "large", "10.9.0.10", "members"), s.addMobileMachine(t, "large", "10.9.0.11", "members")
	connection := client.requireConnection(t, server, 80)

	client.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(client.port))
	require.Contains(t, s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=15"), "reg0=", "the wait has ended before the last slice")
	ovstest.WaitUntil(t, "the target has the connection", func() bool {
		return strings.Contains(s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "ESTABLISHED")
	})
	client.switchHypervisor(t)
	client.port.Hypervisor, client.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(client.port))
	require.NoError(t, exchangeData(connection, 1<<16, deliveryTimeout))

	s.applyIntent(t, intenttest.Delete(intent.KindPort, client.port.Id))
	ovstest.WaitUntil(t, "the view has left", func() bool {
		return !strings.Contains(s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=33"), "ct_nw_src=10.9.")
	})
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}

// The holder forwards until the new candidate has the whole routing domain.
func TestGatewayMovesToASwitchThatGetsTheViewInSlices(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	s.moveGateway(t, 0)
	routerIP := netip.MustParseAddr("10.9.0.1")
	s.router.Interfaces = append(s.router.Interfaces, &holdfastv1.RouterInterface{Network: "large", Ip: routerIP.String(), Mac: getMAC(routerIP)})
	s.applyIntent(t, append(newLargeNetwork("red-open"), intenttest.Put(s.router))...)
	guest := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	opener, acceptor := guest.openPair(t, s.remote, 5000)

	s.moveGateway(t, 1, 0)
	require.Zero(t, s.countHeld(t, 0))
	require.True(t, canSend(acceptor, opener, deliveryTimeout))
	s.requireSource(t, guest, gatewayIP)
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}

// newLargeNetwork returns the network "large" of the tenant red, with enough ports in group for three slices.
func newLargeNetwork(group string) []*holdfastv1.Operation {
	operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Network{Id: "large", Tenant: "red", Cidrs: []string{"10.9.0.0/16"}})}
	for index, ip := 0, netip.MustParseAddr("10.9.1.0"); index < 3*slicing.DefaultSliceSize; index, ip = index+1, ip.Next() {
		operations = append(operations, intenttest.Put(newPort("large", ip, "", group)))
	}
	return operations
}
