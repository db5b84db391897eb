package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// markConjunctionFeature compares ct_mark with RegisterMark by one clause for each four bits.
// A lookup then probes 9 hash tables, where the flows of newMarkComparison need 32.
var markConjunctionFeature = feature{
	option:    entry.OptionMarksConjoined,
	obsoletes: func(rule Rule) bool { return rule.Table == TableOwnerCheck && rule.Priority <= priorityNormal },
	staticRules: append(newEqualMarkClauses(),
		Rule{TableOwnerCheck, priorityNormal + 2, []Match{matchExact(FieldConjunctionID, 1)}, []Action{Resubmit{TableGroups}}},
		Rule{TableOwnerCheck, priorityDefault + 1, nil, []Action{Resubmit{TableReplace}}}),
}

func newEqualMarkClauses() (rules []Rule) {
	const clauseWidth = 4
	clauseCount := FieldConntrackMark.Width() / clauseWidth
	for clause := range clauseCount {
		offset := clause * clauseWidth
		for value := range uint64(1 << clauseWidth) {
			const mask = 1<<clauseWidth - 1
			rules = append(rules, Rule{TableOwnerCheck, priorityNormal + 1,
				[]Match{matchMasked(FieldConntrackMark, value<<offset, mask<<offset), matchMasked(RegisterMark, value<<offset, mask<<offset)},
				[]Action{Conjunction{1, uint8(clause + 1), uint8(clauseCount)}}})
		}
	}
	return rules
}
