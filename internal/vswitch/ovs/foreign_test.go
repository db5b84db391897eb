package ovs_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// newFixtureWithBridge has an empty bridge that the agent did not create.
func newFixtureWithBridge(t *testing.T) *fixture {
	f := newClosedFixture(t)
	f.config.StateDirectory = t.TempDir()
	f.host.MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int datapath_type=dummy fail_mode=secure")
	return f
}

func TestForeignBridgeNeedsAdoptionAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, command := range []string{
		"ovs-ofctl add-flow br-int actions=NORMAL",
		"ovs-ofctl -O OpenFlow14 add-meter br-int meter=1,kbps,band=type=drop,rate=1000000",
		"ovs-vsctl add-port br-int peer -- set Interface peer type=geneve options:remote_ip=192.0.2.1",
		"ovs-vsctl set-controller br-int unix:absent",
		"ovs-vsctl br-set-external-id br-int ct-zone-port 1",
	} {
		t.Run(command, func(t *testing.T) {
			f := newFixtureWithBridge(t)
			f.host.MustRun(t, "%s", command)
			f.reopenSwitch()
			f.host.KillSwitch()
			require.NoError(t, f.host.StartSwitch())
			f.config.RuntimeDirectory = t.TempDir()
			f.reopenSwitch()

			_, err := f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.Fenced)
			require.ErrorIs(t, err, vswitch.ErrForeign)
			require.ErrorIs(t, f.Apply(&vswitch.Batch{Fence: newFence(1, 1), Puts: newNeighbors(3)}), vswitch.ErrForeign)
			require.NotEmpty(t, f.GetForeignOrigin())
			f.requireTable(nil)

			_, err = f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.Adopt)
			require.NoError(t, err)
			f.config.RuntimeDirectory = t.TempDir()
			f.reopenSwitch()
			require.Zero(t, f.synchronizeTable(newFence(2, 2), newNeighbors(3)))
		})
	}
}

func TestNewBridgeOfTheSameNameIsNotForeign(t *testing.T) {
	t.Parallel()
	f := newFixtureWithBridge(t)
	f.host.MustRun(t, "ovs-ofctl add-flow br-int actions=NORMAL")
	f.reopenSwitch()
	require.NoError(t, f.Close())
	f.Switch = nil
	f.host.MustRun(t, "ovs-vsctl del-br br-int")
	f.reopenSwitch()
	f.synchronizeTable(newFence(1, 1), newNeighbors(3))
}

func TestPreviewListsMetersFragmentModeAndPatchPorts(t *testing.T) {
	t.Parallel()
	f := newFixtureWithBridge(t)
	f.config.BridgeMappings = map[string]string{"physical": "br-ex"}
	f.host.MustRun(t, "ovs-vsctl add-br br-ex -- set Bridge br-ex datapath_type=dummy")
	f.host.MustRun(t, "ovs-ofctl set-frags br-int drop")
	for _, number := range []int{7, 1, 70000} {
		f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 add-meter br-int meter=%d,kbps,band=type=drop,rate=1000000", number)
	}
	f.reopenSwitch()
	require.Subset(t, f.Inspect(newRequirements(1)).SetupChanges, []string{
		"overwrite the meters [1 7], each when a port needs its number",
		"set the fragment mode to normal",
		"add patch port holdfast-br-ex-to-br-int",
	})
}

func TestForeignFlowWhoseMatchOpenFlowCannotExpressIsDeleted(t *testing.T) {
	t.Parallel()
	f, flows := newFixture(t), newNeighbors(100)
	f.synchronizeTable(newFence(1, 1), flows)
	ownCookie, _, _ := strings.Cut(strings.TrimSpace(f.host.MustRun(t, "ovs-ofctl --no-stats dump-flows br-int")), ",")
	for _, cookie := range []string{"cookie=0", "cookie=0x77", ownCookie} {
		for _, match := range []string{"vlan_tci=0", "dl_vlan=0xffff", "vlan_tci=0x3000/0x3000"} {
			foreign := fmt.Sprintf("%s,table=%d,priority=1000,%s,actions=NORMAL", cookie, flow.TableNeighbors, match)
			f.host.MustRun(t, "ovs-ofctl add-flow br-int %s", foreign)
			require.Equal(t, vswitch.Difference{Deletes: 1}, f.synchronizeTable(newFence(1, 1), flows), foreign)
			f.requireTable(flows)
			require.EqualValues(t, len(flows), f.GetState().FlowCount)
		}
	}
}

func TestForeignBridgeWithOnlyAMeterKeepsItsProtocols(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"OpenFlow13", "OpenFlow15"} {
		t.Run(protocol, func(t *testing.T) {
			f := newFixtureWithBridge(t)
			f.host.MustRun(t, "ovs-vsctl set Bridge br-int protocols=%s", protocol)
			f.host.MustRun(t, "ovs-ofctl -O %s add-meter br-int meter=1,kbps,band=type=drop,rate=1000000", protocol)
			f.reopenSwitch()
			_, err := f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.Fenced)
			require.ErrorIs(t, err, vswitch.ErrForeign)
			require.NotContains(t, f.host.MustRun(t, "ovs-vsctl get Bridge br-int protocols"), "OpenFlow14", "the protocols have changed")

			_, err = f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.Adopt)
			require.NoError(t, err)
			f.requireTable(newNeighbors(3))
		})
	}
}

func TestEmptyBridgeWithoutOpenFlow14NeedsNoAdoption(t *testing.T) {
	t.Parallel()
	for _, protocols := range []string{"OpenFlow10", "OpenFlow10,OpenFlow13", "OpenFlow13,OpenFlow15"} {
		t.Run(protocols, func(t *testing.T) {
			f := newFixtureWithBridge(t)
			f.host.MustRun(t, "ovs-vsctl set Bridge br-int protocols=%s", protocols)
			f.reopenSwitch()
			f.synchronizeTable(newFence(1, 1), newNeighbors(3))
			f.requireTable(newNeighbors(3))
		})
	}
}
