package schema

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"unicode/utf8"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// MaxMemberCount limits voters and non-voting members together.
const MaxMemberCount = 128

// DecodeMembership decodes and validates a membership.
func DecodeMembership(data []byte) (*Membership, error) {
	membership := &Membership{}
	if err := proto.Unmarshal(data, membership); err != nil {
		return nil, err
	}
	return membership, membership.Validate()
}

// Validate checks the properties without which Raft would panic or a member be unreachable.
func (m *Membership) Validate() error {
	if len(m.GetMembers()) > MaxMemberCount {
		return fmt.Errorf("%d members exceed the limit of %d", len(m.Members), MaxMemberCount)
	}
	if len(m.GetVoters()) == 0 {
		return errors.New("a cluster needs at least one voter")
	}
	isVoterByID := map[uint64]bool{}
	addresses := map[string]bool{}
	for i, member := range m.Members {
		if err := member.validate(); err != nil {
			return err
		}
		if i > 0 && m.Members[i-1].Name >= member.Name {
			return fmt.Errorf("member name %q is repeated or out of order", member.Name)
		}
		if addresses[member.PeerAddress] {
			return fmt.Errorf("peer address %q of member %q is already in use", member.PeerAddress, member.Name)
		}
		addresses[member.PeerAddress] = true
		for _, id := range []uint64{member.Id, member.JoiningId} {
			if _, exists := isVoterByID[id]; exists && id != raft.None {
				return fmt.Errorf("member ID %x is repeated", id)
			}
			isVoterByID[id] = member.Voter && id == member.Id
		}
	}
	for _, member := range m.Outgoing {
		if err := member.validate(); err != nil {
			return err
		}
		if isVoter, exists := isVoterByID[member.Id]; !member.Voter || (exists && !isVoter) {
			return fmt.Errorf("outgoing member %q is not a voter", member.Name)
		}
	}
	return nil
}

func (m *Member) validate() error {
	if m.GetName() == "" || !utf8.ValidString(strings.Join([]string{m.Name, m.PeerAddress, m.ApiAddress, m.AgentAddress, m.Replaces}, " ")) {
		return fmt.Errorf("member %q needs a name, and valid UTF-8 in every field", m.GetName())
	}
	if _, _, err := net.SplitHostPort(m.PeerAddress); err != nil {
		return fmt.Errorf("peer address of member %q: %w", m.Name, err)
	}
	if (m.Voter && m.Id == raft.None) || raft.IsLocalMsgTarget(m.Id) || raft.IsLocalMsgTarget(m.JoiningId) {
		return fmt.Errorf("member %q has the invalid ID %x or joining ID %x", m.Name, m.Id, m.JoiningId)
	}
	return nil
}

// CheckAddresses returns an error if another member has one of the addresses of added.
// It is no part of Validate, because stored memberships may have such duplicates.
func (m *Membership) CheckAddresses(added *Member) error {
	for _, member := range m.GetMembers() {
		for _, address := range added.ListAddresses() {
			isEqual := func(other string) bool { return strings.EqualFold(other, address) }
			if member.Name != added.Name && address != "" && slices.ContainsFunc(member.ListAddresses(), isEqual) {
				return fmt.Errorf("address %q of member %q is already in use by member %q", address, added.Name, member.Name)
			}
		}
	}
	return nil
}

// ListAddresses returns the peer, API and agent address. The last two may be empty.
func (m *Member) ListAddresses() []string {
	return []string{m.PeerAddress, m.ApiAddress, m.AgentAddress}
}

// SortMembers restores the order by name.
func (m *Membership) SortMembers() {
	slices.SortFunc(m.Members, func(a, b *Member) int { return strings.Compare(a.Name, b.Name) })
}

// FindMember returns the member called name, or nil.
func (m *Membership) FindMember(name string) *Member {
	for _, member := range m.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// ListPeers returns the members, followed by the outgoing voters. A name may occur in both parts.
func (m *Membership) ListPeers() []*Member { return slices.Concat(m.GetMembers(), m.GetOutgoing()) }

// FindPeer returns the member or else the outgoing voter called name, or nil.
func (m *Membership) FindPeer(name string) *Member {
	if member := m.FindMember(name); member != nil {
		return member
	}
	return (&Membership{Members: m.GetOutgoing()}).FindMember(name)
}

// HasID reports whether id is the member's ID or its joining ID.
func (m *Member) HasID(id uint64) bool {
	return id != raft.None && (m.GetId() == id || m.GetJoiningId() == id)
}

// IsJoint reports whether a change of voters is in progress.
func (m *Membership) IsJoint() bool { return len(m.GetOutgoing()) > 0 }

// GetVoters returns the voters, without the outgoing ones.
func (m *Membership) GetVoters() []*Member {
	var voters []*Member
	for _, member := range m.GetMembers() {
		if member.Voter {
			voters = append(voters, member)
		}
	}
	return voters
}

// GetVoterSets returns each set of which a quorum needs a majority.
func (m *Membership) GetVoterSets() [][]*Member {
	if m.IsJoint() {
		return [][]*Member{m.Outgoing, m.GetVoters()}
	}
	return [][]*Member{m.GetVoters()}
}

// BuildConfState returns the membership in Raft's form. It is empty for a nil membership.
func (m *Membership) BuildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range m.GetMembers() {
		if member.Voter {
			state.Voters = append(state.Voters, member.Id)
		} else if member.Id != raft.None {
			state.Learners = append(state.Learners, member.Id)
		}
		if member.JoiningId != raft.None {
			state.Learners = append(state.Learners, member.JoiningId)
		}
	}
	for _, member := range m.GetOutgoing() {
		state.VotersOutgoing = append(state.VotersOutgoing, member.Id)
	}
	return state
}

// Validate checks what does not depend on the current membership.
func (c *Change) Validate() error {
	if added := c.GetAdd(); added != nil {
		return added.validate()
	}
	if name := c.GetPromote() + c.GetRemove(); name == "" || !utf8.ValidString(name) {
		return fmt.Errorf("member name %q must be valid UTF-8 and not empty", name)
	}
	return nil
}
