package trace

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// classifier finds the flow that a packet matches, by tuple space search: it
// probes a hash table once for each distinct mask of an OpenFlow table.
type classifier struct {
	flows []flow.Flow
	// masks has the matches of one flow for each distinct mask.
	masks map[flow.Table][][]flow.Match
	seed  uint64
	// heads and next chain the flows of equal hash. Both hold an index in flows
	// plus 1, and 0 ends a chain.
	heads map[uint64]int32
	next  []int32
}

// hashMasked hashes table, and the fields of mask with the masked bits of their values.
func (c *classifier) hashMasked(table flow.Table, mask []flow.Match, values *flow.Values) uint64 {
	hash := c.seed + uint64(table)
	for _, match := range mask {
		value := values[match.Field].And(match.Mask)
		hash = entry.MixBits(entry.MixBits(entry.MixBits(hash^match.Mask.Low^match.Mask.High<<8^uint64(match.Field)<<56)^value.High) ^ value.Low)
	}
	return hash
}

func hasEqualMask(a, b flow.Match) bool { return a.Field == b.Field && a.Mask == b.Mask }

func newClassifier(flows []flow.Flow) *classifier {
	c := &classifier{
		flows: slices.Clone(flows),
		masks: map[flow.Table][][]flow.Match{},
		seed:  rand.Uint64(),
		heads: make(map[uint64]int32, len(flows)),
		next:  make([]int32, len(flows)),
	}
	var values flow.Values
	for index, current := range flows {
		rule := current.Expand()
		for _, match := range rule.Matches {
			values[match.Field] = match.Value
		}
		if !slices.ContainsFunc(c.masks[rule.Table], func(mask []flow.Match) bool { return slices.EqualFunc(mask, rule.Matches, hasEqualMask) }) {
			c.masks[rule.Table] = append(c.masks[rule.Table], rule.Matches)
		}
		hash := c.hashMasked(rule.Table, rule.Matches, &values)
		c.next[index], c.heads[hash] = c.heads[hash], int32(index+1)
	}
	return c
}

// candidate is a flow whose match a packet satisfies.
type candidate struct {
	flow flow.Flow
	rule flow.Rule
}

func (c candidate) getConjunction() (flow.Conjunction, bool) {
	if len(c.rule.Actions) == 0 {
		return flow.Conjunction{}, false
	}
	conjunction, ok := c.rule.Actions[0].(flow.Conjunction)
	return conjunction, ok
}

// findCandidates returns the flows of table that fields match, by descending priority.
func (c *classifier) findCandidates(table flow.Table, fields *flow.Values) []candidate {
	var candidates []candidate
	isMismatch := func(match flow.Match) bool { return fields[match.Field].And(match.Mask) != match.Value }
	for _, mask := range c.masks[table] {
		for link := c.heads[c.hashMasked(table, mask, fields)]; link != 0; link = c.next[link-1] {
			if rule := c.flows[link-1].Expand(); rule.Table == table && !slices.ContainsFunc(rule.Matches, isMismatch) {
				candidates = append(candidates, candidate{c.flows[link-1], rule})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.rule.Priority, a.rule.Priority), a.flow.Key.Compare(b.flow.Key))
	})
	return candidates
}

// findMatch returns the flow of table that handles a packet, and the clauses
// that selected it if it is the result of a conjunction.
//
// As in Open vSwitch, a conjunction holds when all of its clauses match at one
// priority, above every ordinary match. The lookup is then repeated with conj_id set.
func (c *classifier) findMatch(table flow.Table, fields *flow.Values) (match candidate, clauses []flow.Flow, found bool) {
	candidates := c.findCandidates(table, fields)
	best, found := findOrdinary(candidates)
	for _, first := range candidates {
		if found && first.rule.Priority <= best.rule.Priority {
			break
		}
		if conjunction, _ := first.getConjunction(); conjunction.Clause == 1 {
			if clauses := findClauses(candidates, first.rule.Priority, conjunction); clauses != nil {
				withID := *fields
				withID[flow.FieldConjunctionID].Low = uint64(conjunction.ID)
				if match, found := findOrdinary(c.findCandidates(table, &withID)); found {
					return match, clauses, true
				}
			}
		}
	}
	return best, nil, found
}

// findOrdinary returns the first candidate that is not a clause of a conjunction.
func findOrdinary(candidates []candidate) (candidate, bool) {
	for _, current := range candidates {
		if _, isClause := current.getConjunction(); !isClause {
			return current, true
		}
	}
	return candidate{}, false
}

// findClauses returns one flow for each clause of conjunction, or nil if one has none.
func findClauses(candidates []candidate, priority uint16, conjunction flow.Conjunction) []flow.Flow {
	var clauses []flow.Flow
	for conjunction.Clause = 1; conjunction.Clause <= conjunction.ClauseCount; conjunction.Clause++ {
		index := slices.IndexFunc(candidates, func(current candidate) bool {
			other, _ := current.getConjunction()
			return current.rule.Priority == priority && other == conjunction
		})
		if index < 0 {
			return nil
		}
		clauses = append(clauses, candidates[index].flow)
	}
	return clauses
}
