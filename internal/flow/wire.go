package flow

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// This file converts matches and action lists to and from OpenFlow 1.4.

var wire = binary.BigEndian

const (
	hasMaskBit      = 1 << 8
	experimenterONF = 0x4f4e4600

	instructionApplyActions = 4
	instructionMeter        = 6
	instructionHeaderLength = 8
)

// AppendMatch appends the OXM fields of the rule's match.
func (r Rule) AppendMatch(buffer []byte) []byte {
	// A prerequisite must precede the fields that depend on it.
	for _, isEthType := range []bool{true, false} {
		for _, match := range r.Matches {
			if (match.Field == FieldEthType) == isEthType {
				buffer = match.appendWire(buffer)
			}
		}
	}
	return buffer
}

// AppendInstructions appends the instructions that execute the rule's actions.
func (r Rule) AppendInstructions(buffer []byte) []byte {
	actions := r.Actions
	if len(actions) > 0 {
		if _, isMeter := actions[0].(Meter); isMeter {
			buffer, actions = AppendActions(buffer, actions[:1]), actions[1:]
		}
	}
	// Open vSwitch omits an empty apply-actions instruction from a dump.
	if start := len(buffer); len(actions) > 0 {
		buffer = AppendActions(wire.AppendUint64(buffer, instructionApplyActions<<48), actions)
		wire.PutUint16(buffer[start+2:], uint16(len(buffer)-start))
	}
	return buffer
}

// AppendActions appends an action list.
func AppendActions(buffer []byte, actions []Action) []byte {
	for _, action := range actions {
		start := len(buffer)
		buffer = action.appendWire(buffer)
		buffer = append(buffer, make([]byte, (start-len(buffer))&7)...)
		wire.PutUint16(buffer[start+2:], uint16(len(buffer)-start))
	}
	return buffer
}

func (m Match) appendWire(buffer []byte) []byte {
	size, header := m.Field.Width()/8, uint32(fields[m.Field].code)<<9
	start := len(buffer)
	buffer = wire.AppendUint32(buffer, 0)
	if m.Field.hasExperimenter() {
		buffer = wire.AppendUint32(buffer, experimenterONF)
	}
	buffer = m.Value.appendWire(buffer, size)
	if !m.IsExact() {
		buffer, header = m.Mask.appendWire(buffer, size), header|hasMaskBit
	}
	wire.PutUint32(buffer[start:], header|uint32(len(buffer)-start-4))
	return buffer
}

func (f Field) hasExperimenter() bool { return fields[f].code >= classONF }

func (b Bits) appendWire(buffer []byte, size int) []byte {
	var bytes [16]byte
	wire.PutUint64(bytes[:], b.High)
	wire.PutUint64(bytes[8:], b.Low)
	return append(buffer, bytes[16-size:]...)
}

// appendNXMHeader appends the header by which an action names f, or the parent of a subfield.
func (f Field) appendNXMHeader(buffer []byte) []byte {
	stored, _ := f.locate()
	return wire.AppendUint32(buffer, uint32(cmp.Or(fields[stored].nxmCode, fields[stored].code))<<9|uint32(stored.Width()/8))
}

// SplitFields yields each OXM field with its header. A truncated last field is yielded as it is.
func SplitFields(match []byte) iter.Seq[[]byte] {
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

// DecodeMatches is the inverse of Rule.AppendMatch. It decodes an unknown field as FieldConjunctionID.
func DecodeMatches(match []byte) (matches []Match) {
	for encoded := range SplitFields(match) {
		matches = append(matches, decodeMatch(encoded))
	}
	slices.SortFunc(matches, func(a, b Match) int { return cmp.Compare(a.Field, b.Field) })
	return matches
}

// DecodeMeter returns the meter with which instructions start, if they do.
func DecodeMeter(instructions []byte) (meter Meter, found bool) {
	if len(instructions) < instructionHeaderLength || wire.Uint16(instructions) != instructionMeter {
		return Meter{}, false
	}
	return Meter{wire.Uint32(instructions[4:])}, true
}

// DecodeInstructions is the inverse of Rule.AppendInstructions. It skips or
// misreads what no Action expresses, which the caller detects by encoding the result.
func DecodeInstructions(instructions []byte) (actions []Action) {
	if meter, found := DecodeMeter(instructions); found {
		actions, instructions = []Action{meter}, instructions[instructionHeaderLength:]
	}
	for list := instructions[min(instructionHeaderLength, len(instructions)):]; len(list) >= 8; {
		length := min(len(list), max(8, int(wire.Uint16(list[2:]))))
		var encoded encodedAction
		copy(encoded[:], list[:length])
		if decode := actionDecoders[encoded.getCode()]; decode != nil {
			actions = append(actions, decode(&encoded))
		}
		list = list[length:]
	}
	return actions
}

var fieldsByCode = func() map[fieldCode]Field {
	byCode := map[fieldCode]Field{}
	for field, declared := range fields {
		if !Field(field).isSubfield() {
			byCode[declared.code], byCode[cmp.Or(declared.nxmCode, declared.code)] = Field(field), Field(field)
		}
	}
	return byCode
}()

func decodeHeader(header []byte) Field { return fieldsByCode[fieldCode(wire.Uint32(header)>>9)] }

// decodeSubfield returns the subfield with bitCount bits from offset on of the field in header, or else that field.
func decodeSubfield(header []byte, offset, bitCount uint16) Field {
	stored := decodeHeader(header)
	for field := FieldWideRegister3; field < FieldCount; field++ {
		if parent, fieldOffset := field.locate(); parent == stored && fieldOffset == int(offset) && field.Width() == int(bitCount) {
			return field
		}
	}
	return stored
}

func decodeMatch(encoded []byte) Match {
	var payload [32]byte
	copy(payload[:], encoded[4:])
	field := decodeHeader(encoded)
	if field.hasExperimenter() {
		copy(payload[:], payload[4:])
	}
	decodeBits := func(bytes []byte) Bits {
		return Bits{wire.Uint64(bytes), wire.Uint64(bytes[8:])}.shiftRight(128 - field.Width())
	}
	match := Match{field, decodeBits(payload[:]), field.FullMask()}
	if wire.Uint32(encoded)&hasMaskBit != 0 {
		match.Mask = decodeBits(payload[field.Width()/8:])
	}
	return match
}
