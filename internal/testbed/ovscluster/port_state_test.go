package ovscluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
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

func TestTunnelIPWithOneUsableDeviceIsNoProblem(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	// The kernel lists the labeled address first, because its scope is narrower.
	s.hosts[0].Namespace.MustRun(t, "ip address add %s/32 dev br-phy label br-phy:1 scope link", getTunnelIP(0))
	source.waitForPing(t, destination)
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
}

func TestPluggedInterfaceCostsNoReadBack(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	source.waitForPing(t, destination)
	host := s.hosts[0]
	host.MustRun(t, "ovs-appctl vlog/set vconn:file:dbg")
	host.MustRun(t, "ovs-appctl vlog/disable-rate-limit vconn")
	// The two interfaces swap their ports, and swap back.
	const assign = "ovs-vsctl set Interface %s external_ids:iface-id=%s -- set Interface %s external_ids:iface-id=%s"
	host.MustRun(t, assign, source.device, destination.port.Id, destination.device, source.port.Id)
	ovstest.WaitUntil(t, "the traffic has stopped", func() bool { return !source.canPing(destination, "") })
	host.MustRun(t, assign, source.device, source.port.Id, destination.device, destination.port.Id)
	source.waitForPing(t, destination)
	host.MustRun(t, "ovs-vsctl del-port %s", destination.device)
	s.waitForCommand(t, exitCheckFailed, "", "wait %s --timeout 1s", destination.port.Id)
	host.MustRun(t, "ovs-vsctl add-port br-int %[1]s -- set Interface %[1]s external_ids:iface-id=%s", destination.device, destination.port.Id)
	s.waitForCommand(t, 0, "active", "wait %s", destination.port.Id)
	source.waitForPing(t, destination)

	log, err := os.ReadFile(filepath.Join(host.Directory, "ovs-vswitchd.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "OFPT_BUNDLE_ADD_MESSAGE")
	require.NotRegexp(t, `OFPST_FLOW reply.*\n cookie=0x4846`, string(log))
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	require.Zero(t, s.getSwitch(t, 0).IdenticalWrites)
}
