package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// setMembership replaces the applied membership; the caller tells Raft.
func (r *Replica) setMembership(membership *schema.Membership) {
	if membership == nil {
		return
	}
	r.membership, r.voterSets = membership, membership.GetVoterSets()
	r.nonVoterCount = len(membership.Members) - len(membership.GetVoters())
	clear(r.peersByID)
	for _, p := range r.peers {
		p.isMember, p.isVoter = false, false
	}
	for _, member := range slices.Concat(membership.Outgoing, membership.Members) {
		p := r.getPeer(member.Name)
		p.isMember, p.isVoter = true, p.isVoter || member.Voter
		r.peersByID[member.Id], r.peersByID[member.JoiningId] = p, p
	}
	delete(r.peersByID, raft.None)
	r.noteMembership(r.state.ClusterId, membership)
}

// noteMembership passes the addresses in a committed membership to the host, if it is the newest seen.
func (r *Replica) noteMembership(clusterID string, membership *schema.Membership) {
	isSameCluster := clusterID == r.newestClusterID && !membership.HasOtherOrigin(r.newestMembership.GetOrigin())
	if membership == nil || (isSameCluster && membership.Index <= r.newestMembership.GetIndex()) {
		return
	}
	r.newestClusterID, r.newestMembership = clusterID, membership
	for _, member := range membership.ListPeers() {
		r.getPeer(member.Name)
	}
	r.Host.SetMembership(r.state.ClusterId, membership)
}

// isRemoved reports whether the newest known membership lacks this replica's name.
func (r *Replica) isRemoved() bool {
	return r.newestMembership != nil && r.newestMembership.FindMember(r.Name) == nil
}

func (r *Replica) applyMembership(next *schema.Membership) {
	if r.raft != nil {
		for _, change := range buildConfChanges(r.membership, next) {
			r.raft.ApplyConfChange(change)
		}
	}
	r.setMembership(next)
	r.restartConfirmation()
	r.hasPendingMembership = false
	if self := next.FindMember(r.Name); r.raft != nil && !next.IsJoint() && self.GetId() == r.self.id && self.JoiningId == raft.None {
		r.state.PreviousIds = nil
	}
	r.isMembershipDirty = true
	r.issueWrite(&Write{})
}

// buildConfChanges translates one step between memberships. Every change of voters
// is joint, even of a single voter: recovery relies on each quorum containing a
// majority of the adjacent configuration.
func buildConfChanges(current, next *schema.Membership) (changes []*raftpb.ConfChangeV2) {
	if current.IsJoint() {
		return []*raftpb.ConfChangeV2{{}}
	}
	before, after := current.BuildConfState(), next.BuildConfState()
	var steps []*raftpb.ConfChangeSingle
	addSteps := func(changeType raftpb.ConfChangeType, ids, excludedIDs []uint64) {
		for _, id := range ids {
			if !slices.Contains(excludedIDs, id) {
				steps = append(steps, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(id)})
			}
		}
	}
	addSteps(raftpb.ConfChangeAddNode, after.Voters, before.Voters)
	addSteps(raftpb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	addSteps(raftpb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners), slices.Concat(after.Voters, after.Learners))
	if next.IsJoint() {
		return []*raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: steps}}
	}
	for _, step := range steps {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{step}})
	}
	return changes
}

// canChangeMembership reports whether this replica leads and its log has no unapplied membership entry.
func (r *Replica) canChangeMembership() bool {
	return r.role == raft.StateLeader && r.committedTerm == r.term && !r.hasPendingMembership && r.hasResponsiveMajority()
}

// reconcileMembership proposes the next step towards the intended membership, if there is one.
func (r *Replica) reconcileMembership() {
	for len(r.changes) > 0 && r.now-r.changes[0].acceptedAt > maxChangeDelay {
		r.refuseRelay(r.changes[0], schema.Reason_REASON_RETRY, "")
		r.changes = r.changes[1:]
	}
	if !r.canChangeMembership() {
		return
	}
	if r.membership.IsJoint() {
		r.proposeMembership(schema.EntryHeader{}, &schema.Membership{Members: r.membership.Members})
		return
	}
	for i := range r.membership.Members {
		if next := r.planMemberStep(i); next != nil && next.Validate() == nil {
			r.proposeMembership(schema.EntryHeader{}, next)
			return
		}
	}
	for len(r.changes) > 0 && !r.hasPendingMembership {
		relay := r.changes[0]
		r.changes = r.changes[1:]
		next, err := r.planChange(relay.proposals[0].Change)
		if err != nil {
			r.refuseRelay(relay, schema.Reason_REASON_INVALID, err.Error())
		} else if !r.proposeMembership(schema.EntryHeader{Nonce: relay.nonce, Sequence: relay.proposals[0].Sequence}, next) {
			r.refuseRelay(relay, schema.Reason_REASON_RETRY, "")
		}
	}
}

