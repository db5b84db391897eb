package ovscluster

import (
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// addTenantsMachine is addMachine for a port that states its tenant.
func (s *site) addTenantsMachine(t *testing.T, tenant string, hostIndex int, network, address string, groups ...string) *machine {
	m := s.createMachine(t, hostIndex, network, address, groups...)
	m.port.Tenant = tenant
	s.plugMachine(t, m, hostIndex)
	return m
}

func TestSharingBetweenTenants(t *testing.T) {
	clustertest.RunInParallel(t)
	testSharingBetweenTenants(t)
}

func testSharingBetweenTenants(t *testing.T) {
	s := newSite(t)
	newNetwork := func(id, tenant, cidr string, trusted ...string) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.Network{Id: id, Tenant: tenant, Cidrs: []string{cidr}, Shared: len(trusted) > 0, TrustedTenants: trusted})
	}
	router := &holdfastv1.Router{Id: "blue", Tenant: "blue"}
	for network, address := range map[string]string{"red": "10.0.1.1", "blue": "10.0.2.1"} {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: network, Ip: address, Mac: getMAC(netip.MustParseAddr(address))})
	}
	egress := func() *holdfastv1.SecurityRule { return &holdfastv1.SecurityRule{Direction: "egress"} }
	s.applyIntent(t, newGroup("operator", "common", egress(), &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 80, PortMax: 80, RemoteGroup: "common"})...)
	s.applyIntent(t, newGroup("blue", "blue", egress(), &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 81, PortMax: 81, RemoteGroup: "blue"})...)
	s.applyIntent(t, newGroup("red", "red-open", egress(), &holdfastv1.SecurityRule{Direction: "ingress"})...)
	s.applyIntent(t, intenttest.Put(&holdfastv1.SecurityGroup{Id: "common", Tenant: "operator", Shared: true}),
		newNetwork("red", "red", "10.0.1.0/24", "blue"), newNetwork("blue", "blue", "10.0.2.0/24"), newNetwork("elsewhere", "blue", "10.0.1.0/24"), intenttest.Put(router),
		// These members of blue have the addresses of the two ports of red.
		intenttest.Put(newPort("elsewhere", netip.MustParseAddr("10.0.1.10"), "", "blue", "common")), intenttest.Put(newPort("elsewhere", netip.MustParseAddr("10.0.1.11"), "", "blue", "common")))
	member, stranger := s.addMachine(t, 0, "red", "10.0.1.10", "common"), s.addMachine(t, 0, "red", "10.0.1.11", "red-open")
	routed, visitor := s.addMachine(t, 1, "blue", "10.0.2.10", "common", "blue"), s.addTenantsMachine(t, "blue", 1, "red", "10.0.1.12", "common", "blue")

	t.Run("a shared group has the members of each tenant, and no other port with their addresses", func(t *testing.T) {
		for _, blue := range []*machine{routed, visitor} {
			member.requireConnection(t, blue, 80)
			blue.requireConnection(t, member, 80)
			stranger.requireNoConnection(t, blue, 80)
			member.requireNoConnection(t, blue, 81)
		}
		routed.requireConnection(t, visitor, 81)
		visitor.requireConnection(t, routed, 81)
	})

	t.Run("the ICMP error of another tenant's member reaches the side that accepted", func(t *testing.T) {
		if s.hosts[0].GetDatapathType() != ovstest.UserspaceDatapath {
			return // See TestKernelDatapathPassesAnErrorToAServerUnderItsRule.
		}
		s.applyIntent(t, intenttest.Put(&holdfastv1.SecurityRule{Id: "common-udp", SecurityGroup: "common", Direction: "ingress", Protocol: "udp", RemoteGroup: "common"}))
		client := routed.openEndpoint(t, routed.ip, 5000)
		var server *net.UDPConn
		require.NoError(t, member.Enter(func() (err error) {
			server, err = net.DialUDP("udp4", &net.UDPAddr{Port: 5000}, net.UDPAddrFromAddrPort(client.address))
			return err
		}))
		defer server.Close()
		requireDatagram(t, client.UDPConn, netip.AddrPortFrom(member.ip, 5000), server, "request")
		// A closed socket can stay open in a child process that has not reached exec. One with another peer refuses at once.
		rawClient, err := client.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, rawClient.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.Connect(int(descriptor), &syscall.SockaddrInet4{Addr: member.ip.As4(), Port: 5001}))
		}))
		_, err = server.Write([]byte("reply"))
		require.NoError(t, err)
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})

	t.Run("a trusted tenant's port holds a virtual IP", func(t *testing.T) {
		virtual := &machine{ip: netip.MustParseAddr("10.0.1.100"), port: visitor.port}
		visitor.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "10.0.1.100/32"}}
		s.applyIntent(t, intenttest.Put(visitor.port))
		visitor.MustRun(t, "ip address add %s/32 dev eth0", virtual.ip)
		member.requireConnection(t, virtual, 80)
		stranger.requireNoConnection(t, virtual, 80)
	})

	t.Run("a gateway outside the cidrs, at a port without port security", func(t *testing.T) {
		visitor.port.AllowedAddressPairs, visitor.port.SecurityGroups, visitor.port.PortSecurityDisabled = nil, nil, true
		s.applyIntent(t, intenttest.Put(visitor.port), intenttest.Put(&holdfastv1.Network{
			Id: "red", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Shared: true, TrustedTenants: []string{"blue"},
			Dhcp: &holdfastv1.DHCP{Gateway: "172.16.0.1", Routes: []*holdfastv1.Route{{Destination: "192.168.0.0/16", NextHop: "0.0.0.0"}}},
		}))
		require.Equal(t, "10.0.1.11/24, 172.16.0.1, , 1450, 43200, 172.16.0.1/32 0.0.0.0 0.0.0.0/0 172.16.0.1 192.168.0.0/16 0.0.0.0", stranger.requestLease(t, ""))
		visitor.MustRun(t, "ip address add 172.16.0.1/32 dev eth0")
		visitor.MustRun(t, "ip address add %s/32 dev lo", remoteAddress)
		stranger.MustRun(t, "ip route replace default via 172.16.0.1 dev eth0 onlink")
		ovstest.WaitUntil(t, "the gateway forwards", func() bool { return stranger.canPing(&machine{ip: remoteAddress}, "") })
	})
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
}

