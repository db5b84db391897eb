package openflow

import (
	"math"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// learnedCookie marks the flows of a flow.LearnedKey. CountFlows and the flow monitor omit them.
const learnedCookie = 0x484c << 48 // "HL"

// IsLearned reports whether PutLearned has written f.
func (f Flow) IsLearned() bool {
	return f.Cookie == learnedCookie && flow.Table(f.Table) == flow.TableLearned
}

// PutLearned adds or replaces one flow, outside any bundle.
func (c *Connection) PutLearned(rule flow.Rule) error { return c.modifyLearned(commandAdd, rule) }

// DeleteLearned deletes the flow with the match of rule.
func (c *Connection) DeleteLearned(rule flow.Rule) error {
	return c.modifyLearned(commandDeleteStrict, rule)
}

func (c *Connection) modifyLearned(command uint8, rule flow.Rule) error {
	encoded, request := EncodeRule(rule), c.newExchange()
	encoded.Cookie = learnedCookie
	request.add(typeFlowMod, appendFlowMod(nil, command, encoded))
	return c.runWithBarrier(request)
}

// ListLearned returns the rules that PutLearned has written on any connection.
func (c *Connection) ListLearned() (rules []flow.Rule, err error) {
	flows, err := c.DumpFlows(learnedCookie, math.MaxUint64)
	for _, current := range flows {
		if rule, isExact := current.decodeRule(); isExact && current.IsLearned() {
			rules = append(rules, rule)
		}
	}
	return rules, err
}

// TakeLearnedChange reports whether the flow monitor has shown, since the last call, that another
// connection may have changed a learned flow. It may be called concurrently with other methods.
func (c *Connection) TakeLearnedChange() bool { return c.hasLearnedChange.Swap(false) }
