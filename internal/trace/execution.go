package trace

import "github.com/nalora-cloud/holdfast/internal/flow"

// maxLookups is Open vSwitch's limit of resubmit actions for one packet.
const maxLookups = 4096

// execution is one packet in one switch.
type execution struct {
	*Switch
	fields      flow.Values
	stack       []flow.Bits
	lookupCount int
	// packet has the headers from before the current flow.
	packet Packet
	// inputICMP is that of the packet as it has arrived.
	inputICMP ICMPKind
	result    Result
}

// executeTables follows the packet from table until a flow does not end in another table.
func (e *execution) executeTables(table flow.Table, isSubroutine bool) {
	for continues := true; continues && e.lookupCount < maxLookups; e.lookupCount++ {
		match, clauses, found := e.findMatch(table)
		if !isSubroutine {
			e.result.Table = table
		}
		if !found {
			return
		}
		if !isSubroutine && match.flow != (flow.Flow{}) {
			e.result.Steps = append(e.result.Steps, Step{table, match.flow, clauses})
		}
		table, continues = e.executeActions(match.rule.Actions)
		e.packet = e.packet.applyFields(&e.fields)
	}
}

func (e *execution) executeActions(actions []flow.Action) (next flow.Table, continues bool) {
	fields := &e.fields
	for index, action := range actions {
		if e.ObserveAction != nil {
			e.ObserveAction(action, e.packet.applyFields(fields), *fields)
		}
		switch action := action.(type) {
		case flow.SetField:
			fields.Set(action.Field, flow.Bits{Low: action.Value})
		case flow.SetWideField:
			fields.Set(action.Field, action.Value)
		case flow.Move:
			fields.Set(action.Destination, fields.Get(action.Source))
		case flow.MoveBits:
			fields.SetBits(action.Destination, int(action.Offset), int(action.BitCount), fields.Get(action.Source))
		case flow.Push:
			e.stack = append(e.stack, fields.Get(action.Field))
		case flow.Pop:
			fields.Set(action.Field, e.stack[len(e.stack)-1])
			e.stack = e.stack[:len(e.stack)-1]
		case flow.CheckLength:
			var isLonger flow.Bits
			if e.packet.Length > action.Length {
				isLonger.Low = 1
			}
			fields.SetBits(action.Field, int(action.Offset), 1, isLonger)
		case flow.LoadLiveness: // Every interface counts as marked.
			fields.SetBits(action.Field, 0, 16, flow.Bits{Low: flow.NotLive})
		case flow.DecrementTTL:
			if fields[flow.FieldTTL].Low <= 1 {
				return 0, false
			}
			fields[flow.FieldTTL].Low--
		case flow.ResetInputPort:
			fields[flow.FieldInPort].Low = flow.PortAgent
		case flow.Untrack:
			e.setConntrackFields(0, 0, Tuple{})
		case flow.PushVLAN:
			fields[flow.FieldVLAN].Low = flow.VLANPresent
		case flow.PopVLAN:
			fields[flow.FieldVLAN].Low = 0
		case flow.Output:
			e.recordOutput(action.Port)
		case flow.Commit:
			e.connections.commitPacket(uint16(fields[action.Zone].Low), e.packet, fields[flow.FieldConntrackMark].Low, fields[flow.FieldConntrackLabel], false)
			e.setConntrackFields(0, 0, Tuple{})
		case flow.CommitMark:
			if action.Label != 0 {
				fields.SetBits(flow.FieldConntrackLabel, 0, action.Label.Width(), fields.Get(action.Label))
			}
			e.connections.commitPacket(uint16(fields[action.Zone].Low), e.packet, fields[action.Mark].Low, fields[flow.FieldConntrackLabel], action.Force)
			e.trackPacket(uint16(fields[action.Zone].Low))
			return action.Table, true
		case flow.CommitCopy:
			e.connections.commitPacket(uint16(fields[action.Zone].Low), e.packet, fields[action.Mark].Low, fields[flow.FieldConntrackLabel], false)
		case flow.Track:
			e.trackPacket(uint16(fields[action.Zone].Low))
			return action.Table, true
		case flow.Translate: // Only a fragment, which no Packet is, gets another destination.
			e.translateSource(uint16(fields[action.Zone].Low), action.IP)
			return action.Table, true
		case flow.TrackTranslated:
			e.applyTranslation(uint16(fields[action.Zone].Low))
			return action.Table, true
		case flow.TrackCopy:
			copied := execution{Switch: e.Switch, fields: e.fields, packet: e.packet}
			copied.trackPacket(uint16(fields[action.Zone].Low))
			copied.executeTables(action.Table, true)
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
	e.fields[flow.FieldConntrackZone].Low = uint64(zone)
	e.fields[flow.FieldConntrackState].Low = state
	e.fields[flow.FieldConntrackMark].Low = e.connections[connectionKey{zone, original}].mark
	e.fields[flow.FieldConntrackLabel] = e.connections[connectionKey{zone, original}].label
	e.fields[flow.FieldConntrackSourceIP].Low = uint64(original.SourceIP)
	e.fields[flow.FieldConntrackDestinationIP].Low = uint64(original.DestinationIP)
	e.fields[flow.FieldConntrackProtocol].Low = uint64(original.Protocol)
	e.fields[flow.FieldConntrackDestinationPort].Low = uint64(original.DestinationPort)
	e.fields[flow.FieldConntrackSourcePort].Low = uint64(original.SourcePort)
	e.fields[flow.FieldConntrackSourceIPv6], e.fields[flow.FieldConntrackDestinationIPv6] = flow.Bits(original.SourceIPv6), flow.Bits(original.DestinationIPv6)
	if original.isICMP() && original.IsIPv6() {
		e.fields[flow.FieldConntrackSourcePort].Low = flow.ICMPv6EchoRequest
	} else if original.isICMP() {
		e.fields[flow.FieldConntrackSourcePort].Low = flow.ICMPEchoRequest
	}
}
