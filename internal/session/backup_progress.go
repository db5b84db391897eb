package session

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/session/backup"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file exchanges the controllers' progress, and finds the masters that are late. See journal/two-sources.md.

const (
	// progressInterval is the period of the checks while versions are published, and the least between two reports.
	progressInterval = 2 * time.Millisecond
	// reportIntervalPerController limits a controller to 5,000 reports a second, in and out.
	reportIntervalPerController = 200 * time.Microsecond
	// A controller whose link is slower than its peak rate by maxBackupSlowdown sends for no other.
	maxBackupSlowdown = 4
	// backupRetention is how long a backup keeps a change that its master has reported as sent. It covers a heavy tenant's interval and a repair.
	backupRetention = 60 * time.Millisecond
	// Each check collects the changes of minCollectedCount bindings, and of 1/collectionDivisor of the others. Under load
	// a binding then waits half of backupRetention. Collecting each change at once would occupy Server.mutex.
	minCollectedCount, collectionDivisor = 16, 16
	// largeBackupRate bounds the bytes per second of the large changes that the backups keep.
	largeBackupRate, largeBackupBurst = 16 << 20, 4 << 20
	// backupFeatureVersion is active only once every controller reports its progress.
	backupFeatureVersion = 5
)

// BackupPolicy says when a backup sends. journal/two-sources.md compares them.
type BackupPolicy string

// The policies. The empty one is BackupOff.
const (
	// BackupOff makes the controller no backup, and it reports no progress, so its agents have none.
	BackupOff BackupPolicy = "off"
	// BackupAdaptive sends once the master lags by more than masters usually do.
	BackupAdaptive BackupPolicy = "adaptive"
	// BackupFixed sends once the master lags by backup.MinThreshold. It only serves to measure the adaptation.
	BackupFixed BackupPolicy = "fixed"
)

// IsEnabled reports whether a controller with p is a backup, and reports its progress.
func (p BackupPolicy) IsEnabled() bool { return p == BackupAdaptive || p == BackupFixed }

// BackupConfig connects a server to the other controllers.
type BackupConfig struct {
	// GetEpoch returns the epoch of hypervisor at the last published version, or at a later one. It may block.
	GetEpoch func(hypervisor string) uint64
	// SendReport passes packet to ReceiveReport of each other controller, or loses it. It must not block.
	// If it is nil, the controller is no backup and has none.
	SendReport func(packet []byte)
}

// backedUpMaster is another controller. Server.mutex guards all but isStalled, and the methods of Master that say otherwise.
type backedUpMaster struct {
	*backup.Master
	bindings map[*binding]struct{}
	// isInTime means that it reports and is not late. isReplaced means that it is late, and this controller can send in its place.
	isInTime, isReplaced bool
	// isStalled means that it is late by stalledLag or more.
	isStalled atomic.Bool
	// The bindings need no change up to trimmedVersion.
	trimmedVersion uint64
}

// backupState is the server's part of all bindings.
type backupState struct {
	// masters has a *backedUpMaster for each name that has sent a valid report.
	masters sync.Map
	// lacksCapacity means that the controller cannot keep up with its own agents.
	isOffered, lacksCapacity atomic.Bool
	signal                   chan struct{}

	// Server.mutex guards the following fields.
	byHypervisor map[string][]*binding
	// uncollected has the bindings whose subscriber may have changes.
	uncollected     []*binding
	chunks          []entry.Chunk
	largeBudget     *rate.Limiter
	timeline        backup.Timeline
	threshold       time.Duration
	reportedVersion uint64
	reportedAt      time.Time
}

func (s *backupState) initialize() {
	s.signal, s.byHypervisor, s.largeBudget = make(chan struct{}, 1), map[string][]*binding{}, rate.NewLimiter(largeBackupRate, largeBackupBurst)
}

// findMaster returns nil for a controller that has never reported.
func (s *backupState) findMaster(name string) *backedUpMaster {
	master, _ := s.masters.Load(name)
	found, _ := master.(*backedUpMaster)
	return found
}

// recordVersion follows each publication. The caller holds Server.mutex.
func (s *backupState) recordVersion(version uint64, now time.Time) {
	if s.isOffered.Load() {
		s.timeline.RecordVersion(version, now)
		wait.Signal(s.signal)
	}
}

func (srv *Server) offersBackup() bool { return srv.backups.isOffered.Load() && !srv.isLeaving() }

// ReceiveReport takes another controller's progress, and ignores any other packet. It does not wait for Server.mutex.
func (srv *Server) ReceiveReport(packet []byte) {
	if !srv.backups.isOffered.Load() {
		return
	}
	report, isValid := backup.DecodeReport(packet, srv.config.GetHistory(), srv.config.GetClusterID())
	if !isValid || report.Master == srv.config.Name {
		return
	}
	if srv.backups.findMaster(report.Master) == nil {
		srv.backups.masters.LoadOrStore(report.Master, &backedUpMaster{Master: &backup.Master{}, bindings: map[*binding]struct{}{}})
	}
	srv.backups.findMaster(report.Master).RecordReport(report.SentVersion, time.Now())
}

