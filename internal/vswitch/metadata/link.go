package metadata

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

const (
	proxyDevice = "proxy"
	// The guest's MSS limits what the proxy sends.
	proxyMTU = 1500
	// nextHopIP only stands for entry.MetadataServiceMAC, so that the proxy sends no ARP.
	nextHopIP = entry.MetadataProxyIP + 1
)

// Link copies frames between a devicePair and a tap device in a network namespace that has nothing but Listeners.
// The namespace ends with the process, and the pair does not. A guest then retransmits its SYN to the next agent.
type Link struct {
	// Device is the end for the switch.
	Device string
	// Listeners has one for each family that the kernel supports.
	Listeners []*net.TCPListener
	pair      *devicePair
	namespace *netns.Namespace
	tap       *os.File
	abandoned []netip.AddrPort
	hasFailed atomic.Bool
}

// NewLink reuses or creates the Device for bridge in the calling thread's namespace. It needs CAP_SYS_ADMIN, CAP_NET_ADMIN and CAP_NET_RAW.
// It resets the connections of abandoned, which is a result of Proxy.TakeAbandoned.
func NewLink(bridge string, abandoned []netip.AddrPort) (*Link, error) {
	pair, err := openDevicePair(bridge)
	if err != nil {
		return nil, err
	}
	link := &Link{Device: pair.name, pair: pair, abandoned: abandoned}
	if link.namespace, err = netns.New(); err != nil {
		pair.close()
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	if err := link.namespace.Enter(link.configureProxyDevice); err != nil {
		link.Close()
		return nil, fmt.Errorf("set up the proxy's end of device %s: %w", link.Device, err)
	}
	go link.copyFrames(link.tap, pair.socket)
	go link.copyFrames(pair.socket, link.tap)
	return link, nil
}

func (l *Link) configureProxyDevice() error {
	tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: proxyDevice}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1}
	if err := netlink.LinkAdd(tap); err != nil {
		return fmt.Errorf("create a tap device: %w", err)
	}
	l.tap = tap.Fds[0]
	if err := errors.Join(
		netlink.LinkSetHardwareAddr(tap, entry.MetadataProxyMAC.AsSlice()), netlink.LinkSetMTU(tap, proxyMTU), netlink.LinkSetUp(tap),
		netlink.AddrAdd(tap, &netlink.Addr{IPNet: &net.IPNet{IP: entry.MetadataProxyIP.Addr().AsSlice(), Mask: net.CIDRMask(30, 32)}}),
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: tap.Index, State: netlink.NUD_PERMANENT, IP: nextHopIP.Addr().AsSlice(), HardwareAddr: entry.MetadataServiceMAC.AsSlice()}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: tap.Index, Gw: nextHopIP.Addr().AsSlice()}),
	); err != nil {
		return err
	}
	return errors.Join(l.addListener("tcp4", entry.MetadataProxyIP.Addr()), l.configureIPv6(tap))
}

func (l *Link) configureIPv6(tap *netlink.Tuntap) error {
	address, nextHop := entry.GetProxiedIPv6(entry.MetadataProxyIP, 1).Addr(), entry.GetProxiedIPv6(entry.MetadataProxyIP, 2).Addr().AsSlice()
	err := netlink.AddrAdd(tap, &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(64, 128)}, Flags: unix.IFA_F_NODAD})
	if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EACCES) {
		return nil // The kernel was booted with ipv6.disable or ipv6.disable_ipv6.
	}
	return errors.Join(err,
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: tap.Index, State: netlink.NUD_PERMANENT, IP: nextHop, HardwareAddr: entry.MetadataServiceMAC.AsSlice()}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: tap.Index, Gw: nextHop}), l.addListener("tcp6", address))
}

func (l *Link) addListener(network string, address netip.Addr) error {
	for _, remote := range l.abandoned {
		if remote.Addr().Is4() == address.Is4() {
			resetAbandoned(address, remote)
		}
	}
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), network, netip.AddrPortFrom(address, flow.MetadataTCPPort).String())
	if err == nil {
		l.Listeners = append(l.Listeners, listener.(*net.TCPListener))
	}
	return err
}

// copyFrames runs until source is closed, or its device is set down or deleted.
func (l *Link) copyFrames(destination io.Writer, source io.Reader) {
	defer l.hasFailed.Store(true)
	for frame := make([]byte, 2*deviceMTU); ; {
		length, err := source.Read(frame)
		if err != nil {
			return
		}
		_, _ = destination.Write(frame[:length]) // TCP retransmits it.
	}
}

// IsIntact reports false once the pair has been deleted, or its inner end was set down.
func (l *Link) IsIntact() bool { return !l.hasFailed.Load() }

// Close leaves Device in place.
func (l *Link) Close() {
	for _, listener := range l.Listeners {
		_ = listener.Close() // The proxy may have closed it.
	}
	_, _ = l.tap.Close(), l.namespace.Close()
	l.pair.close()
}
