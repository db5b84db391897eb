package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/transport/connlimit"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// DefaultMaxConcurrentWrites holds the calls that arrive during a 400 ms
// election at 20,000 calls/s.
const DefaultMaxConcurrentWrites = 8192

// Config configures a controller.
type Config struct {
	// Name is the member name, and must equal the name in Credentials.
	Name string
	// Zone, unless empty, replaces the member's zone once the controller is current.
	Zone string
	// DataDirectory holds the log and the checkpoints.
	DataDirectory string
	// RuntimeDirectory must survive a restart of the process and be lost at a reboot.
	RuntimeDirectory string
	Credentials      *pki.Credentials

	// The listen addresses. Without MetricsAddress there is no metrics listener.
	APIAddress, PeerAddress, AgentAddress, MetricsAddress string
	// Seeds are the peer addresses that a controller with an empty disk asks for the members.
	Seeds []string
	// PeerRoutes overrides the peer address that is dialed for a member name.
	PeerRoutes map[string]string

	// MaxConcurrentWrites is the number of Apply calls in progress above which further ones are refused.
	MaxConcurrentWrites int64
	// FailureTimeout, CheckpointLogBytes and DisableFastElection are those of consensus.Config.
	FailureTimeout      time.Duration
	CheckpointLogBytes  int64
	DisableFastElection bool
	// ResumeOnReceipts is that of consensus.Config.
	ResumeOnReceipts bool
	Tuning           session.Tuning
	// DisputedEntries is statemachine.Upgrade.Decisions.
	DisputedEntries map[uint64]intent.Decision

	// Logger and AuditLogger must not block: see package logbuffer.
	Logger, AuditLogger *slog.Logger
	AuditLog            AuditLog
	// GetDroppedLogCount returns the number of records that those loggers have dropped.
	GetDroppedLogCount func() uint64
	// OnStarted is called once the listeners are open and the disk is loaded.
	OnStarted func()
	// SimulatedCPU is nil except in virtual time, where computation would otherwise take no time.
	SimulatedCPU SimulatedCPU
	// FileSystem is that of consensus.Config. It is likewise nil except in virtual time.
	FileSystem vfs.FS
}

// SimulatedCPU is the cost model of a controller in virtual time.
type SimulatedCPU interface {
	// GetCPUTime returns the CPU time that the controller has used.
	GetCPUTime() time.Duration
	// ChargeTransaction blocks the apply loop for the time that a transaction takes. A repeated request reaches no switch.
	ChargeTransaction(reachesSwitches bool)
}

// Validate checks the values that need no file or socket. Run calls it too.
func (c *Config) Validate() error {
	if identity := c.Credentials.GetIdentity(); identity != (pki.Identity{Role: pki.RoleController, Name: c.Name}) {
		return fmt.Errorf("the certificate has identity %s, expected %s/%s", identity, pki.RoleController, c.Name)
	}
	if c.MaxConcurrentWrites < 1 {
		return fmt.Errorf("the limit of concurrent writes is %d, expected at least 1", c.MaxConcurrentWrites)
	}
	if c.FailureTimeout != 0 && (c.FailureTimeout < health.MinFailureTimeout || c.FailureTimeout > health.MaxFailureTimeout) {
		return fmt.Errorf("the failure timeout is %v, expected %v to %v", c.FailureTimeout, health.MinFailureTimeout, health.MaxFailureTimeout)
	}
	if c.Tuning.HoldDown < 0 || c.Tuning.MessageRate < 0 || c.CheckpointLogBytes < 0 {
		return errors.New("the hold-down time, the message rate and the checkpoint size must not be negative")
	}
	if policy := c.Tuning.BackupPolicy; !slices.Contains([]session.BackupPolicy{"", session.BackupOff, session.BackupAdaptive, session.BackupFixed}, policy) {
		return fmt.Errorf("the backup policy is %q, expected off, adaptive or fixed", policy)
	}
	return intent.ValidateZone(c.Zone)
}

// listeners are a controller's sockets. metrics may be nil.
type listeners struct {
	api, peer, agent, metrics *connlimit.Listener
}

func openListeners(network sockets.Network, config *Config) (opened listeners, err error) {
	limits, err := getConnectionLimits()
	// Only this listener's size is bounded by nothing but the limit of open files.
	warnings := rate.Sometimes{Interval: time.Minute}
	limits.agent.ReportFull = func() {
		warnings.Do(func() {
			config.Logger.Warn("the agent listener is full and turns agents away: raise the limit of open files", "max_connections", limits.agent.MaxConnections)
		})
	}
	listen := func(purpose, address string, limits connlimit.Limits) *connlimit.Listener {
		if err != nil {
			return nil
		}
		inner, listenErr := network.Listen("tcp", address)
		if listenErr != nil {
			err = fmt.Errorf("open the %s listener: %w", purpose, listenErr)
			return nil
		}
		return connlimit.NewListener(inner, limits)
	}
	opened.api = listen("API", config.APIAddress, limits.api)
	opened.peer = listen("peer", config.PeerAddress, limits.peer)
	opened.agent = listen("agent", config.AgentAddress, limits.agent)
	if config.MetricsAddress != "" {
		opened.metrics = listen("metrics", config.MetricsAddress, limits.metrics)
	}
	return opened, err
}

func (l listeners) listOpen() []*connlimit.Listener {
	return slices.DeleteFunc([]*connlimit.Listener{l.api, l.peer, l.agent, l.metrics}, func(listener *connlimit.Listener) bool { return listener == nil })
}

func (l listeners) countDropped() (count uint64) {
	for _, listener := range l.listOpen() {
		count += listener.GetDroppedCount()
	}
	return count
}

func (l listeners) closeAll() {
	for _, listener := range l.listOpen() {
		_ = listener.Close() // Its server may have closed it already.
	}
}
