package openflow

import (
	"fmt"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// fieldCode is the class and field number of an OXM header, without its mask bit and length.
type fieldCode uint32

const (
	classLegacy fieldCode = 0x0000 << 7 // NXM_OF_*
	classNicira fieldCode = 0x0001 << 7 // NXM_NX_*
	classBasic  fieldCode = 0x8000 << 7 // OXM_OF_*

	hasMaskBit = 1 << 8
)

// fieldCodes holds the codes that Open vSwitch itself uses in an OpenFlow 1.4
// dump, so that an installed flow compares equal to its encoding. In move and
// ct actions it prefers the NXM code, where there is one.
var fieldCodes = [flow.FieldCount]struct{ standard, nxm fieldCode }{
	flow.FieldConjunctionID:            {standard: classNicira + 37},
	flow.FieldConntrackState:           {standard: classNicira + 105},
	flow.FieldConntrackZone:            {standard: classNicira + 106},
	flow.FieldConntrackMark:            {standard: classNicira + 107},
	flow.FieldConntrackProtocol:        {standard: classNicira + 119},
	flow.FieldConntrackSourceIP:        {standard: classNicira + 120},
	flow.FieldConntrackDestinationIP:   {standard: classNicira + 121},
	flow.FieldConntrackSourcePort:      {standard: classNicira + 124},
	flow.FieldConntrackDestinationPort: {standard: classNicira + 125},
	flow.FieldEthType:                  {classBasic + 5, classLegacy + 3},
	flow.FieldProtocol:                 {classBasic + 10, classLegacy + 6},
	flow.FieldRegister0:                {standard: classNicira + 0},
	flow.FieldRegister1:                {standard: classNicira + 1},
	flow.FieldRegister2:                {standard: classNicira + 2},
	flow.FieldRegister3:                {standard: classNicira + 3},
	flow.FieldRegister4:                {standard: classNicira + 4},
	flow.FieldRegister5:                {standard: classNicira + 5},
	flow.FieldRegister6:                {standard: classNicira + 6},
	flow.FieldRegister7:                {standard: classNicira + 7},
	flow.FieldRegister8:                {standard: classNicira + 8},
	flow.FieldRegister9:                {standard: classNicira + 9},
	flow.FieldRegister10:               {standard: classNicira + 10},
	flow.FieldRegister11:               {standard: classNicira + 11},
	flow.FieldRegister12:               {standard: classNicira + 12},
	flow.FieldRegister13:               {standard: classNicira + 13},
	flow.FieldRegister14:               {standard: classNicira + 14},
	flow.FieldRegister15:               {standard: classNicira + 15},
	flow.FieldTunnelID:                 {classBasic + 38, classNicira + 16},
	flow.FieldTunnelSource:             {standard: classNicira + 31},
	flow.FieldTunnelDestination:        {standard: classNicira + 32},
	flow.FieldMetadata:                 {standard: classBasic + 2},
	flow.FieldInPort:                   {standard: classBasic + 0},
	flow.FieldVLAN:                     {standard: classBasic + 6},
	flow.FieldEthDestination:           {classBasic + 3, classLegacy + 1},
	flow.FieldEthSource:                {classBasic + 4, classLegacy + 2},
	flow.FieldSourceIP:                 {classBasic + 11, classLegacy + 7},
	flow.FieldDestinationIP:            {classBasic + 12, classLegacy + 8},
	flow.FieldARPOperation:             {classBasic + 21, classLegacy + 15},
	flow.FieldARPSenderIP:              {classBasic + 22, classLegacy + 16},
	flow.FieldARPTargetIP:              {classBasic + 23, classLegacy + 17},
	flow.FieldARPSenderMAC:             {classBasic + 24, classNicira + 17},
	flow.FieldARPTargetMAC:             {classBasic + 25, classNicira + 18},
	flow.FieldTTL:                      {standard: classNicira + 29},
	flow.FieldFragment:                 {standard: classNicira + 26},
	flow.FieldICMPType:                 {classBasic + 19, classLegacy + 13},
	flow.FieldICMPCode:                 {classBasic + 20, classLegacy + 14},
	flow.FieldUDPSource:                {classBasic + 15, classLegacy + 11},
	flow.FieldUDPDestination:           {classBasic + 16, classLegacy + 12},
}

const (
	instructionApplyActions = 4
	instructionMeter        = 6

	actionOutput       = 0
	actionPushVLAN     = 17
	actionPopVLAN      = 18
	actionPushMPLS     = 19
	actionPopMPLS      = 20
	actionDecrementTTL = 24
	actionSetField     = 25
	actionExperimenter = 0xffff

	experimenterNicira  = 0x2320
	niciraMove          = 6
	niciraResubmitTable = 14
	niciraPush          = 27
	niciraPop           = 28
	niciraConjunction   = 34
	niciraConntrack     = 35
	niciraNAT           = 36
	niciraUntrack       = 43

	conntrackCommit = 1
	conntrackForce  = 2
	natSource       = 1
	natDestination  = 2
	natHasIPv4      = 1
	noRecirculation = 0xff
	legacyInPort    = 0xfff8
	wholePacket     = 0xffff
)

// FlowID is a hash of a flow's table, priority and match.
type FlowID = xxh3.Uint128

// ComputeID returns the FlowID of f, which does not depend on the order of the match fields.
func (f Flow) ComputeID() FlowID {
	seed := uint64(f.Table)<<16 | uint64(f.Priority)
	id := FlowID{Hi: seed}
	for field := range splitFields(f.Match) {
		hash := xxh3.Hash128Seed(field, seed)
		id.Hi += hash.Hi
		id.Lo += hash.Lo
	}
	return id
}

// splitFields yields each OXM field with its header. A truncated last field is yielded as it is.
func splitFields(match []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(match) >= 4 {
			length := min(len(match), 4+int(match[3]))
			if !yield(match[:length]) {
				return
			}
			match = match[length:]
		}
	}
}

