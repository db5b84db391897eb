package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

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

	state := disk.State.CloneVT()
	state.ClusterId, state.MemberId, state.PreviousIds = clusterID, id, nil
	state.Condition, state.Lineage = schema.Condition_CONDITION_PROVEN, id
	state.Term, state.Vote, state.CommitIndex = state.Term+1, raft.None, state.LastIndex
	return &Write{State: state, Membership: membership}, nil
}