func (r *Replica) proposeMembership(header schema.EntryHeader, next *schema.Membership) bool {
	next.SetParent(r.membership)
	r.hasPendingMembership = r.proposeEntries(schema.NewMembershipEntry(header, next))
	return r.hasPendingMembership
}

func (r *Replica) receiveJoinRequest(from *peer, request *schema.JoinRequest) {
	if r.role == raft.StateLeader && r.bindID(from, request.Id) {
		from.joinRequest = request
		r.reconcileMembership()
	}
}

// planMemberStep returns the membership after the step that member memberIndex is ready for, or nil.
func (r *Replica) planMemberStep(memberIndex int) *schema.Membership {
	current := r.membership.Members[memberIndex]
	p := r.getPeer(current.Name)
	join := p.joinRequest
	p.joinRequest = nil
	isJoining := join != nil && p != r.self && join.ExpectedId == current.Id && join.ExpectedJoiningId == current.JoiningId && !current.HasID(join.Id)
	if !isJoining && current.JoiningId == raft.None && !current.Promote {
		return nil
	}
	next := r.membership.CloneVT()
	member := next.Members[memberIndex]
	switch {
	case isJoining && member.Voter:
		member.JoiningId = join.Id
	case isJoining:
		member.Id = join.Id
	case member.JoiningId != raft.None && r.isResponsive(member.Id):
		member.JoiningId = raft.None // The old ID recovered after all.
	case member.JoiningId != raft.None && r.isCaughtUp(member.JoiningId):
		member.Id, member.JoiningId = member.JoiningId, raft.None
		next.Outgoing = r.membership.GetVoters()
	case member.Promote && r.isCaughtUp(member.Id) && (r.IsPromotable == nil || r.IsPromotable(current)):
		replacedName := member.Replaces
		member.Voter, member.Promote, member.Replaces = true, false, ""
		removeMember(next, replacedName)
		next.Outgoing = r.membership.GetVoters()
	default:
		return nil
	}
	r.Logger.Info("changing member", "member", member.Name, "id", member.Id, "joining_id", member.JoiningId, "voter", member.Voter)
	return next
}

func removeMember(membership *schema.Membership, name string) {
	membership.Members = slices.DeleteFunc(membership.Members, func(m *schema.Member) bool { return m.Name == name })
	for _, member := range membership.Members {
		if member.Replaces == name {
			member.Replaces = ""
		}
	}
}

// planChange returns the membership after an operator's change.
func (r *Replica) planChange(change *schema.Change) (*schema.Membership, error) {
	next := r.membership.CloneVT()
	switch action := change.Action.(type) {
	case *schema.Change_Add:
		added := action.Add.CloneVT()
		if next.FindMember(added.GetName()) != nil {
			return nil, fmt.Errorf("member %q already exists", added.Name)
		}
		if err := next.CheckAddresses(added); err != nil {
			return nil, err
		}
		if added.Replaces != "" && !next.FindMember(added.Replaces).GetVoter() {
			return nil, fmt.Errorf("member %q to replace is not a voter", added.Replaces)
		}
		added.Id, added.JoiningId, added.Voter = raft.None, raft.None, false
		next.Members = append(next.Members, added)
		next.SortMembers()
	case *schema.Change_Promote:
		member := next.FindMember(action.Promote)
		if member == nil || member.Voter {
			return nil, fmt.Errorf("%q is not a non-voting member", action.Promote)
		}
		member.Promote = true
	case *schema.Change_Remove:
		member := next.FindMember(action.Remove)
		if member == nil {
			return nil, fmt.Errorf("member %q does not exist", action.Remove)
		}
		removeMember(next, member.Name)
		if member.Voter {
			next.Outgoing = r.membership.GetVoters()
			if !schema.HasMajority(next.GetVoterSets(), r.isResponsive) {
				return nil, fmt.Errorf("removing %q would leave no reachable majority of voters", member.Name)
			}
		}
	default:
		return nil, errors.New("the change has no known action")
	}
	return next, next.Validate()
}
