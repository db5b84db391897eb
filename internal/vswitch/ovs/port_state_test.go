package ovs_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func (f *fixture) addInterface(number int, portID, state string) {
	f.host.MustRun(f.t, "ovs-vsctl add-port br-int vif%[1]d -- set Interface vif%[1]d type=dummy ofport_request=%[1]d external_ids:iface-id=%[2]s", number, portID)
	f.host.MustRun(f.t, "ovs-appctl netdev-dummy/set-admin-state vif%d %s", number, state)
	f.host.MustRun(f.t, "ovs-vsctl wait-until Interface vif%d link_state=%s", number, state)
}

func (f *fixture) waitUntilPortsAreUsable() {
	f.t.Helper()
	ovstest.WaitUntil(f.t, "no slot is unusable", func() bool { return len(f.GetHealth().UnusableSlots) == 0 })
}

func TestPortIsUnusableUntilItsInterfaceHasFlows(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1))
	f.SetInstalledBindings(f.GetBindings())
	f.addInterface(4, "port-1", "up")
	ovstest.WaitUntil(t, "the interface is bound", func() bool { return len(f.GetBindings()) == 1 })
	require.Equal(t, []uint16{1}, f.Inspect(newRequirements(1)).UnusableSlots)
	f.SetInstalledBindings(f.GetBindings())
	f.waitUntilPortsAreUsable()

	f.host.KillSwitch()
	f.waitForProblem(vswitch.ScopeSwitch, "not connected")
	require.NoError(t, f.host.StartSwitch())
	f.waitUntilHealthy()
	require.Equal(t, []uint16{1}, f.GetHealth().UnusableSlots, "the table is empty")
}

func TestRestartOfTheDatabaseChangesNoBindingOrLinkState(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1, 1))
	f.addInterface(4, "port-1", "up")
	f.addInterface(5, "port-1", "down")
	f.addInterface(6, "port-2", "down")
	f.waitForProblem(vswitch.ScopePort, "interface vif6 is down")

	// While ovs-vswitchd is paused, it does not write the link states again.
	require.NoError(t, syscall.Kill(f.host.GetSwitchPID(), syscall.SIGSTOP))
	f.host.KillDatabase()
	require.NoError(t, f.host.StartDatabase())
	f.waitForProblem(vswitch.ScopeSetup, "ovs-vswitchd has not connected to ovsdb-server")
	require.Equal(t, []uint16{2}, f.Inspect(newRequirements(1, 1)).UnusableSlots)
	require.EqualValues(t, 4, f.GetBindings()[entry.HashPortName("port-1")])
	require.NoError(t, syscall.Kill(f.host.GetSwitchPID(), syscall.SIGCONT))
}

func TestPausedDatabaseIsReported(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1))
	f.addInterface(3, "port-1", "up")
	f.waitUntilPortsAreUsable()
	content, err := os.ReadFile(filepath.Join(f.host.Directory, "ovsdb-server.pid"))
	require.NoError(t, err)
	processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	f.waitForProblem(vswitch.ScopeSetup, "ovsdb-server does not answer")
	f.host.MustRun(t, "ovs-appctl netdev-dummy/set-admin-state vif3 down")
	require.Equal(t, []uint16{1}, f.Inspect(newRequirements(1)).UnusableSlots)
	require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	f.host.MustRun(t, "ovs-vsctl del-port vif3")
	f.addInterface(4, "port-1", "up")
	f.waitUntilPortsAreUsable()
	f.waitUntilHealthy()
}

// The kernel datapath forwards without the database, but neither daemon answers then.
func TestLinkThatGoesDownWithoutTheDatabaseIsNoticed(t *testing.T) {
	t.Parallel()
	qemutest.RunOnBothDatapaths(t, func(t *testing.T) {
		namespace := ovstest.NewNamespace(t)
		f := newClosedFixtureInNamespace(t, namespace)
		f.reopenSwitch()
		f.SetRequirements(newRequirements(1))
		f.synchronizeTable(newFence(1, 1), newNeighbors(3))
		namespace.MustRun(t, "ip link add vif up type veth peer name guest")
		namespace.MustRun(t, "ip link set guest up")
		f.host.MustRun(t, "ovs-vsctl add-port br-int vif -- set Interface vif external_ids:iface-id=port-1")
		f.waitUntilPortsAreUsable()
		f.host.KillDatabase()
		ovstest.WaitUntil(t, "the outage is reported", func() bool {
			return strings.Contains(fmt.Sprint(f.GetHealth().Problems), "not connected to ovsdb-server")
		})

		namespace.MustRun(t, "ip link set guest down")
		f.waitForProblem(vswitch.ScopePort, "interface vif is down")
		require.Equal(t, []uint16{1}, f.GetHealth().UnusableSlots)
		namespace.MustRun(t, "ip link set guest up")
		f.waitUntilPortsAreUsable()
		namespace.MustRun(t, "ip link delete vif")
		f.waitForProblem(vswitch.ScopePort, "interface vif is down")
	})
}

// The flows take a live port for one without the mark, and drop its packets.
func TestInterfaceWithAForcedBFDStateIsUnusable(t *testing.T) {
	knownbug.ExpectFailure(t, "the port counts as usable", func(t *testing.T) {
		f := newOwnedFixture(t, newRequirements(1))
		f.addInterface(3, "port-1", "up")
		f.waitUntilPortsAreUsable()
		f.host.MustRun(t, "ovs-vsctl --timeout=60 wait-until Interface vif3 bfd_status:forwarding=false")
		f.host.MustRun(t, "ovs-appctl bfd/set-forwarding vif3 true")
		f.host.MustRun(t, "ovs-vsctl --timeout=60 wait-until Interface vif3 bfd_status:forwarding=true")
		require.Equal(t, []uint16{1}, f.Inspect(newRequirements(1)).UnusableSlots, "the port counts as usable")
	})
}

// Without the Linux bridge, the veth equals one whose peer a program of the host uses directly.
func TestHybridPortThatLeavesItsLinuxBridgeIsUnusable(t *testing.T) {
	knownbug.ExpectFailure(t, "the port counts as usable", func(t *testing.T) {
		namespace := ovstest.NewNamespace(t)
		f := newClosedFixtureInNamespace(t, namespace)
		f.reopenSwitch()
		f.SetRequirements(newRequirements(1))
		f.synchronizeTable(newFence(1, 1), newNeighbors(3))
		namespace.MustRun(t, "ip link add qbr up type bridge")
		for device, peer := range map[string]string{"qvb": "qvo", "tap": "guest"} {
			namespace.MustRun(t, "ip link add %s up master qbr type veth peer name %s", device, peer)
			namespace.MustRun(t, "ip link set %s up", peer)
		}
		f.host.MustRun(t, "ovs-vsctl add-port br-int qvo -- set Interface qvo external_ids:iface-id=port-1")
		f.waitUntilPortsAreUsable()
		namespace.MustRun(t, "ip link set qvb nomaster")
		require.Equal(t, []uint16{1}, f.Inspect(newRequirements(1)).UnusableSlots, "the port counts as usable")
	})
}
