package ovscluster

import (
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// openPair returns both ends of a new TCP connection from m to server.
func (m *machine) openPair(t *testing.T, server *machine, port uint16) (opener, acceptor net.Conn) {
	var listener net.Listener
	require.NoError(t, server.Enter(func() (err error) {
		listener, err = net.Listen("tcp4", netip.AddrPortFrom(server.ip, port).String())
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

func TestLiveMigration(t *testing.T) {
	clustertest.RunInParallel(t)
	testLiveMigration(t)
}

// The guest has an interface to each hypervisor, of which a Linux bridge uses one at a time. It moves without an announcement.
func testLiveMigration(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "guest",
		&holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22},
		&holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp", RemoteCidr: "10.0.2.0/24"})...)...)
	near, far := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.11", "red-open")
	ip := netip.MustParseAddr("10.0.1.10")
	guest := &machine{Namespace: ovstest.NewNamespace(t), ip: ip, port: newPort("red-1", ip, "hv-0", "guest")}
	guest.MustRun(t, "ip link add eth0 up address %s mtu 1400 type bridge", guest.port.Mac)
	for index, host := range s.hosts {
		guest.MustRun(t, "ip link add link%d up mtu 1400 master eth0 type veth peer name guest netns %s", index, host.Namespace.GetPath())
		guest.MustRun(t, "ethtool -K link%d tx off", index)
		host.Namespace.MustRun(t, "ip link set guest up")
		host.MustRun(t, "ovs-vsctl add-port br-int guest -- set Interface guest external_ids:iface-id=%s", guest.port.Id)
	}
	guest.MustRun(t, "bridge link set dev link1 state 0")
	guest.MustRun(t, "ip address add %s/24 dev eth0", ip)
	guest.MustRun(t, "ip route add default via 10.0.1.1")
	s.applyIntent(t, intenttest.Put(guest.port))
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
	stops := []func() streamResult{far.startStream(t, guest), guest.startStream(t, near)}
	if len(s.Controllers) > 1 {
		leader, err := s.WaitForLeader(s.ctx)
		require.NoError(t, err)
		leader.Kill()
	}
	time.Sleep(200 * time.Millisecond)
	// The guest has no pause of its own, so every lost packet is the network's.
	batch := filepath.Join(t.TempDir(), "batch")
	require.NoError(t, os.WriteFile(batch, []byte("link set dev link1 state 3\nlink set dev link0 state 0\n"), 0o600))
	guest.MustRun(t, "bridge -batch %s", batch)
	require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout), "a TCP connection on which the guest receives")
	require.True(t, publisher.canReach(t, subscriber, deliveryTimeout), "a UDP connection on which the guest receives")
	require.True(t, canSend(shellEnd, clientEnd, deliveryTimeout), "a connection whose server sends first")

	guest.port.Hypervisor, guest.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(guest.port))
	for _, stop := range stops {
		result := stop()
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
