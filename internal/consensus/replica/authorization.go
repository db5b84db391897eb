package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// A certificate proves only a name. A controller whose name no known membership lists is answered
// when it asks for a report, and otherwise ignored. It may have joined while this replica was away,
// so it is probed, and becomes listed once a newer membership is accepted from a listed
// controller, from a seed, or from any controller if it descends from the known one; see also isPlausibleSuccessor.

// isListed reports whether p is a member or an outgoing voter in the applied membership, the newest one, or one in the log.
func (r *Replica) isListed(p *peer) bool {
	hasPeer := func(membership *schema.Membership) bool {
		return membership.GetIndex() > r.membership.GetIndex() && membership.FindPeer(p.name) != nil
	}
	return p.isMember || hasPeer(r.newestMembership) || slices.ContainsFunc(r.log.memberships, hasPeer)
}

// receiveUnlisted handles a message from a controller that is not listed.
func (r *diskRecovery) receiveUnlisted(from *peer, control *schema.Control) {
	if probe := control.GetProbe(); probe != nil {
		r.receiveProbe(from, &schema.Probe{Nonce: probe.Nonce}) // It neither fences nor confirms.
	}
	report := control.GetReport()
	if report == nil || report.Nonce != r.nonce || r.isOtherCluster(report.ClusterId) {
		return
	}
	switch reported := report.Membership; {
	case reported == nil:
		// It may be a member that another log has added, whose answer a recovery awaits.
		r.receiveReport(from, &schema.Report{Nonce: r.nonce})
	case reported.DescendsFrom(r.membership) || reported.DescendsFrom(r.newestMembership):
		r.receiveReport(from, report)
	case r.newestMembership == nil && (len(r.Seeds) == 0 || r.now >= r.discoveryEndsAt):
		r.receiveReport(from, report) // An empty disk has no other source if no seed names the members.
	case r.isPlausibleSuccessor(reported):
		r.receiveReport(from, report)
	case reported.Index > r.newestMembership.GetIndex() && reported.FindPeer(r.Name) != nil && !r.isOtherFounding(reported):
		from.unverifiedMembership, from.unverifiedAt = reported, r.now
	case r.isBehindThisLog(report):
		// It may be a former member that another log has added again. It holds no later write, like an empty disk.
		r.receiveReport(from, &schema.Report{Nonce: r.nonce, KnownCommitIndex: report.KnownCommitIndex})
	}
}

// isBehindThisLog reports whether report has an earlier membership of this founding, and shows no leader and nothing beyond this log.
func (r *diskRecovery) isBehindThisLog(report *schema.Report) bool {
	return report.Membership.Index < r.membership.GetIndex() && !r.isOtherFounding(report.Membership) && !report.HasLeader &&
		!r.log.getEnd().IsBefore(report.GetLogEnd()) && report.KnownCommitIndex <= r.log.lastIndex
}

// isPlausibleSuccessor reports whether a replica that finds no leader among the controllers it knows accepts
// a membership whose ancestors are not recorded, because an earlier release wrote them or they are too many.
// The membership must follow the whole committed log and list this replica's ID. A voter is never demoted.
func (r *diskRecovery) isPlausibleSuccessor(reported *schema.Membership) bool {
	self := reported.FindMember(r.Name)
	if r.membership == nil || !self.HasID(r.state.MemberId) || (r.self.isVoter && !self.Voter) || r.isOtherFounding(reported) {
		return false
	}
	knowsOfLeader := r.leader != nil || slices.ContainsFunc(r.peers, func(p *peer) bool { return r.hasFreshReport(p) && p.report.HasLeader })
	return reported.Index > max(r.committedIndex, r.newestMembership.Index) && !knowsOfLeader && r.now-r.majoritySeenAt >= discoveryPeriod
}

// listUnverifiedPeers returns the controllers that have recently reported a later membership that nothing confirms.
func (r *diskRecovery) listUnverifiedPeers() (names []string) {
	for _, p := range r.peers {
		if p.unverifiedMembership.GetIndex() > r.newestMembership.GetIndex() && r.now-p.unverifiedAt < reportLifetime && !r.isListed(p) {
			names = append(names, p.name)
		}
	}
	return names
}

// CheckCheckpoint returns an error if the checkpoint of message, from the controller called name,
// must not be stored: its file would replace one with the same index, and its content the log.
func (r *Replica) CheckCheckpoint(name string, message *raftpb.Message) error {
	from := r.getPeer(name)
	if !r.isListed(from) {
		from.hasOtherMembership = true
		return errors.New("its sender is not a member")
	}
	if from.contradiction != nil {
		return errors.New(from.contradiction.evidence)
	}
	metadata, membership := message.Snapshot.GetMetadata(), mustDecodeMembership(message.Snapshot)
	err := r.findContradiction(schema.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}, membership)
	if err == nil || message.GetTerm() < r.term {
		return err
	}
	if evidence := "the leader's checkpoint was refused, because " + err.Error(); r.prevailsOver(membership) {
		r.recovery.recordContradiction(from, message.GetTerm(), evidence)
	} else {
		r.recovery.markDiverged(evidence)
	}
	return err
}

// findContradiction returns an error if a checkpoint at position, sent with membership, cannot belong to this replica's history.
func (r *Replica) findContradiction(position schema.Position, membership *schema.Membership) error {
	// While a checkpoint is being installed, the log is still the one before it.
	committedIndex := min(r.committedIndex, r.log.lastIndex)
	committedTerm := r.log.getTerm(max(committedIndex, r.log.compactedIndex))
	if r.recovery.conflictsWithCommittedEntry(position) || (position.Index > committedIndex && position.Term < committedTerm) {
		return fmt.Errorf("it has term %d at index %d, which contradicts the committed log", position.Term, position.Index)
	}
	if r.membership != nil && r.contradictsMembership(membership, position.Index) {
		return fmt.Errorf("its membership of index %d contradicts the committed one of index %d", membership.Index, r.membership.Index)
	}
	return nil
}

// contradictsMembership reports whether a replica of this history cannot have membership while it has a checkpoint at checkpointIndex.
func (r *Replica) contradictsMembership(membership *schema.Membership, checkpointIndex uint64) bool {
	switch {
	case membership.HasOtherOrigin(r.membership.Origin):
		return true
	case membership.Index < r.membership.Index:
		return checkpointIndex >= r.membership.Index
	case membership.Index == r.membership.Index:
		return !membership.DescendsFrom(r.membership)
	}
	return membership.Index <= r.committedIndex
}