// EncodeRule returns the wire format of rule, with cookie 0.
func EncodeRule(rule flow.Rule) Flow {
	buffer := make([]byte, 0, 160)
	// A prerequisite must precede the fields that depend on it.
	for _, isEthType := range []bool{true, false} {
		for _, match := range rule.Matches {
			if (match.Field == flow.FieldEthType) == isEthType {
				buffer = appendField(buffer, match)
			}
		}
	}
	matchLength := len(buffer)
	actions := rule.Actions
	if len(actions) > 0 {
		if meter, isMeter := actions[0].(flow.Meter); isMeter {
			buffer, actions = wire.AppendUint64(buffer, instructionMeter<<48|8<<32|uint64(meter.ID)), actions[1:]
		}
	}
	// Open vSwitch omits an empty apply-actions instruction from a dump.
	if start := len(buffer); len(actions) > 0 {
		buffer = wire.AppendUint64(buffer, instructionApplyActions<<48)
		for _, action := range actions {
			buffer = appendPaddedAction(buffer, action)
		}
		wire.PutUint16(buffer[start+2:], uint16(len(buffer)-start))
	}
	return Flow{Table: uint8(rule.Table), Priority: rule.Priority, Match: buffer[:matchLength:matchLength], Instructions: buffer[matchLength:]}
}

func appendField(buffer []byte, match flow.Match) []byte {
	size := match.Field.Width() / 8
	header := uint32(fieldCodes[match.Field].standard) << 9
	if match.IsExact() {
		return appendInteger(wire.AppendUint32(buffer, header|uint32(size)), match.Value, size)
	}
	buffer = wire.AppendUint32(buffer, header|hasMaskBit|uint32(2*size))
	return appendInteger(appendInteger(buffer, match.Value, size), match.Mask, size)
}

func appendInteger(buffer []byte, value uint64, size int) []byte {
	var bytes [8]byte
	wire.PutUint64(bytes[:], value)
	return append(buffer, bytes[8-size:]...)
}

func appendNXMHeader(buffer []byte, field flow.Field) []byte {
	code := fieldCodes[field].nxm
	if code == 0 {
		code = fieldCodes[field].standard
	}
	return wire.AppendUint32(buffer, uint32(code)<<9|uint32(field.Width()/8))
}

func appendPaddedAction(buffer []byte, action flow.Action) []byte {
	start := len(buffer)
	buffer = appendAction(buffer, action)
	length := getPaddedLength(len(buffer) - start)
	buffer = append(buffer, make([]byte, start+length-len(buffer))...)
	wire.PutUint16(buffer[start+2:], uint16(length))
	return buffer
}

