package replica

import (
	"errors"
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// ErrStalePrecondition is exported and documented by package consensus.
var ErrStalePrecondition = errors.New("another call on the same object, or an election, has intervened")

const (
	// maxPreconditionKeyCount bounds preconditionState.writeIndexes. Beyond it, all earlier preconditions are stale.
	maxPreconditionKeyCount = 1 << 16
	// pendingWriteIndex is above every precondition.
	pendingWriteIndex = math.MaxUint64
)

// preconditionState is what a leader knows about the keys of conditional proposals.
type preconditionState struct {
	// minPreconditionIndex is at or after each entry whose keys are unknown, such as those of earlier leaders.
	minPreconditionIndex uint64
	// writeIndexes has, for each key, an index at or after the last entry that wrote it.
	writeIndexes map[uint64]uint64
	// admitted has the proposals whose keys have pendingWriteIndex.
	admitted []*schema.RelayedProposal
}

// admitPrecondition reports whether the leader may append proposal, which has a precondition.
func (r *Replica) admitPrecondition(proposal *schema.RelayedProposal) bool {
	state := &r.preconditions
	isWrittenLater := func(key uint64) bool { return state.writeIndexes[key] > proposal.Fence }
	if proposal.Fence < state.minPreconditionIndex || slices.ContainsFunc(proposal.WrittenKeys, isWrittenLater) || slices.ContainsFunc(proposal.ReadKeys, isWrittenLater) {
		return false
	}
	if state.writeIndexes == nil {
		state.writeIndexes = map[uint64]uint64{}
	}
	for _, key := range proposal.WrittenKeys {
		state.writeIndexes[key] = pendingWriteIndex
	}
	state.admitted = append(state.admitted, proposal)
	return true
}

// dateBatchKeys gives the keys of batch, which was appended from firstIndex, the index of their own entry.
// A later one would make the next proposal of the same call stale.
func (r *Replica) dateBatchKeys(batch []acceptedRelay, firstIndex uint64) {
	state, index := &r.preconditions, firstIndex
	for _, relay := range batch {
		for _, proposal := range relay.proposals {
			if position := slices.Index(state.admitted, proposal); position >= 0 {
				state.admitted = slices.Delete(state.admitted, position, position+1)
				for _, key := range proposal.WrittenKeys {
					state.writeIndexes[key] = index
				}
			}
			index++
		}
	}
	state.dropExcessKeys(r.state.LastIndex)
}

func (s *preconditionState) dropExcessKeys(lastIndex uint64) {
	if len(s.admitted) == 0 && len(s.writeIndexes) > maxPreconditionKeyCount {
		*s = preconditionState{minPreconditionIndex: lastIndex}
	}
}

// advancePreconditions dates the keys of the admitted proposals that have been appended or refused.
func (r *Replica) advancePreconditions() {
	state := &r.preconditions
	if len(state.admitted) == 0 {
		return
	}
	r.processReady()
	state.admitted = slices.DeleteFunc(state.admitted, func(proposal *schema.RelayedProposal) bool {
		hasProposal := func(relay acceptedRelay) bool { return slices.Contains(relay.proposals, proposal) }
		if slices.ContainsFunc(r.batch, hasProposal) || slices.ContainsFunc(r.changes, hasProposal) {
			return false
		}
		for _, key := range proposal.WrittenKeys {
			state.writeIndexes[key] = r.state.LastIndex
		}
		return true
	})
	state.dropExcessKeys(r.state.LastIndex)
}
