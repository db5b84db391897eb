package responder

import (
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

const floatingIP entry.IP = 0x0a000014

// newProviderFixture makes network 1 a provider network with a physical gateway and a local floating IP.
func newProviderFixture() *fixture {
	f := newFixture()
	f.deleteRecords(entry.KindNeighbor)
	f.deleteRecords(entry.KindAddressCandidate)
	f.addRecord(entry.PartitionServices, entry.Provider{}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.FloatingIP{Network: 1, IP: floatingIP, PortNetwork: 2, PortIP: localIP}.Encode())
	f.packetCounts = map[flow.LearnedKey]uint64{}
	return f
}

// runWithMachines counts the requests by target IP and destination MAC. Each of machines answers those that reach it.
func (f *fixture) runWithMachines(t *testing.T, tickCount int, machines map[entry.IP]entry.MAC) map[Neighbor]int {
	counts := map[Neighbor]int{}
	for range tickCount {
		f.frames = nil
		f.runTicks(t, 1)
		for _, frame := range f.frames {
			sender, target := decodeARP(1, frame)
			destination := entry.NewMAC(decodeLayer[*layers.Ethernet](frame).DstMAC)
			counts[Neighbor{IP: target, MAC: destination}]++
			if mac := machines[target]; mac != 0 && (destination == mac || destination == broadcastMAC) {
				f.exchange(t, flow.RequestProviderARP, encodeARPReply(Neighbor{1, target, mac}, sender))
			}
		}
	}
	return counts
}

func TestNeighborsAreConfirmedByUnicastAndExpireUnused(t *testing.T) {
	const busyIP, idleIP, goneIP = virtualIP + 1, virtualIP + 2, virtualIP + 3
	f, machines := newProviderFixture(), map[entry.IP]entry.MAC{}
	getKey := func(ip entry.IP) flow.LearnedKey { return flow.LearnedKey{Network: 1, IP: ip} }
	for _, ip := range []entry.IP{gatewayIP, busyIP, idleIP, goneIP} {
		machines[ip] = 0x02ee<<32 | entry.MAC(ip)
		_, err := f.learnHolder(Neighbor{1, ip, machines[ip]})
		require.NoError(t, err)
	}
	for round := range 2 * maxAge / repairInterval {
		f.packetCounts[getKey(busyIP)]++
		counts := f.runWithMachines(t, repairInterval, machines)
		for ip := range machines {
			require.Zero(t, counts[Neighbor{IP: ip, MAC: broadcastMAC}], "broadcasts for %s in round %d", ip, round)
		}
		if round == 2*refreshAge/repairInterval {
			machines[goneIP] = 0
		}
	}
	require.Equal(t, map[flow.LearnedKey][]entry.MAC{getKey(gatewayIP): {machines[gatewayIP]}, getKey(busyIP): {machines[busyIP]}}, f.flows)

	machines[gatewayIP]++
	f.runWithMachines(t, refreshAge+1, machines)
	require.Equal(t, []entry.MAC{machines[gatewayIP]}, f.flows[getKey(gatewayIP)], "a move without an announcement")
}

func TestRepeatedBroadcastsDoNotGrowWithTheNetwork(t *testing.T) {
	const addressCount, tickCount = 1 << 14, 2048
	f := newProviderFixture()
	f.addRecord(entry.PartitionServices, entry.GuestRoute{Destination: entry.Prefix{IP: 0x64400000, Length: 18}}.Encode())
	f.runTicks(t, maxAnnouncementInterval)
	f.exchange(t, flow.RequestProviderARP, encodeARPRequest(Neighbor{1, gatewayIP, routerMAC}, virtualIP))
	counts := f.runWithMachines(t, tickCount, nil)
	broadcastCount := counts[Neighbor{IP: localIP, MAC: broadcastMAC}]
	require.Positive(t, broadcastCount)
	require.LessOrEqual(t, broadcastCount*addressCount, maxBackgroundRate*tickCount)
	require.Equal(t, tickCount/maxAnnouncementInterval, broadcastCount+counts[Neighbor{IP: localIP, MAC: routerMAC}], "the gateway gets each announcement")
}

func TestNextHopInAnotherCIDRIsAlsoAskedWithoutASenderIP(t *testing.T) {
	f := newProviderFixture()
	f.deleteRecords(entry.KindGuestRoute)
	for _, route := range []entry.GuestRoute{
		{Destination: entry.Prefix{IP: 0x0a000000, Length: 26}}, {Destination: entry.Prefix{IP: 0x0a000040, Length: 26}}, {NextHop: virtualIP},
	} {
		f.addRecord(entry.PartitionServices, route.Encode())
	}
	require.Contains(t, f.exchange(t, flow.RequestResolve, []byte("waiting packet")), encodeARPRequest(Neighbor{MAC: entry.GetFloatingMAC(floatingIP)}, virtualIP))
}
