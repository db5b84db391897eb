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
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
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
	// Controllers are the seeds. The agent learns the others from them.
	Controllers []Controller
	Credentials *pki.Credentials
	Switch      vswitch.Switch
	// RuntimeDirectory, unless empty, keeps the input across agent restarts.
	RuntimeDirectory string
	// StateDirectory, unless empty, keeps the learned controllers across restarts and reboots.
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
	SnapshotBytes   uint64
	LastSweep       time.Time
	// LeaveReason names why the last session with a verified snapshot ended.
	LeaveReason string
	// HoldReason says why the agent writes nothing until it is adopted.
	HoldReason string
	// SwitchError is the last failure to write, while the table is behind the input.
	SwitchError string
	Switch      vswitch.State
}

// Agent is one hypervisor's agent.
type Agent struct {
	config   Config
	table    *table
	selector *selector
	witness  *witness
	ledger   *writeLedger
	queries  *queryRunner

	// These fields belong to the goroutine of Run.
	expectedEpoch     uint64
	needsFullSnapshot bool
	lastSuperseded    time.Time
	lastMaster        string
	jitter            jitter

	statusMutex sync.Mutex
	status      Status
}

// New returns an agent. It loads the retained input but writes nothing.
func New(config Config) (*Agent, error) {
	config.Tuning.SnapshotEncoding = cmp.Or(config.Tuning.SnapshotEncoding, DefaultSnapshotEncoding)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("hypervisor", config.Hypervisor)
	if config.DialDatagram == nil {
		config.DialDatagram = DialDatagram
	}
	if err := validateConfig(config); err != nil {
		return nil, err
	}
	table, err := newTable(config.Switch, config.RuntimeDirectory, config.Logger)
	if err != nil {
		return nil, err
	}
	witness, ledger := &witness{target: config.Switch}, newWriteLedger(config)
	return &Agent{
		config: config, table: table, witness: witness, ledger: ledger, queries: newQueryRunner(table),
		selector: newSelector(config, witness, ledger), jitter: newJitter(config.Hypervisor, 0),
		expectedEpoch: config.Switch.GetState().Fence.Epoch,
	}, nil
}

func validateConfig(config Config) error {
	identity, encoding := config.Credentials.GetIdentity(), config.Tuning.SnapshotEncoding
	switch {
	case identity != pki.Identity{Role: pki.RoleAgent, Name: config.Hypervisor}:
		return fmt.Errorf("the certificate is for %s, expected agent/%s", identity, config.Hypervisor)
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
	status.HoldReason, status.SwitchError = a.table.getAlarms()
	return status
}

func (a *Agent) updateStatus(update func(*Status)) {
	a.statusMutex.Lock()
	defer a.statusMutex.Unlock()
	update(&a.status)
}

// Run works until ctx ends, and leaves the table as it is. An agent runs once.
func (a *Agent) Run(ctx context.Context) error {
	defer a.table.close()
	defer a.selector.closeStandby()
	defer a.queries.background.Wait()
	var group sync.WaitGroup
	defer group.Wait()
	// The retained input is restored before any Hello can supersede its epoch.
	a.table.repair()
	group.Go(func() { a.table.repairContinuously(ctx) })
	group.Go(func() { a.selector.learned.saveContinuously(ctx) })

	for failureCount := 0; wait.SleepUntilSignal(ctx, a.getRetryDelay(failureCount), nil); failureCount++ {
		isLastResort := failureCount >= immediateAttemptCount
		link := a.selector.takeLink(ctx, isLastResort)
		if link == nil {
			continue
		}
		// One session at a time: it has ended, and its last batch has finished,
		// before the next Hello is sent. This is what fences a superseded epoch.
		duration, err := a.runSession(ctx, link, isLastResort)
		if ctx.Err() != nil {
			break
		}
		a.config.Logger.Info("left the controller", "controller", link.controller.Name, "reason", err)
		if duration > 0 {
			a.updateStatus(func(status *Status) { status.LeaveReason = getLeaveReasonName(err) })
		}
		if !errors.Is(err, errReturning) {
			a.selector.penalize(link.controller)
		}
		if errors.Is(err, reconcile.ErrIncomplete) {
			a.config.Logger.Warn("requesting a full snapshot", "error", err)
			a.needsFullSnapshot = true
		}
		switch {
		case errors.Is(err, errSuperseded):
			a.config.Logger.Error("another agent uses this hypervisor's identity", "error", err)
			// Only this agent knows of the duplicate so far, and waits succeed until its next session reports it.
			failureCount = -1
			if a.hasDuplicate(time.Now()) {
				failureCount = maxFailureCount
			}
			a.lastSuperseded = time.Now()
		case errors.Is(err, errSuspected):
			a.selector.suspects.recordMove()
			failureCount = -1
		case duration > time.Second:
			failureCount = -1
		}
	}
	return nil
}

func (a *Agent) hasDuplicate(now time.Time) bool {
	return !a.lastSuperseded.IsZero() && now.Sub(a.lastSuperseded) < duplicateAlarmDuration
}

const (
	// immediateAttemptCount is the number of attempts to find a current controller.
	// Later ones are delayed, and accept any: when the whole cluster is slow,
	// a lagging master is better than none.
	immediateAttemptCount = 3
	// maxFailureCount is the number of failures at which the retry delay stops growing.
	maxFailureCount = 8
)

// getRetryDelay is zero for the first attempts after a lasting session, then doubles up to about 0.8 s.
func (a *Agent) getRetryDelay(failureCount int) time.Duration {
	if failureCount < immediateAttemptCount {
		return 0
	}
	return a.jitter.apply(25 * time.Millisecond << (min(failureCount, maxFailureCount) - immediateAttemptCount))
}

// jitter spreads the timers of different agents. It is seeded by the
// hypervisor's name, which makes a simulation repeatable.
type jitter struct{ source rand.PCG }

func newJitter(hypervisor string, stream uint64) jitter {
	return jitter{*rand.NewPCG(xxh3.HashString(hypervisor), stream)}
}

// apply returns a duration between 0.5 and 1.5 times mean.
func (j *jitter) apply(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(j.source.Uint64()%uint64(mean))
}
