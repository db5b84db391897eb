package session

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/session/backup"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file exchanges the controllers' progress, and finds the masters that are late. See journal/two-sources.md.

const (
	// progressInterval is the period of the checks while versions are published, and the least between two reports.
	progressInterval = 2 * time.Millisecond
	// reportIntervalPerController limits a controller to 5,000 reports a second, in and out.
	reportIntervalPerController = 200 * time.Microsecond
	// A controller whose link is slower than its peak rate by maxBackupSlowdown sends for no other, until congestionHoldDown after that.
	maxBackupSlowdown, congestionHoldDown = 1.25, time.Second
	// overflowReportTimeout exceeds the interval of the reports on an overloaded link.
	overflowReportTimeout = backup.MaxReportInterval + 50*time.Millisecond
	// maxDeliveryTime is how long after a master has reported a change it may still arrive. It covers a heavy tenant's interval and a repair.
	maxDeliveryTime = 60 * time.Millisecond
	// Under a heavy load, a master that is silent for minFailureSilence is about to get a verdict. After maxFailureSilence its agents have moved.
	minFailureSilence, maxFailureSilence = 5 * tickInterval, 3 * time.Second
	// backupFeatureVersion is active only once every controller reports its progress.
	backupFeatureVersion = 5
)

// BackupPolicy says when a backup sends. journal/two-sources.md compares them.
type BackupPolicy string

// The policies. The empty one is BackupAdaptive.
const (
	// BackupOff makes the controller no backup, and it reports no progress, so its agents have none.
	BackupOff BackupPolicy = "off"
	// BackupAdaptive sends once the master lags by more than masters usually do.
	BackupAdaptive BackupPolicy = "adaptive"
	// BackupFixed sends once the master lags by backup.MinThreshold. It only serves to measure the adaptation.
	BackupFixed BackupPolicy = "fixed"
)

// IsEnabled reports whether a controller with p is a backup, and reports its progress.
func (p BackupPolicy) IsEnabled() bool { return p != BackupOff }

// BackupConfig connects a server to the other controllers.
type BackupConfig struct {
	// GetEpoch returns the epoch of hypervisor at the last published version, or at a later one. It may block.
	GetEpoch func(hypervisor string) uint64
	// SendReport passes packet to ReceiveReport of each other controller, or loses it. It must not block.
	// If it is nil, the controller is no backup and has none.
	SendReport func(packet []byte)
}

// backedUpMaster is another controller. Apart from the methods that say otherwise, the first three fields belong to exchangeProgress.
type backedUpMaster struct {
	backup.Master
	budget backup.Budget
	// isFailing means that it has a verdict of a stall.
	isFailing bool
	// gap is nil unless it is late, and this controller can send in its place.
	gap atomic.Pointer[gap]
	// isInTime means that it reports and is not late. isStalled means that it is late by stalledLag or more.
	isInTime, isStalled atomic.Bool
	// load and isOverflowing are from the last report.
	isOverflowing atomic.Bool
	load          reportedLoad
}

// gap is immutable. A late master has sent the changes up to sentVersion, and those up to deliveredVersion have arrived.
type gap struct{ sentVersion, deliveredVersion uint64 }

// backupState is the server's part of all bindings. While no master is late, only a change of the bindings needs Server.mutex.
type backupState struct {
	// masters has a *backedUpMaster for each name that has sent a valid report.
	masters sync.Map
	// lacksCapacity means that the controller cannot keep up with its own agents. hasGap means that some master has a gap.
	isOffered, lacksCapacity, hasGap atomic.Bool
	// hasAgents means that it is a master or a backup, and so reports sentVersion.
	hasAgents                     atomic.Bool
	sentVersion, publishedVersion atomic.Uint64
	threshold, controllerCount    atomic.Int64
	// The signals wake exchangeProgress, subscribeBindings and sendBackupDeltas.
	progressSignal, bindingSignal, deltaSignal chan struct{}

	// congestedAt belongs to exchangeProgress.
	congestedAt time.Time

	// mutex guards unsubscribed.
	mutex        sync.Mutex
	unsubscribed []*binding

	// Server.mutex guards the following fields. bindings and byHypervisor hold those that have a subscriber.
	publications backup.Timeline
	bindings     []*binding
	byHypervisor map[string][]*binding
}

