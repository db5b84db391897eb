package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

func TestCandidateResolvesTheDefaultNextHopsWithoutAPacket(t *testing.T) {
	const machineMAC = 0x02ee00000001
	f, nextHopIPv6 := newProviderFixture(), entry.IPv6{High: 0x20010db8 << 32, Low: 1}
	f.deleteRecords(entry.KindFloatingIP)
	f.deleteRecords(entry.KindPortIP) // It would be announced.
	f.addRecord(entry.PartitionServices, entry.IPv6Subnet{CIDR: entry.IPv6Prefix{IP: entry.IPv6{High: nextHopIPv6.High}, Length: 64}, Gateway: nextHopIPv6, IsProvider: true}.Encode())
	f.runTicks(t, 2)
	require.Empty(t, f.queries, "a hypervisor without a gateway")

	f.addRecord(entry.PartitionLocalPorts, entry.LocalGateway{Slot: 2, Router: 1, Network: 1, IP: floatingIP}.Encode())
	f.frames = nil
	f.runTicks(t, 1)
	require.Len(t, f.frames, 2)
	asker, target := decodeARP(1, f.frames[0])
	require.Equal(t, gatewayIP, target)
	require.Equal(t, nextHopIPv6, decodeNeighborMessage(f.frames[1]).target.ip)
	f.exchange(t, flow.RequestProviderARP, encodeARPReply(Neighbor{1, gatewayIP, machineMAC}, asker))
	require.Equal(t, []entry.MAC{machineMAC}, f.flows[flow.LearnedKey{Network: 1, IP: gatewayIP}])

	f.frames = nil
	f.runTicks(t, 4*(maxQueryAge+1))
	require.Len(t, f.frames, 4, "solicitations for the silent next hop")
}
