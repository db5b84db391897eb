package responder

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// transferHost takes a millisecond to list its connections, and a second to send a packet.
type transferHost struct {
	*fixture
	connections []vswitch.TrackedConnection
	frames      [][]byte
}

func (h *transferHost) SendPacket(_ uint32, _ []flow.Action, frame []byte) error {
	time.Sleep(time.Second)
	h.frames = append(h.frames, frame)
	return nil
}

func (h *transferHost) ListConnections([]uint16) (map[uint16][]vswitch.TrackedConnection, error) {
	time.Sleep(time.Millisecond)
	return map[uint16][]vswitch.TrackedConnection{1: h.connections}, nil
}

func (*transferHost) AcceptAnySequence([]uint16) error { return nil }

func TestOnePassEstablishesConnectionsAndDelaysNoRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := vswitch.Connection{Protocol: flow.ProtocolTCP, Source: netip.AddrPortFrom(localIP.Addr(), 5000), Destination: netip.AddrPortFrom(virtualIP.Addr(), 80)}
		second := first
		second.Source = netip.AddrPortFrom(localIP.Addr(), 5001)
		h := &transferHost{fixture: newFixture(), connections: []vswitch.TrackedConnection{{Connection: first}, {Connection: second}}}
		h.records = nil
		h.addRecord(entry.PartitionLocalPorts, entry.Host{TunnelIP: formerHost, HasServices: true}.Encode())
		h.addRecord(entry.PartitionLocalPorts, entry.PortMAC{Slot: 1, Network: 1, MAC: localMAC}.Encode())
		h.addRecord(entry.PartitionServices, entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: localMAC, TunnelIP: newHost}, IsTarget: true}.Encode())
		transfer, start := NewTransfer(h, h, h.readRecords), time.Now()
		require.NoError(t, transfer.RunPass())

		originals := [][]byte{encodeTransfer(localMAC, first, false), encodeTransfer(localMAC, second, false)}
		replies := [][]byte{encodeTransfer(localMAC, first, true), encodeTransfer(localMAC, second, true)}
		require.Equal(t, slices.Concat(originals, replies, originals), h.frames)
		require.Equal(t, 4*time.Millisecond, transfer.GetPause(time.Since(start)))
	})
}

// An unanswered inbound entry is older than the migration, or else may stem from the copy of a reply to the moved guest.
func TestUnansweredInboundConnectionIsSentOnlyAtTheStartOfAMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbound := vswitch.Connection{Protocol: flow.ProtocolUDP, Source: netip.AddrPortFrom(virtualIP.Addr(), 5000), Destination: netip.AddrPortFrom(localIP.Addr(), 4000)}
		h := &transferHost{fixture: newFixture(), connections: []vswitch.TrackedConnection{{Connection: inbound, IsUnanswered: true}}}
		slotsBefore, _ := ListStationarySlots(h.readRecords)
		h.addRecord(entry.PartitionServices, entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: localMAC, TunnelIP: newHost}, IsTarget: true}.Encode())
		slotsAfterRestart, _ := ListStationarySlots(h.readRecords)
		countFrames := func(stationarySlots map[uint16]bool) int {
			transfer := NewTransfer(h, h, h.readRecords)
			transfer.StationarySlots, h.frames = stationarySlots, nil
			require.NoError(t, transfer.RunPass())
			require.Empty(t, transfer.StationarySlots)
			return len(h.frames)
		}
		require.Equal(t, 1, countFrames(slotsBefore))
		require.Zero(t, countFrames(slotsAfterRestart))
		require.Zero(t, countFrames(nil), "an agent without a retained view")
	})
}

func TestInboundUDPIsNotSentIfItMayPostdateTheMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newConnection := func(protocol uint8, source, destination entry.IP, port uint16) vswitch.TrackedConnection {
			return vswitch.TrackedConnection{Connection: vswitch.Connection{
				Protocol: protocol, Source: netip.AddrPortFrom(source.Addr(), port), Destination: netip.AddrPortFrom(destination.Addr(), 80),
			}}
		}
		h := &transferHost{fixture: newFixture()}
		slotsBefore, _ := ListStationarySlots(h.readRecords)
		h.addRecord(entry.PartitionServices, entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC}.Encode())
		h.addRecord(entry.PartitionNetwork, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: localMAC, TunnelIP: newHost}, IsTarget: true}.Encode())
		for _, hasGuestLeft := range []bool{false, true} {
			transfer := NewTransfer(h, h, h.readRecords)
			transfer.StationarySlots, transfer.HasGuestLeft = slotsBefore, func(uint16) bool { return hasGuestLeft }
			wasSent := func(connection vswitch.TrackedConnection) bool {
				return slices.ContainsFunc(h.frames, func(frame []byte) bool {
					return slices.Equal(frame, encodeTransfer(localMAC, connection.Connection, false))
				})
			}
			answered, unanswered := newConnection(flow.ProtocolUDP, virtualIP, localIP, 1), newConnection(flow.ProtocolUDP, virtualIP, localIP, 2)
			unanswered.IsUnanswered = true
			h.frames, h.connections = nil, []vswitch.TrackedConnection{answered, unanswered}
			require.NoError(t, transfer.RunPass())
			require.True(t, wasSent(answered))
			require.Equal(t, !hasGuestLeft, wasSent(unanswered))

			inbound, outbound, stream := newConnection(flow.ProtocolUDP, virtualIP, localIP, 3), newConnection(flow.ProtocolUDP, localIP, virtualIP, 4), newConnection(flow.ProtocolTCP, virtualIP, localIP, 5)
			h.frames, h.connections = nil, append(h.connections, inbound, outbound, stream)
			for range 3 {
				require.NoError(t, transfer.RunPass())
			}
			require.True(t, wasSent(answered), "its repetition")
			require.True(t, wasSent(outbound))
			require.True(t, wasSent(stream))
			require.Equal(t, !hasGuestLeft, wasSent(inbound))
		}
	})
}
