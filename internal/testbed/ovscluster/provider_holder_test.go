package ovscluster

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

var providerVirtualIP = netip.MustParseAddr("198.51.100.100")

// addFormerHolder returns a provider port on hv-0 whose guest has held providerVirtualIP, and has dropped it silently.
func (s *providerSite) addFormerHolder(t *testing.T) *machine {
	holder := s.addMachine(t, 0, "public", "198.51.100.20", "red-open")
	s.addPair(t, holder, providerVirtualIP.String()+"/32", "")
	holder.takeAddress(t, providerVirtualIP, nil)
	ovstest.WaitUntil(t, "the switch answers for the holder", func() bool { return strings.Contains(s.outside.listARPAnswers(providerVirtualIP), holder.port.Mac) })
	holder.MustRun(t, "ip address delete %s/24 dev eth0", providerVirtualIP)
	return holder
}

// listARPAnswers returns the text of all answers to two broadcast requests for ip.
func (m *machine) listARPAnswers(ip netip.Addr) string {
	output, _ := m.Run("busybox arping -b -c 2 -I eth0 %s", ip) // It fails without an answer.
	return strings.ToLower(output)
}

func TestFloatingIPDisplacesTheHolderOfAVirtualIP(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	holder := s.addFormerHolder(t)
	for hostIndex, address := range []string{"10.0.1.10", "10.0.1.11"} {
		floating := s.putFloatingIP(t, providerVirtualIP.String(), s.addMachine(t, hostIndex, "red-1", address, "red-open"))
		ovstest.WaitUntil(t, "only the floating IP answers", func() bool {
			answers := s.outside.listARPAnswers(providerVirtualIP)
			return strings.Contains(answers, "0e:46:c6:33:64:64") && !strings.Contains(answers, holder.port.Mac)
		})
		holder.MustRun(t, "ip neighbor flush dev eth0")
		holder.requireConnection(t, floating, 80)
	}
}

func TestRemovedPairIsNotAnsweredInAProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.addPair(t, s.addMachine(t, 1, "public", "198.51.100.21", "red-open"), providerVirtualIP.String()+"/32", "")
	holder := s.addFormerHolder(t)
	holder.port.AllowedAddressPairs = nil
	s.applyIntent(t, intenttest.Put(holder.port))
	ovstest.WaitUntil(t, "the switch answers only for the port's own IP", func() bool {
		return strings.Contains(s.outside.listARPAnswers(holder.ip), holder.port.Mac) && !strings.Contains(s.outside.listARPAnswers(providerVirtualIP), holder.port.Mac)
	})
}

func TestVirtualIPPassesToAPhysicalMachine(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	holder := s.addFormerHolder(t)
	s.outside.takeAddress(t, providerVirtualIP, nil)
	ovstest.WaitUntil(t, "the former holder resolves the physical machine", func() bool {
		s.outside.MustRun(t, "busybox arping -U -c 1 -I eth0 %s", providerVirtualIP)
		return strings.Contains(holder.listARPAnswers(providerVirtualIP), "02:00:00:00:ff:01")
	})
	holder.requireConnection(t, &machine{ip: providerVirtualIP, port: s.outside.port}, 80)
	other := s.addMachine(t, 1, "public", "198.51.100.21", "red-open")
	require.NotContains(t, other.listARPAnswers(providerVirtualIP), holder.port.Mac)

	s.outside.MustRun(t, "ip address delete %s/24 dev eth0", providerVirtualIP)
	holder.takeAddress(t, providerVirtualIP, nil)
	ovstest.WaitUntil(t, "the address returns", func() bool { return strings.Contains(s.outside.listARPAnswers(providerVirtualIP), holder.port.Mac) })
}

func TestUnannouncedPhysicalHolderOfAVirtualIPIsFound(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	candidate, other := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 1, "public", "198.51.100.21", "red-open")
	s.addPair(t, candidate, providerVirtualIP.String()+"/32", "")
	s.outside.MustRun(t, "ip address add %s/24 dev eth0", providerVirtualIP)
	for _, client := range []*machine{candidate, other} {
		client.waitForPing(t, s.outside.at(providerVirtualIP.String()))
	}
}

func TestOwnIPAtAnotherMACFollowsAMoveWithoutATarget(t *testing.T) {
	clustertest.RunInParallel(t)
	const otherMAC = "02:aa:00:00:00:01"
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	peer, guest := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open")
	s.addPair(t, guest, "10.0.1.10/32", otherMAC)
	guest.MustRun(t, "ip link set eth0 address %s", otherMAC)
	guest.waitForPing(t, peer)
	// Without this entry, the guest would send ARP sooner or later.
	guest.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0", peer.ip, peer.port.Mac)
	guest.switchHypervisor(t)
	guest.port.Hypervisor = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	peer.waitForPing(t, guest)
}
