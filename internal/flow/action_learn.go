package flow

import "fmt"

// HolderCookie marks the flows of NewHolderRule.
const HolderCookie = 0x484c<<48 + 1

// LearnHolder writes the flow of NewHolderRule for RegisterRouter and the tunnel's source (NXAST_LEARN).
type LearnHolder struct{}

var codeLearn = declareAction(niciraAction+16, func(*encodedAction) Action { return LearnHolder{} })

func (LearnHolder) appendText(text []byte) []byte {
	return fmt.Appendf(text, "learn(table=%d,priority=%d,cookie=%#x,%s,load:%s->%s)", TableGatewayHolder, priorityOverride, HolderCookie,
		RegisterRouter.formatAllBits(), FieldTunnelSource.formatAllBits(), registerHolder.formatAllBits())
}

func (LearnHolder) appendWire(buffer []byte) []byte {
	// The flow has no timeouts and no flags.
	buffer = wire.AppendUint64(wire.AppendUint16(wire.AppendUint32(codeLearn.appendHeader(buffer), 0), priorityOverride), HolderCookie)
	buffer = append(buffer, 0, 0, uint8(TableGatewayHolder), 0, 0, 0, 0, 0)
	const destinationMatch, destinationLoad = 0, 1 << 11
	appendSpecification := func(kind int, source, destination Field) {
		buffer = wire.AppendUint16(buffer, uint16(kind|destination.Width()))
		buffer = wire.AppendUint16(destination.appendNXMHeader(wire.AppendUint16(source.appendNXMHeader(buffer), 0)), 0)
	}
	appendSpecification(destinationMatch, RegisterRouter, RegisterRouter)
	appendSpecification(destinationLoad, FieldTunnelSource, registerHolder)
	return buffer
}

// AppendLearnedHolderInstructions appends the instructions that LearnHolder gives its flow: NXAST_REG_LOAD instead of a SetField.
func AppendLearnedHolderInstructions(buffer []byte, holder uint32) []byte {
	return Rule{Actions: []Action{loadRegister{SetField{registerHolder, uint64(holder)}}}}.AppendInstructions(buffer)
}

type loadRegister struct{ SetField }

func (a loadRegister) appendWire(buffer []byte) []byte { return a.appendLoad(buffer) }
