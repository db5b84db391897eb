package ovscluster

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// requirePathMTU checks the exact limit toward destination, and that longer packets without the don't-fragment flag pass.
func (m *machine) requirePathMTU(t *testing.T, destination *machine, reporter string, mtu int, fragmentedLengths ...int) {
	t.Helper()
	const headerLength = 28
	m.waitForPing(t, destination)
	m.MustRun(t, "ping -n -c 1 -w 30 -M do -s %d %s", mtu-headerLength, destination.ip)
	for _, length := range append([]int{mtu + 1, 1400}, fragmentedLengths...) {
		m.MustRun(t, "ping -n -c 1 -w 30 -M dont -s %d %s", length-headerLength, destination.ip)
	}
	output, err := m.Run("ping -n -c 1 -W 30 -M do -s %d %s", mtu+1-headerLength, destination.ip)
	require.Regexp(t, fmt.Sprintf(`From %s .* Frag needed and DF set \(mtu = %d\)`, reporter, mtu), fmt.Sprintf("%s %v", output, err))
	require.Contains(t, m.MustRun(t, "ip route get %s", destination.ip), fmt.Sprint("mtu ", mtu))
}

func (m *machine) setPathMTUDiscovery(t *testing.T, isEnabled bool) {
	require.NoError(t, m.Enter(func() error {
		return os.WriteFile("/proc/sys/net/ipv4/ip_no_pmtu_disc", []byte(map[bool]string{true: "0", false: "1"}[isEnabled]), 0)
	}))
}

func TestRoutedPacketsRespectTheMTU(t *testing.T) {
	clustertest.RunInParallel(t)
	testRoutedPacketsRespectTheMTU(t)
}

func testRoutedPacketsRespectTheMTU(t *testing.T) {
	const smallMTU = 1300
	s := newProviderSite(t)
	s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-2", Tenant: "red", Cidrs: []string{"10.0.2.0/24"}, Dhcp: &holdfastv1.DHCP{Mtu: smallMTU}}))
	client := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	local, remote := s.addMachine(t, 0, "red-2", "10.0.2.10", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.11", "red-open")
	for _, server := range []*machine{local, remote} {
		server.MustRun(t, "ip link set eth0 mtu %d", smallMTU)
	}
	clientFloating, localFloating, remoteFloating := s.putFloatingIP(t, "198.51.100.9", client), s.putFloatingIP(t, "198.51.100.10", local), s.putFloatingIP(t, "198.51.100.11", remote)

	t.Run("through a router", func(t *testing.T) {
		client.requirePathMTU(t, local, "10.0.1.1", smallMTU)
		client.requirePathMTU(t, remote, "10.0.1.1", smallMTU, 3000)
	})
	t.Run("to a floating IP", func(t *testing.T) {
		// The switch has not resolved the sender's MAC yet.
		output, err := s.outside.Run("ping -n -c 1 -w 30 -M do -s 1372 %s", localFloating.ip)
		require.Contains(t, fmt.Sprintf("%s %v", output, err), "Frag needed")
		remote.waitForPing(t, s.outside)
		s.outside.setPathMTUDiscovery(t, false)
		s.outside.requireFragmentedExchange(t, s.outside.ip, remote, remoteFloating.ip)
		s.outside.setPathMTUDiscovery(t, true)
		s.outside.requirePathMTU(t, remoteFloating, remoteFloating.ip.String(), smallMTU, 3000)
	})
	t.Run("between floating IPs", func(t *testing.T) {
		client.requirePathMTU(t, localFloating, `\S+`, smallMTU)
		client.requirePathMTU(t, remoteFloating, `\S+`, smallMTU, 3000)
	})
	t.Run("from a floating IP", func(t *testing.T) {
		const providerMTU = 1350
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{
			Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Mtu: providerMTU, Dhcp: &holdfastv1.DHCP{Gateway: s.outside.ip.String()},
			Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
		}))
		s.outside.MustRun(t, "ip link set eth0 mtu %d", providerMTU)
		s.outside.waitForPing(t, clientFloating)
		client.requirePathMTU(t, s.outside, "10.0.1.1", providerMTU, 3000)
	})
}

// The last fragment fits, and so reaches the receiver's conntrack with another recirculation ID than those from the agent.
func TestUserspaceDatapathFragmentsAgainBetweenLocalPorts(t *testing.T) {
	knownbug.ExpectFailure(t, "the datagram was lost", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.applyIntent(t, newTenant("red")...)
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-2", Tenant: "red", Cidrs: []string{"10.0.2.0/24"}, Mtu: 1300}))
		client, server := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-2", "10.0.2.10", "red-open")
		client.waitForPing(t, server)
		require.True(t, client.canPing(server, "-M dont -s 2972"), "the datagram was lost")
	})
}

func TestEachSubnetHasItsOwnGateway(t *testing.T) {
	clustertest.RunInParallel(t)
	s, secondGateway := newProviderSite(t), "192.0.2.1"
	s.outside.MustRun(t, "ip address add %s/24 dev eth0", secondGateway)
	s.applyIntent(t, intenttest.Put(&holdfastv1.Network{
		Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24", "192.0.2.0/24", "198.18.0.0/24"}, Mtu: 1400, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
		Dhcp: &holdfastv1.DHCP{Gateway: "198.51.100.254", DnsServers: []string{"198.51.100.53"}},
		Subnets: []*holdfastv1.Subnet{
			{Cidr: "192.0.2.0/24", Dhcp: &holdfastv1.DHCP{Gateway: secondGateway, DnsServers: []string{"192.0.2.54", "192.0.2.53"}, Mtu: 1300, LeaseSeconds: 600}},
			{Cidr: "198.18.0.0/24"},
		},
	}))
	require.Equal(t, "198.51.100.20/24, 198.51.100.254, 198.51.100.53, 1400, 43200,", s.addMachine(t, 0, "public", "198.51.100.20").requestLease(t, ""))
	require.Equal(t, "192.0.2.20/24, 192.0.2.1, 192.0.2.54 192.0.2.53, 1300, 600,", s.addMachine(t, 0, "public", "192.0.2.20").requestLease(t, ""))
	output, err := s.addMachine(t, 0, "public", "198.18.0.20").Run("busybox udhcpc -f -q -n -i eth0 -t 1 -T 1 -s /bin/true")
	require.Error(t, err, "198.18.0.0/24 has no DHCP: %s", output)

	// Nothing has the first CIDR's gateway address yet.
	first, second := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	s.putFloatingIP(t, "198.51.100.10", first)
	s.putFloatingIP(t, "192.0.2.10", second)
	remote := &machine{ip: remoteAddress, port: s.outside.port}
	second.waitForPing(t, remote)
	require.False(t, first.canPing(remote, ""), "198.51.100.10 has used the gateway of another subnet")
	s.outside.MustRun(t, "ip address add 198.51.100.254/24 dev eth0")
	ovstest.WaitUntil(t, "198.51.100.10 uses the network's gateway", func() bool { return first.canPing(remote, "") })
}
