package differential

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

const (
	hostCount = 3
	// interfaceCount is the number of VM interfaces on a hypervisor. One more, with this index, is the sentinel's.
	interfaceCount = 8
	// uplinkIndex is that of the interface to the physical network, on which the test is the gateway.
	uplinkIndex = interfaceCount + 1
)

func getTunnelIP(hostIndex int) string { return fmt.Sprint("172.31.0.", hostIndex+1) }

// fabric is the hypervisors' switches and their underlay. The test holds the VM's end of each TAP device.
type fabric struct {
	t      *testing.T
	hosts  [hostCount]*ovstest.Host
	taps   map[vif]int
	buffer [1 << 16]byte
	// threads caches listForwardingThreads.
	threads []string
}

func newFabric(t *testing.T) *fabric {
	f := &fabric{t: t, taps: map[vif]int{}}
	underlay := ovstest.NewNamespace(t)
	underlay.MustRun(t, "ip link add underlay up type bridge")
	for hostIndex := range f.hosts {
		namespace := ovstest.NewNamespace(t)
		// The host's own IPv6 multicast would appear on the TAP devices.
		require.NoError(t, namespace.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0) }))
		underlay.MustRun(t, "ip link add host%d up master underlay type veth peer name underlay netns %s", hostIndex, namespace.GetPath())
		host := ovstest.NewHost(t, namespace)
		host.AttachUnderlay(t, "underlay", getTunnelIP(hostIndex)+"/24")
		f.hosts[hostIndex] = host
		command := "ovs-vsctl add-br br-int -- set Bridge br-int fail_mode=secure datapath_type=" + host.GetDatapathType()
		// An emulated CPU is too slow for more rounds of revalidation than the default. Unless that
		// is set, the agent raises it to 4 s after a slow round, and each change here waits for four rounds.
		roundInterval := "500"
		if f.isUserspace() {
			roundInterval = "100"
		}
		command += " -- set Open_vSwitch . other_config:max-revalidator=" + roundInterval
		for index := range interfaceCount + 1 {
			v := vif{hostIndex, index}
			require.NoError(t, namespace.Enter(func() error { return f.openTAP(v) }))
			command += " -- add-port br-int " + v.getDevice()
		}
		uplink := vif{hostIndex, uplinkIndex}
		require.NoError(t, namespace.Enter(func() error { return f.openTAP(uplink) }))
		host.MustRun(t, "%s -- add-br br-ex -- set Bridge br-ex datapath_type=%s -- add-port br-ex %s", command, host.GetDatapathType(), uplink.getDevice())
	}
	if f.isUserspace() {
		f.resolveTunnelNeighbors()
	}
	return f
}

func (f *fabric) isUserspace() bool { return f.hosts[0].GetDatapathType() == ovstest.UserspaceDatapath }

func (f *fabric) openTAP(v vif) error {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	f.t.Cleanup(func() { _ = unix.Close(descriptor) })
	f.taps[v] = descriptor
	request, err := unix.NewIfreq(v.getDevice())
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// resolveTunnelNeighbors prevents the loss of the packets that the userspace datapath sends while it resolves an underlay MAC.
func (f *fabric) resolveTunnelNeighbors() {
	for hostIndex, host := range f.hosts {
		var device *net.Interface
		require.NoError(f.t, host.Namespace.Enter(func() (err error) {
			device, err = net.InterfaceByName("br-phy")
			return err
		}))
		for _, other := range f.hosts {
			other.MustRun(f.t, "ovs-appctl tnl/neigh/set br-phy %s %s", getTunnelIP(hostIndex), device.HardwareAddr)
		}
	}
}

// forEachHost calls function for all hosts in parallel.
func forEachHost(function func(hostIndex int) error) error {
	var group errgroup.Group
	for hostIndex := range hostCount {
		group.Go(func() error { return function(hostIndex) })
	}
	return group.Wait()
}

// setBindings sets the iface-id of interfaces of one host in one transaction. "" removes it.
func (f *fabric) setBindings(hostIndex int, portIDs map[vif]string) error {
	var arguments []string
	for v, portID := range portIDs {
		if portID == "" {
			arguments = append(arguments, "--", "remove", "Interface", v.getDevice(), "external_ids", "iface-id")
		} else {
			arguments = append(arguments, "--", "set", "Interface", v.getDevice(), "external_ids:iface-id="+portID)
		}
	}
	_, err := f.hosts[hostIndex].Run("ovs-vsctl", arguments...)
	return err
}

// waitForRevalidation returns when no datapath caches a flow of an earlier table.
func (f *fabric) waitForRevalidation() error {
	return forEachHost(func(hostIndex int) error {
		for range 2 { // The first round may have started before the change.
			if _, err := f.hosts[hostIndex].Run("ovs-appctl", "revalidator/wait"); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *fabric) sendPacket(v vif, p packet) error {
	for _, frame := range p.encodeFrames() {
		if _, err := unix.Write(f.taps[v], frame); err != nil {
			return fmt.Errorf("write to %s: %w", v, err)
		}
	}
	return nil
}

// isMarkFrame reports whether frame is the BFD packet that the switch sends when the agent marks an interface. No generated packet has its addresses.
func isMarkFrame(frame []byte) bool {
	const length, destinationMAC, addresses, port = 66, "\x00\x23\x20\x00\x00\x01", "\xa9\xfe\x01\x01\xa9\xfe\x01\x00", "\x0e\xc8"
	return len(frame) == length && string(frame[:6]) == destinationMAC && string(frame[26:34]) == addresses && string(frame[36:38]) == port
}

// receiveFrames returns the frames that are queued at the VM interfaces, the sentinels' excepted.
func (f *fabric) receiveFrames() (deliveries []delivery) {
	for v, descriptor := range f.taps {
		for v.index != interfaceCount {
			size, err := unix.Read(descriptor, f.buffer[:])
			if err == unix.EAGAIN {
				break
			}
			require.NoError(f.t, err)
			if v.index != uplinkIndex && isMarkFrame(f.buffer[:size]) {
				continue
			}
			if v.index != uplinkIndex || !f.resolveUplinkGateway(v, f.buffer[:size]) {
				deliveries = append(deliveries, delivery{v, string(f.buffer[:size])})
			}
		}
	}
	return deliveries
}
