package ovscluster

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// getIPv6 returns 2001:db8:N::H for an address that ends in N.H.
func getIPv6(ipv4 netip.Addr) netip.Addr {
	return netip.MustParseAddr(fmt.Sprintf("2001:db8:%d::%d", ipv4.As4()[2], ipv4.As4()[3]))
}

func parseMAC(text string) entry.MAC {
	address, _ := net.ParseMAC(text)
	return entry.NewMAC(address)
}

func getLinkLocal(mac string) netip.Addr { return parseMAC(mac).ComputeLinkLocal().Addr() }

// newDualStackNetwork returns the network red-NUMBER of newTenant, with the prefix 2001:db8:NUMBER::/64. subnet may be nil.
func newDualStackNetwork(number int, subnet *holdfastv1.Subnet) *holdfastv1.Network {
	network := &holdfastv1.Network{Id: fmt.Sprint("red-", number), Tenant: "red", Cidrs: []string{fmt.Sprintf("10.0.%d.0/24", number), fmt.Sprintf("2001:db8:%d::/64", number)}}
	if subnet != nil {
		subnet.Cidr, network.Subnets = network.Cidrs[1], []*holdfastv1.Subnet{subnet}
	}
	return network
}

func newDualStackRouter() *holdfastv1.Router {
	router := &holdfastv1.Router{Id: "red", Tenant: "red"}
	for number := 1; number <= 2; number++ {
		address := netip.AddrFrom4([4]byte{10, 0, byte(number), 1})
		for _, ip := range []netip.Addr{address, getIPv6(address)} {
			router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: fmt.Sprint("red-", number), Ip: ip.String(), Mac: getMAC(address)})
		}
	}
	return router
}

// addDualStackTenant creates newTenant("red") with IPv6, and the group open6, which admits all of IPv6 and nothing else.
func (s *site) addDualStackTenant(t *testing.T) {
	s.applyIntent(t, newTenant("red")...)
	s.applyIntent(t, append(newGroup("red", "open6", &holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6}, &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6}),
		intenttest.Put(newDualStackNetwork(1, nil)), intenttest.Put(newDualStackNetwork(2, nil)), intenttest.Put(newDualStackRouter()))...)
}

func (m *machine) setIPv6Option(t *testing.T, name, value string) {
	require.NoError(t, m.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv6/"+name, []byte(value), 0) }))
}

// withIPv6 adds ip to the port of m, and returns the same machine under that address. It configures nothing.
func (m *machine) withIPv6(t *testing.T, ip netip.Addr) *machine {
	m.port.Ips = append(m.port.Ips, ip.String())
	m.startServersOn(t, "tcp6")
	return &machine{m.Namespace, ip, m.port, m.device}
}

// configureIPv6 gives m the address of getIPv6 and a default route.
func (m *machine) configureIPv6(t *testing.T) *machine {
	ip := getIPv6(m.ip)
	m.MustRun(t, "ip address add %s/64 dev eth0 nodad", ip)
	m.MustRun(t, "ip -6 route add default via %s", netip.PrefixFrom(ip, 64).Masked().Addr().Next())
	return m.withIPv6(t, ip)
}

// addIPv6Machine is addMachine for a machine that has both families. The result has the IPv6 address.
func (s *site) addIPv6Machine(t *testing.T, hostIndex int, network, address string, groups ...string) *machine {
	m := s.createMachine(t, hostIndex, network, address, groups...).configureIPv6(t)
	s.plugMachine(t, m, hostIndex)
	m.waitForLinkLocal(t)
	return m
}

func (m *machine) waitForLinkLocal(t *testing.T) {
	ovstest.WaitUntil(t, m.port.Id+" has a link-local address", func() bool { return m.MustRun(t, "ip -6 address show dev eth0 scope link -tentative") != "" })
}

// at returns m under another address.
func (m *machine) at(address string) *machine {
	return &machine{m.Namespace, netip.MustParseAddr(address), m.port, m.device}
}

// ipv6Frame is a frame that a test composes.
type ipv6Frame struct {
	sourceMAC, destinationMAC string
	source, destination       netip.Addr
	hopLimit                  uint8
	// nextHeader is the protocol of payload.
	nextHeader layers.IPProtocol
	payload    []byte
}

func (f ipv6Frame) newHeader() *layers.IPv6 {
	return &layers.IPv6{Version: 6, HopLimit: f.hopLimit, NextHeader: f.nextHeader, SrcIP: f.source.AsSlice(), DstIP: f.destination.AsSlice()}
}

func serializeLayers(t *testing.T, content ...gopacket.SerializableLayer) []byte {
	buffer := gopacket.NewSerializeBuffer()
	require.NoError(t, gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, content...))
	return buffer.Bytes()
}

