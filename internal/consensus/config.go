package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

// Config configures a Node.
type Config struct {
	// Name is the member name, and must equal the name in Credentials.
	Name          string
	DataDirectory string
	// RuntimeDirectory holds the record that proves DataDirectory current until the next reboot.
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
	// ResumeOnReceipts lets most agents' receipts stand in for one absent voter of five, so that a power cut that
	// loses a voter needs no operator. It is off because two old disks can then lose an acknowledged write. Turn
	// it on only where disks are never restored from copies or snapshots; see journal/resumption-on-receipts.md.
	ResumeOnReceipts bool
	// DisableCascading makes this member, as a non-voter, replicate from the leader only.
	// It exists to measure cascading by itself; see journal/cascading-replication.md.
	DisableCascading bool
	// FailureTimeout is the silence after which a member is suspected, and HoldDown how long it must
	// then be healthy after a first fault. Zero means the default of package health.
	FailureTimeout, HoldDown time.Duration
	// GetDeliveryState is that of health.Config.
	GetDeliveryState func(name string) (isAdvancing, isOverflowing bool)
	// CheckpointLogBytes is the log growth that triggers a checkpoint, unless a
	// quarter of the last checkpoint is more; 0 means 32 MiB.
	CheckpointLogBytes int64
	// IncrementApplyDuration is the time in StateMachine.Apply that triggers an increment of an IncrementalMachine; 0 means 1 s.
	IncrementApplyDuration time.Duration
	// FileSystem holds DataDirectory; nil means the operating system's.
	FileSystem vfs.FS
	// DialerAdapter is nil on the operating system's network.
	DialerAdapter dial.DialerAdapter
	// Egress paces checkpoints. Nil means a budget of the node's own.
	Egress *egress.Scheduler
	// ObserveSync, if set, receives the duration of each write and sync of the log.
	ObserveSync func(time.Duration)
	// CheckPromotion, if set, returns an error while the leader must not make member a voter. It may block until ctx ends.
	CheckPromotion func(ctx context.Context, member Member) error
	// IsFeatureVersion5 reports whether no member runs b605e35 or can return to it; nil means true. Until then, each write
	// of the log takes two syncs, and leaves files that b605e35 can read even after a crash, and
	// voters do not announce their syncs to each other. It must not block.
	IsFeatureVersion5 func() bool
	// StateChecker may be nil.
	StateChecker StateChecker
	// StateMachineReady, unless it is nil, must be closed before StateMachine is changed.
	StateMachineReady <-chan struct{}
	// GetWallTime stamps entries; nil means time.Now. No timer depends on it.
	GetWallTime func() time.Time
	// GetCPUTime, if set, replaces the CPU time of the process in the failure detector.
	GetCPUTime func() time.Duration
}

const defaultCheckpointLogBytes = 32 << 20

func (c *Config) validate() error {
	if c.DataDirectory == "" || c.RuntimeDirectory == "" || c.Listener == nil || c.Credentials == nil || c.StateMachine == nil {
		return errors.New("DataDirectory, RuntimeDirectory, Listener, Credentials and StateMachine are required")
	}
	if identity, expected := c.Credentials.GetIdentity(), (pki.Identity{Role: pki.RoleController, Name: c.Name}); identity != expected {
		return fmt.Errorf("certificate has the identity %s, expected %s", identity, expected)
	}
	return nil
}

func (c *Config) setDefaults() {
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	if c.CheckpointLogBytes <= 0 {
		c.CheckpointLogBytes = defaultCheckpointLogBytes
	}
	if c.IncrementApplyDuration <= 0 {
		c.IncrementApplyDuration = defaultIncrementApplyDuration
	}
	if c.FileSystem == nil {
		c.FileSystem = vfs.Default
	}
	if c.Egress == nil {
		c.Egress = egress.NewScheduler()
	}
	if c.ObserveSync == nil {
		c.ObserveSync = func(time.Duration) {}
	}
	if c.IsFeatureVersion5 == nil {
		c.IsFeatureVersion5 = func() bool { return true }
	}
	if c.GetWallTime == nil {
		c.GetWallTime = time.Now
	}
}
