// Package agent keeps one hypervisor's switch equal to its view. It chooses a
// master, drives its own handover, and never changes the table without a
// complete and current snapshot.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Controller is a controller's name and agent address. A seed's name may be empty.
type Controller = protocol.Controller

// SnapshotEncoding is the shortest form of a snapshot that an agent asks for.
type SnapshotEncoding string

// The encodings. journal/snapshots.md compares them.
const (
	// SnapshotFull streams every entry.
	SnapshotFull SnapshotEncoding = "full"
	// SnapshotDigest streams only the partitions whose digest differs.
	SnapshotDigest SnapshotEncoding = "digest"
	// SnapshotPatch streams only the recent changes of those partitions.
	SnapshotPatch SnapshotEncoding = "patch"
)

// DefaultSnapshotEncoding is the shortest one.
const DefaultSnapshotEncoding = SnapshotPatch

// DefaultMasterTimeout is the silence after which an agent leaves a master that no
// failure detector monitors: one heartbeat interval, a stall of 150 ms, and a margin.
const DefaultMasterTimeout = 250 * time.Millisecond

// Config configures an Agent.
type Config struct {
	Hypervisor string
	// TunnelIP, unless zero, is reported to the master for the hypervisor's registration.
	TunnelIP entry.IP
	// PhysicalNetworks is reported likewise, for the choice of a gateway's hypervisors.
	PhysicalNetworks []string
	// Controllers are the seeds. The agent learns the others from them.
	Controllers []Controller
	Credentials *pki.Credentials
	Switch      vswitch.Switch
	// WritesInline lets the goroutine that has received a small delta write it to Switch, which saves a wake-up. Set it
	// only if a write never blocks, as in memory: the agent reads no heartbeat meanwhile. The input is then
	// saved through a mapping, so no other program may truncate its file. See journal/fleet-cost.md.
	WritesInline bool
	// SliceSize is the number of entries that a large view gets in each write, or 0 for slicing.DefaultSliceSize.
	SliceSize int
	// RuntimeDirectory, unless empty, keeps the input across agent restarts.
	RuntimeDirectory string
	// InputLoader, unless nil, was started for RuntimeDirectory. It serves one call of New.
	InputLoader *InputLoader
	// StateDirectory, unless empty, keeps the learned controllers and the last receipt across restarts and reboots.
	StateDirectory string
	// Dial, unless nil, replaces the TCP dialer.
	Dial func(ctx context.Context, controller Controller) (net.Conn, error)
	// DialDatagram, unless nil, replaces the function of that name.
	DialDatagram func(controller Controller, connection net.Conn) (net.Conn, error)
	Tuning       Tuning
	Logger       *slog.Logger
}

// Tuning holds the settings that trade speed. The zero value is the default.
type Tuning struct {
	// SnapshotEncoding is DefaultSnapshotEncoding if empty.
	SnapshotEncoding SnapshotEncoding
	// MasterTimeout, unless zero, makes the agent ignore the controllers' verdicts and
	// leave a master after this much silence. That needs frequent heartbeats.
	MasterTimeout time.Duration
	// DisableStandby halves the number of connections, but puts a TLS handshake
	// into every failover. Turn it on only if controllers lack descriptors or
	// memory: see journal/failover-levers.md.
	DisableStandby bool
}

// Status is an agent's state and its counters since it started.
type Status struct {
	Hypervisor string
	// Master is the controller of the current session, once its snapshot is swept.
	Master string
	// Moves counts the sweeps under another master than the one before.
	Moves           uint64
	Snapshots       uint64
	SnapshotEntries uint64
	// BackupDeltas counts the deltas of a backup that arrived before the master's.
	BackupDeltas uint64
	// SnapshotBytes counts all that was received. WastedSnapshotBytes is the part that was discarded before any sweep.
	SnapshotBytes, WastedSnapshotBytes uint64
	LastSweep                          time.Time
	// LeaveReason names why the last session with a verified snapshot ended. Abandoned is the controller of the last later one that had none.
	LeaveReason, Abandoned string
	// HoldReason says why the agent writes nothing until it is adopted.
	HoldReason string
	// SwitchError is the last failure to write, while the table is behind the input.
	SwitchError string
	Switch      vswitch.State
	// PendingEntryCount is the number of changes up to the version of Switch that still wait for a slice.
	PendingEntryCount uint64
}

// Agent is one hypervisor's agent.
type Agent struct {
	config      Config
	table       *table
	versions    *versionReporter
	writeCounts *writeCountTracker
	learned     *learnedControllers
	queries     *queryRunner
	certificate certificateReporter

	// Run sets these fields before the first event.
	lifetime   context.Context
	startTime  time.Time
	timer      *time.Timer
	background sync.WaitGroup

	mutex    sync.Mutex
	selector *selector
	// timerDeadline is that of timer, since startTime.
	timerDeadline time.Duration
	// session is the latest one.
	session        *session
	lastSuperseded time.Time
	unreachableLog rate.Sometimes

	// These fields pass from each session to the next.
	expectedEpoch     uint64
	needsFullSnapshot bool
	lastMaster        string
	// wasLossFree is set from the end of a session that received datagrams and lost none, until the next sweep.
	wasLossFree atomic.Bool

	statusMutex sync.Mutex
	status      Status
}

