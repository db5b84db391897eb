package openflow

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

var fieldsByCode = func() map[fieldCode]flow.Field {
	fields := map[fieldCode]flow.Field{}
	for field, codes := range fieldCodes {
		fields[codes.standard] = flow.Field(field)
		if codes.nxm != 0 {
			fields[codes.nxm] = flow.Field(field)
		}
	}
	return fields
}()

// String returns the flow in ovs-ofctl syntax. Of a flow with fields or actions
// that a flow.Rule cannot express, it gives only the table, priority and cookie.
func (f Flow) String() string {
	if rule, isExact := f.decodeRule(); isExact {
		return rule.String()
	}
	return fmt.Sprintf("table=%d, priority=%d, cookie=%#x # foreign flow: see ovs-ofctl dump-flows", f.Table, f.Priority, f.Cookie)
}

// decodeRule skips what it does not know, and detects that by encoding the result again.
func (f Flow) decodeRule() (rule flow.Rule, isExact bool) {
	rule = flow.Rule{Table: flow.Table(f.Table), Priority: f.Priority}
	for field := range splitFields(f.Match) {
		rule.Matches = append(rule.Matches, decodeField(field))
	}
	slices.SortFunc(rule.Matches, func(a, b flow.Match) int { return cmp.Compare(a.Field, b.Field) })
	instructions := f.Instructions
	if meter, found := f.GetMeter(); found {
		rule.Actions, instructions = append(rule.Actions, meter), instructions[8:]
	}
	for actions := instructions[min(8, len(instructions)):]; len(actions) >= 8; {
		length := min(len(actions), max(8, int(wire.Uint16(actions[2:]))))
		if action := decodeAction(actions[:length]); action != nil {
			rule.Actions = append(rule.Actions, action)
		}
		actions = actions[length:]
	}
	encoded := EncodeRule(rule)
	return rule, encoded.ComputeID() == f.ComputeID() && bytes.Equal(encoded.Instructions, f.Instructions)
}

func decodeHeader(header []byte) flow.Field { return fieldsByCode[fieldCode(wire.Uint32(header)>>9)] }

func decodeField(encoded []byte) flow.Match {
	field := decodeHeader(encoded)
	var payload [16]byte
	copy(payload[:], encoded[4:])
	width := field.Width()
	match := flow.Match{Field: field, Value: wire.Uint64(payload[:]) >> (64 - width), Mask: field.FullMask()}
	if wire.Uint32(encoded)&hasMaskBit != 0 {
		match.Mask = wire.Uint64(payload[width/8:]) >> (64 - width)
	}
	return match
}

func decodeAction(encoded []byte) flow.Action {
	var action [48]byte // The longest known action.
	copy(action[:], encoded)
	switch wire.Uint16(action[:]) {
	case actionOutput:
		return flow.Output{Port: wire.Uint32(action[4:])}
	case actionDecrementTTL:
		return flow.DecrementTTL{}
	case actionPushVLAN:
		return flow.PushVLAN{}
	case actionPushMPLS:
		return flow.PushMPLS{}
	case actionPopMPLS:
		return flow.PopMPLS{}
	case actionPopVLAN:
		return flow.PopVLAN{}
	case actionSetField:
		match := decodeField(action[4:])
		return flow.SetField{Field: match.Field, Value: match.Value}
	}
	switch wire.Uint16(action[8:]) {
	case niciraMove:
		source, destination := decodeHeader(action[16:]), decodeHeader(action[20:])
		if int(action[11]) < max(source.Width(), destination.Width()) {
			return flow.MoveBits{Source: source, Destination: destination, Offset: action[15], BitCount: action[11]}
		}
		return flow.Move{Source: source, Destination: destination}
	case niciraUntrack:
		return flow.Untrack{}
	case niciraPush:
		return flow.Push{Field: decodeHeader(action[12:])}
	case niciraPop:
		return flow.Pop{Field: decodeHeader(action[12:])}
	case niciraResubmitTable:
		return flow.Resubmit{Table: flow.Table(action[12])}
	case niciraConjunction:
		return flow.Conjunction{Clause: action[10] + 1, ClauseCount: action[11], ID: wire.Uint32(action[12:])}
	case niciraConntrack:
		if action[18] == noRecirculation {
			return flow.Commit{Zone: decodeHeader(action[12:])}
		}
		if wire.Uint16(action[32:]) == niciraNAT {
			translate := flow.Translate{Zone: decodeHeader(action[12:]), Field: flow.FieldSourceIP, IP: entry.IP(wire.Uint32(action[40:])), Table: flow.Table(action[18])}
			if wire.Uint16(action[36:]) == natDestination {
				translate.Field = flow.FieldDestinationIP
			}
			return translate
		}
		if action[11]&conntrackCommit != 0 {
			return flow.CommitMark{Zone: decodeHeader(action[12:]), Mark: decodeHeader(action[40:]),
				Table: flow.Table(action[18]), Force: action[11]&conntrackForce != 0}
		}
		return flow.Track{Zone: decodeHeader(action[12:]), Table: flow.Table(action[18])}
	}
	return nil
}
