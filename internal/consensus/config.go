package consensus

import (
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

// Config configures a Node.
type Config struct {
	// Name is the member name, and must equal the name in Credentials.
	Name          string
	DataDirectory string
	// RuntimeDirectory must be lost at reboot (tmpfs) and never be restored from a copy.
	RuntimeDirectory string
	// Listener accepts raw TCP connections from peers. The node closes it.
	Listener    net.Listener
	Credentials *pki.Credentials
	// Seeds are peer addresses that a node with an empty disk asks for the members.
	Seeds []string
	// PeerRoutes overrides the address dialed for a member name.
	PeerRoutes   map[string]string
	StateMachine StateMachine
	Logger       *slog.Logger
	// DisableFastElection leaves leader failures to Raft's randomized election
	// timeout. It exists to measure fast election by itself; see journal/fast-election.md.
	DisableFastElection bool
	// CheckpointLogBytes is the least log growth between checkpoints; 0 means 64 MiB.
	CheckpointLogBytes int64
	// FileSystem holds DataDirectory; nil means the operating system's.
	FileSystem vfs.FS
	// GetWallTime stamps entries; nil means time.Now. No timer depends on it.
	GetWallTime func() time.Time
}

// CreateOptions describes a new cluster. Every founding member must be created
// with the same ClusterID, Members and checkpoint.
type CreateOptions struct {
	// ClusterID names the incarnation. A restored backup needs a new one.
	ClusterID string
	// Members are the founding members; their IDs are assigned by Create.
	// If none has Voter set, all are voters.
	Members []Member
	// Name is the member that will own the data directory.
	Name string
	// RuntimeDirectory, if set, receives the record that proves the new data
	// directory. Without it the first start is treated like a start after a
	// reboot, and waits for n - majority + 2 of the n voters.
	RuntimeDirectory string
	// Checkpoint, if set, is the initial state, as written by StateMachine.Checkpoint.
	Checkpoint io.Reader
	// CheckpointIndex is the index that is passed to StateMachine.Restore with Checkpoint.
	CheckpointIndex uint64
}
