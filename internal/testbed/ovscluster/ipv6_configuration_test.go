package ovscluster

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// addSLAACMachine returns a machine that has configured its address and its default route from an advertisement.
func (s *site) addSLAACMachine(t *testing.T, network, address, prefix string, groups ...string) *machine {
	m := s.createMachine(t, 0, network, address, groups...)
	m = m.withIPv6(t, entry.IPv6{High: entry.NewIPv6(netip.MustParseAddr(prefix)).High, Low: parseMAC(m.port.Mac).ComputeInterfaceID()}.Addr())
	s.plugMachine(t, m, 0)
	m.waitForText(t, "ip -6 address show dev eth0 -tentative", m.ip.String()+"/64", true)
	m.waitForText(t, "ip -6 route show default", "proto ra", true)
	m.waitForLinkLocal(t)
	return m
}

// monitorDeletions returns a function that stops the monitor, and returns the deletions of IPv6 addresses and default routes.
func (m *machine) monitorDeletions(t *testing.T) (stop func() []string) {
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), "ip", "-6", "monitor", "route", "address")
	command.Stdout = &output
	require.NoError(t, m.Enter(command.Start))
	return func() []string {
		require.NoError(t, command.Cancel())
		_ = command.Wait()
		return slices.DeleteFunc(strings.Split(output.String(), "\n"), func(line string) bool { return !strings.HasPrefix(line, "Deleted") })
	}
}

func TestSLAAC(t *testing.T) {
	clustertest.RunInParallel(t)
	testSLAAC(t)
}

