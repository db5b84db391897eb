package trace

import "github.com/nalora-cloud/holdfast/internal/flow"

// ConnectionStatus is what a table does with the packets of an existing conntrack entry.
type ConnectionStatus uint8

// The statuses, from the least permissive.
const (
	// ConnectionEnded means that an address of the entry has another owner than its ct_mark names.
	ConnectionEnded ConnectionStatus = iota
	// ConnectionDenied means that no rule of the port admits the entry's direction.
	ConnectionDenied
	ConnectionAdmitted
)

// CheckConnection evaluates an entry with mark in the zone of slot, whose port has received the
// connection if isInbound, and otherwise opened it. It forgets all connections. The table needs an entry.Host.
func (s *Switch) CheckConnection(slot uint16, original Tuple, mark uint32, isInbound bool) ConnectionStatus {
	s.connections = conntrack{{slot, original}: {hasReply: true, mark: uint64(mark)}}
	defer s.ClearConnections()
	packet := NewIPPacket(0, 0, original)
	e := execution{Switch: s, fields: packet.parseFields(), packet: packet}
	e.fields[flow.RegisterSlot].Low = uint64(slot)
	if isInbound {
		e.fields[flow.RegisterReceiving].Low = 1
	}
	e.executeTables(flow.TablePortContext, false)
	for index, step := range e.result.Steps {
		switch step.Table {
		case flow.TableReplace:
			if index+1 == len(e.result.Steps) || e.result.Steps[index+1].Table != flow.TableOwnerCheck {
				return ConnectionEnded
			}
		case flow.TableAdmitted:
			return ConnectionAdmitted
		}
	}
	return ConnectionDenied
}
