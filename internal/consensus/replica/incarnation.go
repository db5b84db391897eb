package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// ErrWorseLog reports that another member's log may hold writes that this one lacks.
var ErrWorseLog = errors.New("another member has a better log")

// NewFoundingState returns the disk state of self in a new cluster whose
// initial checkpoint has checkpointIndex and term 1.
func NewFoundingState(clusterID string, self *schema.Member, checkpointIndex, lineage uint64) *schema.DiskState {
	return &schema.DiskState{
		ClusterId: clusterID, Name: self.Name, MemberId: self.Id,
		Condition: schema.Condition_CONDITION_PROVEN, Lineage: lineage, Sequence: 1,
		Term: 1, CommitIndex: checkpointIndex, LastIndex: checkpointIndex,
		CompactedIndex: checkpointIndex, CompactedTerm: 1,
		CheckpointIndex: checkpointIndex, CheckpointTerm: 1,
	}
}

// selectBetterLogs returns the logs that end after end, reusing the slice.
func selectBetterLogs(logs []*schema.LogEnd, end schema.Position) []*schema.LogEnd {
	return slices.DeleteFunc(logs, func(log *schema.LogEnd) bool { return !end.IsBefore(schema.Position{Term: log.Term, Index: log.Index}) })
}

// recordBetterLog persists the end of a peer's log that is ahead of this one while
// no leader exists, so that ForceQuorum knows of it after both have stopped.
func (r *Replica) recordBetterLog(report *schema.Report) {
	log := &schema.LogEnd{Name: report.Name, Term: report.LastTerm, Index: report.LastIndex}
	if r.state.ClusterId == "" || report.HasLeader || !r.log.getEnd().IsBefore(report.GetLogEnd()) || slices.ContainsFunc(r.state.BetterLogs, log.EqualVT) {
		return
	}
	r.state.BetterLogs = append(slices.DeleteFunc(r.state.BetterLogs, func(known *schema.LogEnd) bool { return known.Name == log.Name }), log)
	r.issueWrite(&Write{})
}

// CheckBestLog returns an error that names the best log, unless that is the one on
// disk. It considers reports, and the logs recorded on disk of members that have
// not reported, except those called lostNames.
func CheckBestLog(disk Disk, reports []*schema.Report, lostNames []string) error {
	reports = slices.Clone(reports)
	for _, log := range disk.State.BetterLogs {
		hasReported := slices.ContainsFunc(reports, func(report *schema.Report) bool { return report.Name == log.Name })
		if !hasReported && !slices.Contains(lostNames, log.Name) {
			reports = append(reports, &schema.Report{Name: log.Name, LastTerm: log.Term, LastIndex: log.Index})
		}
	}
	best, end := recovery.FindBestReport(reports), disk.Log.getEnd()
	if !end.IsBefore(best.GetLogEnd()) {
		return nil
	}
	return fmt.Errorf("%w: the log of %s ends at index %d of term %d, and that of %s at index %d of term %d; force the quorum on %s",
		ErrWorseLog, best.Name, best.LastIndex, best.LastTerm, disk.State.Name, end.Index, end.Term, best.Name)
}

// ForceQuorum returns the write that makes disk the only voter, with the member
// ID id, of the incarnation clusterID.
func ForceQuorum(disk Disk, clusterID string, id uint64) (*Write, error) {
	if disk.Membership == nil {
		return nil, errors.New("the data directory holds no cluster state")
	}
	if clusterID == disk.State.ClusterId {
		return nil, fmt.Errorf("cluster ID %q must differ from the current one", clusterID)
	}
	latest := disk.Membership
	for _, pending := range disk.Log.getMembershipsAfter(latest.Index) {
		if pending.FindMember(disk.State.Name) != nil {
			latest = pending
		}
	}
	// This index supersedes every membership entry in the log, and none that follows.
	membership := &schema.Membership{Index: disk.State.LastIndex, Members: latest.CloneVT().Members}
	for _, member := range membership.Members {
		member.Promote = member.Promote || member.Voter
		member.Id, member.JoiningId, member.Voter, member.Replaces = raft.None, raft.None, false, ""
	}
	self := membership.FindMember(disk.State.Name)
	if self == nil {
		return nil, fmt.Errorf("member %q was removed from the cluster", disk.State.Name)
	}
	self.Id, self.Voter, self.Promote = id, true, false
	membership.SetOrigin()

	state := disk.State.CloneVT()
	state.ClusterId, state.MemberId, state.PreviousIds = clusterID, id, nil
	state.IsDiverged, state.BetterLogs = false, nil
	state.Condition, state.Lineage = schema.Condition_CONDITION_PROVEN, id
	state.Term, state.Vote, state.CommitIndex = state.Term+1, raft.None, state.LastIndex
	return &Write{State: state, Membership: membership}, nil
}

// GetCommittedIndex returns the index up to which no leader can have replaced the log of d.
func (d Disk) GetCommittedIndex() uint64 {
	voters := d.Membership.GetVoters()
	isSoleVoter := len(voters) == 1 && voters[0].Id == d.State.MemberId && !d.Membership.IsJoint()
	if isSoleVoter && len(d.Log.getMembershipsAfter(d.Membership.Index)) == 0 {
		return d.State.LastIndex
	}
	return d.State.CommitIndex
}

// AppendCommitted adds entry, as committed, to the write that ForceQuorum returned.
func (w *Write) AppendCommitted(entry *raftpb.Entry) {
	w.State.LastIndex++
	w.State.CommitIndex = w.State.LastIndex
	entry.Index, entry.Term = new(w.State.LastIndex), new(w.State.Term)
	w.Entries = append(w.Entries, entry)
}
