package ovscluster

import (
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestPathMTUDiscoveryOfAServer(t *testing.T) {
	clustertest.RunInParallel(t)
	testPathMTUDiscoveryOfAServer(t)
}

// The server has a rule with a protocol, and the errors come from a port that is no end of the connection.
func testPathMTUDiscoveryOfAServer(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 80, PortMax: 80})...)...)
	server, gateway := s.addMachine(t, 0, "red-1", "10.0.1.10", "server"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	client := s.addClientBehind(t, gateway, server)
	require.NoError(t, exchangeData(client.requireConnection(t, server, 80), 50000, deliveryTimeout))
}

// addClientBehind returns a machine that gateway connects to server, with a path MTU of 1200.
func (s *site) addClientBehind(t *testing.T, gateway, server *machine) *machine {
	s.addPair(t, gateway, "192.168.0.0/24", "")
	client := &machine{Namespace: ovstest.NewNamespace(t), ip: netip.MustParseAddr("192.168.0.2")}
	gateway.MustRun(t, "ip link add inner up type veth peer name eth0 mtu 1400 netns %s", client.GetPath())
	gateway.MustRun(t, "ip address add 192.168.0.1/24 dev inner")
	gateway.MustRun(t, "ip route add %s dev inner mtu lock 1200", client.ip)
	require.NoError(t, gateway.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }))
	client.MustRun(t, "ethtool -K eth0 tx off")
	client.MustRun(t, "ip link set eth0 up")
	client.MustRun(t, "ip address add %s/24 dev eth0", client.ip)
	client.MustRun(t, "ip route add default via 192.168.0.1")
	server.MustRun(t, "ip route add 192.168.0.0/24 via %s", gateway.ip)
	return client
}

func TestServerGetsTheErrorsOfAGatewayPort(t *testing.T) {
	clustertest.RunInParallel(t)
	testServerGetsTheErrorsOfAGatewayPort(t, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp"})
}

func testServerGetsTheErrorsOfAGatewayPort(t *testing.T, serverRule *holdfastv1.SecurityRule) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "server", serverRule)...)...)
	server, gateway := s.addMachine(t, 0, "red-1", "10.0.1.10", "server"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	client := s.addClientBehind(t, gateway, server)
	clientEnd, serverEnd := client.openEndpoint(t, client.ip, 5000), server.openEndpoint(t, server.ip, 5000)
	clientEnd.requireExchange(t, serverEnd)
	gateway.MustRun(t, "ip route replace prohibit %s", client.ip)
	// Only an error has the addresses in this order.
	stop := server.countFrames(t, slices.Concat(gateway.ip.AsSlice(), server.ip.AsSlice(), []byte{3, 13}))
	const datagramCount = 5
	marker := []byte("a quoted datagram")
	stopQuotes := server.countFrames(t, marker)
	for range datagramCount {
		_, err := serverEnd.WriteToUDPAddrPort(marker, clientEnd.address)
		require.NoError(t, err)
		time.Sleep(time.Second)
	}
	require.Positive(t, stop(), "no error has reached the server")
	require.Greater(t, stopQuotes(), datagramCount, "no error quotes the payload; the server sees its own datagrams too")
}
