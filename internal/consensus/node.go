package consensus

import (
	"context"
	"errors"
)

// Node is one member's replica. Its implementation follows in the next commit.
type Node struct{}

// Create initializes an empty data directory as a founding member of a new cluster.
func Create(dataDirectory string, options CreateOptions) error { return errors.ErrUnsupported }

// ForceOptions describes a forced quorum.
type ForceOptions struct {
	// ClusterID names the new incarnation and must differ from the old one.
	ClusterID        string
	RuntimeDirectory string
}

// ForceQuorum makes the stopped member that owns dataDirectory the only voter of a new incarnation.
func ForceQuorum(dataDirectory string, options ForceOptions) error { return errors.ErrUnsupported }

// Start opens the data directory and runs the node. It does not wait for a leader.
func Start(config Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Propose replicates command and returns once this node has applied it.
func (n *Node) Propose(ctx context.Context, command []byte) (Result, error) {
	return Result{}, ErrClosed
}

// WaitForRead returns once this node has applied every entry that was committed before the call.
func (n *Node) WaitForRead(ctx context.Context) (uint64, error) { return 0, ErrClosed }

// GetCurrency is lock-free.
func (n *Node) GetCurrency() Currency { return Currency{} }

// GetClusterID is lock-free.
func (n *Node) GetClusterID() string { return "" }

// GetStatus describes the node.
func (n *Node) GetStatus() Status { return Status{} }

// MembersChanged returns a channel that is closed at the next change of Status.Members.
// Call it again, before GetStatus, after each change.
func (n *Node) MembersChanged() <-chan struct{} { return nil }

// AddMember registers a member; with Voter set it is promoted once it has caught up.
func (n *Node) AddMember(ctx context.Context, member Member) error { return ErrClosed }

// PromoteMember makes a non-voting member a voter once it has caught up.
func (n *Node) PromoteMember(ctx context.Context, name string) error { return ErrClosed }

// ReplaceMember registers member, which takes the place of oldName in one joint change once it has caught up.
func (n *Node) ReplaceMember(ctx context.Context, oldName string, member Member) error {
	return ErrClosed
}

// RemoveMember removes a member.
func (n *Node) RemoveMember(ctx context.Context, name string) error { return ErrClosed }

// TransferLeadership moves leadership to name. With an empty name it moves
// leadership away from this node, and does nothing if this node does not lead.
func (n *Node) TransferLeadership(ctx context.Context, name string) error { return ErrClosed }

// Done is closed when the node has stopped.
func (n *Node) Done() <-chan struct{} { return nil }

// Err returns the failure that stopped the node, or nil.
func (n *Node) Err() error { return nil }

// Close stops the node.
func (n *Node) Close() error { return nil }
