package ovstest

import (
	"os"
	"testing"
)

// GuestVariable is set in the environment of a guest of qemutest, whose kernel has the Open vSwitch datapath.
const GuestVariable = "HOLDFAST_TEST_GUEST"

// UserspaceVariable is set in the environment of a guest that a test uses only for its slow clock.
const UserspaceVariable = "HOLDFAST_TEST_USERSPACE"

// The values of a bridge's datapath_type.
const (
	DummyDatapath     = "dummy"
	UserspaceDatapath = "netdev"
	KernelDatapath    = "system"
)

// GetDatapathType returns the datapath_type for the host's bridges. A host with
// a namespace uses the kernel datapath exactly if it runs in a guest of qemutest without UserspaceVariable.
func (h *Host) GetDatapathType() string {
	switch {
	case h.Namespace == nil:
		return DummyDatapath
	case os.Getenv(GuestVariable) != "" && os.Getenv(UserspaceVariable) == "":
		return KernelDatapath
	default:
		return UserspaceDatapath
	}
}

// AttachUnderlay makes device the host's path to other hypervisors, with the address prefix, such as 172.31.0.1/24.
func (h *Host) AttachUnderlay(t testing.TB, device, prefix string) {
	t.Helper()
	if h.GetDatapathType() == UserspaceDatapath {
		// The userspace datapath routes tunnel packets only through an address on one of its bridges.
		h.MustRun(t, "ovs-vsctl add-br br-phy -- set Bridge br-phy datapath_type=netdev -- add-port br-phy %s", device)
		h.Namespace.MustRun(t, "ip link set %s arp off up", device)
		device = "br-phy"
	}
	h.Namespace.MustRun(t, "ip address add %s dev %s", prefix, device)
	h.Namespace.MustRun(t, "ip link set %s up", device)
}

// GetSwitchPID returns the process ID of ovs-vswitchd.
func (h *Host) GetSwitchPID() int { return h.vswitchd.Process.Pid }