func (s *backupState) initialize() {
	s.progressSignal, s.bindingSignal, s.deltaSignal = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	s.byHypervisor = map[string][]*binding{}
}

// findMaster returns nil for a controller that has never reported.
func (s *backupState) findMaster(name string) *backedUpMaster {
	master, _ := s.masters.Load(name)
	found, _ := master.(*backedUpMaster)
	return found
}

// recordPublication follows each batch of publications. The caller holds Server.mutex.
func (srv *Server) recordPublication(now time.Time) {
	s := &srv.backups
	s.isOffered.Store(srv.store != nil && srv.featureVersion >= backupFeatureVersion && srv.config.Backup.SendReport != nil && srv.config.Tuning.BackupPolicy.IsEnabled())
	if !s.isOffered.Load() {
		return
	}
	s.publications.RecordVersion(srv.store.GetVersion(), now)
	s.publishedVersion.Store(srv.store.GetVersion())
	if srv.sender.changes.getNext(now) == nil {
		srv.recordSentVersion(now)
	}
	wait.Signal(s.progressSignal)
	if s.hasGap.Load() {
		wait.Signal(s.deltaSignal)
	}
}

// recordSentVersion follows each batch that a writer has sent. The caller holds Server.mutex.
func (srv *Server) recordSentVersion(now time.Time) {
	s := &srv.backups
	if !s.isOffered.Load() {
		return
	}
	version := srv.store.GetVersion()
	if delay := srv.sender.changes.getDelay(now); delay > 0 {
		version = max(s.sentVersion.Load(), s.publications.GetVersionBefore(now.Add(-delay)))
	}
	s.hasAgents.Store(len(srv.sessions)+len(s.bindings) > 0)
	s.sentVersion.Store(version)
}

func (srv *Server) offersBackup() bool {
	return srv.backups.isOffered.Load() && !srv.isLeaving()
}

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
		srv.backups.masters.LoadOrStore(report.Master, &backedUpMaster{})
	}
	master := srv.backups.findMaster(report.Master)
	master.load.store(report.Load)
	master.isOverflowing.Store(report.IsOverflowing)
	master.RecordReport(report.SentVersion, time.Now())
}

// GetDeliveryState is health.Config.GetDeliveryState. It does not wait for Server.mutex.
func (srv *Server) GetDeliveryState(name string) (isAdvancing, isOverflowing bool) {
	master, now := srv.backups.findMaster(name), time.Now()
	if master == nil {
		return false, false
	}
	return master.IsAdvancing(now), master.isOverflowing.Load() && master.GetSilence(now) < overflowReportTimeout
}

// exchangeProgress runs until ctx ends, and never waits for Server.mutex. An idle server wakes once per backup.MaxReportInterval.
func (srv *Server) exchangeProgress(ctx context.Context) {
	s := &srv.backups
	var reportedVersion uint64
	var reportedAt time.Time
	var followsStall bool
	// A master is compared with what this controller has sent, so a burst that delays all of them causes no duplicates.
	var sent backup.Timeline
	for timer := time.NewTimer(0); ; {
		start := time.Now()
		timer.Reset(progressInterval)
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now, sentVersion := time.Now(), s.sentVersion.Load()
		sent.RecordVersion(sentVersion, now)
		// A report without progress shows that the controller runs. On a congested link, the reports slow down with the deltas.
		isBusy := sentVersion != reportedVersion || sentVersion != s.publishedVersion.Load()
		age, interval := now.Sub(reportedAt), max(progressInterval/2, time.Duration(s.controllerCount.Load())*reportIntervalPerController)
		if srv.sender.hasHeavyLoad.Load() { // Only a verdict starts a backup then, and the reports would be an eighth of the packets.
			interval = max(interval, tickInterval)
		}
		if s.hasAgents.Load() && (age >= backup.MaxReportInterval || isBusy && float64(age) >= float64(interval)*srv.packetLimiter.GetSlowdown()) {
			reportedVersion, reportedAt = sentVersion, now
			report := backup.Report{
				Master: srv.config.Name, SentVersion: sentVersion, Load: srv.getLoad().Load, IsOverflowing: srv.isLinkOverloaded.Load() || srv.packetLimiter.MayOverflow(now),
			}
			if packet := report.Encode(srv.config.GetHistory(), srv.config.GetClusterID()); packet != nil {
				srv.config.Backup.SendReport(packet)
			}
		}
		// After a stall of this process, the others' reports have not been read yet.
		followsStall = !followsStall && now.Sub(start) > progressInterval+backup.MinThreshold
		isPending := followsStall || srv.updateMasters(&sent, now)
		if !isPending && sentVersion == s.publishedVersion.Load() && (sentVersion == reportedVersion || !s.hasAgents.Load()) {
			wait.SleepUntilSignal(ctx, backup.MaxReportInterval, s.progressSignal)
		}
	}
}

