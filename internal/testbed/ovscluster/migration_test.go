package ovscluster

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// openPair returns both ends of a new TCP connection from m to server.
func (m *machine) openPair(t *testing.T, server *machine, port uint16) (opener, acceptor net.Conn) {
	var listener net.Listener
	require.NoError(t, server.Enter(func() (err error) {
		listener, err = net.Listen(selectFamily("tcp", server.ip), netip.AddrPortFrom(server.ip, port).String())
		return err
	}))
	defer listener.Close()
	opener, err := m.dialTCP(server.ip, port, deliveryTimeout)
	require.NoError(t, err)
	acceptor, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = opener.Close(), acceptor.Close() })
	return opener, acceptor
}

func canSend(sender, receiver net.Conn, timeout time.Duration) bool {
	_, _ = sender.Write([]byte{0}) // A failure shows at the receiver.
	_ = receiver.SetReadDeadline(time.Now().Add(timeout))
	_, err := io.ReadFull(receiver, make([]byte, 1))
	return err == nil
}

// addMobileMachine returns a machine on hv-0 with an interface to each hypervisor, of which a Linux bridge uses one at a time.
func (s *site) addMobileMachine(t *testing.T, network, address, group string) *machine {
	ip := netip.MustParseAddr(address)
	guest := &machine{Namespace: ovstest.NewNamespace(t), ip: ip, port: newPort(network, ip, "hv-0", group)}
	guest.MustRun(t, "ip link add eth0 up address %s mtu 1400 type bridge", guest.port.Mac)
	for index, host := range s.hosts {
		guest.MustRun(t, "ip link add link%d up mtu 1400 master eth0 type veth peer name guest netns %s", index, host.Namespace.GetPath())
		guest.MustRun(t, "ethtool -K link%d tx off", index)
		host.Namespace.MustRun(t, "ip link set guest up")
		host.MustRun(t, "ovs-vsctl add-port br-int guest -- set Interface guest external_ids:iface-id=%s", guest.port.Id)
	}
	guest.MustRun(t, "bridge link set dev link1 state 0")
	guest.MustRun(t, "ip address add %s/24 dev eth0", ip)
	guest.MustRun(t, "ip route add default via %s", netip.PrefixFrom(ip, 24).Masked().Addr().Next())
	s.applyIntent(t, intenttest.Put(guest.port))
	return guest
}

// switchHypervisor moves the machine of addMobileMachine to hv-1, without an announcement.
func (m *machine) switchHypervisor(t *testing.T) {
	// The guest has no pause of its own, so every lost packet is the network's.
	batch := filepath.Join(t.TempDir(), "batch")
	require.NoError(t, os.WriteFile(batch, []byte("link set dev link1 state 3\nlink set dev link0 state 0\n"), 0o600))
	m.MustRun(t, "bridge -batch %s", batch)
}

func TestLiveMigration(t *testing.T) {
	clustertest.RunInParallel(t)
	testLiveMigration(t)
}

func testLiveMigration(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "guest",
		&holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22},
		&holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp", RemoteCidr: "10.0.2.0/24"})...)...)
	near, far := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.11", "red-open")
	guest := s.addMobileMachine(t, "red-1", "10.0.1.10", "guest")
	guest.waitForPing(t, far)
	far.waitForPing(t, near)

	// All three are idle during the move. No ingress rule admits the first two.
	downloadEnd, serverEnd := guest.openPair(t, near, 8080)
	subscriber, publisher := guest.openEndpoint(t, guest.ip, 5000), near.openEndpoint(t, near.ip, 5000)
	subscriber.requireExchange(t, publisher)
	clientEnd, shellEnd := near.openPair(t, guest, 22)

	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	ovstest.WaitUntil(t, "the target has the connections", func() bool {
		entries := s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack")
		return strings.Count(entries, "ESTABLISHED") == 2 && strings.Contains(entries, "dport=5000")
	})
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	inbound, outbound := far.openStream(t, guest), guest.openStream(t, near)
	if len(s.Controllers) > 1 {
		leader, err := s.WaitForLeader(s.ctx)
		require.NoError(t, err)
		leader.Kill()
	}
	time.Sleep(200 * time.Millisecond)
	// The guest's bridge discards its packets until it has learned the new link to near.
	outbound.pauseDuring(func() {
		// It would also discard both copies of a packet that the target delivers before the move and a stalled source after it.
		inbound.pauseDuring(func() { guest.switchHypervisor(t) })
		require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout), "a TCP connection on which the guest receives")
	})
	require.True(t, publisher.canReach(t, subscriber, deliveryTimeout), "a UDP connection on which the guest receives")
	require.True(t, canSend(shellEnd, clientEnd, deliveryTimeout), "a connection whose server sends first")

	guest.port.Hypervisor, guest.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(guest.port))
	for _, running := range []*stream{inbound, outbound} {
		result := running.stop()
		t.Logf("%+v", result)
		if !qemutest.IsGuest() { // An emulated CPU cannot keep up with the streams.
			require.LessOrEqual(t, result.lostCount, 20, "packets at intervals of 1 ms")
		}
	}
	require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout), "the slot and its zone stay")
	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	require.False(t, canSend(shellEnd, clientEnd, silenceDuration), "the ingress rule still decides, although an egress rule admits everything")
	require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout))
}

