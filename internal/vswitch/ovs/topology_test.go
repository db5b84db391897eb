package ovs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// addPatchedBridge adds a bridge with the interface NAME-end, and the patch port to-NAME that leads to it from parent.
func (f *fixture) addPatchedBridge(parent, name, endType string) {
	f.host.MustRun(f.t, `ovs-vsctl add-br %[2]s -- set Bridge %[2]s datapath_type=dummy -- add-port %[2]s %[2]s-end -- set Interface %[2]s-end %[3]s
		-- add-port %[2]s from-%[2]s -- set Interface from-%[2]s type=patch options:peer=to-%[2]s
		-- add-port %[1]s to-%[2]s -- set Interface to-%[2]s type=patch options:peer=from-%[2]s`, parent, name, endType)
}

func TestInterfacesBehindPatchPortsAreUnknownWithoutAPort(t *testing.T) {
	t.Parallel()
	f := newClosedFixture(t)
	f.config.BridgeMappings = map[string]string{"physical": "mapped"}
	f.host.MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int datapath_type=dummy")
	for _, name := range []string{"known", "unknown", "mapped"} {
		f.addPatchedBridge("br-int", name, "type=dummy")
	}
	f.addPatchedBridge("br-int", "tunnels", "type=vxlan options:remote_ip=192.0.2.1")
	f.addPatchedBridge("br-int", "transit", "type=vxlan options:remote_ip=192.0.2.2")
	f.addPatchedBridge("transit", "distant", "type=dummy")
	f.host.MustRun(t, "ovs-vsctl set Interface to-known external_ids:iface-id=port-1 -- set Interface to-unknown external_ids:iface-id=other")
	f.reopenSwitch()
	require.Equal(t, []string{"to-transit (no iface-id; leads to bridge transit, which is not in --bridge-mappings)", `to-unknown (iface-id "other")`},
		f.Inspect(newRequirements(1)).UnknownInterfaces)
}

func TestPatchPortWithoutALiveGuestLosesToAnotherInterface(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1))
	f.addInterface(1, "port-1", "up")
	f.addPatchedBridge("br-int", "guest", "type=dummy")
	f.host.MustRun(t, "ovs-vsctl set Interface to-guest ofport_request=9 external_ids:iface-id=port-1")
	waitForBinding := func(expected uint32) {
		ovstest.WaitUntil(t, "the port has the expected binding", func() bool { return f.GetBindings()[entry.HashPortName("port-1")] == expected })
	}
	waitForBinding(9)
	f.host.MustRun(t, "ovs-appctl netdev-dummy/set-admin-state guest-end down")
	waitForBinding(1)
}

// ovs-vswitchd reads the key only from its start, and in any letter case.
func TestFlowRestoreWaitCountsOnlyWhileItHasAnEffect(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, vswitch.Requirements{})
	f.host.MustRun(t, "ovs-vsctl set Open_vSwitch . other_config:flow-restore-wait=true")
	f.addInterface(1, "port-1", "up")
	ovstest.WaitUntil(t, "the agent has the database's change", func() bool { return len(f.GetBindings()) == 1 })
	require.Empty(t, f.Inspect(vswitch.Requirements{}).Problems)

	f.host.KillSwitch()
	f.host.MustRun(t, "ovs-vsctl --no-wait set Open_vSwitch . other_config:flow-restore-wait=True")
	require.NoError(t, f.host.StartSwitch())
	f.waitForProblem(vswitch.ScopeSwitch, "runs no upcall thread, so it sets up no new connection; it has started with other_config:flow-restore-wait=True")
	f.host.MustRun(t, "ovs-vsctl remove Open_vSwitch . other_config flow-restore-wait")
	f.waitUntilHealthy()
}

func TestSettingsThatBlockNoTrafficStopNoPort(t *testing.T) {
	t.Parallel()
	requirements := newRequirements(1)
	requirements.Peers = []entry.Prefix{{IP: 0xc0000200, Length: 28}}
	f := newOwnedFixture(t, requirements)
	f.host.MustRun(t, `ovs-vsctl add-port br-int vif protected=true -- set Interface vif type=dummy external_ids:iface-id=port-1
		-- add-br br-tun -- set Bridge br-tun datapath_type=dummy -- add-port br-tun peer -- set Interface peer type=geneve options:remote_ip=192.0.2.99`)
	f.waitForProblem(vswitch.ScopeSetup, "Geneve port peer of bridge br-tun")
	f.waitUntilPortsAreUsable()
	require.Len(t, f.GetHealth().Problems, 1)
	f.host.MustRun(t, "ovs-vsctl set Interface peer options:remote_ip=192.0.2.9")
	f.waitForProblem(vswitch.ScopeTunnel, "Geneve port peer of bridge br-tun")
}
