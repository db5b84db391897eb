package openflow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// AppendInsideRules appends what flow.ParseInsideRule accepts of flows, which may have markers.
func AppendInsideRules(rules []flow.InsideRule, flows []Flow) []flow.InsideRule {
	for _, current := range flows {
		if !slices.Contains(flow.InsideTables[:], flow.Table(current.Table)) {
			continue
		}
		unmarked, _, _ := current.RemoveMarker()
		rule, _ := unmarked.decodeRule()
		if parsed, isValid := flow.ParseInsideRule(rule); isValid {
			rules = append(rules, parsed)
		}
	}
	return rules
}

// DumpTableShard returns the flows of table whose cookie has the bits of cookie under cookieMask.
func (c *Connection) DumpTableShard(table flow.Table, cookie, cookieMask uint64) ([]Flow, error) {
	return c.dumpFlows(newFilteredQuery(multipartFlow, Flow{Table: uint8(table), Cookie: cookie}, cookieMask))
}