func testSLAAC(t *testing.T) {
	const lifetime = 9
	s := newSite(t)
	s.addDualStackTenant(t)
	options := &holdfastv1.DHCP{LeaseSeconds: lifetime, Mtu: 1380, DnsServers: []string{"2001:db8:53::2", "2001:db8:53::1"}}
	s.applyIntent(t, intenttest.Put(newDualStackNetwork(1, &holdfastv1.Subnet{Ipv6AddressMode: "slaac", Dhcp: options})))
	guest := s.addSLAACMachine(t, "red-1", "10.0.1.10", "2001:db8:1::", "open6")
	near, far := s.addIPv6Machine(t, 1, "red-1", "10.0.1.11", "open6"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.11", "open6")
	routerIP := getLinkLocal("02:00:0a:00:01:01")
	require.Regexp(t, "default via "+routerIP.String()+" .* mtu 1380", guest.MustRun(t, "ip -6 route show default"))
	guest.waitForPing(t, far)

	// The guest now asks for its router every few seconds, and its address and route depend on the periodic advertisements.
	guest.setIPv6Option(t, "neigh/eth0/base_reachable_time_ms", "1000")
	guest.setIPv6Option(t, "neigh/eth0/delay_first_probe_time", "1")
	guest.MustRun(t, "ip -6 neighbor flush dev eth0")
	received, stopMonitor, start := guest.startCapture(t), guest.monitorDeletions(t), time.Now()
	router := newDualStackRouter()
	router.Routes = []*holdfastv1.Route{{Destination: "2001:db8:99::/64", NextHop: far.ip.String()}}
	s.applyIntent(t, intenttest.Put(router))
	s.Agents[0].Kill()
	require.NoError(t, s.Agents[0].Start())
	for time.Since(start) < (lifetime+3)*time.Second {
		guest.waitForPing(t, far)
		guest.waitForPing(t, near)
		time.Sleep(200 * time.Millisecond)
	}
	require.Empty(t, stopMonitor())
	flagsByTarget := map[string][]bool{}
	for _, advertisement := range listLayers[*layers.ICMPv6NeighborAdvertisement](received) {
		flagsByTarget[advertisement.TargetAddress.String()] = append(flagsByTarget[advertisement.TargetAddress.String()], advertisement.Router())
	}
	require.Greater(t, len(flagsByTarget[routerIP.String()]), 1, "the answers to a multicast and to unicasts")
	require.NotContains(t, flagsByTarget[routerIP.String()], false)
	require.Equal(t, []bool{false}, slices.Compact(flagsByTarget[near.ip.String()]))
	for _, advertisement := range listLayers[*layers.ICMPv6RouterAdvertisement](received) {
		require.EqualValues(t, lifetime, advertisement.RouterLifetime)
		require.Contains(t, advertisement.Options, layers.ICMPv6Option{Type: 25, Data: slices.Concat([]byte{0, 0, 0, 0, 0, lifetime}, net.ParseIP("2001:db8:53::2"), net.ParseIP("2001:db8:53::1"))})
	}
	// Port security would drop the packets from an address that it forms.
	require.NotContains(t, near.MustRun(t, "ip -6 address show dev eth0 scope global"), "dynamic")

	options.LeaseSeconds = 0
	s.applyIntent(t, intenttest.Put(newDualStackNetwork(1, &holdfastv1.Subnet{Ipv6AddressMode: "slaac", Dhcp: options})))
	guest.waitForText(t, "ip -6 route show default", "expires 43", true)
	t.Run("a solicitation without an address", func(t *testing.T) {
		// The fifth tick of a new advertisement repeats it, and the next is 200 s later.
		time.Sleep(6 * time.Second)
		answers := guest.startCapture(t)
		guest.sendIPv6Frames(t, ipv6Frame{sourceMAC: guest.port.Mac, destinationMAC: "33:33:00:00:00:02", source: netip.IPv6Unspecified(), destination: netip.MustParseAddr("ff02::2")}.
			withICMP(t, layers.ICMPv6TypeRouterSolicitation, &layers.ICMPv6RouterSolicitation{}))
		ovstest.WaitUntil(t, "an advertisement for all nodes arrives", func() bool {
			return len(answers.selectPackets(func(packet gopacket.Packet) bool {
				return packet.Layer(layers.LayerTypeICMPv6RouterAdvertisement) != nil && packet.NetworkLayer().NetworkFlow().Dst().String() == "ff02::1"
			})) > 0
		})
	})
	t.Run("without the agent", func(t *testing.T) {
		s.Agents[0].Kill()
		guest.MustRun(t, "ip -6 neighbor flush dev eth0")
		guest.waitForPing(t, far)
		guest.waitForPing(t, near)
		require.NoError(t, s.Agents[0].Start())
	})
	t.Run("the router is deleted", func(t *testing.T) {
		// An agent withdraws only what it has advertised itself.
		advertisements := guest.startCapture(t)
		ovstest.WaitUntil(t, "the agent advertises again", func() bool { return len(listLayers[*layers.ICMPv6RouterAdvertisement](advertisements)) > 0 })
		s.applyIntent(t, intenttest.Delete(intent.KindRouter, "red"))
		guest.waitForText(t, "ip -6 route show default", "default", false)
		guest.waitForPing(t, near)
	})
}

// dhcpv6Client is one identity on a machine.
type dhcpv6Client struct {
	socket     *net.UDPConn
	duid, iaid []byte
	serverDUID []byte
}

func (m *machine) openDHCPv6Socket(t *testing.T) (socket *net.UDPConn, server *net.UDPAddr) {
	require.NoError(t, m.Enter(func() error {
		device, err := net.InterfaceByName("eth0")
		if err == nil {
			server = net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr("ff02::1:2").WithZone(strconv.Itoa(device.Index)), 547))
			socket, err = net.ListenUDP("udp6", &net.UDPAddr{Port: 546})
		}
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket, server
}

// exchangeMessage sends a request, with an IA_NA unless it only asks for information, and returns the options of the reply. The kernel verifies its checksum.
func (c *dhcpv6Client) exchangeMessage(t *testing.T, server *net.UDPAddr, messageType layers.DHCPv6MsgType) map[layers.DHCPv6Opt][]byte {
	t.Helper()
	request := &layers.DHCPv6{MsgType: messageType, TransactionID: []byte{c.iaid[3], 0, byte(messageType)}, Options: layers.DHCPv6Options{layers.NewDHCPv6Option(layers.DHCPv6OptClientID, c.duid)}}
	if messageType != layers.DHCPv6MsgTypeInformationRequest {
		request.Options = append(request.Options, layers.NewDHCPv6Option(layers.DHCPv6OptIANA, append(slices.Clone(c.iaid), make([]byte, 8)...)))
	}
	if slices.Contains([]layers.DHCPv6MsgType{layers.DHCPv6MsgTypeRequest, layers.DHCPv6MsgTypeRenew, layers.DHCPv6MsgTypeRelease}, messageType) {
		request.Options = append(request.Options, layers.NewDHCPv6Option(layers.DHCPv6OptServerID, c.serverDUID))
	}
	reply, buffer := new(layers.DHCPv6), make([]byte, 1500)
	ovstest.WaitUntil(t, messageType.String()+" is answered", func() bool {
		_, err := c.socket.WriteToUDP(serializeLayers(t, request), server)
		require.NoError(t, err)
		require.NoError(t, c.socket.SetReadDeadline(time.Now().Add(2*time.Second)))
		length, err := c.socket.Read(buffer)
		return err == nil && reply.DecodeFromBytes(buffer[:length], gopacket.NilDecodeFeedback) == nil && bytes.Equal(reply.TransactionID, request.TransactionID)
	})
	options := map[layers.DHCPv6Opt][]byte{}
	for _, option := range reply.Options {
		options[option.Code] = option.Data
	}
	require.Equal(t, c.duid, options[layers.DHCPv6OptClientID])
	c.serverDUID = options[layers.DHCPv6OptServerID]
	return options
}

// requireLease sends each of messageTypes, and expects ip for seconds under the client's own IAID.
func (c *dhcpv6Client) requireLease(t *testing.T, server *net.UDPAddr, ip netip.Addr, seconds uint32, messageTypes ...layers.DHCPv6MsgType) {
	t.Helper()
	lifetime := binary.BigEndian.AppendUint32(nil, seconds)
	expected := slices.Concat(c.iaid, binary.BigEndian.AppendUint32(nil, seconds/2), binary.BigEndian.AppendUint32(nil, seconds/5*4), []byte{0, 5, 0, 24}, ip.AsSlice(), lifetime, lifetime)
	for _, messageType := range messageTypes {
		require.Equal(t, expected, c.exchangeMessage(t, server, messageType)[layers.DHCPv6OptIANA], "%s", messageType)
	}
}

func TestDHCPv6(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.addDualStackTenant(t)
	dnsServer := netip.MustParseAddr("2001:db8:53::1")
	options := &holdfastv1.DHCP{LeaseSeconds: 600, DnsServers: []string{dnsServer.String()}}
	s.applyIntent(t, intenttest.Put(newDualStackNetwork(1, &holdfastv1.Subnet{Ipv6AddressMode: "dhcpv6_stateful", Dhcp: options})),
		intenttest.Put(newDualStackNetwork(2, &holdfastv1.Subnet{Ipv6AddressMode: "dhcpv6_stateless", Dhcp: options})))

	// The guest has no security group, and a link-local address that does not follow from its MAC.
	guest := s.createMachine(t, 0, "red-1", "10.0.1.10").withIPv6(t, netip.MustParseAddr("2001:db8:1::10"))
	guest.setIPv6Option(t, "conf/eth0/addr_gen_mode", "3")
	advertisements := guest.startCapture(t)
	s.plugMachine(t, guest, 0)
	guest.waitForLinkLocal(t)
	require.NotContains(t, guest.MustRun(t, "ip -6 address show dev eth0"), getLinkLocal(guest.port.Mac).String())
	guest.waitForText(t, "ip -6 route show default", "proto ra", true)
	require.True(t, listLayers[*layers.ICMPv6RouterAdvertisement](advertisements)[0].ManagedAddressConfig())

	// Firmware, a boot loader and the operating system ask in turn.
	socket, server := guest.openDHCPv6Socket(t)
	var client *dhcpv6Client
	for number := range byte(3) {
		client = &dhcpv6Client{socket: socket, duid: []byte{0, 4, number}, iaid: []byte{0, 0, 0, number}}
		client.requireLease(t, server, guest.ip, 600, layers.DHCPv6MsgTypeSolicit, layers.DHCPv6MsgTypeRequest)
	}
	s.hosts[0].MustRun(t, "ovs-vsctl del-port %s", guest.device)
	s.hosts[0].Namespace.MustRun(t, "ip link set %s netns %s", guest.device, s.hosts[1].Namespace.GetPath())
	guest.port.SecurityGroups = []string{"open6"}
	s.plugMachine(t, guest, 1)
	guest.waitForLinkLocal(t)
	client.requireLease(t, server, guest.ip, 600, layers.DHCPv6MsgTypeRenew, layers.DHCPv6MsgTypeRebind)
	require.Equal(t, []byte{0, 0}, client.exchangeMessage(t, server, layers.DHCPv6MsgTypeRelease)[layers.DHCPv6OptStatusCode])

	stateless := s.addSLAACMachine(t, "red-2", "10.0.2.10", "2001:db8:2::", "open6")
	client.socket, server = stateless.openDHCPv6Socket(t)
	require.Equal(t, dnsServer.AsSlice(), client.exchangeMessage(t, server, layers.DHCPv6MsgTypeInformationRequest)[layers.DHCPv6OptDNSServers])

	// The agent takes only the multicasts, so a relay agent in a guest reaches its server.
	guest.MustRun(t, "ip address add %s/128 dev eth0 nodad", guest.ip)
	guest.waitForPing(t, stateless)
	guest.openEndpoint(t, guest.ip, 547).requireExchange(t, stateless.openEndpoint(t, stateless.ip, 547))
}
