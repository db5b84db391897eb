package session

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

// Info describes one session, partly as its agent last reported it.
type Info struct {
	Hypervisor string
	Address    string
	Epoch      uint64
	Release    Release
	// TunnelIP is the one that the agent reports, or 0.
	TunnelIP entry.IP
	// PhysicalNetworks has those that the agent reports. It must not be modified.
	PhysicalNetworks []string
	// SentVersion is the last version sent or queued; Version is the last that the switch is known to hold.
	SentVersion uint64
	Version     uint64
	// UnreachedEpochAge is how long the switch has been below an epoch of its hypervisor, in this or an earlier session.
	UnreachedEpochAge time.Duration
	// ReturnLag is how long the switch has been below a version of the log. It is 0 once the switch has reported this session's snapshot.
	ReturnLag time.Duration
	// HelloVersion is the switch's version at the start of the session, and PreviousEpoch the hypervisor's epoch then.
	HelloVersion, PreviousEpoch uint64
	// ReportAge is the time since the agent's last report. A healthy agent reports about once a second.
	ReportAge         time.Duration
	FlowCount         uint64
	HoldReason        string
	SwitchError       string
	Health            *protocol.Health
	DuplicateIdentity bool
	CertificateExpiry int64
}

// HasForeignTable reports whether the switch was written before the cluster incarnation that began at
// incarnationVersion, or from another log, and has not reported a version of this session yet.
func (i *Info) HasForeignTable(incarnationVersion uint64) bool {
	return i.HelloVersion > 0 && i.Version < i.Epoch && (i.PreviousEpoch <= incarnationVersion || i.HelloVersion >= i.Epoch)
}

// Statistics are a server's gauges, and its counters since it started.
type Statistics struct {
	Sessions    int
	Connections int
	// DatagramSessions counts the sessions whose deltas are sent over UDP.
	DatagramSessions int
	// Slowdown is the factor, at least 1, by which congestion lowers the packet rate.
	Slowdown float64
	// BackupThreshold is the lag at which this controller sends in place of a master, and BackupCount the number of the agents that it backs up.
	BackupThreshold time.Duration
	BackupCount     int
	// Bulk describes the window of snapshots, large deltas and checkpoints.
	Bulk egress.Statistics

	SessionsStarted uint64
	// BackupsContinued counts the Hellos that a backup has answered without a new subscription.
	BackupsContinued uint64
	HellosRefused    uint64
	MessagesSent     uint64
	MessagesByCause  map[string]uint64
	BytesByCause     map[string]uint64
	DatagramsSent    uint64
	// DatagramFallbacks counts the times that a session has moved from UDP to TCP.
	DatagramFallbacks uint64
	BytesSent         uint64
	SnapshotBytes     uint64
	// SnapshotFallbacks counts the snapshots that should have been patches.
	SnapshotFallbacks uint64
	// SwitchWrites counts the adds, modifies and deletes that the agents' switches reported.
	SwitchWrites uint64
}

// ListSessions returns the sessions, sorted by hypervisor.
func (srv *Server) ListSessions() []Info {
	srv.mutex.Lock()
	infos := srv.describeSessions()
	srv.mutex.Unlock()
	slices.SortFunc(infos, func(a, b Info) int { return strings.Compare(a.Hypervisor, b.Hypervisor) })
	return infos
}

// describeSessions requires Server.mutex, as does describeSession.
func (srv *Server) describeSessions() []Info {
	now, infos := time.Now(), make([]Info, 0, len(srv.sessions))
	for _, c := range srv.sessions {
		infos = append(infos, c.describeSession(now))
	}
	return infos
}