// withICMP returns f with a message as its payload, and the hop limit of neighbor discovery.
func (f ipv6Frame) withICMP(t *testing.T, icmpType uint8, body ...gopacket.SerializableLayer) ipv6Frame {
	header := &layers.ICMPv6{TypeCode: layers.CreateICMPv6TypeCode(icmpType, 0)}
	require.NoError(t, header.SetNetworkLayerForChecksum(f.newHeader()))
	f.hopLimit, f.nextHeader, f.payload = 255, layers.IPProtocolICMPv6, serializeLayers(t, append([]gopacket.SerializableLayer{header}, body...)...)
	return f
}

// withHeader returns f with an extension header before its payload. content follows the header's first byte.
func (f ipv6Frame) withHeader(protocol layers.IPProtocol, content ...byte) ipv6Frame {
	f.nextHeader, f.payload = protocol, append(append([]byte{byte(f.nextHeader)}, content...), f.payload...)
	return f
}

func (m *machine) sendIPv6Frames(t *testing.T, frames ...ipv6Frame) {
	m.sendRawFrames(t, "eth0", len(frames), func(index int) []byte {
		f := frames[index]
		ethernet := &layers.Ethernet{SrcMAC: parseMAC(f.sourceMAC).AsSlice(), DstMAC: parseMAC(f.destinationMAC).AsSlice(), EthernetType: layers.EthernetTypeIPv6}
		return serializeLayers(t, ethernet, f.newHeader(), gopacket.Payload(f.payload))
	})
}

// capture has the IPv6 frames that a machine has received.
type capture struct {
	mutex   sync.Mutex
	packets []gopacket.Packet
}

func (m *machine) startCapture(t *testing.T) *capture {
	const ethTypeIPv6 = unix.ETH_P_IPV6>>8 | unix.ETH_P_IPV6&0xff<<8 // In network byte order.
	var socket *os.File
	require.NoError(t, m.Enter(func() error {
		descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, ethTypeIPv6)
		if err != nil {
			return err
		}
		socket = os.NewFile(uintptr(descriptor), "capture")
		device, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		return unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: ethTypeIPv6, Ifindex: device.Index})
	}))
	t.Cleanup(func() { _ = socket.Close() })
	c := new(capture)
	go func() {
		for frame := make([]byte, 1<<16); ; {
			length, err := socket.Read(frame)
			if err != nil {
				return
			}
			c.mutex.Lock()
			c.packets = append(c.packets, gopacket.NewPacket(frame[:length], layers.LayerTypeEthernet, gopacket.Default))
			c.mutex.Unlock()
		}
	}()
	return c
}

// selectPackets returns the packets for which isSelected holds.
func (c *capture) selectPackets(isSelected func(gopacket.Packet) bool) (selected []gopacket.Packet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, packet := range c.packets {
		if isSelected(packet) {
			selected = append(selected, packet)
		}
	}
	return selected
}

// listLayers returns the layers of type L in all packets of c.
func listLayers[L gopacket.Layer](c *capture) (found []L) {
	for _, packet := range c.selectPackets(func(gopacket.Packet) bool { return true }) {
		for _, layer := range packet.Layers() {
			if typed, hasType := layer.(L); hasType {
				found = append(found, typed)
			}
		}
	}
	return found
}

// waitForText waits until the output of command contains text, or with isPresent false until it does not.
func (m *machine) waitForText(t *testing.T, command, text string, isPresent bool) {
	t.Helper()
	ovstest.WaitUntil(t, fmt.Sprintf("it is %t that %q prints %q", isPresent, command, text), func() bool {
		return strings.Contains(m.MustRun(t, "%s", command), text) == isPresent
	})
}

func (c *capture) countProtocol(protocol layers.IPProtocol) (count int) {
	for _, header := range listLayers[*layers.IPv6](c) {
		if header.NextHeader == protocol {
			count++
		}
	}
	return count
}
