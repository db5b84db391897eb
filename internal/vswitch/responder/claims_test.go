package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// claimFamily is a virtual IP with the requests that carry its messages.
type claimFamily struct {
	key                        flow.LearnedKey
	portRequest, tunnelRequest flow.Request
}

var (
	virtualIPv6   = parseIPv6("2001:db8::100")
	claimFamilies = map[string]claimFamily{
		"IPv4": {virtualKey, flow.RequestPortARP, flow.RequestTunnelARP},
		"IPv6": {flow.LearnedKey{Network: 1, IPv6: virtualIPv6}, flow.RequestIPv6PortMessage, flow.RequestIPv6TunnelMessage},
	}
)

// newClaimFixture has a local port with mac. Both ports may hold the virtual IP of either family.
func newClaimFixture(mac entry.MAC) *fixture {
	f := newIPv6Fixture(entry.ModeStatic, leasedIPv6)
	f.deleteRecords(entry.KindPortMAC)
	f.addRecord(entry.PartitionLocalPorts, entry.PortMAC{Slot: 1, Network: 1, MAC: mac}.Encode())
	f.addRecord(entry.PartitionLocalPorts, entry.IPv6Source{Slot: 1, Index: 2, Prefix: virtualIPv6.AsPrefix(), MAC: mac, IsPair: true}.Encode())
	for _, candidate := range []entry.MAC{localMAC, remoteMAC} {
		f.addRecord(entry.PartitionNetwork, entry.IPv6Candidate{MAC: candidate, Prefix: virtualIPv6.AsPrefix()}.Encode())
	}
	return f
}

// receiveFromTunnel returns the frames that the Responder sends for one from remoteTunnelIP.
func (c claimFamily) receiveFromTunnel(t *testing.T, f *fixture, frame []byte) [][]byte {
	packet := Packet{Frame: frame}
	packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterNetwork], packet.Fields[flow.FieldTunnelSource] = uint64(c.tunnelRequest), 1, uint64(remoteTunnelIP)
	f.frames = nil
	require.NoError(t, f.HandlePacket(packet))
	return f.frames
}

// getAnswer returns the answer to a probe of an agent whose local holder has mac.
func (c claimFamily) getAnswer(t *testing.T, mac entry.MAC) []byte {
	f := newClaimFixture(mac)
	f.exchange(t, c.portRequest, encodeHolder(c.key, mac))
	frames := c.receiveFromTunnel(t, f, encodeAgentProbe(c.key))
	require.Len(t, frames, 1)
	return frames[0]
}

// The former holder's agent answers a probe from its learned flow, just before it receives the announcement of the claim.
func TestAnswerThatCrossesAClaimDoesNotDisplaceTheLocalHolder(t *testing.T) {
	for name, family := range claimFamilies {
		t.Run(name, func(t *testing.T) {
			f := newClaimFixture(localMAC)
			f.exchange(t, family.portRequest, encodeHolder(family.key, localMAC))
			require.Empty(t, family.receiveFromTunnel(t, f, family.getAnswer(t, remoteMAC)))
			require.Equal(t, []entry.MAC{localMAC}, f.flows[family.key])

			family.receiveFromTunnel(t, f, encodeHolder(family.key, remoteMAC))
			require.Equal(t, []entry.MAC{remoteMAC}, f.flows[family.key], "a later claim must count at once")
		})
	}
}

func TestAnswerThatCrossesAnAnnouncementCountsOnlyIfItIsRepeated(t *testing.T) {
	for name, family := range claimFamilies {
		t.Run(name, func(t *testing.T) {
			f, answer := newClaimFixture(routerMAC+0x100), family.getAnswer(t, remoteMAC)
			family.receiveFromTunnel(t, f, encodeHolder(family.key, localMAC))
			family.receiveFromTunnel(t, f, answer)
			f.runTicks(t, claimTickCount-1)
			require.Equal(t, []entry.MAC{localMAC}, f.flows[family.key])
			require.NotContains(t, f.frames, encodeAgentProbe(family.key))

			f.runTicks(t, 1)
			require.Contains(t, f.frames, encodeAgentProbe(family.key), "the announcement of a later claim may have been lost")
			require.Equal(t, [][]byte{encodeHolder(family.key, remoteMAC)}, family.receiveFromTunnel(t, f, answer), "the announcement to the guests")
			require.Equal(t, []entry.MAC{remoteMAC}, f.flows[family.key])
		})
	}
}
