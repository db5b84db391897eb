package openflow

import (
	"math"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// MissCookie marks the flows of EncodeMissRule. CountFlows omits them.
const MissCookie = 0x484d << 48 // "HM"

// EncodeMissRule returns a flow that sends the packets of rule to the agent, as far as meter admits them.
func EncodeMissRule(rule flow.Rule, meter flow.Meter) Flow {
	rule.Actions = []flow.Action{flow.Report{Meter: meter}}
	encoded := EncodeRule(rule)
	encoded.Cookie = MissCookie
	return encoded
}

// niciraActionLength is that of the action that this package encodes itself.
const niciraActionLength = 24

// newNiciraAction returns the first 16 bytes of an action.
func newNiciraAction(subtype uint16) []byte {
	const actionExperimenter = 0xffff
	return wire.AppendUint64(wire.AppendUint64(nil, actionExperimenter<<48|niciraActionLength<<32|experimenterNicira), uint64(subtype)<<48)
}

const instructionApplyActions, instructionHeaderLength = 4, 8

func newApplyActions(actionLists ...[]byte) []byte {
	instruction := wire.AppendUint64(nil, instructionApplyActions<<48)
	for _, actions := range actionLists {
		instruction = append(instruction, actions...)
	}
	wire.PutUint16(instruction[2:], uint16(len(instruction)))
	return instruction
}

// CountMissFlows returns the number of flows with MissCookie.
func (c *Connection) CountMissFlows() (uint64, error) {
	replies, err := c.call(typeMultipartRequest, newFlowQuery(multipartAggregate, MissCookie, math.MaxUint64))
	if err != nil {
		return 0, err
	}
	if len(replies[0]) < aggregateLength {
		return 0, errTruncated
	}
	return uint64(wire.Uint32(replies[0][16:])), nil
}
