package ovscluster

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// countMeterDrops returns the packets that a meter of hv-0 has dropped.
func (s *site) countMeterDrops(t *testing.T, meter int) (dropCount int) {
	_, band, _ := strings.Cut(s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 meter-stats br-int meter=%d", meter), "packet_count:")
	_, err := fmt.Sscan(band, &dropCount)
	require.NoError(t, err)
	return dropCount
}

func TestKernelDatapathMetersARPBeforeItsUpcall(t *testing.T) {
	runInGuest(t, func(t *testing.T) {
		s := newSite(t)
		s.applyIntent(t, newTenant("red")...)
		guest, routerIP := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), netip.MustParseAddr("10.0.1.1")
		// The first datapath flow of the requests must not depend on their target, or a scan would cause an upcall for each.
		firstFlow := regexp.MustCompile(`(?m)^recirc_id\(0\),.*eth_type\(0x0806\), .*actions:meter\(\d+\),recirc\(0x[0-9a-f]+\)$`)
		var flows string
		ovstest.WaitUntil(t, "the datapath has the flows for the requests", func() bool {
			guest.sendARPRequests(t, 100, routerIP)
			flows = s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-flows")
			return strings.Contains(flows, "tip=10.0.1.1,")
		})
		require.NotRegexp(t, `(?m)^recirc_id\(0\),.*arp\(.*actions:userspace\(.*slow_path`, flows, "an ARP request is an upcall, which no meter precedes")
		require.Regexp(t, firstFlow, flows)
		guest.waitForPing(t, &machine{ip: routerIP, port: guest.port})
	})
}

// The switch rewrites the sender MAC of both ports' requests, which the kernel datapath does in the slow path.
func TestKernelDatapathMetersTheARPOfAForeignPort(t *testing.T) {
	runInGuest(t, func(t *testing.T) {
		const requestCount, interfaceCount, pairMAC = 5000, 3, "02:aa:00:00:00:01"
		s, unusedIP := newProviderSite(t), netip.MustParseAddr("198.51.100.222")
		s.shareNetwork(t)
		foreign, withPair := s.addMachine(t, 0, "public", "198.51.100.21"), s.addMachine(t, 0, "public", "198.51.100.22")
		s.makeForeign(t, foreign, foreign.port.Mac, "blue-open")
		s.addPair(t, withPair, "198.51.100.30/32", pairMAC)
		withPair.ip, withPair.port.Mac = netip.MustParseAddr("198.51.100.30"), pairMAC
		for _, sender := range []*machine{foreign, withPair} {
			stop, start := s.outside.countFrames(t, slices.Concat(sender.ip.AsSlice(), make([]byte, 6), unusedIP.AsSlice())), time.Now()
			sender.sendARPRequests(t, requestCount, unusedIP)
			time.Sleep(silenceDuration)
			count := stop() / interfaceCount
			require.LessOrEqual(t, count, 150+int(50*time.Since(start).Seconds()), "the physical network got too many requests of %s", sender.ip)
			require.Positive(t, count, "requests of %s", sender.ip)
		}
	})
}

func TestARPForAPhysicalNetworkDoesNotUseTheMeterOfDHCP(t *testing.T) {
	clustertest.RunInParallel(t)
	const slot = 1
	s := newProviderSite(t)
	guest := s.addMachine(t, 0, "public", "198.51.100.20")
	ovstest.WaitUntil(t, "the port's meter for a physical network drops requests", func() bool {
		guest.sendARPRequests(t, 500, netip.MustParseAddr("198.51.100.222"))
		require.Zero(t, s.countMeterDrops(t, slot), "drops of the meter that DHCP passes")
		return s.countMeterDrops(t, 200000+slot) > 0
	})
	require.Contains(t, guest.requestLease(t, ""), guest.ip.String())
}