// exchangeProgress runs until ctx ends. An idle server wakes once per backup.MaxReportInterval.
func (srv *Server) exchangeProgress(ctx context.Context) {
	if srv.config.Backup.SendReport == nil || !srv.config.Tuning.BackupPolicy.IsEnabled() {
		return
	}
	for wait.Sleep(ctx, progressInterval) == nil {
		srv.mutex.LockWithPriority()
		now, isPending := time.Now(), false
		var report backup.Report
		srv.backups.isOffered.Store(srv.store != nil && srv.featureVersion >= backupFeatureVersion)
		if srv.backups.isOffered.Load() {
			report, isPending = srv.takeReport(now)
			isPending = srv.updateMasters(now) || isPending
		}
		srv.mutex.Unlock()
		if report.Master != "" {
			if packet := report.Encode(srv.config.GetHistory(), srv.config.GetClusterID()); packet != nil {
				srv.config.Backup.SendReport(packet)
			}
		}
		if !isPending {
			wait.SleepUntilSignal(ctx, backup.MaxReportInterval, srv.backups.signal)
		}
	}
}

// takeReport returns the report that is due, or the zero value, and whether another will be due without a further version.
func (srv *Server) takeReport(now time.Time) (report backup.Report, isPending bool) {
	s, sentVersion := &srv.backups, srv.store.GetVersion()
	if len(srv.sessions)+len(s.byHypervisor) == 0 {
		return report, false
	}
	if delay := srv.sender.changes.getDelay(now); delay > 0 {
		sentVersion = max(s.reportedVersion, s.timeline.GetVersionBefore(now.Add(-delay)))
	}
	// On a congested link, the reports slow down with the deltas.
	age, interval := now.Sub(s.reportedAt), max(progressInterval/2, time.Duration(len(srv.placement))*reportIntervalPerController)
	if age >= backup.MaxReportInterval || sentVersion != s.reportedVersion && float64(age) >= float64(interval)*srv.packetLimiter.GetSlowdown() {
		report, s.reportedVersion, s.reportedAt = backup.Report{Master: srv.config.Name, SentVersion: sentVersion}, sentVersion, now
	}
	return report, s.reportedVersion != srv.store.GetVersion()
}

// updateMasters starts the bindings of the masters that have become late. It reports whether any master lags.
func (srv *Server) updateMasters(now time.Time) (isPending bool) {
	s := &srv.backups
	hasCapacity := !srv.packetLimiter.IsOverloaded() && srv.packetLimiter.GetSlowdown() < maxBackupSlowdown && srv.GetSendDelay() < backup.MaxThreshold
	s.lacksCapacity.Store(!hasCapacity)
	retainedVersion, masters := s.timeline.GetVersionBefore(now.Add(-backupRetention)), make([]*backup.Master, 0, 64)
	hasNewLateness := false
	for _, value := range s.masters.Range {
		m := value.(*backedUpMaster)
		masters = append(masters, m.Master)
		isPending = m.Update(&s.timeline, max(s.threshold, backup.MinThreshold), now) || isPending
		if m.trimmedVersion = retainedVersion; m.IsReporting(now) {
			m.trimmedVersion = min(retainedVersion, m.SentVersion)
		}
		isInTime, isReplaced := m.IsReporting(now) && !m.IsLate, m.IsLate && hasCapacity
		hasNewLateness = hasNewLateness || m.isInTime && !isInTime || isReplaced && !m.isReplaced
		m.isInTime, m.isReplaced = isInTime, isReplaced
		m.isStalled.Store(m.IsLate && m.Lag >= stalledLag)
	}
	if hasNewLateness {
		s.scheduleDueBindings()
	}
	if srv.config.Tuning.BackupPolicy != BackupFixed {
		s.threshold = backup.ComputeThreshold(masters, now)
	}
	collectedCount := min(len(s.uncollected), len(s.uncollected)/collectionDivisor+minCollectedCount)
	for _, b := range s.uncollected[:collectedCount] {
		if b.isUncollected = false; b.subscriber != nil {
			b.collectChanges(now)
		}
	}
	s.uncollected = slices.Delete(s.uncollected, 0, collectedCount)
	return isPending
}

func (s *backupState) scheduleDueBindings() {
	for _, value := range s.masters.Range {
		m := value.(*backedUpMaster)
		if !m.isReplaced {
			continue
		}
		for b := range m.bindings {
			if b.isDue() {
				b.connection.schedule()
			}
		}
	}
}
