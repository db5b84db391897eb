package ovs_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// removeUpcallSockets leaves the kernel datapath of the calling thread's namespace as the defect of ovs-vswitchd does.
func removeUpcallSockets() error {
	const commandSet, version, attributeFeatures, attributePIDs = 4, 2, 5, 8
	const unalignedPerCPU = 1 | 8 // OVS_DP_F_UNALIGNED and OVS_DP_F_DISPATCH_UPCALL_PER_CPU.
	family, err := netlink.GenlFamilyGet("ovs_datapath")
	if err != nil {
		return err
	}
	device, err := net.InterfaceByName("ovs-system")
	if err != nil {
		return err
	}
	request := nl.NewNetlinkRequest(int(family.ID), unix.NLM_F_ACK)
	request.AddRawData(append([]byte{commandSet, version, 0, 0}, nl.Uint32Attr(uint32(device.Index))...))
	request.AddRawData(nl.NewRtAttr(attributeFeatures, nl.Uint32Attr(unalignedPerCPU)).Serialize())
	request.AddRawData(nl.NewRtAttr(attributePIDs, nl.Uint32Attr(0)).Serialize())
	_, err = request.Execute(unix.NETLINK_GENERIC, 0)
	return err
}

func TestDatapathThatLosesEveryUpcallIsReported(t *testing.T) {
	t.Parallel()
	qemutest.Run(t, func(t *testing.T) {
		namespace := ovstest.NewNamespace(t)
		f := newClosedFixtureInNamespace(t, namespace)
		f.reopenSwitch()
		f.synchronizeTable(newFence(1, 1), newNeighbors(3))
		require.NoError(t, namespace.Enter(removeUpcallSockets))
		require.Empty(t, f.Inspect(vswitch.Requirements{}).Problems)

		namespace.MustRun(t, "ip link add vif up type veth peer name guest")
		f.host.MustRun(t, "ovs-vsctl add-port br-int vif")
		namespace.MustRun(t, "ip address add 10.0.0.1/24 dev guest")
		namespace.MustRun(t, "ip link set guest up")
		_, _ = namespace.Run("ping -c 1 -W 1 10.0.0.2") // Only its ARP request matters.
		f.waitForProblem(vswitch.ScopeSwitch, "loses every upcall")

		f.host.KillSwitch()
		require.NoError(t, f.host.StartSwitch())
		f.waitUntilHealthy()
	})
}
