package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// LoadLiveness sets the low 16 bits of Field to Port if that OpenFlow port is live, and otherwise to NotLive (NXAST_BUNDLE_LOAD).
type LoadLiveness struct {
	Port  uint16
	Field Field
}

// NotLive is OFPP_NONE.
const NotLive = 0xffff

var codeLoadLiveness = declareAction(niciraAction+13, func(e *encodedAction) Action { return LoadLiveness{wire.Uint16(e[32:]), decodeHeader(e[24:])} })

func (a LoadLiveness) appendText(text []byte) []byte {
	return fmt.Appendf(text, "bundle_load(eth_src,0,active_backup,ofport,%s,members:%d)", a.Field.formatBits(0, 16), a.Port)
}

func (a LoadLiveness) appendWire(buffer []byte) []byte {
	const memberTypeInPort, memberCount = 2, 1                               // The header of NXM_OF_IN_PORT.
	buffer = append(codeLoadLiveness.appendHeader(buffer), 0, 0, 0, 0, 0, 0) // The algorithm active_backup, and its unused hash.
	buffer = wire.AppendUint16(wire.AppendUint16(wire.AppendUint32(buffer, memberTypeInPort), memberCount), encodeBitRange(0, 16))
	return wire.AppendUint16(wire.AppendUint32(a.Field.appendNXMHeader(buffer), 0), a.Port)
}

// registerLiveness is a part of RegisterNeighborIPv6, which is unused at input and output.
const registerLiveness = FieldRegister12

var matchMarked = matchMasked(registerLiveness, NotLive, NotLive)

// interfaceMarkFeature forwards for an interface only while its row in the database has the agent's mark, a BFD session that stays down.
// An interface that takes over an OpenFlow port while the agent is down lacks it, and so is live. See journal/interface-marks.md.
var interfaceMarkFeature = feature{
	option: entry.OptionInterfacesMarked,
	staticRules: []Rule{
		{TableInputMark, priorityNormal, []Match{matchMarked}, []Action{Resubmit{TablePortSecurity}}},
		{Table: TableInputMark},
		{Table: TableOutputMark},
	},
	successors: map[shape][]shape{shapePortInput: {shapeMarkedInput}, shapePortOutput: {shapeOutputCheck, shapeMarkedOutput}},
	templates: map[shape]template{
		shapeMarkedInput: func(_, port, slot uint64) Rule {
			return Rule{TableClassify, priorityNormal + 1, []Match{matchExact(FieldInPort, port)},
				[]Action{SetField{RegisterSlot, slot}, LoadLiveness{uint16(port), registerLiveness}, Resubmit{TableInputMark}}}
		},
		shapeOutputCheck: func(slot, _, port uint64) Rule {
			return Rule{TableOutput, priorityNormal + 1, []Match{matchExact(RegisterSlot, slot)}, []Action{LoadLiveness{uint16(port), registerLiveness}, Resubmit{TableOutputMark}}}
		},
		shapeMarkedOutput: func(slot, _, port uint64) Rule {
			return Rule{TableOutputMark, priorityNormal, []Match{matchExact(RegisterSlot, slot), matchMarked}, []Action{Output{uint32(port)}}}
		},
	},
}
