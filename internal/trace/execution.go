package trace

import "github.com/nalora-cloud/holdfast/internal/flow"

// maxLookups is Open vSwitch's limit of resubmit actions for one packet.
const maxLookups = 4096

// execution is one packet in one switch.
type execution struct {
	*Switch
	fields      fieldValues
	stack       []uint64
	lookupCount int
	// packet has the headers from before the current flow.
	packet Packet
	result Result
}

// executeTables follows the packet from table until a flow does not end in another table.
func (e *execution) executeTables(table flow.Table, isSubroutine bool) {
	for continues := true; continues && e.lookupCount < maxLookups; e.lookupCount++ {
		match, clauses, found := e.classifier.findMatch(table, &e.fields)
		if !isSubroutine {
			e.result.Table = table
		}
		if !found {
			return
		}
		if !isSubroutine {
			e.result.Steps = append(e.result.Steps, Step{table, match.flow, clauses})
		}
		table, continues = e.executeActions(match.rule.Actions)
		e.packet = e.packet.applyFields(&e.fields)
	}
}

func (e *execution) executeActions(actions []flow.Action) (next flow.Table, continues bool) {
	fields := &e.fields
	for index, action := range actions {
		switch action := action.(type) {
		case flow.SetField:
			fields[action.Field] = action.Value
		case flow.Move:
			fields[action.Destination] = fields[action.Source]
		case flow.MoveBits:
			mask := (uint64(1)<<action.BitCount - 1) << action.Offset
			fields[action.Destination] = fields[action.Destination]&^mask | fields[action.Source]<<action.Offset&mask
		case flow.Push:
			e.stack = append(e.stack, fields[action.Field])
		case flow.Pop:
			fields[action.Field], e.stack = e.stack[len(e.stack)-1], e.stack[:len(e.stack)-1]
		case flow.DecrementTTL:
			if fields[flow.FieldTTL] <= 1 {
				return 0, false
			}
			fields[flow.FieldTTL]--
		case flow.Untrack:
			e.setConntrackFields(0, 0, Tuple{})
		case flow.PushVLAN:
			fields[flow.FieldVLAN] = flow.VLANPresent
		case flow.PopVLAN:
			fields[flow.FieldVLAN] = 0
		case flow.Output:
			e.recordOutput(action.Port)
		case flow.Commit:
			e.connections.commitPacket(uint16(fields[action.Zone]), e.packet, fields[flow.FieldConntrackMark], false)
			e.setConntrackFields(0, 0, Tuple{})
		case flow.CommitMark:
			e.connections.commitPacket(uint16(fields[action.Zone]), e.packet, fields[action.Mark], action.Force)
			e.trackPacket(uint16(fields[action.Zone]))
			return action.Table, true
		case flow.Track:
			e.trackPacket(uint16(fields[action.Zone]))
			return action.Table, true
		case flow.Resubmit:
			if index == len(actions)-1 {
				return action.Table, true
			}
			e.executeTables(action.Table, true)
		}
	}
	return 0, false
}

func (e *execution) trackPacket(zone uint16) {
	state, original := e.connections.trackPacket(zone, e.packet)
	e.setConntrackFields(zone, state, original)
}

func (e *execution) setConntrackFields(zone uint16, state uint64, original Tuple) {
	e.fields[flow.FieldConntrackZone] = uint64(zone)
	e.fields[flow.FieldConntrackState] = state
	e.fields[flow.FieldConntrackMark] = e.connections[connectionKey{zone, original}].mark
	e.fields[flow.FieldConntrackSourceIP] = uint64(original.SourceIP)
	e.fields[flow.FieldConntrackDestinationIP] = uint64(original.DestinationIP)
	e.fields[flow.FieldConntrackProtocol] = uint64(original.Protocol)
	e.fields[flow.FieldConntrackDestinationPort] = uint64(original.DestinationPort)
	e.fields[flow.FieldConntrackSourcePort] = uint64(original.SourcePort)
	if original.Protocol == flow.ProtocolICMP {
		e.fields[flow.FieldConntrackSourcePort] = flow.ICMPEchoRequest
	}
}
