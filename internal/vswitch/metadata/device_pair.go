package metadata

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// DevicePrefix starts the name of each Link's device, and innerPrefix, which is as long, that of its peer.
	DevicePrefix, innerPrefix = "hfmeta-", "hfprox-"
	// deviceMTU keeps the device from lowering the MTU of the bridge's internal ports.
	deviceMTU = 9216
)

// devicePair is a veth pair in the switch's namespace. It outlives the agent, because the userspace datapath
// can drop tunnel packets after any change of a device there. Its alias names its bridge.
type devicePair struct {
	name string
	// lock keeps a second agent from using the pair too.
	lock net.Listener
	// socket sends and receives on the inner end. The host's stack ignores those frames, which are for another MAC.
	socket *os.File
}

func getAlias(bridge string) string { return "Holdfast metadata proxy of " + bridge }

func getInnerName(name string) string { return innerPrefix + strings.TrimPrefix(name, DevicePrefix) }

// lockPair binds an abstract socket, which belongs to the network namespace and ends with the process.
func lockPair(name string) (*devicePair, error) {
	lock, err := net.Listen("unix", "@holdfast/"+name)
	return &devicePair{name: name, lock: lock}, err
}

// lockUnusedPairs returns the pairs of bridge that no agent uses.
func lockUnusedPairs(bridge string) (pairs []*devicePair, err error) {
	devices, err := netlink.LinkList()
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the network devices: %w", err)
	}
	for _, device := range devices {
		if attributes := device.Attrs(); strings.HasPrefix(attributes.Name, DevicePrefix) && attributes.Alias == getAlias(bridge) {
			if pair, err := lockPair(attributes.Name); err == nil {
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs, nil
}

// DeleteDevices deletes the devices of bridge that no Link uses, in the calling thread's namespace.
func DeleteDevices(bridge string) error {
	pairs, err := lockUnusedPairs(bridge)
	for _, pair := range pairs {
		err = errors.Join(err, pair.deleteDevices())
	}
	return err
}

// openDevicePair changes no device if bridge has one usable pair.
func openDevicePair(bridge string) (opened *devicePair, err error) {
	pairs, err := lockUnusedPairs(bridge)
	if err != nil {
		return nil, err
	}
	for _, pair := range pairs {
		if opened == nil && pair.openSocket() == nil {
			opened = pair
		} else {
			_ = pair.deleteDevices() // The next agent tries again.
		}
	}
	if opened != nil {
		return opened, nil
	}
	// The name is new, because the userspace datapath does not reopen a device that is created again.
	opened, err = lockPair(DevicePrefix + strings.ToLower(rand.Text()[:unix.IFNAMSIZ-1-len(DevicePrefix)]))
	if err != nil {
		return nil, fmt.Errorf("lock device %s: %w", opened.name, err)
	}
	if err = opened.createDevices(bridge); err == nil {
		err = opened.openSocket()
	}
	if err != nil {
		_ = opened.deleteDevices() // They may not exist.
		return nil, fmt.Errorf("set up device %s: %w", opened.name, err)
	}
	return opened, nil
}

// createDevices sets the inner end up last, so that openSocket refuses an unfinished pair.
func (p *devicePair) createDevices(bridge string) error {
	outer := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: p.name, MTU: deviceMTU, TxQLen: -1}, PeerName: getInnerName(p.name)}
	if err := netlink.LinkAdd(outer); err != nil {
		return err
	}
	inner, err := netlink.LinkByName(outer.PeerName)
	if err != nil {
		return err
	}
	err = errors.Join(netlink.LinkSetAlias(outer, getAlias(bridge)), disableChecksumOffload(p.name))
	for _, device := range []netlink.Link{outer, inner} {
		_ = netlink.LinkSetIP6AddrGenMode(device, nl.IN6_ADDR_GEN_MODE_NONE) // The host may lack IPv6.
		if err == nil {
			err = errors.Join(netlink.LinkSetARPOff(device), netlink.LinkSetUp(device))
		}
	}
	return err
}

func (p *devicePair) openSocket() error {
	inner, err := netlink.LinkByName(getInnerName(p.name))
	if err != nil {
		return err
	}
	if inner.Attrs().Flags&net.FlagUp == 0 {
		return fmt.Errorf("device %s is down", inner.Attrs().Name)
	}
	// Without a protocol, the socket receives nothing until it is bound to its device.
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("open a packet socket: %w", err)
	}
	allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	if err := unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: inner.Attrs().Index}); err != nil {
		return errors.Join(fmt.Errorf("bind a packet socket: %w", err), unix.Close(descriptor))
	}
	p.socket = os.NewFile(uintptr(descriptor), inner.Attrs().Name)
	return nil
}

func (p *devicePair) close() { _, _ = p.socket.Close(), p.lock.Close() }

func (p *devicePair) deleteDevices() error {
	defer p.close()
	return netlink.LinkDel(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: p.name}})
}

// disableChecksumOffload also ends segmentation offload. A packet socket completes neither.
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
