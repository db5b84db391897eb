package checker

import (
	"cmp"
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

const lastStep = step(math.MaxUint32)

// span is the steps from first up to, but excluding, end.
type span struct{ first, end step }

// lifetime says during which steps a fragment contains a flow.
type lifetime struct {
	flow flow.Flow
	span
}

// fragment is a part of a table that is the same on every switch that has it:
// the flows of one network, router, rule set, member set or local port. Its
// lifetimes are in ascending order of first.
type fragment struct {
	lifetimes []lifetime
	// isSubtracted says that a subscriber lacks the flows, which are among staticFlows.
	isSubtracted bool
}

// subscription says during which steps a switch's table contains a fragment.
type subscription struct {
	fragment *fragment
	span
}

// flowEvent is a flow's entry into or exit from one switch's table.
type flowEvent struct {
	flow    flow.Flow
	step    step
	removed bool
}

// tableState is one of the successive expected tables of a switch.
type tableState struct {
	step      step
	version   uint64
	digest    flow.Digest
	flowCount uint64
	// eventCount is the length of the prefix of timeline.events that produces the table.
	eventCount int
}

// timeline is the expected history of one switch's table. Its buffers are
// reused from switch to switch.
type timeline struct {
	// events is in ascending order of step.
	events []flowEvent
	// states[0] has only the static flows. Consecutive states differ, so each
	// later one stands for a transaction that affects the switch.
	states []tableState

	scratch  []flowEvent
	sortKeys []uint64
}

var staticFlows = flow.AppendStatic(nil)

// buildTimeline fills t for a switch with subscriptions.
func (c *checker) buildTimeline(t *timeline, subscriptions []subscription) {
	t.scratch = t.scratch[:0]
	for _, subscribed := range subscriptions {
		for _, contained := range subscribed.fragment.lifetimes {
			if contained.first >= subscribed.end {
				break
			}
			first, end := max(contained.first, subscribed.first), min(contained.end, subscribed.end)
			if first >= end {
				continue
			}
			t.scratch = append(t.scratch, flowEvent{contained.flow, first, subscribed.fragment.isSubtracted})
			if end != lastStep {
				t.scratch = append(t.scratch, flowEvent{contained.flow, end, !subscribed.fragment.isSubtracted})
			}
		}
	}
	// Sorting 8-byte keys is several times faster than sorting the events.
	t.sortKeys = t.sortKeys[:0]
	for index, event := range t.scratch {
		t.sortKeys = append(t.sortKeys, uint64(event.step)<<32|uint64(index))
	}
	slices.Sort(t.sortKeys)

	digest, flowCount := flow.ComputeDigest(staticFlows), uint64(len(staticFlows))
	t.events, t.states = t.events[:0], append(t.states[:0], tableState{digest: digest, flowCount: flowCount})
	for position, key := range t.sortKeys {
		event := t.scratch[uint32(key)]
		t.events = append(t.events, event)
		if event.removed {
			digest.Remove(event.flow)
			flowCount--
		} else {
			digest.Add(event.flow)
			flowCount++
		}
		endsStep := position+1 == len(t.sortKeys) || step(t.sortKeys[position+1]>>32) != event.step
		if endsStep && digest != t.states[len(t.states)-1].digest {
			t.states = append(t.states, tableState{event.step, c.versions[event.step], digest, flowCount, len(t.events)})
		}
	}
}

// findState returns the index of the state at version, searching from the index hint.
func (t *timeline) findState(version uint64, hint int) int {
	for hint+1 < len(t.states) && t.states[hint+1].version <= version {
		hint++
	}
	for t.states[hint].version > version {
		hint--
	}
	return hint
}

// countDifference returns the number of flow keys whose value differs between two states.
func (t *timeline) countDifference(from, to int) uint64 {
	events := t.events[t.states[min(from, to)].eventCount:t.states[max(from, to)].eventCount]
	if !slices.ContainsFunc(events, func(event flowEvent) bool { return event.removed }) {
		return uint64(len(events))
	}
	t.scratch = append(t.scratch[:0], events...)
	slices.SortFunc(t.scratch, compareEventsByKey)
	var count uint64
	for start, end := 0, 0; start < len(t.scratch); start = end {
		for end < len(t.scratch) && t.scratch[end].flow.Key == t.scratch[start].flow.Key {
			end++
		}
		oldest, newest := t.scratch[start], t.scratch[end-1]
		presentBefore, presentAfter := oldest.removed, !newest.removed
		if presentBefore != presentAfter || presentBefore && oldest.flow.Value != newest.flow.Value {
			count++
		}
	}
	return count
}

// compareEventsByKey orders events by key, then by step, with removals first.
func compareEventsByKey(a, b flowEvent) int {
	switch {
	case a.flow.Key != b.flow.Key:
		return a.flow.Key.Compare(b.flow.Key)
	case a.step != b.step || a.removed == b.removed:
		return cmp.Compare(a.step, b.step)
	case a.removed:
		return -1
	}
	return 1
}