// New returns an agent. It loads the retained input but writes nothing.
func New(config Config) (*Agent, error) {
	config.Tuning.SnapshotEncoding = cmp.Or(config.Tuning.SnapshotEncoding, DefaultSnapshotEncoding)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("hypervisor", config.Hypervisor)
	if err := ValidateConfig(config); err != nil {
		return nil, err
	}
	table, err := newTable(config.Switch, config.RuntimeDirectory, config.InputLoader, config.Logger)
	if err != nil {
		return nil, err
	}
	table.writesInline, table.retained.isMapped = config.WritesInline, config.WritesInline
	a := &Agent{
		config: config, table: table, writeCounts: newWriteCountTracker(config),
		queries:        newQueryRunner(table),
		unreachableLog: rate.Sometimes{Interval: 30 * time.Second}, expectedEpoch: config.Switch.GetState().Fence.Epoch,
	}
	table.slices.reportActivation, table.slices.scheduler.SliceSize = a.reportActivation, config.SliceSize
	a.selector, a.versions = newSelector(&a.config, a), loadVersionReporter(&a.config)
	a.selector.pinnedClusterHash = a.getPinnedClusterHash()
	a.learned = &learnedControllers{config: &a.config, background: &a.background}
	a.setControllers(a.learned.listInitialControllers())
	return a, nil
}

// setControllers resolves their names at once, so that a failover needs no name server.
func (a *Agent) setControllers(controllers []Controller) {
	for _, controller := range controllers {
		if a.config.Dial == nil {
			dial.Prefetch(controller.Address)
		}
	}
	a.selector.setControllers(controllers)
}

// ValidateConfig checks what needs no switch. New calls it too.
func ValidateConfig(config Config) error {
	identity, encoding := config.Credentials.GetIdentity(), config.Tuning.SnapshotEncoding
	switch {
	case identity != pki.Identity{Role: pki.RoleAgent, Name: config.Hypervisor}:
		return fmt.Errorf("the certificate is for %s, expected agent/%s", identity, config.Hypervisor)
	case len(config.Hypervisor) > protocol.MaxHypervisorLength:
		return fmt.Errorf("the hypervisor's name has %d bytes, expected at most %d", len(config.Hypervisor), protocol.MaxHypervisorLength)
	case len(config.Controllers) == 0:
		return errors.New("no controller address is configured")
	case encoding != SnapshotFull && encoding != SnapshotDigest && encoding != SnapshotPatch:
		return fmt.Errorf("snapshot encoding %q is not full, digest or patch", encoding)
	case config.Tuning.MasterTimeout != 0 && config.Tuning.MasterTimeout < 3*protocol.HeartbeatInterval:
		return fmt.Errorf("master timeout %s is below the minimum of %s", config.Tuning.MasterTimeout, 3*protocol.HeartbeatInterval)
	}
	return nil
}

// GetStatus returns the current status, without waiting for the switch.
func (a *Agent) GetStatus() Status {
	a.statusMutex.Lock()
	status := a.status
	a.statusMutex.Unlock()
	status.Hypervisor, status.Switch = a.config.Hypervisor, a.config.Switch.GetState()
	status.PendingEntryCount = uint64(a.table.slices.pendingCount.Load())
	status.HoldReason, status.SwitchError = a.table.getAlarms()
	status.BackupDeltas = a.table.backupDeltaCount.Load()
	return status
}

func (a *Agent) updateStatus(update func(*Status)) {
	a.statusMutex.Lock()
	defer a.statusMutex.Unlock()
	update(&a.status)
}

// Run works until ctx ends, and leaves the table as it is. An agent runs once.
func (a *Agent) Run(ctx context.Context) error {
	defer a.table.retained.close()
	defer a.writeCounts.close()
	defer a.queries.background.Wait()
	// The retained input is restored before any Hello can supersede its epoch.
	if !a.table.repairInBackground() {
		a.table.repair()
	}
	a.background.Go(func() { a.table.writeContinuously(ctx) })
	a.background.Go(func() { a.versions.saveContinuously(ctx) })
	a.lifetime, a.startTime, a.timer = ctx, time.Now(), time.NewTimer(0)
	for {
		select {
		case <-a.timer.C:
			a.update(nil, func(*selector) {})
		case <-ctx.Done():
			a.background.Wait()
			return nil
		}
	}
}

// update passes an event of source, or of the timer, to the selector, on the caller's goroutine, so that a delta wakes no other.
func (a *Agent) update(source *link, record func(*selector)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lifetime.Err() != nil {
		return
	}
	elapsed := time.Since(a.startTime)
	a.selector.advanceClock(elapsed)
	record(a.selector)
	switch s := a.session; {
	case s == nil:
	case s.link == source && s.isHandlingRead.Load():
		return // The end of that read is another event.
	case s.isStarting || s.isHandlingRead.Load() || s.link != source && tcpinfo.HasUnreadBytes(s.socket):
		a.selector.recordBusy() // On an overloaded host, timers run long before a reader does.
	}
	// Each delta postpones the deadline, and an early timer is harmless, so most deltas leave the timer alone.
	delay := a.selector.decide()
	if follower, isFollower := a.config.Switch.(vswitch.CurrencyFollower); isFollower {
		follower.SetCurrent(a.selector.master.contact != nil && a.selector.master.isSwept() && a.selector.master.failure == nil)
	}
	if deadline := elapsed + delay; deadline < a.timerDeadline || a.timerDeadline <= elapsed+delay*2/3 {
		a.timer.Reset(delay)
		a.timerDeadline = deadline
	}
}

func (a *Agent) getPinnedClusterHash() uint64 {
	return protocol.HashClusterID(a.config.Switch.GetState().Fence.Cluster)
}

// hasDuplicate requires mutex.
func (a *Agent) hasDuplicate() bool {
	return !a.lastSuperseded.IsZero() && time.Since(a.lastSuperseded) < duplicateAlarmDuration
}
