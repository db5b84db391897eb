package openflow

import (
	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	experimenterNicira = 0x2320
	// wholePacket is the greatest length of a message.
	wholePacket = 0xffff
)

// FlowID is a hash of a flow's table, priority and match.
type FlowID = xxh3.Uint128

// ComputeID returns the FlowID of f, which does not depend on the order of the match fields.
func (f Flow) ComputeID() FlowID {
	seed := uint64(f.Table)<<16 | uint64(f.Priority)
	id := FlowID{Hi: seed}
	for field := range flow.SplitFields(f.Match) {
		hash := xxh3.Hash128Seed(field, seed)
		id.Hi += hash.Hi
		id.Lo += hash.Lo
	}
	return id
}

// EncodeRule returns the wire format of rule, with cookie 0.
func EncodeRule(rule flow.Rule) Flow {
	buffer := rule.AppendMatch(make([]byte, 0, 160))
	matchLength := len(buffer)
	buffer = rule.AppendInstructions(buffer)
	return Flow{Table: uint8(rule.Table), Priority: rule.Priority, Match: buffer[:matchLength:matchLength], Instructions: buffer[matchLength:]}
}
