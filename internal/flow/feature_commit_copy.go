package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// commitCopyFeature spares the first packet of a connection its third pass of the datapath. The userspace datapath
// appends queued fragments of any zone to the packets of a commit, so only a copy, which nothing forwards, is committed.
// A fragment still needs the pass, because conntrack returns it later. See journal/cheaper-pipeline.md.
var commitCopyFeature = feature{
	option:      entry.OptionCopiesCommitted,
	staticRules: newCommitCopyRules(matchIPv4),
}

func newCommitCopyRules(ethType Match) (rules []Rule) {
	for _, mark := range []uint64{0, markOwnerless} {
		rules = append(rules, Rule{TableCommit, priorityNormal + 1,
			[]Match{matchState(StateTracked, StateRelated), matchExact(FieldConntrackMark, mark), ethType, matchExact(FieldFragment, 0)},
			[]Action{CommitCopy{RegisterSlot, RegisterMark}, Resubmit{TableAdmitted}}})
	}
	return rules
}
