package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// red-1 also has the CIDRs of red-2, in which the router has no interface there.
func TestOverlappingCIDRWithoutAnInterfaceReachesOnlyItself(t *testing.T) {
	clustertest.RunInParallel(t)
	testOverlappingCIDRWithoutAnInterface(t)
}

func testOverlappingCIDRWithoutAnInterface(t *testing.T) {
	s := newSite(t)
	s.addDualStackTenant(t)
	overlapping := newDualStackNetwork(1, nil)
	overlapping.Cidrs = append(overlapping.Cidrs, newDualStackNetwork(2, nil).Cidrs...)
	s.applyIntent(t, intenttest.Put(overlapping))
	addMachine := func(hostIndex int, network, address string) [2]*machine {
		ipv4 := s.createMachine(t, hostIndex, network, address, "red-open", "open6")
		ipv6 := ipv4.configureIPv6(t)
		s.plugMachine(t, ipv6, hostIndex)
		ipv6.waitForLinkLocal(t)
		return [2]*machine{ipv4, ipv6}
	}
	attached, routed := addMachine(0, "red-1", "10.0.1.10"), addMachine(1, "red-2", "10.0.2.10")
	detached, peer := addMachine(0, "red-1", "10.0.2.10"), addMachine(1, "red-1", "10.0.2.11")
	// The router's MAC in red-1 would take the packets of the detached CIDRs too.
	detached[0].MustRun(t, "ip route add 10.0.1.0/24 via 10.0.1.1 dev eth0 onlink")
	detached[0].MustRun(t, "ip route add 2001:db8:1::/64 via 2001:db8:1::1 dev eth0 onlink")
	for family := range 2 {
		require.True(t, routed[family].canSendDatagram(t, routed[family].ip, attached[family], deliveryTimeout))
		attached[family].requireConnection(t, routed[family], 80)
		require.False(t, detached[family].canSendDatagram(t, detached[family].ip, attached[family], silenceDuration), "it would pass for the port of red-2")
	}
	s.requireCommand(t, exitCheckFailed, "overlaps another network of the router", "trace %s %s", detached[0].port.Id, attached[0].ip)

	// peer accepts no connection, so a reply passes only while its entry has the owners.
	s.applyIntent(t, newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6})...)
	peer[1].port.SecurityGroups = []string{"client"}
	s.applyIntent(t, intenttest.Put(peer[1].port))
	opener, acceptor := peer[0].openPair(t, detached[0], 5000)
	ipv6Opener, ipv6Acceptor := peer[1].openPair(t, detached[1], 5000)
	s.applyIntent(t, intenttest.Delete(intent.KindPort, routed[0].port.Id))
	require.True(t, canSend(acceptor, opener, deliveryTimeout), "the connection had the owner of the address in red-2")
	require.True(t, canSend(ipv6Acceptor, ipv6Opener, deliveryTimeout))
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}
