package ovscluster

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// putPrivateMembers creates the group "members", whose rules admit only its members, with one for each IP in a network that nothing connects.
func (s *providerSite) putPrivateMembers(t *testing.T, ips ...netip.Addr) {
	operations := append(newGroup("red", "members", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "members"}, &holdfastv1.SecurityRule{Direction: "egress", RemoteGroup: "members"}),
		intenttest.Put(&holdfastv1.Network{Id: "unrelated", Tenant: "red", Cidrs: []string{"203.0.113.0/24", "198.51.100.0/24", "192.168.0.0/24"}}))
	for _, ip := range ips {
		operations = append(operations, intenttest.Put(newPort("unrelated", ip, "", "members")))
	}
	s.applyIntent(t, operations...)
}

func TestOutsideDestinationIsNoMemberOfAnotherRoutingDomain(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.putPrivateMembers(t, remoteAddress, netip.MustParseAddr("192.168.0.2"))
	// The last group admits the connection, so the first one's lookup has to last.
	s.applyIntent(t, slices.Concat(newGroup("red", "empty"), newGroup("red", "temporary", &holdfastv1.SecurityRule{Direction: "egress"}))...)
	guest, member := s.addMachine(t, 0, "red-1", "10.0.1.10", "members", "empty", "temporary"), s.addMachine(t, 1, "public", "198.51.100.20", "red-open", "members")
	floating := s.putFloatingIP(t, "198.51.100.10", guest)
	guestEnd, outsideEnd := guest.openEndpoint(t, guest.ip, 5000), s.outside.openEndpoint(t, remoteAddress, 5000)
	guestEnd.address = netip.AddrPortFrom(floating.ip, 5000)
	guestEnd.requireExchange(t, outsideEnd)

	guest.port.SecurityGroups = []string{"members", "empty"}
	s.applyIntent(t, intenttest.Put(guest.port))
	ovstest.WaitUntil(t, "the connection is cut in both directions", func() bool {
		return !guestEnd.canReach(t, outsideEnd, silenceDuration) && !outsideEnd.canReach(t, guestEnd, silenceDuration)
	})
	guest.requireConnection(t, member, 80)
	require.False(t, guestEnd.canReach(t, s.outside.openEndpoint(t, remoteAddress, 5001), silenceDuration), "the destination has passed for a member")
	s.requireCommand(t, exitCheckFailed, "no egress rule", "trace %s %s", guest.port.Id, remoteAddress)

	// Neither a route nor a gateway in the guest's network leads through the floating IP.
	routed, gateway := s.addMachine(t, 1, "red-2", "10.0.2.10", "members"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	guest.requireConnection(t, routed, 80)
	client := s.addClientBehind(t, gateway, guest)
	client.openEndpoint(t, client.ip, 5002).requireExchange(t, guest.openEndpoint(t, guest.ip, 5002))
	guest.openEndpoint(t, guest.ip, 5003).requireExchange(t, client.openEndpoint(t, client.ip, 5003))
}

func TestPhysicalMachineIsNoMemberOfAPrivateNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s, neighborIP := newProviderSite(t), netip.MustParseAddr("198.51.100.77")
	s.putPrivateMembers(t, remoteAddress, neighborIP, netip.MustParseAddr("192.168.0.2"))
	s.outside.MustRun(t, "ip address add %s/32 dev eth0", neighborIP)
	member, gateway := s.addMachine(t, 1, "public", "198.51.100.20", "members"), s.addMachine(t, 0, "public", "198.51.100.21", "red-open")
	guest, colocated := s.addMachine(t, 1, "public", "198.51.100.22", "members"), s.addMachine(t, 0, "public", "198.51.100.23", "members")
	guest.requireConnection(t, member, 80)
	guest.requireConnection(t, colocated, 80)
	for _, ip := range []netip.Addr{remoteAddress, neighborIP} {
		assert.False(t, s.outside.openEndpoint(t, ip, 5000).canReach(t, member.openEndpoint(t, member.ip, 5000+uint16(ip.As4()[3])), silenceDuration), "the source %s has passed for a member", ip)
		assert.False(t, member.openEndpoint(t, member.ip, 6000+uint16(ip.As4()[3])).canReach(t, s.outside.openEndpoint(t, ip, 6000), silenceDuration), "the destination %s has passed for a member", ip)
	}

	// A port with an address pair can be the gateway of a member.
	client := s.addClientBehind(t, gateway, guest)
	colocated.MustRun(t, "ip route add 192.168.0.0/24 via %s", gateway.ip)
	for index, peer := range []*machine{guest, colocated} {
		client.openEndpoint(t, client.ip, 5000+uint16(index)).requireExchange(t, peer.openEndpoint(t, peer.ip, 5000))
		peer.openEndpoint(t, peer.ip, 6000).requireExchange(t, client.openEndpoint(t, client.ip, 6000+uint16(index)))
	}
}
