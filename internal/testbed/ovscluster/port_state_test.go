package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
)

func TestPortsAreDownWithoutTheDatabase(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	s.waitForCommand(t, 0, "active", "wait %s", destination.port.Id)
	s.hosts[0].KillDatabase()
	s.waitForCommand(t, exitCheckFailed, "not connected to ovsdb-server, without which ovs-vswitchd forwards nothing", "wait %s --timeout 1s", destination.port.Id)
	require.NoError(t, s.hosts[0].StartDatabase())
	s.waitForCommand(t, 0, "active", "wait %s", destination.port.Id)
	source.waitForPing(t, destination)
}

func TestTunnelIPWithALabelIsReported(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	source.waitForPing(t, destination)
	s.hosts[0].Namespace.MustRun(t, "ip address add 172.31.0.9/24 dev br-phy label br-phy:1")
	_, err := s.Commit(s.ctx, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "172.31.0.9"}))
	require.NoError(t, err)
	ovstest.WaitUntil(t, "the traffic has stopped", func() bool { return !source.canPing(destination, "") })
	const problem = "tunnel_ip 172.31.0.9 has the label br-phy:1"
	s.waitForCommand(t, exitCheckFailed, problem, "verify")
	s.waitForCommand(t, exitCheckFailed, problem, "trace %s %s", source.port.Id, destination.port.Id)
	require.False(t, source.canPing(destination, ""))

	s.hosts[0].Namespace.MustRun(t, "ip address del 172.31.0.9/24 dev br-phy")
	s.hosts[0].Namespace.MustRun(t, "ip address add 172.31.0.9/24 dev br-phy")
	source.waitForPing(t, destination)
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}
