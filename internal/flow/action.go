package flow

import "fmt"

// Action is one of the types of the action files, or a Meter. Each declares there its text, its wire format and its decoder.
type Action interface {
	appendText(text []byte) []byte
	// appendWire leaves the length field and the padding to AppendActions.
	appendWire(buffer []byte) []byte
}

// actionCode is the type of an OpenFlow action, or niciraAction plus the subtype of an extension.
type actionCode uint32

const (
	actionExperimenter = 0xffff
	experimenterNicira = 0x2320

	niciraAction actionCode = actionExperimenter << 16
)

// encodedAction is a received action, cut or padded with zeros to the length of the longest known one.
type encodedAction [72]byte

func (e *encodedAction) getCode() actionCode {
	if actionType := wire.Uint16(e[:]); actionType != actionExperimenter {
		return actionCode(actionType)
	}
	return niciraAction + actionCode(wire.Uint16(e[8:]))
}

var actionDecoders = map[actionCode]func(*encodedAction) Action{}

// declareAction registers the decoder of code, and returns code.
func declareAction(code actionCode, decode func(*encodedAction) Action) actionCode {
	actionDecoders[code] = decode
	return code
}

func (c actionCode) appendHeader(buffer []byte) []byte {
	if c < niciraAction {
		return wire.AppendUint32(buffer, uint32(c)<<16)
	}
	return wire.AppendUint16(wire.AppendUint32(wire.AppendUint32(buffer, uint32(niciraAction)), experimenterNicira), uint16(c))
}

// Resubmit continues in Table (NXAST_RESUBMIT_TABLE, with in_port unchanged).
// Any later actions run when the lookups from there have ended.
type Resubmit struct{ Table Table }

var codeResubmit = declareAction(niciraAction+14, func(e *encodedAction) Action { return Resubmit{Table(e[12])} })

func (a Resubmit) appendText(text []byte) []byte { return fmt.Appendf(text, "resubmit(,%d)", a.Table) }

func (a Resubmit) appendWire(buffer []byte) []byte {
	const legacyInPort = 0xfff8
	return append(wire.AppendUint16(codeResubmit.appendHeader(buffer), legacyInPort), uint8(a.Table))
}

// Output sends the packet to an OpenFlow port.
type Output struct{ Port uint32 }

// Reserved values of Output.Port.
const (
	// PortTunnel is the Geneve port.
	PortTunnel = 65000
	// PortIngress is OFPP_IN_PORT, the only way to output to the packet's in_port.
	PortIngress = 0xfffffff8
	// PortAgent is OFPP_CONTROLLER: the agent gets the whole packet and its pipeline fields.
	PortAgent = 0xfffffffd
)

var codeOutput = declareAction(0, func(e *encodedAction) Action {
	const firstReservedPort = 0xffffff00 // OFPP_MAX.
	if port := wire.Uint32(e[4:]); port < firstReservedPort || port == PortIngress || port == PortAgent {
		return Output{port}
	}
	return Output{} // Any other reserved port, such as NORMAL, has no text here, so the flow must count as foreign.
})

func (a Output) appendText(text []byte) []byte {
	switch a.Port {
	case PortIngress:
		return append(text, "IN_PORT"...)
	case PortAgent:
		return append(text, "CONTROLLER:65535"...)
	}
	return fmt.Appendf(text, "output:%d", a.Port)
}

func (a Output) appendWire(buffer []byte) []byte {
	var maxLength uint16
	if a.Port == PortAgent {
		maxLength = 0xffff
	}
	return wire.AppendUint16(wire.AppendUint32(codeOutput.appendHeader(buffer), a.Port), maxLength)
}

// Conjunction makes the flow part of a clause of conjunction ID. Clause counts
// from 1, as in the text form; NXAST_CONJUNCTION counts from 0. It is always
// the only action.
type Conjunction struct {
	ID                  uint32
	Clause, ClauseCount uint8
}

var codeConjunction = declareAction(niciraAction+34, func(e *encodedAction) Action { return Conjunction{wire.Uint32(e[12:]), e[10] + 1, e[11]} })

func (a Conjunction) appendText(text []byte) []byte {
	return fmt.Appendf(text, "conjunction(%d,%d/%d)", a.ID, a.Clause, a.ClauseCount)
}

func (a Conjunction) appendWire(buffer []byte) []byte {
	return wire.AppendUint32(append(codeConjunction.appendHeader(buffer), a.Clause-1, a.ClauseCount), a.ID)
}

// DecrementTTL decrements the IP TTL.
type DecrementTTL struct{}

var codeDecrementTTL = declareAction(24, func(*encodedAction) Action { return DecrementTTL{} })

func (DecrementTTL) appendText(text []byte) []byte { return append(text, "dec_ttl"...) }

func (DecrementTTL) appendWire(buffer []byte) []byte { return codeDecrementTTL.appendHeader(buffer) }

// PushMPLS adds an MPLS label. PopMPLS always follows it.
type PushMPLS struct{}

var codePushMPLS = declareAction(19, func(*encodedAction) Action { return PushMPLS{} })

func (PushMPLS) appendText(text []byte) []byte { return append(text, "push_mpls:0x8847"...) }

func (PushMPLS) appendWire(buffer []byte) []byte {
	return wire.AppendUint16(codePushMPLS.appendHeader(buffer), EthTypeMPLS)
}

// PopMPLS removes the label from a packet of EthType. Open vSwitch recirculates the packet before its next lookup.
type PopMPLS struct{ EthType uint16 }

var codePopMPLS = declareAction(20, func(e *encodedAction) Action { return PopMPLS{wire.Uint16(e[4:])} })

func (a PopMPLS) appendText(text []byte) []byte {
	return fmt.Appendf(text, "pop_mpls:0x%04x", a.EthType)
}

func (a PopMPLS) appendWire(buffer []byte) []byte {
	return wire.AppendUint16(codePopMPLS.appendHeader(buffer), a.EthType)
}

// PushVLAN adds an 802.1Q tag.
type PushVLAN struct{}

var codePushVLAN = declareAction(17, func(*encodedAction) Action { return PushVLAN{} })

func (PushVLAN) appendText(text []byte) []byte { return append(text, "push_vlan:0x8100"...) }

func (PushVLAN) appendWire(buffer []byte) []byte {
	const ethTypeVLAN = 0x8100
	return wire.AppendUint16(codePushVLAN.appendHeader(buffer), ethTypeVLAN)
}

// PopVLAN removes the tag.
type PopVLAN struct{}

var codePopVLAN = declareAction(18, func(*encodedAction) Action { return PopVLAN{} })

func (PopVLAN) appendText(text []byte) []byte { return append(text, "pop_vlan"...) }

func (PopVLAN) appendWire(buffer []byte) []byte { return codePopVLAN.appendHeader(buffer) }