func TestSharingWithIPv6AndAGateway(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	s.addDualStackTenant(t)
	// The router of red connects red-1 and red-2, which now belongs to blue.
	router, trusting, elsewhere := newDualStackRouter(), newDualStackNetwork(2, nil), newDualStackNetwork(2, nil)
	router.Gateway = s.router.Gateway
	trusting.Tenant, trusting.Shared, trusting.TrustedTenants, elsewhere.Id = "blue", true, []string{"red"}, "elsewhere"
	// This member of red has the addresses of a port of blue.
	namesake := newPort("elsewhere", netip.MustParseAddr("10.0.2.11"), "", "common")
	namesake.Ips = append(namesake.Ips, "2001:db8:2::11")
	s.applyIntent(t, slices.Concat(
		newGroup("operator", "common", &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6},
			&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, RemoteGroup: "common"})[1:],
		newGroup("blue", "blue", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6}),
		[]*holdfastv1.Operation{intenttest.Put(&holdfastv1.SecurityGroup{Id: "common", Tenant: "operator", Shared: true}),
			intenttest.Put(trusting), intenttest.Put(elsewhere), intenttest.Put(router), intenttest.Put(namesake)})...)
	red, blue := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "common"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.10", "common")
	stranger, visitor := s.addIPv6Machine(t, 1, "red-2", "10.0.2.11", "blue"), s.createMachine(t, 0, "red-2", "10.0.2.12", "common").configureIPv6(t)
	visitor.port.Tenant, visitor.port.AllowedAddressPairs = "red", []*holdfastv1.AddressPair{{Cidr: "2001:db8:2::100/128"}}
	s.plugMachine(t, visitor, 0)
	visitor.waitForLinkLocal(t)
	visitor.MustRun(t, "ip address add 2001:db8:2::100/128 dev eth0 nodad preferred_lft 0")

	members := []*machine{red, blue, visitor}
	for index, member := range members {
		member.requireConnection(t, members[(index+1)%len(members)], 80)
		member.requireConnection(t, members[(index+2)%len(members)], 80)
		stranger.requireNoConnection(t, member, 80)
		s.requireSource(t, member, gatewayIP)
	}
	blue.requireConnection(t, visitor.at("2001:db8:2::100"), 80)
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}
