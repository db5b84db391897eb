package responder

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// newMigrationHost has the view of either end of a migration from formerHost to newHost.
func newMigrationHost(tunnelIP entry.IP) (*transferHost, *Transfer) {
	h := &transferHost{fixture: newFixture()}
	h.records = nil
	h.addRecord(entry.PartitionLocalPorts, entry.Host{TunnelIP: tunnelIP, HasServices: true}.Encode())
	h.addRecord(entry.PartitionLocalPorts, entry.PortMAC{Slot: 1, Network: 1, MAC: localMAC}.Encode())
	h.addRecord(entry.PartitionServices, entry.PortMigration{Slot: 1, Network: 1, MAC: localMAC, IsArriving: tunnelIP == newHost}.Encode())
	for _, host := range []entry.IP{formerHost, newHost} {
		h.addRecord(entry.PartitionNetwork, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: localMAC, TunnelIP: host}, IsTarget: host == newHost}.Encode())
	}
	return h, NewTransfer(h, h, h.readRecords)
}

func TestLateTargetGetsTheConnectionsInTheNextPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countFrames := func(h *transferHost, transfer *Transfer, passCount int) int {
			h.frames = nil
			for range passCount {
				require.NoError(t, transfer.RunPass())
			}
			return len(h.frames)
		}
		source, sending := newMigrationHost(formerHost)
		source.connections = []vswitch.TrackedConnection{{Connection: vswitch.Connection{
			Protocol: flow.ProtocolTCP, Source: netip.AddrPortFrom(localIP.Addr(), 5000), Destination: netip.AddrPortFrom(virtualIP.Addr(), 80),
		}}}
		require.Positive(t, countFrames(source, sending, maxAnnouncementInterval+1))

		target, receiving := newMigrationHost(newHost)
		isWritten := false
		receiving.IsZonePrepared = func(uint16) bool { return isWritten }
		require.Zero(t, countFrames(target, receiving, 100), "the switch would drop the transfer")
		isWritten = true
		require.Equal(t, 4, countFrames(target, receiving, 100))

		addRequest := func(sender entry.IP) {
			packet := Packet{Frame: target.frames[0]}
			packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterNetwork], packet.Fields[flow.FieldTunnelSource] = uint64(flow.RequestTunnelARP), 1, uint64(sender)
			require.True(t, IsRelocationMessage(packet))
			request, isRequest := DecodeTransferRequest(packet)
			require.True(t, isRequest)
			sending.AddRequest(request)
		}
		addRequest(contactHost)
		require.Zero(t, countFrames(source, sending, 1), "the sender is not the target")
		addRequest(newHost)
		require.Equal(t, 3, countFrames(source, sending, 1))
		require.Equal(t, 3*3, countFrames(source, sending, 8), "the repetitions at the ages 2, 4 and 8")
	})
}

func TestChangedTargetGetsTheInboundUDPOfAGuestThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, transfer := newMigrationHost(formerHost)
		source.connections = []vswitch.TrackedConnection{{Connection: vswitch.Connection{
			Protocol: flow.ProtocolUDP, Source: netip.AddrPortFrom(virtualIP.Addr(), 5000), Destination: netip.AddrPortFrom(localIP.Addr(), 80),
		}}}
		for range 10 {
			require.NoError(t, transfer.RunPass())
		}
		transfer.HasGuestLeft = func(uint16) bool { return true }
		source.records, source.frames = source.records[:len(source.records)-1], nil
		source.addRecord(entry.PartitionNetwork, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: localMAC, TunnelIP: contactHost}, IsTarget: true}.Encode())
		require.NoError(t, transfer.RunPass())
		require.Len(t, source.frames, 3)
	})
}
