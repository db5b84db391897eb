package checker

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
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
	// id is 0 unless the fragment is of a partition. edges has its references, and ports the local ports of an entry.PartitionLocalPorts.
	id    entry.PartitionID
	edges []edgeEvent
	ports []localPort
	// isSubtracted says that a subscriber lacks the flows, which are among staticFlows.
	isSubtracted bool

	// indexOnce builds revisions and events from the complete lifetimes.
	indexOnce sync.Once
	// revisions is in ascending order of step, and starts with the empty fragment.
	revisions []revision
	// events has the start and the end of each lifetime, in ascending order of step.
	events []flowEvent
}

// revision is the content of a fragment from step on. Every subscriber shares it, so
// a switch costs the checker time per change and not per flow.
type revision struct {
	step      step
	flowCount uint32
	// eventCount is the length of the prefix of fragment.events that produces the content.
	eventCount uint32
	digest     flow.Digest
}

// subscription says during which steps a switch's table contains a fragment.
type subscription struct {
	fragment *fragment
	span
}

// flowEvent is a flow's entry into or exit from a fragment. keyHash is never 0, and difference is what the event adds to the digest.
type flowEvent struct {
	keyHash    uint64
	difference flow.Digest
}

func (f *fragment) buildIndex() {
	// A sort key has the step, the index of the lifetime, and 1 in the lowest bit for an end.
	var sortKeys []uint64
	for index, contained := range f.lifetimes {
		if contained.first >= contained.end {
			continue
		}
		sortKeys = append(sortKeys, uint64(contained.first)<<32|uint64(index)<<1)
		if contained.end != lastStep {
			sortKeys = append(sortKeys, uint64(contained.end)<<32|uint64(index)<<1|1)
		}
	}
	slices.Sort(sortKeys)
	var current revision
	f.revisions, f.events = []revision{current}, make([]flowEvent, len(sortKeys))
	for position, key := range sortKeys {
		changed, event := f.lifetimes[uint32(key)>>1].flow, &f.events[position]
		event.keyHash = uint64(flow.ComputeDigest([]flow.Flow{{Key: changed.Key}})) | 1
		if key&1 != 0 {
			event.difference.Remove(changed)
			current.flowCount--
		} else {
			event.difference.Add(changed)
			current.flowCount++
		}
		current.digest += event.difference
		if position+1 == len(sortKeys) || sortKeys[position+1]>>32 != key>>32 {
			current.step, current.eventCount = step(key>>32), uint32(position+1)
			f.revisions = append(f.revisions, current)
		}
	}
}

// findRevision returns the index of the revision that is current at step at.
func (f *fragment) findRevision(at step) uint32 {
	f.indexOnce.Do(f.buildIndex)
	return uint32(sort.Search(len(f.revisions)-1, func(index int) bool { return f.revisions[index+1].step > at }))
}

// transition takes a fragment from one revision to another in a switch's table, at one
// step. The revisions are consecutive, or one is 0: a subscription starts or ends.
type transition struct {
	fragment *fragment
	step     step
	from, to uint32
}

// getNetChange returns what t adds to the digest and to the flow count of the table.
func (t transition) getNetChange() (digest flow.Digest, flowCount int64) {
	before, after := t.fragment.revisions[t.from], t.fragment.revisions[t.to]
	if t.fragment.isSubtracted {
		before, after = after, before
	}
	return after.digest - before.digest, int64(after.flowCount) - int64(before.flowCount)
}

// getEventCount returns the number of flows that t adds, plus those that it removes.
func (t transition) getEventCount() uint32 {
	before, after := t.fragment.revisions[t.from], t.fragment.revisions[t.to]
	if t.from == 0 || t.to == 0 {
		return before.flowCount + after.flowCount
	}
	return after.eventCount - before.eventCount
}

// listEvents returns events with the net effect of t, or with its inverse.
func (t transition) listEvents() (events []flowEvent, isInverse bool) {
	f := t.fragment
	return f.events[f.revisions[min(t.from, t.to)].eventCount:f.revisions[max(t.from, t.to)].eventCount], (t.to < t.from) != f.isSubtracted
}
