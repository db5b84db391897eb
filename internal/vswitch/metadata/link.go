package metadata

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"unsafe"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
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
	if err := errors.Join(
		dropRefusals(), disableChecksumOffload(proxyDevice), netlink.LinkSetMTU(device, proxyMTU), netlink.LinkSetUp(device),
		netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: entry.MetadataProxyIP.Addr().AsSlice(), Mask: net.CIDRMask(30, 32)}}),
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, IP: nextHop, HardwareAddr: entry.MetadataServiceMAC.AsSlice()}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: index, Gw: nextHop}),
	); err != nil {
		return err
	}
	l.Listener, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(entry.MetadataProxyIP.Addr(), flow.MetadataTCPPort)))
	return err
}

// dropRefusals drops the resets that answer a SYN, whose sequence number is 0. The namespace outlives the
// listener of a stopped agent for a moment. A guest that gets no answer then tries again, and reaches the next agent.
func dropRefusals() error {
	const sequenceOffset, flagsOffset, resetAndAcknowledgment = 4, 13, 0x14
	var batch nftables.Conn
	table := batch.AddTable(&nftables.Table{Name: "holdfast", Family: nftables.TableFamilyIPv4})
	chain := batch.AddChain(&nftables.Chain{Table: table, Name: "output", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter})
	batch.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: flagsOffset, Len: 1, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{resetAndAcknowledgment}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: sequenceOffset, Len: 4, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: make([]byte, 4)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	return batch.Flush()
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