// countSilentMasters returns the number of masters whose reports have just ended.
func (s *backupState) countSilentMasters(now time.Time) (silentCount int) {
	for _, value := range s.masters.Range {
		if silence := value.(*backedUpMaster).GetSilence(now); silence >= minFailureSilence && silence < maxFailureSilence {
			silentCount++
		}
	}
	return silentCount
}

// updateMasters sets the gaps of the masters that are late. It reports whether any master lags.
func (srv *Server) updateMasters(sent *backup.Timeline, now time.Time) (isPending bool) {
	s := &srv.backups
	if srv.isLinkOverloaded.Load() || srv.packetLimiter.GetSlowdown() >= maxBackupSlowdown {
		s.congestedAt = now
	}
	// The send delay has no hold-down, because each stall of this process raises it once.
	hasCapacity := now.Sub(s.congestedAt) > congestionHoldDown && srv.GetSendDelay() < backup.MaxThreshold && !srv.getLoad().IsSaturated
	// One pass over the agents of several masters would take longer than their move, so they must not stay for it.
	hasMassFailover := srv.sender.hasHeavyLoad.Load() && s.countSilentMasters(now) > 1
	s.lacksCapacity.Store(!hasCapacity || hasMassFailover)
	threshold, masters, lateCount := max(time.Duration(s.threshold.Load()), backup.MinThreshold), make([]*backup.Master, 0, 64), 0
	for name, value := range s.masters.Range {
		m := value.(*backedUpMaster)
		isPending = m.Update(sent, threshold, now) || isPending
		verdict := srv.verdicts.Load().FindSuspect(name.(string))
		m.isFailing = verdict.GetIsStalled() && !verdict.IsRecovering
		m.isInTime.Store(m.IsReporting(now) && !m.IsLate)
		m.isStalled.Store(m.IsLate && m.Lag >= stalledLag)
		if masters = append(masters, &m.Master); m.IsLate {
			lateCount++
		}
	}
	hasGap := false
	for _, value := range s.masters.Range {
		m := value.(*backedUpMaster)
		// Two kinds of master need no budget, because they cost no more than the loss of a controller, for which there is room:
		// one with a verdict, whose agents soon move, and one that alone is far behind, as on a starved host.
		isDue, isExempt := m.IsLate && hasCapacity, m.isFailing || m.Lag >= backup.SlowLag && lateCount <= max(1, len(masters)/4)
		// Under a heavy load every master is late by design, and each backup's delta takes the place of a session's.
		if srv.sender.hasHeavyLoad.Load() {
			isDue, isExempt = m.IsLate && m.isFailing && !hasMassFailover && !srv.isLinkOverloaded.Load(), true
		}
		if m.budget.Admit(isDue && !isExempt, now) || isDue && isExempt {
			m.gap.Store(&gap{m.SentVersion, min(m.SentVersion, sent.GetVersionBefore(now.Add(-m.Lag-maxDeliveryTime)))})
			hasGap = true
		} else {
			m.gap.Store(nil)
		}
	}
	if s.hasGap.Store(hasGap); hasGap {
		wait.Signal(s.deltaSignal)
	}
	if srv.config.Tuning.BackupPolicy != BackupFixed {
		s.threshold.Store(int64(backup.ComputeThreshold(masters, now)))
	}
	return isPending
}
