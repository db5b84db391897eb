package openflow

import "bytes"

// A marker is the action move:NXM_NX_PKT_MARK[bit]->NXM_NX_PKT_MARK[bit]. It changes no
// packet, but makes the megaflows of the flow's packets match that bit of pkt_mark.

const markerBitOffset = 13

func newMarker(bit uint8) []byte {
	const subtypeMove, packetMarkHeader = 6, 0x00014204
	action := wire.AppendUint64(newNiciraAction(subtypeMove), packetMarkHeader<<32|packetMarkHeader)
	action[11], action[markerBitOffset], action[15] = 1, bit, bit // The number of bits, and their offsets in both fields.
	return action
}

// getActions returns nil unless the only instruction applies actions.
func (f Flow) getActions() []byte {
	if len(f.Instructions) <= instructionHeaderLength || wire.Uint32(f.Instructions) != instructionApplyActions<<16|uint32(len(f.Instructions)) {
		return nil
	}
	return f.Instructions[instructionHeaderLength:]
}

// AddMarker returns f with a marker before its actions. A flow with a meter or with a conjunction cannot have one.
func (f Flow) AddMarker(bit uint8) (marked Flow, isMarked bool) {
	const subtypeOffset, subtypeConjunction = 8, 34
	actions := f.getActions()
	if _, hasMeter := f.GetMeter(); hasMeter || actions == nil && len(f.Instructions) > 0 || len(actions) > subtypeOffset && wire.Uint32(actions[4:]) == experimenterNicira && wire.Uint16(actions[subtypeOffset:]) == subtypeConjunction {
		return f, false
	}
	f.Instructions = newApplyActions(newMarker(bit), actions)
	return f, true
}

// RemoveMarker is the inverse of AddMarker.
func (f Flow) RemoveMarker() (unmarked Flow, bit uint8, wasMarked bool) {
	const packetMarkOffset, packetMarkField = 18, 0x42
	actions := f.getActions()
	if len(actions) < niciraActionLength || actions[packetMarkOffset] != packetMarkField || !bytes.HasPrefix(actions, newMarker(actions[markerBitOffset])) {
		return f, 0, false
	}
	f.Instructions = nil
	if len(actions) > niciraActionLength {
		f.Instructions = newApplyActions(actions[niciraActionLength:])
	}
	return f, actions[markerBitOffset], true
}
