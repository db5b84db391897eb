package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// Status describes a replica. Its messages are shared and must not be modified.
type Status struct {
	ID        uint64
	ClusterID string
	// IsProven is false while the disk is unproven; IsJoining is true until a new member ID is in place.
	IsProven, IsJoining bool
	Detail              string
	Leader              string
	// Upstream is the member that replicates to this non-voter, if any.
	Upstream          string
	Term              uint64
	FirstIndex        uint64
	LastIndex         uint64
	CommitIndex       uint64
	AppliedIndex      uint64
	CheckpointIndex   uint64
	LeaderChangeCount uint64
	Membership        *schema.Membership
	// MembershipClusterID differs from ClusterID only while that is empty.
	MembershipClusterID string
	Peers               []PeerStatus
}

// PeerStatus describes another member.
type PeerStatus struct {
	Name       string
	ID         uint64
	Silence    time.Duration
	MatchIndex uint64
}

// GetTerm returns the current term.
func (r *Replica) GetTerm() uint64 { return r.term }

// GetCommittedTerm returns the term of the entry at index, or 0 unless that is committed, durable here and not before the checkpoint.
func (r *Replica) GetCommittedTerm(index uint64) uint64 {
	if index < r.state.CheckpointIndex || index > min(r.committedIndex, r.log.lastIndex) {
		return 0
	}
	return r.log.getTerm(index)
}

// GetLeader returns the leader, or nil if none is known.
func (r *Replica) GetLeader() *schema.Member {
	if r.leader == nil {
		return nil
	}
	return r.newestMembership.FindMember(r.leader.name)
}

// GetStatus describes the replica.
func (r *Replica) GetStatus() Status {
	status := Status{
		ID:                r.state.MemberId,
		ClusterID:         r.state.ClusterId,
		IsProven:          r.isProven(),
		IsJoining:         r.newestMembership.FindMember(r.Name).GetId() != r.state.MemberId || r.membership.FindMember(r.Name).GetId() != r.state.MemberId,
		Detail:            r.recovery.recoveryDetail,
		Upstream:          r.downstream.GetUpstream(),
		Term:              r.term,
		FirstIndex:        r.log.compactedIndex + 1,
		LastIndex:         r.log.lastIndex,
		CommitIndex:       max(r.committedIndex, r.deliveredIndex),
		AppliedIndex:      r.appliedIndex,
		CheckpointIndex:   r.durableState.CheckpointIndex,
		LeaderChangeCount: r.leaderChangeCount,
		Membership:        r.newestMembership,

		MembershipClusterID: r.newestClusterID,
	}
	if r.state.IsDiverged {
		status.Detail = r.recovery.unprovenReason
	} else if r.isRemoved() {
		status.Detail = fmt.Sprintf("%q is not a member of cluster %q; add it with a member command", r.Name, r.newestClusterID)
	} else if !status.IsProven && status.Detail != "" {
		status.Detail = r.recovery.unprovenReason + "; " + status.Detail
	} else if !status.IsProven {
		status.Detail = r.recovery.unprovenReason
	}
	if r.leader != nil {
		status.Leader = r.leader.name
	}
	matchIndexes := map[uint64]uint64{}
	if r.role == raft.StateLeader {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { matchIndexes[id] = progress.Match })
	}
	for _, member := range status.Membership.GetMembers() {
		if member.Name == r.Name {
			continue
		}
		id := member.Id
		if member.JoiningId != raft.None {
			id = member.JoiningId
		}
		p := r.getPeer(member.Name)
		matchIndex := max(matchIndexes[id], p.cascade.withheldAcknowledgement.GetIndex())
		status.Peers = append(status.Peers, PeerStatus{Name: member.Name, ID: id, Silence: r.now - p.lastContactAt, MatchIndex: matchIndex})
	}
	return status
}
