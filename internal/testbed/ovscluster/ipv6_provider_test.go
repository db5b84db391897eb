package ovscluster

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// addProviderIPv6 adds 2001:db8:100::/64 to the network public, and returns the results of configureOutsideIPv6.
func (s *providerSite) addProviderIPv6(t *testing.T, mode string) (router, remote *machine) {
	s.addDualStackTenant(t)
	s.applyIntent(t, intenttest.Put(newPublicIPv6Network(mode)))
	return s.configureOutsideIPv6(t)
}

// configureOutsideIPv6 returns the physical router, and the same machine under an address behind it.
func (s *providerSite) configureOutsideIPv6(t *testing.T) (router, remote *machine) {
	router, remote = s.outside.withIPv6(t, getIPv6(s.outside.ip)), s.outside.at("2001:db8:ffff::1")
	router.MustRun(t, "ip link set eth0 type bridge mcast_snooping 0")
	router.setIPv6Option(t, "conf/all/forwarding", "1")
	router.MustRun(t, "ip address add %s/64 dev eth0 nodad", router.ip)
	router.MustRun(t, "ip address add %s/128 dev lo", remote.ip)
	return router, remote
}

func newPublicIPv6Network(mode string) *holdfastv1.Network {
	return &holdfastv1.Network{
		Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24", "2001:db8:100::/64"}, Shared: true, Mtu: 1400, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
		Dhcp:    &holdfastv1.DHCP{Gateway: "198.51.100.1"},
		Subnets: []*holdfastv1.Subnet{{Cidr: "2001:db8:100::/64", Ipv6AddressMode: mode, Dhcp: &holdfastv1.DHCP{Gateway: "2001:db8:100::1"}}},
	}
}

func TestIPv6ProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6ProviderNetwork(t)
}

func testIPv6ProviderNetwork(t *testing.T) {
	s := newProviderSite(t)
	router, remote := s.addProviderIPv6(t, "slaac")
	own := s.addSLAACMachine(t, "public", "198.51.100.20", "2001:db8:100::", "open6")
	// The physical router advertises nothing, so the default route is the agent's.
	own.requireConnection(t, remote, 80)
	router.requireConnection(t, own, 80)

	s.applyIntent(t, newGroup("blue", "blue", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, RemoteGroup: "blue"},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 80, PortMax: 80})...)
	var foreign [2]*machine
	for index, address := range []string{"198.51.100.30", "198.51.100.31"} {
		foreign[index] = s.createMachine(t, index, "public", address, "blue").configureIPv6(t)
		foreign[index].port.Tenant = "blue"
		s.plugMachine(t, foreign[index], index)
		foreign[index].waitForLinkLocal(t)
		foreign[index].requireConnection(t, remote, 80)
		foreign[index].requireConnection(t, own, 80)
		own.requireConnection(t, foreign[index], 80)
		own.requireNoConnection(t, foreign[index], 81)
	}
	foreign[0].requireConnection(t, foreign[1], 81)
	router.requireNoConnection(t, foreign[1], 81)
	require.NotContains(t, router.MustRun(t, "ip -6 neighbor show"), foreign[0].port.Mac, "the physical network knows the MAC that the tenant has chosen")

	// A physical router's advertisement reaches the guests, and that of a guest nobody.
	atRouter, atGuest := router.startCapture(t), foreign[1].startCapture(t)
	advertise := func(sender *machine, mac, destinationMAC, destination string, lifetime uint16) {
		sender.sendIPv6Frames(t, ipv6Frame{sourceMAC: mac, destinationMAC: destinationMAC, source: getLinkLocal(mac), destination: netip.MustParseAddr(destination)}.
			withICMP(t, layers.ICMPv6TypeRouterAdvertisement, &layers.ICMPv6RouterAdvertisement{RouterLifetime: lifetime}))
	}
	const routerMAC, forgedLifetime = "02:00:00:00:ff:01", 666
	advertise(foreign[0], foreign[0].port.Mac, "33:33:00:00:00:01", "ff02::1", forgedLifetime)
	advertise(foreign[0], foreign[0].port.Mac, routerMAC, router.ip.String(), forgedLifetime)
	advertise(router, routerMAC, "33:33:00:00:00:01", "ff02::1", 1800)
	foreign[1].waitForText(t, "ip -6 route show default", getLinkLocal(routerMAC).String(), true)
	foreign[0].waitForPing(t, router)
	for _, advertisement := range append(listLayers[*layers.ICMPv6RouterAdvertisement](atRouter), listLayers[*layers.ICMPv6RouterAdvertisement](atGuest)...) {
		require.NotEqualValues(t, forgedLifetime, advertisement.RouterLifetime)
	}

	// Only the guest's own answers tell the physical network who has a virtual IP.
	own.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "2001:db8:100::100/128"}, {Cidr: "2001:db8:100::200/120"}}
	s.applyIntent(t, intenttest.Put(own.port))
	for _, address := range []string{"2001:db8:100::100", "2001:db8:100::201"} {
		own.MustRun(t, "ip address add %s/64 dev eth0 nodad", address)
		for _, client := range []*machine{router, foreign[0], foreign[1]} {
			client.waitForHolder(t, netip.MustParseAddr(address), own)
		}
	}
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
}
