package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	transferTimeout      = 3 * time.Second
	maxTransferElections = 2
	transferPollInterval = 2 * time.Millisecond
)

func encodeMember(member Member) *schema.Member {
	return &schema.Member{Name: member.Name, PeerAddress: member.PeerAddress, ApiAddress: member.APIAddress, AgentAddress: member.AgentAddress}
}

func decodeMember(member *schema.Member) Member {
	return Member{
		ID: member.Id, Name: member.Name, Voter: member.Voter,
		PeerAddress: member.PeerAddress, APIAddress: member.ApiAddress, AgentAddress: member.AgentAddress,
	}
}

// GetLeader returns the leader, or false if none is known. It is lock-free.
func (n *Node) GetLeader() (Member, bool) {
	if leader := n.leader.Load(); leader != nil {
		return decodeMember(leader), true
	}
	return Member{}, false
}

// SetRevoked closes and rejects the peer connections of the named controllers.
// It does not block. A current member is exempt: a node that lags could otherwise
// cut itself off from the leader that would tell it of a later reinstatement.
func (n *Node) SetRevoked(names []string) { n.transport.SetRevoked(names) }

// IsPeer reports whether the newest known membership has name as a member or an outgoing voter. It is lock-free.
func (n *Node) IsPeer(name string) bool { return n.membership.Load().FindPeer(name) != nil }

// GetClusterID returns the incarnation, or "" until a node with an empty disk has joined. It is lock-free.
func (n *Node) GetClusterID() string { return *n.clusterID.Load() }

// GetOrigin returns Status.Origin, without a call of the Raft loop.
func (n *Node) GetOrigin() uint64 { return n.membership.Load().GetOrigin() }

// GetStatus describes the node. Once the node has stopped, it repeats its last answer.
func (n *Node) GetStatus() Status {
	if current, ok := query(n, n.replica.GetStatus); ok {
		n.lastStatus.Store(&current)
	}
	last := n.lastStatus.Load()
	status := Status{
		Name: n.config.Name, ID: last.ID, ClusterID: last.ClusterID, MembersClusterID: last.MembershipClusterID, Origin: last.Membership.GetOrigin(), State: StateProven, Detail: last.Detail,
		Leader: last.Leader, Upstream: last.Upstream, Term: last.Term, LeaderChanges: last.LeaderChangeCount,
		FirstIndex: last.FirstIndex, LastIndex: last.LastIndex, CommitIndex: last.CommitIndex,
		AppliedIndex: last.AppliedIndex, CheckpointIndex: last.CheckpointIndex,
	}
	if !last.IsProven {
		status.State = StateUnproven
	} else if last.IsJoining {
		status.State = StateJoining
	}
	for _, member := range last.Membership.GetMembers() {
		status.Members = append(status.Members, decodeMember(member))
	}
	for _, voter := range last.Membership.GetOutgoing() {
		status.OutgoingVoters = append(status.OutgoingVoters, voter.Name)
	}
	for _, peer := range last.Peers {
		status.Peers = append(status.Peers, PeerStatus{
			Name: peer.Name, ID: peer.ID, Connected: n.transport.IsConnected(peer.Name), Silence: peer.Silence, MatchIndex: peer.MatchIndex,
		})
	}
	return status
}

// MembersChanged returns a channel that is closed at the next change of Status.Members.
// Call it again, before GetStatus, after each change.
func (n *Node) MembersChanged() <-chan struct{} { return *n.membersChanged.Load() }

// AddMember registers member, which then joins when it starts with an empty data
// directory. With Voter set, it is promoted once it has caught up.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	added := encodeMember(member)
	added.Promote = member.Voter
	return n.submitAddition(ctx, added)
}

// ReplaceMember registers member under a new name. Once it has caught up, one
// joint change makes it a voter and removes the voter oldName.
func (n *Node) ReplaceMember(ctx context.Context, oldName string, member Member) error {
	added := encodeMember(member)
	added.Promote, added.Replaces = true, oldName
	return n.submitAddition(ctx, added)
}

