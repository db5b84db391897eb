package flow

import "fmt"

// SetField sets all of Field, which has at most 64 bits, to Value. For a subfield it is NXAST_REG_LOAD.
type SetField struct {
	Field Field
	Value uint64
}

// SetWideField is SetField for a field of 128 bits.
type SetWideField struct {
	Field Field
	Value Bits
}

var (
	codeSetField = declareAction(25, func(e *encodedAction) Action {
		match := decodeMatch(e[4:])
		if match.Field.Width() > 64 {
			return SetWideField{match.Field, match.Value}
		}
		return SetField{match.Field, match.Value.Low}
	})
	codeLoad = declareAction(niciraAction+7, func(e *encodedAction) Action {
		bitRange := wire.Uint16(e[10:])
		if wire.Uint32(e[12:]) == legacyInPortHeader {
			return ResetInputPort{}
		}
		return SetField{decodeSubfield(e[12:], bitRange>>6, bitRange&63+1), wire.Uint64(e[16:])}
	})
)

// encodeBitRange returns the ofs_nbits of the Nicira extensions.
func encodeBitRange(offset, bitCount int) uint16 { return uint16(offset<<6 | (bitCount - 1)) }

func (a SetField) appendText(text []byte) []byte {
	if !a.Field.isSubfield() {
		return SetWideField{a.Field, Bits{Low: a.Value}}.appendText(text)
	}
	return append(append(hexadecimal.appendValue(append(text, "load:"...), Bits{Low: a.Value}), "->"...), a.Field.formatAllBits()...)
}

func (a SetField) appendWire(buffer []byte) []byte {
	if !a.Field.isSubfield() {
		return SetWideField{a.Field, Bits{Low: a.Value}}.appendWire(buffer)
	}
	return a.appendLoad(buffer)
}

func (a SetField) appendLoad(buffer []byte) []byte {
	buffer = wire.AppendUint16(codeLoad.appendHeader(buffer), encodeBitRange(fields[a.Field].offset, a.Field.Width()))
	return wire.AppendUint64(a.Field.appendNXMHeader(buffer), a.Value)
}

func (a SetWideField) appendText(text []byte) []byte {
	valueNotation := fields[a.Field].notation
	if a.Field == FieldVLAN {
		valueNotation = decimal
	}
	text = valueNotation.appendValue(append(text, "set_field:"...), a.Value)
	return append(append(text, "->"...), fields[a.Field].setName...)
}

func (a SetWideField) appendWire(buffer []byte) []byte {
	return Match{a.Field, a.Value, a.Field.FullMask()}.appendWire(codeSetField.appendHeader(buffer))
}

// ResetInputPort sets FieldInPort to PortAgent, so that the packet can leave through any port. OpenFlow forbids a SetField for that.
type ResetInputPort struct{}

// legacyInPortHeader is that of NXM_OF_IN_PORT, which has 16 bits.
const legacyInPortHeader = 2

func (ResetInputPort) appendText(text []byte) []byte {
	return append(text, "load:0xfffd->NXM_OF_IN_PORT[]"...)
}

func (ResetInputPort) appendWire(buffer []byte) []byte {
	buffer = wire.AppendUint16(codeLoad.appendHeader(buffer), encodeBitRange(0, 16))
	return wire.AppendUint64(wire.AppendUint32(buffer, legacyInPortHeader), PortAgent&0xffff)
}

// Move copies Source to Destination, which has the same width (NXAST_REG_MOVE). Neither is a subfield.
type Move struct{ Source, Destination Field }

// MoveBits copies the low BitCount bits of Source to the bits of Destination from Offset on. Neither is a subfield.
type MoveBits struct {
	Source, Destination Field
	Offset, BitCount    uint8
}

var codeMove = declareAction(niciraAction+6, func(e *encodedAction) Action {
	source, destination := decodeHeader(e[16:]), decodeHeader(e[20:])
	if int(e[11]) < max(source.Width(), destination.Width()) {
		return MoveBits{source, destination, e[15], e[11]}
	}
	return Move{source, destination}
})

func (a Move) asMoveBits() MoveBits {
	return MoveBits{a.Source, a.Destination, 0, uint8(min(a.Source.Width(), a.Destination.Width()))}
}

func (a Move) appendText(text []byte) []byte { return a.asMoveBits().appendText(text) }

func (a Move) appendWire(buffer []byte) []byte { return a.asMoveBits().appendWire(buffer) }

func (a MoveBits) appendText(text []byte) []byte {
	return fmt.Appendf(text, "move:%s->%s", a.Source.formatBits(0, int(a.BitCount)), a.Destination.formatBits(int(a.Offset), int(a.BitCount)))
}

func (a MoveBits) appendWire(buffer []byte) []byte {
	buffer = wire.AppendUint16(codeMove.appendHeader(buffer), uint16(a.BitCount))
	buffer = wire.AppendUint32(buffer, uint32(a.Offset)) // The source offset, 0, and the destination offset.
	return a.Destination.appendNXMHeader(a.Source.appendNXMHeader(buffer))
}

// Push saves Field on the packet's stack (NXAST_STACK_PUSH).
type Push struct{ Field Field }

// Pop restores Field from the packet's stack (NXAST_STACK_POP).
type Pop struct{ Field Field }

var (
	codePush = declareAction(niciraAction+27, func(e *encodedAction) Action { return Push{decodeStackOperand(e)} })
	codePop  = declareAction(niciraAction+28, func(e *encodedAction) Action { return Pop{decodeStackOperand(e)} })
)

func (a Push) appendText(text []byte) []byte { return append(text, "push:"+a.Field.formatAllBits()...) }

func (a Push) appendWire(buffer []byte) []byte {
	return appendStackOperand(codePush.appendHeader(buffer), a.Field)
}

func (a Pop) appendText(text []byte) []byte { return append(text, "pop:"+a.Field.formatAllBits()...) }

func (a Pop) appendWire(buffer []byte) []byte {
	return appendStackOperand(codePop.appendHeader(buffer), a.Field)
}

func appendStackOperand(buffer []byte, field Field) []byte {
	return wire.AppendUint16(field.appendNXMHeader(wire.AppendUint16(buffer, uint16(fields[field].offset))), uint16(field.Width()))
}

func decodeStackOperand(e *encodedAction) Field {
	return decodeSubfield(e[12:], wire.Uint16(e[10:]), wire.Uint16(e[16:]))
}

// CheckLength sets the bit at Offset of Field if the frame has more than Length bytes, and else clears it (NXAST_CHECK_PKT_LARGER).
// Open vSwitch translates the remaining actions for both results, so no caller of the flow may have actions left.
type CheckLength struct {
	Length uint16
	Field  Field
	Offset uint8
}

var codeCheckLength = declareAction(niciraAction+49, func(e *encodedAction) Action {
	return CheckLength{wire.Uint16(e[10:]), decodeHeader(e[14:]), e[13]}
})

func (a CheckLength) appendText(text []byte) []byte {
	return fmt.Appendf(text, "check_pkt_larger(%d)->%s", a.Length, a.Field.formatBits(int(a.Offset), 1))
}

func (a CheckLength) appendWire(buffer []byte) []byte {
	return a.Field.appendNXMHeader(wire.AppendUint16(wire.AppendUint16(codeCheckLength.appendHeader(buffer), a.Length), uint16(a.Offset)))
}
