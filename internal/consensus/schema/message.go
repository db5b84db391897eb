package schema

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Message is one unit of peer traffic. Exactly one of Raft and Control is set.
type Message struct {
	Raft    *raftpb.Message
	Control *Control
	// FollowsRelays sends a small message on the connection of the relayed proposals. The receiver does not see it.
	FollowsRelays bool
}

// IsBulk reports whether the message may be large, and so must not share a
// connection with heartbeats and votes.
func (m Message) IsBulk() bool {
	return m.Raft.GetType() == raftpb.MsgApp || m.Control.GetRelay() != nil || m.FollowsRelays
}

// IsHealthProbe reports whether the message is for the failure detector.
func (m Message) IsHealthProbe() bool {
	return m.Control.GetHealthProbe() != nil || m.Control.GetPaddedProbe() != nil
}

// CascadedContext marks an append or a snapshot message that an upstream sends in the name of the leader.
var CascadedContext = []byte("cascaded")

// IsCascaded reports whether the message has CascadedContext.
func (m Message) IsCascaded() bool {
	messageType := m.Raft.GetType()
	return (messageType == raftpb.MsgApp || messageType == raftpb.MsgSnap) && bytes.Equal(m.Raft.Context, CascadedContext)
}

// GetPayloadSize returns the bytes of entries and commands in the message.
func (m Message) GetPayloadSize() (size int) {
	for _, entry := range m.Raft.GetEntries() {
		size += len(entry.Data)
	}
	for _, proposal := range m.Control.GetRelay().GetProposals() {
		size += len(proposal.Command)
	}
	return size
}

// Validate rejects a received message that no correct peer sends.
func (m Message) Validate() error {
	if m.Raft != nil {
		return validateRaftMessage(m.Raft)
	}
	switch body := m.Control.GetBody().(type) {
	case nil:
		return errors.New("control message has no known body")
	case *Control_Relay:
		for _, proposal := range body.Relay.Proposals {
			if len(proposal.Command) > MaxCommandSize {
				return fmt.Errorf("relayed command of %d bytes exceeds %d", len(proposal.Command), MaxCommandSize)
			}
			if proposal.Change == nil {
				continue
			}
			if err := proposal.Change.Validate(); err != nil {
				return err
			}
		}
	case *Control_Report:
		for _, membership := range body.Report.PendingMemberships {
			if err := membership.Validate(); err != nil {
				return err
			}
		}
		if body.Report.Membership != nil {
			return body.Report.Membership.Validate()
		}
	}
	return nil
}

func validateRaftMessage(m *raftpb.Message) error {
	// Raft takes term 0 and the two highest IDs for local messages.
	if m.GetTerm() == 0 || m.GetFrom() == raft.None || raft.IsLocalMsgTarget(m.GetFrom()) || m.GetFrom() == m.GetTo() {
		return fmt.Errorf("%v has the invalid term %d or sender %x", m.GetType(), m.GetTerm(), m.GetFrom())
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return validateEntries(m)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if len(m.Context) != 0 && len(m.Context) != 8 {
			return fmt.Errorf("%v has a context of %d bytes, expected 0 or 8", m.GetType(), len(m.Context))
		}
	case raftpb.MsgSnap:
		_, err := DecodeMembership(m.GetSnapshot().GetData())
		return err
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
	default:
		return fmt.Errorf("%v is not a peer message", m.GetType())
	}
	return nil
}

func validateEntries(m *raftpb.Message) error {
	index, term := m.GetIndex(), m.GetLogTerm()
	for _, entry := range m.Entries {
		if entry.GetIndex() != index+1 || entry.GetTerm() < max(term, 1) || entry.GetTerm() > m.GetTerm() {
			return fmt.Errorf("entry %d of term %d cannot follow entry %d of term %d in a message of term %d",
				entry.GetIndex(), entry.GetTerm(), index, term, m.GetTerm())
		}
		if _, err := DecodeEntry(entry); err != nil {
			return err
		}
		index, term = entry.GetIndex(), entry.GetTerm()
	}
	return nil
}
