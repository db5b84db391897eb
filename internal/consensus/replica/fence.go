package replica

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// ErrStaleFence is exported and documented by package consensus.
var ErrStaleFence = errors.New("another maintenance call or an election has intervened")

// admitFence reports whether the leader may append a proposal with fence.
func (r *Replica) admitFence(fence uint64) bool {
	if r.hasFencedProposal || fence < r.minFence {
		return false
	}
	r.hasFencedProposal = true
	return true
}

// advanceFence raises minFence once the admitted proposal has been appended or refused.
func (r *Replica) advanceFence() {
	if !r.hasFencedProposal || slices.ContainsFunc(r.batch, acceptedRelay.hasFence) || slices.ContainsFunc(r.changes, acceptedRelay.hasFence) {
		return
	}
	r.processReady()
	r.minFence, r.hasFencedProposal = r.state.LastIndex, false
}

func (a acceptedRelay) hasFence() bool {
	return slices.ContainsFunc(a.proposals, func(proposal *schema.RelayedProposal) bool { return proposal.Fence != 0 })
}
