package openflow

import (
	"bytes"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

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
	rule = flow.Rule{Table: flow.Table(f.Table), Priority: f.Priority, Matches: flow.DecodeMatches(f.Match), Actions: flow.DecodeInstructions(f.Instructions)}
	encoded := EncodeRule(rule)
	return rule, encoded.ComputeID() == f.ComputeID() && bytes.Equal(encoded.Instructions, f.Instructions)
}
