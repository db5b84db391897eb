package ovscluster

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestConnectivity(t *testing.T) {
	clustertest.RunInParallel(t)
	testConnectivity(t)
}

func testConnectivity(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	for name, destination := range map[string]*machine{
		"SameHypervisor":       s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"),
		"Tunnel":               s.addMachine(t, 1, "red-1", "10.0.1.12", "red-open"),
		"RouterSameHypervisor": s.addMachine(t, 0, "red-2", "10.0.2.11", "red-open"),
		"RouterAndTunnel":      s.addMachine(t, 1, "red-2", "10.0.2.12", "red-open"),
	} {
		t.Run(name, func(t *testing.T) {
			source.waitForPing(t, destination)
			destination.waitForPing(t, source)
			require.NoError(t, exchangeData(source.requireConnection(t, destination, 80), 2<<20, deliveryTimeout))
			expected := map[bool]string{true: "1 received", false: "0 received"}[destination.port.Network == source.port.Network]
			require.Contains(t, source.runPing("-t 1", destination.ip), expected, "only a router drops TTL 1")
		})
	}
}

func TestSecurityGroups(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"),
		newGroup("red", "clients", &holdfastv1.SecurityRule{Direction: "egress"}),
		newGroup("red", "web-only", &holdfastv1.SecurityRule{Direction: "egress", Protocol: "tcp", PortMin: 70, PortMax: 80}),
		newGroup("red", "web", &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 80, PortMax: 80, RemoteGroup: "clients"}),
		newGroup("red", "pingable", &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "icmp", RemoteCidr: "10.0.1.0/24"}))...)
	client := s.addMachine(t, 0, "red-1", "10.0.1.10", "clients")
	server := s.addMachine(t, 1, "red-1", "10.0.1.11", "web", "pingable")
	nonMember := s.addMachine(t, 1, "red-2", "10.0.2.12", "red-open")
	restricted := s.addMachine(t, 0, "red-2", "10.0.2.13", "web-only")
	ungrouped := s.addMachine(t, 0, "red-1", "10.0.1.14")
	client.waitForPing(t, server)

	t.Run("IngressRules", func(t *testing.T) {
		client.requireConnection(t, server, 80)
		client.requireNoConnection(t, server, 81)
		nonMember.requireNoConnection(t, server, 80)
		require.False(t, nonMember.canPing(server, ""), "the source is outside remote_cidr")
	})
	t.Run("EgressRules", func(t *testing.T) {
		restricted.requireConnection(t, nonMember, 80)
		restricted.requireNoConnection(t, nonMember, 81)
		server.requireNoConnection(t, nonMember, 80)
	})
	t.Run("PortWithoutGroups", func(t *testing.T) {
		ungrouped.requireNoConnection(t, nonMember, 80)
		nonMember.requireNoConnection(t, ungrouped, 80)
	})
	t.Run("NewMember", func(t *testing.T) {
		nonMember.port.SecurityGroups = append(nonMember.port.SecurityGroups, "clients")
		s.applyIntent(t, intenttest.Put(nonMember.port))
		nonMember.requireConnection(t, server, 80)
	})
}

func TestPortSecurity(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	destination := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	source.waitForPing(t, destination)
	// With a permanent neighbor, the IP packet itself is sent, not just an ARP request.
	pinNeighbor := func() {
		source.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", destination.ip, destination.port.Mac)
	}
	pinNeighbor()
	require.True(t, source.canSendDatagram(t, source.ip, destination, deliveryTimeout))

	otherIP := netip.MustParseAddr("10.0.1.99")
	source.MustRun(t, "ip address add %s/24 dev eth0", otherIP)
	require.False(t, source.canSendDatagram(t, otherIP, destination, silenceDuration), "unassigned source IP")
	source.port.Ips = append(source.port.Ips, otherIP.String())
	s.applyIntent(t, intenttest.Put(source.port))
	require.True(t, source.canSendDatagram(t, otherIP, destination, deliveryTimeout))

	source.MustRun(t, "ip link set eth0 address 02:00:00:00:00:99")
	pinNeighbor()
	require.False(t, source.canSendDatagram(t, source.ip, destination, silenceDuration), "unassigned source MAC")
}

func TestTenantsWithEqualAddressesStayApart(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"))...)
	redClient := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	blueClient := s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
	for _, server := range []struct{ suffix, address string }{{"-1", "10.0.1.11"}, {"-2", "10.0.2.11"}} {
		red := s.addMachine(t, 1, "red"+server.suffix, server.address, "red-open")
		redClient.waitForPing(t, red)
		blueClient.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", red.ip, red.port.Mac)
		require.False(t, blueClient.canSendDatagram(t, blueClient.ip, red, silenceDuration))
		blueClient.MustRun(t, "ip neighbor delete %s dev eth0", red.ip)

		blue := s.addMachine(t, 1, "blue"+server.suffix, server.address, "blue-open")
		redClient.requireConnection(t, red, 80)
		blueClient.requireConnection(t, blue, 80)
	}
}

func TestMigratedPortIsReachable(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	client := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	server := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	connection := client.requireConnection(t, server, 80)
	for _, move := range [][2]int{{0, 1}, {1, 0}} {
		s.hosts[move[0]].MustRun(t, "ovs-vsctl del-port %s", server.device)
		s.hosts[move[0]].Namespace.MustRun(t, "ip link set %s netns %s", server.device, s.hosts[move[1]].Namespace.GetPath())
		s.plugMachine(t, server, move[1])
		client.waitForPing(t, server)
		client.requireConnection(t, server, 81)
		require.NoError(t, exchangeData(connection, 1000, deliveryTimeout), "the connection from before the migration")
	}
}

func TestRevocationCutsEstablishedConnections(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"), newGroup("red", "web",
		&holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 80, PortMax: 81, RemoteGroup: "red-open"},
		&holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 81, PortMax: 81}))...)
	client := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	server := s.addMachine(t, 1, "red-1", "10.0.1.11", "web")
	allowedOnce, allowedTwice := client.requireConnection(t, server, 80), client.requireConnection(t, server, 81)
	require.NoError(t, exchangeData(allowedOnce, 1000, deliveryTimeout))

	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "web-0"))
	require.NoError(t, exchangeData(allowedTwice, 1000, deliveryTimeout))
	require.ErrorIs(t, exchangeData(allowedOnce, 1000, silenceDuration), os.ErrDeadlineExceeded)
}
