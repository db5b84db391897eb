package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// If a leader's log contradicts this one, one of the two is a fork or belongs to another founding.
// Only the leader's membership tells which, so the leader is ignored until its report arrives.
// Then this replica has diverged, or it goes on ignoring that controller.

// contradiction is evidence against the log of a peer that led term. With term 0, it never counts against this replica's.
type contradiction struct {
	evidence string
	term     uint64
	isLogged bool
}

// findAppendContradiction returns "" unless the leader's append message contradicts this log.
func (r *diskRecovery) findAppendContradiction(message *raftpb.Message) string {
	if r.conflictsWithCommittedEntry(getPrecedingPosition(message)) {
		return fmt.Sprintf("the leader has term %d at the committed index %d", message.GetLogTerm(), message.GetIndex())
	}
	return r.log.describeReusedTerm(message)
}

// findReadContradiction returns "" unless the leader's response to round contradicts the committed log.
// Raft never compares entries below the commit index, so nothing else exposes a diverged log that is as long as the leader's.
func (r *diskRecovery) findReadContradiction(round readRound, response *schema.ReadResponse) string {
	if response.Index < round.committedIndex || r.precedesCommittedEntries(response.Index, round.term) {
		return fmt.Sprintf("the leader of term %d has committed only index %d", round.term, response.Index)
	}
	if areDigestsDifferent(response.Digest, r.getCommittedDigest(response.Index)) {
		return fmt.Sprintf("the leader has another entry at or before the committed index %d", response.Index)
	}
	return ""
}

// recordContradiction ignores from, which leads term, and asks for its report.
func (r *diskRecovery) recordContradiction(from *peer, term uint64, evidence string) {
	from.contradiction = &contradiction{evidence: evidence, term: term}
	r.readRounds = nil // A round that from has answered must not complete.
	if from == r.leader {
		r.forgetLeader(evidence)
	}
	r.sendProbe(from)
}

// receiveFromContradicted handles a message from a peer that has a contradiction.
func (r *diskRecovery) receiveFromContradicted(from *peer, control *schema.Control) {
	if probe := control.GetProbe(); probe != nil {
		r.receiveProbe(from, &schema.Probe{Nonce: probe.Nonce}) // It neither fences nor confirms.
	}
	report, recorded := control.GetReport(), from.contradiction
	if report == nil || report.Nonce != r.nonce {
		from.hasOtherMembership = true
		return
	}
	if r.prevailsOver(report.Membership) {
		if !recorded.isLogged {
			r.Logger.Error("ignoring a controller that has another log and other voters; empty its data directory", "peer", from.name, "evidence", recorded.evidence)
		}
		recorded.isLogged = true
		return
	}
	// If from no longer leads that term, its log may have changed too. A later leader repeats the evidence.
	from.contradiction = nil
	if report.HasLeader && report.Term == recorded.term {
		r.markDiverged(recorded.evidence)
	}
}

// prevailsOver reports whether this replica's history stays valid if a leader with the applied membership other contradicts it.
func (r *Replica) prevailsOver(other *schema.Membership) bool {
	if other == nil || r.membership == nil {
		return false
	}
	voters := r.membership.GetVoters()
	sharedVoters := slices.DeleteFunc(slices.Clone(voters), func(voter *schema.Member) bool { return !other.FindMember(voter.Name).GetVoter() })
	hasFewerVoters, lacksMajority := len(other.GetVoters()) < len(voters), len(sharedVoters) < schema.GetMajoritySize(len(voters))
	if other.Index <= r.membership.Index {
		return hasFewerVoters || lacksMajority || r.isOtherFounding(other)
	}
	// A later membership may have removed or replaced voters.
	return (hasFewerVoters && lacksMajority) || r.isOtherFounding(other)
}
