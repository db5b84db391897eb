package ovscluster

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// makeForeign gives the port of m to the tenant blue, which newTenant has created, with mac.
func (s *site) makeForeign(t *testing.T, m *machine, mac, group string) {
	m.MustRun(t, "ip link set eth0 address %s", mac)
	m.port.Tenant, m.port.Mac, m.port.SecurityGroups = "blue", mac, []string{group}
	s.applyIntent(t, intenttest.Put(m.port))
}

func (s *providerSite) shareNetwork(t *testing.T) {
	s.applyIntent(t, append(newTenant("blue"), intenttest.Put(&holdfastv1.Network{
		Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: s.outside.ip.String()},
		Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}, Shared: true,
	}))...)
}

func TestForeignPortWithTheGatewayMACAttractsNothing(t *testing.T) {
	clustertest.RunInParallel(t)
	const gatewayMAC = "02:00:00:00:ff:01"
	s := newProviderSite(t)
	s.shareNetwork(t)
	private, foreign := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "public", "198.51.100.66")
	near, far := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 1, "public", "198.51.100.21", "red-open")
	s.putFloatingIP(t, "198.51.100.10", private)
	s.makeForeign(t, foreign, gatewayMAC, "blue-open")
	for _, peer := range []*machine{s.outside, near, far} {
		foreign.requireConnection(t, peer, 80)
		peer.requireConnection(t, foreign, 80)
	}
	for _, sender := range []*machine{private, near, far} {
		sender.requireConnection(t, s.outside, 80)
	}
	require.Contains(t, s.outside.MustRun(t, "ip neighbor show %s", foreign.ip), "0e:49:c6:33:64:42")
	foreign.MustRun(t, "busybox udhcpc -i eth0 -n -q -f -s /bin/true")
	s.requireCommand(t, 0, "Port "+far.port.Id+" on hv-1 receives", "trace %s %s", foreign.port.Id, far.port.Id)

	mobile := s.addMobileMachine(t, "public", "198.51.100.67", "red-open")
	mobile.port.MigrationTarget = "hv-1"
	s.makeForeign(t, mobile, "02:00:00:00:ff:02", "blue-open")
	mobile.switchHypervisor(t)
	mobile.announceWithRARP(t)
	ovstest.WaitUntil(t, "the physical switch follows the alias", func() bool {
		return strings.Contains(s.outside.MustRun(t, "bridge fdb show"), "0e:49:c6:33:64:43 dev host1")
	})
}

func TestForeignPortGetsNoTrafficOrAccessOfOthers(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	members := func(tenant string) []*holdfastv1.Operation {
		group := tenant + "-members"
		return newGroup(tenant, group, &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: group})
	}
	s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"), members("red"), members("blue"), []*holdfastv1.Operation{
		intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Shared: true}),
		intenttest.Put(&holdfastv1.Network{Id: "red-3", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}}),
	})...)
	owner, routed := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-members"), s.addMachine(t, 0, "red-2", "10.0.2.10", "red-members")
	foreign := s.addMachine(t, 0, "red-1", "10.0.1.66")
	s.makeForeign(t, foreign, foreign.port.Mac, "blue-members")
	// Each tenant has a member in a network of its own, with the address of the other tenant's port.
	s.applyIntent(t, intenttest.Put(newPort("red-3", foreign.ip, "", "red-members")), intenttest.Put(newPort("blue-1", owner.ip, "", "blue-members")))
	owner.requireConnection(t, routed, 80)
	for _, pair := range [][2]*machine{{foreign, owner}, {foreign, routed}, {owner, foreign}} {
		pair[0].requireNoConnection(t, pair[1], 80)
	}

	// A route or an outdated ARP entry of a guest leads to the foreign port's MAC.
	s.makeForeign(t, foreign, foreign.port.Mac, "blue-open")
	otherIP := netip.MustParseAddr("172.16.0.9")
	foreign.MustRun(t, "ip address add %s/32 dev lo", otherIP)
	owner.MustRun(t, "ip route add %s via %s", otherIP, foreign.ip)
	require.True(t, owner.canSendDatagram(t, owner.ip, foreign, deliveryTimeout))
	require.False(t, owner.canSendDatagram(t, owner.ip, &machine{Namespace: foreign.Namespace, ip: otherIP}, silenceDuration))
}

func TestOutsideSourceIsNoMemberDuringAMigration(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	member := newPort("red-1", netip.MustParseAddr("10.0.1.11"), "", "members")
	member.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: virtualIP.String() + "/32"}}
	s.applyIntent(t, append(newGroup("red", "members", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "members"},
		&holdfastv1.SecurityRule{Direction: "ingress", RemoteCidr: "203.0.113.0/24"}), intenttest.Put(member))...)
	guest := s.addMobileMachine(t, "red-1", "10.0.1.10", "members")
	floating := s.putFloatingIP(t, "198.51.100.10", guest)
	s.outside.MustRun(t, "ip address add %s/32 dev lo", virtualIP)
	admitted, forged, receiver := s.outside.openEndpoint(t, remoteAddress, 5000), s.outside.openEndpoint(t, virtualIP, 5000), guest.openEndpoint(t, guest.ip, 5000)
	receiver.address = netip.AddrPortFrom(floating.ip, 5000)
	// The physical switch keeps sending to the source, which translates and sends a copy to the target.
	s.outside.MustRun(t, "ip neighbor replace %s lladdr 0e:46:c6:33:64:0a dev eth0", floating.ip)
	s.outside.MustRun(t, "bridge fdb replace 0e:46:c6:33:64:0a dev host0 master static sticky")
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	guest.switchHypervisor(t)
	require.True(t, admitted.canReach(t, receiver, deliveryTimeout))
	require.False(t, forged.canReach(t, receiver, silenceDuration))
}

func TestErrorOfAnOutsideRouterWithAnInsideAddressPasses(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	guest := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	floating := s.putFloatingIP(t, "198.51.100.10", guest)
	guest.waitForPing(t, s.outside)
	require.NoError(t, s.outside.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }))
	s.outside.MustRun(t, "ip address add 10.0.2.77/32 dev lo")
	s.outside.MustRun(t, "ip route add %s dev eth0 src 10.0.2.77", floating.ip)
	s.outside.MustRun(t, "ip route add prohibit 192.0.2.0/24")
	ovstest.WaitUntil(t, "the guest gets the error", func() bool {
		output, err := guest.Run("ping -n -c 1 -W 1 192.0.2.1")
		return strings.Contains(fmt.Sprint(output, err), "From 10.0.2.77")
	})
}
