package intent

// checkRemoteGroupCount is the phaseEndState hook of a rule. It refuses only growth above MaxRemoteGroups.
//
// Rules that differ only in their remote group are flows with one match. Open vSwitch keeps
// those in a list, so the time to write them is quadratic, and it does nothing else meanwhile.
func (t *transaction) checkRemoteGroupCount(current *operation) *Error {
	rule, isPut := current.New.(*SecurityRule)
	if !isPut || !t.isGuarding || rule.RemoteGroup.Number == 0 || t.isGroupCounted[rule.Group] {
		return nil
	}
	if old, exists := current.Old.(*SecurityRule); exists && old.Group == rule.Group && old.RemoteGroup == rule.RemoteGroup {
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
	if ruleCount <= MaxRemoteGroups {
		return nil
	}
	if err := t.chargeWork(ruleCount); err != nil {
		return err
	}
	before, after := map[uint32]bool{}, map[uint32]bool{}
	for _, other := range t.ListRules(rule.Group) {
		after[other.RemoteGroup.Number] = true
		if index, isChanged := t.lastIndexes[resourceName{KindSecurityRule, other.ID}]; !isChanged || index < 0 {
			before[other.RemoteGroup.Number] = true
		}
	}
	for _, changed := range t.byKind[KindSecurityRule] {
		if old, exists := changed.Old.(*SecurityRule); exists && old.Group == rule.Group {
			before[old.RemoteGroup.Number] = true
		}
	}
	delete(before, 0)
	delete(after, 0)
	if len(after) <= max(len(before), MaxRemoteGroups) {
		return nil
	}
	source := current.source.GetSecurityRule()
	return t.markViolation(newLimitError("remote_group", source.RemoteGroup, MaxRemoteGroups, "remote groups in the rules of one security group"))
}
