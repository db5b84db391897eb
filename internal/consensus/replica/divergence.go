package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// nonMemberProbeInterval limits the probes to controllers that act on another membership.
	nonMemberProbeInterval = 250 * time.Millisecond
	divergedReason         = "its log has diverged from the cluster's; restart the controller to set its data directory aside and rejoin"
)

// probeNonMembers asks for the membership of each controller that is not a member,
// or that addresses another ID. A replica with a leader would not otherwise
// learn that its own membership has been superseded.
func (r *diskRecovery) probeNonMembers() {
	if r.now < r.nextNonMemberProbeAt {
		return
	}
	r.nextNonMemberProbeAt = r.now + nonMemberProbeInterval
	for _, p := range r.peers {
		if p.hasOtherMembership {
			p.hasOtherMembership = false
			r.sendProbe(p)
		}
	}
}

// admitMembership handles a committed membership that a peer reported. It
// returns false if the peer has another history, whose reports are not evidence.
func (r *diskRecovery) admitMembership(clusterID string, reported *schema.Membership) bool {
	if r.isOtherFounding(reported) {
		return false
	}
	if r.membership == nil || reported.GetIndex() <= r.membership.Index {
		r.noteMembership(clusterID, reported)
		return true
	}
	// Indexes of two histories are not comparable. A fork takes an old disk for
	// each of its voters, so the side with fewer voters is taken for the fork.
	isContradiction := r.contradictsLog(reported)
	if len(reported.GetVoters()) < len(r.membership.GetVoters()) && (isContradiction || r.leader != nil) {
		return false
	}
	r.noteMembership(clusterID, reported)
	if isContradiction {
		r.markDiverged(fmt.Sprintf("a peer has committed a membership at index %d that this log lacks", reported.Index))
		return true
	}
	wasListed := listsID(r.membership, r.self.id)
	r.finishJointMembership(reported)
	if r.raft != nil && wasListed && !listsID(reported, r.self.id) {
		r.withdraw(fmt.Sprintf("the membership at index %d no longer has member ID %x", reported.Index, r.self.id))
	}
	return true
}

// contradictsLog reports whether a membership that is newer than the applied one
// cannot belong to this replica's history.
func (r *diskRecovery) contradictsLog(newer *schema.Membership) bool {
	if newer.Index <= r.committedIndex {
		return true
	}
	// Without this voter there is no majority, so the next membership entry would be in its log.
	isRequired := r.isProven() && !schema.HasMajority(r.voterSets, func(id uint64) bool { return id != r.self.id })
	return isRequired && len(r.log.getMembershipsAfter(r.membership.Index)) == 0
}

func listsID(membership *schema.Membership, id uint64) bool {
	return slices.ContainsFunc(slices.Concat(membership.Members, membership.Outgoing), func(member *schema.Member) bool { return member.HasID(id) })
}

// withdraw stops voting and leading until the replica has rejoined under a new ID.
func (r *diskRecovery) withdraw(reason string) {
	r.Logger.Warn("disk is unproven", "reason", reason)
	r.stopRaft()
	r.unprovenReason, r.isConfirmed, r.voteFloor = reason, false, schema.Position{}
	r.state.Condition = schema.Condition_CONDITION_UNVERIFIED
	r.issueWrite(&Write{})
}

// markDiverged withdraws a replica that has committed entries of another history.
// It must not rejoin with that log, because Raft never replaces a committed entry.
func (r *diskRecovery) markDiverged(evidence string) {
	if r.state.IsDiverged {
		return
	}
	r.state.IsDiverged = true
	r.markDiskLost(evidence)
	r.runWhenDurable(func() { r.unprovenReason = evidence + ": " + divergedReason }) // An earlier restart would keep the directory.
}

// conflictsWithCommittedEntry reports whether the leader's log has another term at a committed index.
func (r *diskRecovery) conflictsWithCommittedEntry(entry schema.Position) bool {
	return entry.Index > 0 && entry.Index >= r.log.compactedIndex && entry.Index <= min(r.committedIndex, r.log.lastIndex) &&
		r.log.getTerm(entry.Index) != entry.Term
}

// precedesCommittedEntries reports whether this log has committed an entry of an earlier term at or
// after index. A leader of term confirms only an index whose entry has at least that term.
func (r *diskRecovery) precedesCommittedEntries(index, term uint64) bool {
	return index <= min(r.committedIndex, r.log.lastIndex) && r.log.getTerm(max(index, r.log.compactedIndex)) < term
}

// isOtherFounding reports whether reported belongs to a cluster that was founded separately with the same ID.
func (r *Replica) isOtherFounding(reported *schema.Membership) bool {
	if r.state.ClusterId == "" {
		return false
	}
	if reported.HasOtherOrigin(r.newestMembership.GetOrigin()) {
		return true
	}
	if r.membership == nil {
		return false
	}
	// This history has the applied membership at each of those indexes.
	if reported.MayBeFounding() && reported.Index >= r.membership.Index && reported.Index <= r.committedIndex {
		return reported.ComputeDigest() != r.membership.ComputeDigest()
	}
	// Only a founder sets an origin. If this cluster's founders ran both releases, this disk may have their first membership without it.
	if reported.GetOrigin() == r.membership.ComputeOrigin() {
		return false
	}
	return r.newestMembership.Origin == 0 && reported.GetOrigin() != 0 && reported.Index > r.newestMembership.Index &&
		reported.ListsAllAncestors() && !reported.DescendsFrom(r.membership) && !reported.DescendsFrom(r.newestMembership)
}
