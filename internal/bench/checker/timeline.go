package checker

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// tableState is one of the successive expected tables of a switch.
type tableState struct {
	step      step
	version   uint64
	digest    flow.Digest
	flowCount uint64
	// transitionCount is the length of the prefix of timeline.transitions that produces the table.
	transitionCount int
}

// timeline is the expected history of one switch's table. Its buffers are
// reused from switch to switch.
type timeline struct {
	// transitions is in ascending order of step.
	transitions []transition
	// states[0] has only the static flows. Consecutive states differ, so each
	// later one stands for a transaction that affects the switch.
	states []tableState

	// differences has the net change of the digest for each flowEvent.keyHash.
	differences          hashtable.Table[[1]uint64, flow.Digest]
	unsorted             []transition
	sortKeys, sortBuffer []uint64
}

var (
	staticFlows  = flow.AppendStatic(nil)
	staticDigest = flow.ComputeDigest(staticFlows)
)

// buildTimeline fills t for a switch with subscriptions.
func (c *checker) buildTimeline(t *timeline, subscriptions []subscription) {
	t.unsorted = t.unsorted[:0]
	for _, subscribed := range subscriptions {
		if subscribed.first >= subscribed.end {
			continue
		}
		f := subscribed.fragment
		current := f.findRevision(subscribed.first)
		if current != 0 {
			t.unsorted = append(t.unsorted, transition{f, subscribed.first, 0, current})
		}
		for ; int(current)+1 < len(f.revisions) && f.revisions[current+1].step < subscribed.end; current++ {
			t.unsorted = append(t.unsorted, transition{f, f.revisions[current+1].step, current, current + 1})
		}
		if current != 0 && subscribed.end != lastStep {
			t.unsorted = append(t.unsorted, transition{f, subscribed.end, current, 0})
		}
	}
	// Sorting 8-byte keys is several times faster than sorting the transitions.
	t.sortKeys = t.sortKeys[:0]
	for index, next := range t.unsorted {
		t.sortKeys = append(t.sortKeys, uint64(next.step)<<32|uint64(index))
	}
	t.sortKeys, t.sortBuffer = sortByStep(t.sortKeys, t.sortBuffer, step(len(c.versions)))

	digest, flowCount := staticDigest, int64(len(staticFlows))
	t.transitions, t.states = t.transitions[:0], append(t.states[:0], tableState{digest: digest, flowCount: uint64(flowCount)})
	for position, key := range t.sortKeys {
		next := t.unsorted[uint32(key)]
		t.transitions = append(t.transitions, next)
		addedDigest, addedCount := next.getNetChange()
		digest, flowCount = digest+addedDigest, flowCount+addedCount
		endsStep := position+1 == len(t.sortKeys) || step(t.sortKeys[position+1]>>32) != next.step
		if endsStep && digest != t.states[len(t.states)-1].digest {
			t.states = append(t.states, tableState{next.step, c.versions[next.step], digest, uint64(flowCount), len(t.transitions)})
		}
	}
}

// sortByStep is a stable radix sort of keys by their high halves, which are below limit. It returns the result and the other slice.
func sortByStep(keys, buffer []uint64, limit step) (sorted, unused []uint64) {
	const digitBits = 11
	buffer = slices.Grow(buffer[:0], len(keys))[:len(keys)]
	for shift := 32; limit>>(shift-32) > 0; shift += digitBits {
		var positions [1 << digitBits]int
		for _, key := range keys {
			positions[key>>shift%(1<<digitBits)]++
		}
		total := 0
		for digit, count := range positions {
			positions[digit], total = total, total+count
		}
		for _, key := range keys {
			position := &positions[key>>shift%(1<<digitBits)]
			buffer[*position] = key
			*position++
		}
		keys, buffer = buffer, keys
	}
	return keys, buffer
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
	older, newer := t.states[min(from, to)], t.states[max(from, to)]
	return t.countTransitionWrites(t.transitions[older.transitionCount:newer.transitionCount])
}

// countTransitionWrites returns the number of flow keys whose value the net effect of transitions changes.
func (t *timeline) countTransitionWrites(transitions []transition) uint64 {
	var eventCount, growth int64
	for _, next := range transitions {
		_, addedCount := next.getNetChange()
		eventCount, growth = eventCount+int64(next.getEventCount()), growth+addedCount
	}
	// If all events are additions, or all are removals, each is of another key.
	if max(growth, -growth) == eventCount {
		return uint64(eventCount)
	}
	t.differences.Clear()
	t.differences.Reserve(int(eventCount))
	var count uint64
	for _, next := range transitions {
		events, isInverse := next.listEvents()
		for _, event := range events {
			if isInverse {
				event.difference = -event.difference
			}
			difference, _ := t.differences.Insert([1]uint64{event.keyHash})
			if *difference == 0 {
				count++
			}
			if *difference += event.difference; *difference == 0 {
				count--
			}
		}
	}
	return count
}