func TestDeletedRuleCutsTheStreamOfAMigratedServer(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "guest",
		&holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp"})...)...)
	client, server := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMobileMachine(t, "red-1", "10.0.1.10", "guest")
	server.waitForPing(t, client)
	clientEnd, serverEnd := client.openPair(t, server, 8080)
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = serverEnd.Write([]byte{0})
		}
	}()
	var receivedCount atomic.Int64
	go func() {
		for buffer := make([]byte, 1); ; receivedCount.Add(1) {
			if _, err := clientEnd.Read(buffer); err != nil {
				return
			}
		}
	}()

	server.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(server.port))
	ovstest.WaitUntil(t, "the target has the connection", func() bool {
		return strings.Contains(s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "ESTABLISHED")
	})
	server.switchHypervisor(t)
	server.port.Hypervisor, server.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(server.port))
	movedCount := receivedCount.Load()
	ovstest.WaitUntil(t, "the stream continues", func() bool { return receivedCount.Load() > movedCount+100 })

	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	ovstest.WaitUntil(t, "the stream has stopped", func() bool {
		previousCount := receivedCount.Load()
		time.Sleep(time.Second)
		return receivedCount.Load() == previousCount
	})
}

func TestSharedNetworkKeepsTenantsGroupsApart(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	s.applyIntent(t, append(newGroup("blue", "blue", &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "blue"}),
		intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Shared: true}))...)
	owner := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	guests := []*machine{s.addMachine(t, 0, "red-1", "10.0.1.11"), s.addMachine(t, 1, "red-1", "10.0.1.12")}
	for _, guest := range guests {
		guest.port.Tenant, guest.port.SecurityGroups = "blue", []string{"blue"}
		s.applyIntent(t, intenttest.Put(guest.port))
	}
	guests[0].requireConnection(t, guests[1], 80)
	guests[1].requireConnection(t, owner, 80)
	owner.requireNoConnection(t, guests[1], 80)
}

func TestLiveMigrationInAProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.applyIntent(t, newGroup("red", "guest", &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "icmp"})...)
	guest := s.addMobileMachine(t, "public", "198.51.100.10", "guest")
	neighbors := []*machine{s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 1, "public", "198.51.100.21", "red-open"), s.outside}
	s.outside.waitForPing(t, guest)
	downloadEnd, serverEnd := guest.openPair(t, s.outside, 8080)
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	ovstest.WaitUntil(t, "the target has the connection", func() bool {
		return strings.Contains(s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "ESTABLISHED")
	})
	requireLocation := func(device string) {
		for _, neighbor := range neighbors {
			neighbor.MustRun(t, "ip neighbor flush all")
			neighbor.MustRun(t, "ping -n -c 1 -W 30 %s", guest.ip)
		}
		require.Contains(t, s.outside.MustRun(t, "bridge fdb show"), guest.port.Mac+" dev "+device)
	}
	requireLocation("host0")

	guest.switchHypervisor(t)
	guest.announceWithRARP(t)
	require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout))
	requireLocation("host1")
}

// announceWithRARP sends the frame with which QEMU ends a migration.
func (m *machine) announceWithRARP(t *testing.T) {
	mac, err := net.ParseMAC(m.port.Mac)
	require.NoError(t, err)
	frame := slices.Concat(bytes.Repeat([]byte{0xff}, 6), mac, []byte{0x80, 0x35, 0, 1, 8, 0, 6, 4, 0, 3}, mac, make([]byte, 4), mac, make([]byte, 22))
	require.NoError(t, m.Enter(func() error {
		device, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(socket)
		return unix.Sendto(socket, frame, 0, &unix.SockaddrLinklayer{Ifindex: device.Index})
	}))
}