func (n *Node) submitAddition(ctx context.Context, added *schema.Member) error {
	if err := checkResolvedAddresses(ctx, n.membership.Load().GetMembers(), []*schema.Member{added}); err != nil {
		return replica.Refuse(fmt.Errorf("%w: %w", ErrInvalidChange, err))
	}
	return n.submitChange(ctx, &schema.Change{Action: &schema.Change_Add{Add: added}})
}

// PromoteMember records that the non-voting member name becomes a voter once it has caught up.
func (n *Node) PromoteMember(ctx context.Context, name string) error {
	return n.submitChange(ctx, &schema.Change{Action: &schema.Change_Promote{Promote: name}})
}

// RemoveMember removes the member name, unless the remaining voters would have no reachable
// majority, and returns once it can be stopped. For an outgoing voter it only waits.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	if membership := n.membership.Load(); membership.FindRemoved(name) != nil {
		// The refusal below would tell the caller of a repeated call that the controller can be stopped.
		if err := n.WaitUntilRemoved(ctx, name); err != nil || membership.FindPeer(name) != nil {
			return err
		}
	}
	if err := n.submitChange(ctx, &schema.Change{Action: &schema.Change_Remove{Remove: name}}); err != nil {
		return err
	}
	return n.WaitUntilRemoved(ctx, name)
}

// Role is what a controller is, or was until a recent removal.
type Role struct {
	IsMember, IsRemoved bool
	// HasVote is also set for a member that awaits its promotion.
	HasVote bool
	// Replaces names the voter that the member's pending promotion removes, if any.
	Replaces string
	// MayBeRemoved is set for an unknown name if the last change of the membership kept no record of removals.
	MayBeRemoved bool
}

// GetRole describes the controller called name. It is lock-free.
func (n *Node) GetRole(name string) Role {
	membership := n.membership.Load()
	if member := membership.FindMember(name); member != nil {
		return Role{IsMember: true, HasVote: member.Voter || member.Promote, Replaces: member.Replaces}
	}
	if removed := membership.FindRemoved(name); removed != nil {
		return Role{IsRemoved: true, HasVote: removed.Voter}
	}
	return Role{MayBeRemoved: len(membership.GetAncestorDigests()) == 0 && membership.GetOrigin() == 0}
}

func (n *Node) submitChange(ctx context.Context, change *schema.Change) error {
	err := change.Validate()
	if added := change.GetAdd(); err == nil && added != nil {
		err = n.membership.Load().CheckAddresses(added) // A leader of release 7c16761 compares only peer addresses.
	}
	if err != nil {
		return replica.Refuse(fmt.Errorf("%w: %w", ErrInvalidChange, err))
	}
	_, err = n.submitProposal(ctx, &replica.Proposal{Change: change})
	return err
}

// TransferLeadership moves leadership to the voter name, and returns once this
// node sees it lead. With an empty name it moves leadership away from this node,
// and does nothing if this node does not lead or is the only voter.
func (n *Node) TransferLeadership(ctx context.Context, name string) error {
	status := n.GetStatus()
	isTarget := func(candidate string) bool {
		return candidate == name && name != "" || name == "" && candidate != "" && candidate != n.config.Name
	}
	hasTarget := slices.ContainsFunc(status.Members, func(member Member) bool { return member.Voter && isTarget(member.Name) })
	if name == "" && (status.Leader != n.config.Name || !hasTarget) {
		return nil
	}
	if !hasTarget {
		return replica.Refuse(fmt.Errorf("%w: %q is not a voter", ErrInvalidChange, name))
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// Every repetition after a lost election costs another one.
	maxLeaderChanges := status.LeaderChanges + maxTransferElections
	for ; !isTarget(status.Leader); status = n.GetStatus() {
		if status.LeaderChanges >= maxLeaderChanges {
			return fmt.Errorf("%d elections did not give leadership to the successor; %q leads", maxTransferElections, status.Leader)
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("no voter that is reachable and caught up took over leadership: %w", err)
		}
		n.submit(func() { n.replica.RequestTransfer(name) })
		if wait.Sleep(n.ctx, transferPollInterval) != nil {
			return ErrClosed
		}
	}
	return nil
}