func (c *connection) describeSession(now time.Time) Info {
	srv := c.server
	sentVersion := c.sentVersion
	if !c.getUnsentSince().IsZero() {
		sentVersion = srv.store.GetVersion()
	}
	var returnLag time.Duration
	if c.probe.Version < c.epoch {
		returnLag = srv.versions.getUnreachedAge(c.switchVersion, now)
	}
	return Info{
		Hypervisor: c.hypervisor, Address: c.address, Epoch: c.epoch, Release: c.release, TunnelIP: entry.IP(c.tunnelIP), PhysicalNetworks: c.physicalNetworks,
		SentVersion: sentVersion, Version: c.probe.Version, ReportAge: now.Sub(c.lastProbe),
		ReturnLag: returnLag, HelloVersion: c.switchVersion, PreviousEpoch: c.previousEpoch,
		UnreachedEpochAge: srv.epochs[c.hypervisor].getUnreachedAge(max(c.probe.Version, c.switchVersion), now),
		FlowCount:         c.probe.FlowCount, HoldReason: c.probe.HoldReason, SwitchError: c.probe.SwitchError,
		DuplicateIdentity: c.probe.DuplicateIdentity, Health: c.probe.Health, CertificateExpiry: c.probe.CertificateExpiry,
	}
}

// GetStatistics returns the current statistics.
func (srv *Server) GetStatistics() Statistics {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	statistics := srv.statistics
	statistics.SwitchWrites = srv.switchWrites.getTotal()
	statistics.Sessions, statistics.Slowdown, statistics.Bulk = len(srv.sessions), srv.packetLimiter.GetSlowdown(), srv.config.Egress.GetStatistics()
	statistics.BackupThreshold, statistics.BackupCount = time.Duration(srv.backups.threshold.Load()), len(srv.backups.byHypervisor)
	statistics.Connections = len(srv.sender.connections)
	for _, c := range srv.sessions {
		if c.stream.IsActive() {
			statistics.DatagramSessions++
		}
	}
	srv.traffic.fillStatistics(&statistics)
	return statistics
}

// GetSessionCount returns Statistics.Sessions. It takes no lock.
func (srv *Server) GetSessionCount() int { return int(srv.sessionCount.Load()) }

// recordProbe stores a session's report; the next heartbeat echoes its nonce. The caller holds Server.mutex.
func (c *connection) recordProbe(probe *protocol.Probe) {
	if !isRoutine(c.probe, probe) {
		c.markChanged()
	}
	isRepeated := c.probe.RequestsStatus
	c.probe, c.lastProbe = probe, time.Now()
	if probe.RequestsStatus {
		// The first answer is a datagram, whose acknowledgement shows whether the link overflows.
		// An agent that relies on its own timer has no time for a second request.
		c.hasPendingStatus, c.isStatusRequested, c.needsReliableStatus = true, true, isRepeated || !probe.AcceptsRareHeartbeats
		c.scheduleUrgently()
	}
	c.finishSample(c.lastProbe)
	c.lag.recordAppliedVersion(max(probe.Version, probe.DeferredVersion), c.lastProbe)
	c.releaseWaiters()
}

// waiter is one call of WaitForVersion.
type waiter struct {
	version   uint64
	remaining int
	reached   []string
	done      chan struct{}
}

// WaitForVersion returns those of hypervisors that have a session here and
// whose switch holds version or a later one. It waits until each of these
// sessions has reached version or ended, or until ctx ends. It costs one
// message and one answer for each session that had not reported version.
// It never returns a duplicate identity, whose other switch gets no changes.
func (srv *Server) WaitForVersion(ctx context.Context, version uint64, hypervisors []string) (reached []string) {
	return srv.waitForConnections(ctx, version, hypervisors, func(hypervisor string) *connection { return srv.sessions[hypervisor] })
}

