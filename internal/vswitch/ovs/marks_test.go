package ovs_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

// publicSessionMAC is in the mark of every interface under an agent of release 5.
const publicSessionMAC = "02:48:46:00:00:42"

func (f *fixture) getSessionMAC(name string) string {
	return strings.Trim(f.host.MustRun(f.t, "ovs-vsctl --if-exists get Interface %s bfd:bfd_remote_dst_mac", name), "\"\n")
}

// isHandledBeforeTable0 reports whether Open vSwitch passes a frame of OpenFlow port 4 to a protocol of its own.
func (f *fixture) isHandledBeforeTable0(frame string) bool {
	return strings.Contains(f.host.MustRun(f.t, "ovs-appctl ofproto/trace br-int in_port=4,%s", frame), "handled by the userspace slow path")
}

func formatBFDFrame(destinationMAC string) string {
	return "udp,nw_dst=169.254.1.1,nw_ttl=255,udp_dst=3784,dl_dst=" + destinationMAC
}

func TestNoFrameOfAGuestIsHandledBeforeTable0(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1, 2))
	f.addInterface(4, "port-1", "up")
	f.addInterface(5, "port-2", "up")
	for _, name := range []string{"vif4", "vif5"} {
		f.waitForOutput("ovs-vsctl get Interface "+name+" bfd_status", "state=down")
	}
	require.True(t, f.isHandledBeforeTable0(formatBFDFrame(f.getSessionMAC("vif4"))), "the trace must show the frames of the session")
	for name, frame := range map[string]string{
		"BFD to the MAC of release 5":              formatBFDFrame(publicSessionMAC),
		"BFD to the MAC of another interface":      formatBFDFrame(f.getSessionMAC("vif5")),
		"BFD to the default MAC":                   formatBFDFrame("00:23:20:00:00:01"),
		"BFD to the source of the session's frame": formatBFDFrame(strings.Trim(f.host.MustRun(t, "ovs-vsctl get Interface vif4 mac_in_use"), "\"\n")),
		"CFM":  "dl_type=0x8902,dl_dst=01:23:20:00:00:30",
		"LACP": "dl_type=0x8809,dl_dst=01:80:c2:00:00:02",
		"STP":  "dl_type=0x05ff,dl_dst=01:80:c2:00:00:00",
		"LLDP": "dl_type=0x88cc,dl_dst=01:80:c2:00:00:0e",
	} {
		require.False(t, f.isHandledBeforeTable0(frame), name)
	}
}

func TestPublicMarkIsReplacedAlsoWithoutAnInterfaceID(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1, 1))
	f.host.MustRun(t, "ovs-vsctl add-port br-int vif4 -- set Interface vif4 type=dummy ofport_request=4 bfd:enable=true bfd:min_tx=4000000 bfd:bfd_remote_dst_mac=%s", publicSessionMAC)
	ovstest.WaitUntil(t, "the session takes no frame for "+publicSessionMAC, func() bool { return !f.isHandledBeforeTable0(formatBFDFrame(publicSessionMAC)) })
	require.Contains(t, f.host.MustRun(t, "ovs-vsctl get Interface vif4 bfd_status"), "state=down")
}
