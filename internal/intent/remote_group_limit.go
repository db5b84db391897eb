package intent

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// checkRemoteRuleCount is the phaseEndState hook of a rule. It refuses only growth above MaxRemoteRules.
//
// Rules that differ only in their remote group are flows with one match. Open vSwitch keeps
// those in a list, so the time to write them is quadratic, and it does nothing else meanwhile.
func (t *transaction) checkRemoteRuleCount(current *operation) *Error {
	rule, isPut := current.New.(*SecurityRule)
	if !isPut || !t.isGuarding || rule.RemoteGroup.Number == 0 || t.isGroupCounted[rule.Group] {
		return nil
	}
	if old, exists := current.Old.(*SecurityRule); exists && old.hasEqualEntries(rule) {
		return nil
	}
	if t.isGroupCounted == nil {
		t.isGroupCounted = map[uint32]bool{}
	}
	t.isGroupCounted[rule.Group] = true
	ruleCount := 0
	for range t.tables[tableRules].AscendPrefix(newScopeKey(rule.Group)) {
		ruleCount++
	}
	if ruleCount <= MaxRemoteRules {
		return nil
	}
	if err := t.chargeWork(ruleCount); err != nil {
		return err
	}
	var before []*SecurityRule
	after := t.ListRules(rule.Group)
	for _, other := range after {
		if index, isChanged := t.lastIndexes[resourceName{KindSecurityRule, other.ID}]; !isChanged || index < 0 {
			before = append(before, other)
		}
	}
	for _, changed := range t.byKind[KindSecurityRule] {
		if old, exists := changed.Old.(*SecurityRule); exists && old.Group == rule.Group {
			before = append(before, old)
		}
	}
	previousCounts := countRemoteRules(before)
	for class, count := range countRemoteRules(after) {
		if count > max(previousCounts[class], MaxRemoteRules) {
			return t.markViolation(newLimitError("security_group", current.source.GetSecurityRule().SecurityGroup, MaxRemoteRules,
				"rules with a remote_group for one direction, protocol and port; spread them over several groups"))
		}
	}
	return nil
}

// ruleClass is what a rule's flows match besides the ports and the remote.
type ruleClass struct {
	isEgress bool
	protocol entry.Protocol
	detail   uint16
}

// countRemoteRules returns for each class the highest number of rules with a remote group that include one port.
func countRemoteRules(rules []*SecurityRule) map[ruleClass]int {
	// A rule adds 1 to the count at its first port, and subtracts it after its last.
	differences := map[ruleClass]map[int]int{}
	for _, rule := range rules {
		if rule.RemoteGroup.Number == 0 {
			continue
		}
		class := ruleClass{rule.Egress, rule.Protocol, rule.Detail}
		if differences[class] == nil {
			differences[class] = map[int]int{}
		}
		differences[class][int(rule.PortMin)]++
		differences[class][int(cmp.Or(rule.PortMax, math.MaxUint16))+1]--
	}
	counts := map[ruleClass]int{}
	for class, byPort := range differences {
		count := 0
		for _, port := range slices.Sorted(maps.Keys(byPort)) {
			count += byPort[port]
			counts[class] = max(counts[class], count)
		}
	}
	return counts
}