// waitForConnections calls findConnection under Server.mutex, which returns nil for a hypervisor that is left out.
func (srv *Server) waitForConnections(ctx context.Context, version uint64, hypervisors []string, findConnection func(string) *connection) (reached []string) {
	w := &waiter{version: version, done: make(chan struct{})}
	var pending []*connection
	srv.mutex.Run(func() {
		for _, hypervisor := range hypervisors {
			switch c := findConnection(hypervisor); {
			case c == nil, c.probe.DuplicateIdentity:
			case c.probe.Version >= version:
				w.reached = append(w.reached, hypervisor)
			default:
				c.waiters, pending = append(c.waiters, w), append(pending, c)
				c.schedule()
			}
		}
		w.remaining = len(pending)
	})
	if len(pending) == 0 {
		return w.reached
	}
	select {
	case <-w.done:
	case <-ctx.Done():
	}
	srv.mutex.Run(func() {
		for _, c := range pending {
			c.waiters = slices.DeleteFunc(c.waiters, func(other *waiter) bool { return other == w })
		}
	})
	return w.reached
}

// FindDuplicates returns those of hypervisors whose session here reports that another agent uses its identity.
func (srv *Server) FindDuplicates(hypervisors []string) (duplicates []string) {
	srv.mutex.Run(func() {
		duplicates = slices.DeleteFunc(slices.Clone(hypervisors), func(name string) bool {
			return srv.sessions[name] == nil || !srv.sessions[name].probe.DuplicateIdentity
		})
	})
	return duplicates
}

// needsProbe reports whether a waiter needs a report that the agent has not been asked for.
func (c *connection) needsProbe(storeVersion uint64) bool {
	return slices.ContainsFunc(c.waiters, func(w *waiter) bool {
		return c.probedVersion < w.version && w.version <= storeVersion
	})
}

// releaseWaiters removes the waiters that have nothing more to expect from c.
func (c *connection) releaseWaiters() {
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		switch {
		case c.probe.DuplicateIdentity:
		case c.probe.Version >= w.version:
			w.reached = append(w.reached, c.hypervisor)
		case c.state != stateEnded:
			return false
		}
		w.remaining--
		if w.remaining == 0 {
			close(w.done)
		}
		return true
	})
}

// Condition is what an agent's last Probe says about its ability to forward.
type Condition struct {
	Hypervisor  string
	HoldReason  string
	SwitchError string
	Health      *protocol.Health
}

// appendCondition appends nothing if c is nil or has nothing to report. The caller holds Server.mutex.
func appendCondition(conditions []Condition, c *connection) []Condition {
	if c == nil || c.probe.HoldReason == "" && c.probe.SwitchError == "" && c.probe.Health == nil {
		return conditions
	}
	return append(conditions, Condition{c.hypervisor, c.probe.HoldReason, c.probe.SwitchError, c.probe.Health})
}

// WaitForConditions is WaitForVersion, and also returns those of hypervisors that have something to report.
func (srv *Server) WaitForConditions(ctx context.Context, version uint64, hypervisors []string) (reached []string, conditions []Condition) {
	findSession := func(hypervisor string) *connection { return srv.sessions[hypervisor] }
	return srv.waitForReports(ctx, version, hypervisors, findSession, true)
}

// waitForReports is waitForConnections, with the conditions of the reached hypervisors, and of the others if includesLagging. A missing
// Condition means that all ports are active, so it is from the same Probe as the version, even after the connection's end or Hello.
func (srv *Server) waitForReports(
	ctx context.Context, version uint64, hypervisors []string, findConnection func(string) *connection, includesLagging bool,
) (reached []string, conditions []Condition) {
	connections := make(map[string]*connection, len(hypervisors))
	srv.waitForConnections(ctx, version, hypervisors, func(hypervisor string) *connection {
		connections[hypervisor] = findConnection(hypervisor)
		return connections[hypervisor]
	})
	srv.mutex.Run(func() {
		for _, hypervisor := range hypervisors {
			if c := connections[hypervisor]; c != nil && c.probe.Version >= version && !c.probe.DuplicateIdentity {
				reached, conditions = append(reached, hypervisor), appendCondition(conditions, c)
			} else if includesLagging {
				conditions = appendCondition(conditions, findConnection(hypervisor))
			}
		}
	})
	return reached, conditions
}
