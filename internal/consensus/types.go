// Package consensus replicates a state machine with etcd raft.
//
// A Node owns a durable log, checkpoints, the mutual TLS connections to its
// peers, and the recovery of a data directory that is empty, old or corrupt.
// The decisions are made by package replica, which performs no I/O; this
// package connects it to the disk, the network, the clock and the state machine.
package consensus

import (
	"errors"
	"io"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

var (
	// ErrRefused marks a request that can never take effect. Any other error
	// from Propose leaves the outcome unknown.
	ErrRefused = replica.ErrRefused
	// ErrNoMajority accompanies ErrRefused when no leader with a majority is reachable.
	ErrNoMajority = replica.ErrNoMajority
	// ErrOverloaded accompanies ErrRefused when a bounded queue is full.
	ErrOverloaded = replica.ErrOverloaded
	// ErrTooLarge accompanies ErrRefused when a command exceeds MaxCommandSize.
	ErrTooLarge = errors.New("command is too large")
	// ErrInvalidChange accompanies ErrRefused when a membership change or a
	// leadership transfer does not apply to the current members.
	ErrInvalidChange = replica.ErrInvalidChange
	// ErrLeaderLost reports a proposal whose leader was lost; its outcome is unknown.
	ErrLeaderLost = replica.ErrLeaderLost
	// ErrClosed reports that the node has stopped.
	ErrClosed = errors.New("consensus node is closed")
)

// MaxCommandSize is the largest command that Propose accepts, in bytes.
const MaxCommandSize = schema.MaxCommandSize

// Entry is one committed log entry.
type Entry struct {
	Index, Term uint64
	// Nonce and Sequence identify the proposal: Nonce is random for each process. Both are zero when Command is nil.
	Nonce, Sequence uint64
	// Time is the leader's wall clock when it appended the entry. It follows
	// clock jumps, and is zero when Command is nil.
	Time time.Time
	// Command is nil for empty and membership entries. It must not be modified.
	Command []byte
	// IsAwaited says that this process has proposed the entry, and passes its result to the caller.
	IsAwaited bool
}

// ApplyError is the value with which StateMachine.Apply panics at an entry that it
// cannot interpret. The node then stops with Cause, and checkpoints nothing more.
type ApplyError struct{ Cause error }

// StateMachine is the replicated state. Its methods are called from one
// goroutine, which is never the Raft loop.
type StateMachine interface {
	// Apply receives every index in order and returns one result per entry.
	// It must not retain the entries slice.
	Apply(entries []Entry) (results [][]byte)
	// Checkpoint returns the current state at once. WriteTo runs in the background,
	// and release is called after it.
	Checkpoint() (payload io.WriterTo, release func())
	// Restore replaces the state with a checkpoint taken at index. The checksum
	// is verified before the call. It is not called for the empty initial state
	// of a new cluster, whose first entry has index 2.
	Restore(index uint64, reader io.Reader) error
}

// PipelinedMachine is a StateMachine whose entries have effects that follow their execution, on other goroutines.
type PipelinedMachine interface {
	StateMachine
	// StartApply is called in place of Apply, and owns entries. It calls finish once for each call, in their order,
	// from any goroutine. While a call of finish is outstanding, the node calls no other method.
	StartApply(entries []Entry, finish func(results [][]byte))
}

// Member is one controller of the cluster.
type Member struct {
	// ID is the Raft ID. It changes when the member rejoins after losing its disk.
	ID           uint64
	Name         string
	PeerAddress  string
	APIAddress   string
	AgentAddress string
	Voter        bool
}

// Result is the outcome of an applied proposal.
type Result struct {
	Index uint64
	// Data is what StateMachine.Apply returned for the entry on this node.
	Data []byte
}

// ReplicaLag says how far this node's state machine may lag behind the cluster.
type ReplicaLag struct {
	// Staleness is the time since the start of the last ReadIndex round that
	// completed and was applied.
	Staleness time.Duration
	// ExcessStaleness is the part of Staleness that the distance to the voters does not explain.
	ExcessStaleness time.Duration
	// Backlog is the part of Staleness that only waits for entries to arrive and be applied.
	Backlog time.Duration
	// ApplyBacklog is the part of Backlog in which the entries have arrived.
	ApplyBacklog time.Duration
	// CurrentFor is how long rounds have been completing in time without a
	// gap; it is 0 while the node is not current.
	CurrentFor time.Duration
}

// State is a node's relation to its cluster.
type State string

const (
	// StateProven is normal operation: the disk holds all that the node acknowledged.
	StateProven State = "proven"
	// StateUnproven neither votes, acknowledges nor serves; Status.Detail says what it waits for.
	StateUnproven State = "unproven"
	// StateJoining catches up as a learner under a new member ID.
	StateJoining State = "joining"
)

// PeerStatus is what a node knows about another member.
type PeerStatus struct {
	Name      string
	ID        uint64
	Connected bool
	// Silence is the time since the last frame from the member.
	Silence time.Duration
	// MatchIndex is the last index known to be on the member's disk. Only the leader reports it.
	MatchIndex uint64
}

// Status is a point-in-time description of a node.
type Status struct {
	Name string
	ID   uint64
	// ClusterID names the incarnation; it is empty until a node with an empty disk has joined.
	ClusterID string
	// MembersClusterID is the incarnation that Members belong to, which a node with an empty disk knows before it has joined.
	MembersClusterID string
	// Origin, unless 0, distinguishes incarnations that were given the same ClusterID.
	Origin uint64
	State  State
	Detail string
	// Members is sorted by name and has one element per name.
	Members []Member
	// OutgoingVoters has the voters before a change of voters, while a quorum still needs a majority of them.
	OutgoingVoters []string
	// Leader is the leader's name, or empty when none is known.
	Leader string
	// Upstream is the member that replicates to this non-voter, or "" if the leader does.
	Upstream        string
	Term            uint64
	FirstIndex      uint64
	LastIndex       uint64
	CommitIndex     uint64
	AppliedIndex    uint64
	CheckpointIndex uint64
	// LeaderChanges counts the leaders that this process has seen.
	LeaderChanges uint64
	Peers         []PeerStatus
}
