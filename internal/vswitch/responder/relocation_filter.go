package responder

import (
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// connectionFilter finds the obsolete entries of a transfer. The former hypervisor may have lagged for any
// time, and each installed entry replaces that of a newer connection with the same addresses and port numbers.
type connectionFilter struct {
	// table is compiled from records.
	records []entry.Record
	table   *trace.Switch
}

// updateTable compiles the view of readView, unless that is unchanged.
func (f *connectionFilter) updateTable(readView vswitch.ViewReader) {
	records := make([]entry.Record, 0, len(f.records))
	readView(func(entry.PartitionID) bool { return true }, func(record entry.Record) { records = append(records, record) })
	if f.table == nil || !slices.Equal(records, f.records) {
		f.records, f.table = records, trace.NewSwitch(pipeline.New().Compile(slices.Values(records)))
	}
}

// isObsolete reports whether an address of connection has another owner now, or whether it is UDP that the rules of port deny.
// Denied TCP keeps its entry, which cuts it: a segment in mid-stream opens no new connection, but a datagram can.
func (f *connectionFilter) isObsolete(port *localPort, network *networkView, connection vswitch.Connection) bool {
	source, destination := connection.Source.Addr(), connection.Destination.Addr()
	original := trace.Tuple{Protocol: connection.Protocol, SourcePort: connection.Source.Port(), DestinationPort: connection.Destination.Port()}.WithAddresses(source, destination)
	// An entry does not say which end is the port's. An own IP decides before an address pair, and in doubt the rules must admit both.
	isSource, isDestination := port.ownsAddress(source), port.ownsAddress(destination)
	if !isSource && !isDestination {
		isSource, isDestination = port.mayUseAddress(source), port.mayUseAddress(destination)
		// An address with an owner is another port's, unless that only reserves a virtual IPv4 address in the port's network.
		isPeer := func(address netip.Addr, owner entry.Owner) bool {
			return owner != 0 && (address.Is6() || network.getMinPrefixLength(entry.NewIP(address)) != 32)
		}
		isSourcePeer, isDestinationPeer := isPeer(source, entry.Owner(connection.Mark>>16)), isPeer(destination, entry.Owner(connection.Mark))
		if isSource && isDestination && isSourcePeer != isDestinationPeer {
			isSource, isDestination = isDestinationPeer, isSourcePeer
		}
	}
	status := f.table.CheckConnection(port.slot, original, connection.Mark, !isSource)
	if isSource && isDestination {
		status = min(status, f.table.CheckConnection(port.slot, original, connection.Mark, true))
	}
	return status == trace.ConnectionEnded || status == trace.ConnectionDenied && connection.Protocol == flow.ProtocolUDP
}
