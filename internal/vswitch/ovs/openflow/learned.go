package openflow

import (
	"bytes"
	"math"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// learnedCookie marks the flows of a flow.LearnedKey. CountFlows and the flow monitor omit them.
const learnedCookie = 0x484c << 48 // "HL"

// IsLearned reports whether WriteLearned or WriteHolders has written f.
func (f Flow) IsLearned() bool {
	return f.Cookie == learnedCookie && flow.Table(f.Table) == flow.TableLearned || f.isHolder()
}

// EncodeLearned returns the flow of a flow.LearnedKey's rule.
func EncodeLearned(rule flow.Rule) Flow {
	encoded := EncodeRule(rule)
	encoded.Cookie = learnedCookie
	return encoded
}

// WriteLearned deletes, adds and replaces flows of EncodeLearned, outside any bundle.
func (c *Connection) WriteLearned(deletes, puts []Flow) error {
	request := c.newExchange()
	for _, deleted := range deletes {
		request.add(typeFlowMod, appendFlowMod(nil, commandDeleteStrict, deleted))
	}
	for _, put := range puts {
		request.add(typeFlowMod, appendFlowMod(nil, commandAdd, put))
	}
	return c.runWithBarrier(request)
}

// PutLearned is WriteLearned for one rule.
func (c *Connection) PutLearned(rule flow.Rule) error {
	return c.WriteLearned(nil, []Flow{EncodeLearned(rule)})
}

// DeleteLearned deletes the flow with the match of rule.
func (c *Connection) DeleteLearned(rule flow.Rule) error {
	return c.WriteLearned([]Flow{EncodeLearned(rule)}, nil)
}

// ReplaceLearned atomically replaces all flows of WriteLearned with rules.
func (c *Connection) ReplaceLearned(rules []flow.Rule) error {
	puts := make([]Flow, len(rules))
	for index, rule := range rules {
		puts[index] = EncodeLearned(rule)
	}
	return c.writeBundle([]Flow{{Table: uint8(flow.TableLearned), Cookie: learnedCookie, SelectsByCookie: true}}, puts)
}

// newLearnedQuery selects the learned flows that have at least the matches of filter.
func newLearnedQuery(filter []flow.Match) []byte {
	return newFilteredQuery(multipartFlow, Flow{Table: allTables, Cookie: learnedCookie, Match: EncodeRule(flow.Rule{Matches: filter}).Match}, math.MaxUint64)
}

// ListValidLearned is ListLearned without the flows that no flow.LearnedKey produces. It reports whether there are any.
func (c *Connection) ListValidLearned(filter ...flow.Match) (rules []flow.Rule, hasInvalid bool, err error) {
	flows, err := c.dumpFlows(newLearnedQuery(filter))
	for _, current := range flows {
		if current, _, _ = current.RemoveMarker(); !current.IsLearned() {
			continue
		}
		decoded, _ := current.decodeRule()
		key, macs := flow.ParseLearned(decoded)
		rule := key.NewRule(macs)
		if encoded := EncodeRule(rule); encoded.ComputeID() == current.ComputeID() && bytes.Equal(encoded.Instructions, current.Instructions) && (len(macs) > 0 || key.IsGroup()) {
			rules = append(rules, rule)
		} else {
			hasInvalid = true
		}
	}
	return rules, hasInvalid, err
}

// ListLearned returns the rules that WriteLearned has written on any connection.
func (c *Connection) ListLearned() ([]flow.Rule, error) {
	rules, _, err := c.ListLearnedWithUse()
	return rules, err
}

// ListLearnedWithUse is ListLearned, with the number of packets that each rule has matched.
func (c *Connection) ListLearnedWithUse(filter ...flow.Match) (rules []flow.Rule, packetCounts map[flow.LearnedKey]uint64, err error) {
	replies, err := c.call(typeMultipartRequest, newLearnedQuery(filter))
	if err != nil {
		return nil, nil, err
	}
	packetCounts = map[flow.LearnedKey]uint64{}
	for _, body := range replies {
		flows, err := appendFlowStatistics(nil, body)
		if err != nil {
			return nil, nil, err
		}
		for _, current := range flows {
			current, _, _ = current.RemoveMarker()
			const packetCountOffset = 32 // In struct ofp_flow_stats, which starts with its length.
			if rule, isExact := current.decodeRule(); isExact && current.IsLearned() {
				key, _ := flow.ParseLearned(rule)
				rules, packetCounts[key] = append(rules, rule), wire.Uint64(body[packetCountOffset:])
			}
			body = body[wire.Uint16(body):]
		}
	}
	return rules, packetCounts, nil
}

// TakeLearnedChange reports whether the flow monitor has shown, since the last call, that another
// connection may have changed a learned flow. It may be called concurrently with other methods.
func (c *Connection) TakeLearnedChange() bool { return c.hasLearnedChange.Swap(false) }