// appendAction leaves the length field and the padding to the caller.
func appendAction(buffer []byte, action flow.Action) []byte {
	switch action := action.(type) {
	case flow.Output:
		var maxLength uint16
		if action.Port == flow.PortAgent {
			maxLength = wholePacket
		}
		return wire.AppendUint16(wire.AppendUint32(wire.AppendUint32(buffer, actionOutput<<16), action.Port), maxLength)
	case flow.DecrementTTL:
		return wire.AppendUint32(buffer, actionDecrementTTL<<16)
	case flow.PushVLAN:
		const ethTypeVLAN = 0x8100
		return wire.AppendUint16(wire.AppendUint32(buffer, actionPushVLAN<<16), ethTypeVLAN)
	case flow.PushMPLS:
		return wire.AppendUint16(wire.AppendUint32(buffer, actionPushMPLS<<16), flow.EthTypeMPLS)
	case flow.PopMPLS:
		return wire.AppendUint16(wire.AppendUint32(buffer, actionPopMPLS<<16), flow.EthTypeARP)
	case flow.PopVLAN:
		return wire.AppendUint32(buffer, actionPopVLAN<<16)
	case flow.SetField:
		return appendField(wire.AppendUint32(buffer, actionSetField<<16), flow.Match{Field: action.Field, Value: action.Value, Mask: action.Field.FullMask()})
	case flow.Move:
		bitCount := min(action.Source.Width(), action.Destination.Width())
		return appendAction(buffer, flow.MoveBits{Source: action.Source, Destination: action.Destination, BitCount: uint8(bitCount)})
	case flow.MoveBits:
		buffer = wire.AppendUint16(appendNiciraHeader(buffer, niciraMove), uint16(action.BitCount))
		buffer = wire.AppendUint32(buffer, uint32(action.Offset)) // The source offset, 0, and the destination offset.
		return appendNXMHeader(appendNXMHeader(buffer, action.Source), action.Destination)
	case flow.Push:
		return appendStackAction(buffer, niciraPush, action.Field)
	case flow.Pop:
		return appendStackAction(buffer, niciraPop, action.Field)
	case flow.Resubmit:
		return append(wire.AppendUint16(appendNiciraHeader(buffer, niciraResubmitTable), legacyInPort), uint8(action.Table))
	case flow.Conjunction:
		return wire.AppendUint32(append(appendNiciraHeader(buffer, niciraConjunction), action.Clause-1, action.ClauseCount), action.ID)
	case flow.Untrack:
		return appendNiciraHeader(buffer, niciraUntrack)
	case flow.Track:
		return appendConntrack(buffer, 0, action.Zone, uint8(action.Table))
	case flow.Commit:
		return appendConntrack(buffer, conntrackCommit, action.Zone, noRecirculation)
	case flow.CommitMark:
		flags := uint16(conntrackCommit)
		if action.Force {
			flags |= conntrackForce
		}
		buffer = append(appendConntrack(buffer, flags, action.Zone, uint8(action.Table)), 0, 0, 0, 0, 0) // Padding, and no ALG.
		return appendPaddedAction(buffer, flow.Move{Source: action.Mark, Destination: flow.FieldConntrackMark})
	case flow.Translate:
		const natLength = 24
		flags := uint16(natSource)
		if action.Field == flow.FieldDestinationIP {
			flags = natDestination
		}
		buffer = append(appendConntrack(buffer, conntrackCommit, action.Zone, uint8(action.Table)), 0, 0, 0, 0, 0)
		start := len(buffer)
		buffer = wire.AppendUint16(wire.AppendUint16(append(appendNiciraHeader(buffer, niciraNAT), 0, 0), flags), natHasIPv4)
		wire.PutUint16(buffer[start+2:], natLength)
		return wire.AppendUint32(buffer, uint32(action.IP))
	}
	panic(fmt.Sprintf("action type %T has no OpenFlow encoding", action))
}

func appendNiciraHeader(buffer []byte, subtype uint16) []byte {
	return wire.AppendUint16(wire.AppendUint32(wire.AppendUint32(buffer, actionExperimenter<<16), experimenterNicira), subtype)
}

func appendStackAction(buffer []byte, subtype uint16, field flow.Field) []byte {
	buffer = wire.AppendUint16(appendNiciraHeader(buffer, subtype), 0) // The offset.
	return wire.AppendUint16(appendNXMHeader(buffer, field), uint16(field.Width()))
}

func appendConntrack(buffer []byte, flags uint16, zone flow.Field, table uint8) []byte {
	const low16Bits = 15 // Offset 0 above six bits of length minus 1.
	buffer = appendNXMHeader(wire.AppendUint16(appendNiciraHeader(buffer, niciraConntrack), flags), zone)
	return append(wire.AppendUint16(buffer, low16Bits), table)
}
