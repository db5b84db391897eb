package metadata

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

const (
	// DevicePrefix starts the name of each Link's device.
	DevicePrefix = "hfmeta-"
	proxyDevice  = "proxy"
	// deviceMTU keeps the device from lowering the MTU of the bridge's internal ports. The guest's MSS limits what the proxy sends.
	deviceMTU, proxyMTU = 9216, 1500
	// nextHopIP only stands for entry.MetadataServiceMAC, so that the proxy sends no ARP.
	nextHopIP = entry.MetadataProxyIP + 1
	// Only the packets of the listener and its connections have listenerMark, and so the route in listenerTable. The namespace
	// outlives a stopped agent for a moment. Its refusals then reach no guest, which retransmits its SYN to the next agent.
	listenerMark, listenerTable = 1, 1
)

// Link is a veth pair to a network namespace that has nothing but Listener. It ends with the process.
type Link struct {
	// Device is the end for the switch. Its name is new, because the userspace datapath does not reopen a device that is created again.
	Device    string
	Listener  *net.TCPListener
	namespace *netns.Namespace
}

// NewLink creates the Device in the calling thread's namespace. It needs CAP_SYS_ADMIN and CAP_NET_ADMIN.
func NewLink() (link *Link, err error) {
	link = &Link{Device: DevicePrefix + strings.ToLower(rand.Text()[:unix.IFNAMSIZ-1-len(DevicePrefix)])}
	if link.namespace, err = netns.New(); err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	err = netlink.LinkAdd(&netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: link.Device, MTU: deviceMTU, Flags: net.FlagUp, TxQLen: -1},
		PeerName:  proxyDevice, PeerHardwareAddr: entry.MetadataProxyMAC.AsSlice(), PeerNamespace: netlink.NsFd(link.namespace.GetDescriptor()),
	})
	if err == nil {
		err = link.namespace.Enter(link.configureProxyDevice)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("set up device %s: %w", link.Device, err), link.namespace.Close())
	}
	return link, nil
}

func (l *Link) configureProxyDevice() error {
	device, err := netlink.LinkByName(proxyDevice)
	if err != nil {
		return err
	}
	index, nextHop := device.Attrs().Index, net.IP(nextHopIP.Addr().AsSlice())
	rule, defaultPrefix := netlink.NewRule(), &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	rule.Mark, rule.Table = listenerMark, listenerTable
	if err := errors.Join(
		disableChecksumOffload(proxyDevice), netlink.LinkSetMTU(device, proxyMTU), netlink.LinkSetUp(device),
		netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: entry.MetadataProxyIP.Addr().AsSlice(), Mask: net.CIDRMask(30, 32)}}),
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, IP: nextHop, HardwareAddr: entry.MetadataServiceMAC.AsSlice()}),
		netlink.RuleAdd(rule), netlink.RouteAdd(&netlink.Route{LinkIndex: index, Gw: nextHop, Table: listenerTable}),
		// This route only satisfies rp_filter, because the switch answers no ARP on this device.
		netlink.RouteAdd(&netlink.Route{LinkIndex: index, Dst: defaultPrefix, Scope: netlink.SCOPE_LINK}),
	); err != nil {
		return err
	}
	config := net.ListenConfig{Control: setListenerMark}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp4", netip.AddrPortFrom(entry.MetadataProxyIP.Addr(), flow.MetadataTCPPort).String())
	l.Listener, _ = listener.(*net.TCPListener)
	return err
}

func setListenerMark(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, listenerMark)
	})
	return errors.Join(controlErr, err)
}

// disableChecksumOffload also ends segmentation offload. The userspace datapath completes neither.
func disableChecksumOffload(device string) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request := struct { // struct ifreq, with a struct ethtool_value.
		name  [unix.IFNAMSIZ]byte
		value *[2]uint32
		_     [16]byte
	}{value: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
	copy(request.name[:], device)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("disable checksum offload: %w", errno)
	}
	return nil
}

// IsIntact reports false once the pair has been deleted.
func (l *Link) IsIntact() bool {
	return l.namespace.Enter(func() error {
		_, err := net.InterfaceByName(proxyDevice)
		return err
	}) == nil
}

// Close removes the devices with the last connection.
func (l *Link) Close() {
	_, _ = l.Listener.Close(), l.namespace.Close() // The proxy may have closed the listener.
}
