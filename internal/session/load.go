package session

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session/backup"
	"github.com/nalora-cloud/holdfast/internal/session/saturation"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file measures the controller's lag. It does not use Server.mutex, which is what a saturated controller waits for. See journal/saturation.md.

const (
	// The unsent changes of fewer than minLoadSessionCount sessions show their paths, and not the controller's load.
	// The same holds for fewer than minLoadTransferCount snapshots and large deltas.
	minLoadSessionCount, minLoadTransferCount = 32, 4
	// saturationFeatureVersion is active only once every controller reports its load.
	saturationFeatureVersion = 5
)

type loadState struct {
	state    atomic.Pointer[saturation.State]
	lastScan atomic.Pointer[scanSample]
	// sendDelay and otherLags are for the Status of a standby connection.
	sendDelay     atomic.Int64
	otherLags     atomic.Pointer[[]*protocol.ControllerLag]
	admitsReturns atomic.Bool
}

// scanSample is what the sender has measured under Server.mutex.
type scanSample struct {
	measuredAt             time.Time
	unsentAge, transferAge time.Duration
	// isEnabled means that saturationFeatureVersion is active.
	isEnabled bool
}

// reportedLoad is another controller's load.
type reportedLoad struct {
	mutex sync.Mutex
	value saturation.Load
}

func (l *reportedLoad) store(value saturation.Load) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.value = value
}

func (l *reportedLoad) get() saturation.Load {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.value
}

func (s *loadState) initialize() {
	s.state.Store(&saturation.State{})
	s.lastScan.Store(&scanSample{measuredAt: time.Now()})
	s.otherLags.Store(new([]*protocol.ControllerLag))
}

func (srv *Server) getLoad() *saturation.State { return srv.load.state.Load() }

// GetMasterLags returns how long a committed change waits until a master sends it: the lower median and the highest of the masters
// that have a weight and no verdict, this one included. Without backups it knows only itself. It takes no lock.
func (srv *Server) GetMasterLags() (median, highest time.Duration) {
	load := srv.getLoad()
	return load.MedianLag, load.MaxLag
}

// IsSaturated reports whether the controller lags because of its own work. It takes no lock.
func (srv *Server) IsSaturated() bool { return srv.getLoad().IsSaturated }

// recordScan requires Server.mutex.
func (srv *Server) recordScan(now time.Time, unsentAge time.Duration) {
	if len(srv.sessions) < minLoadSessionCount {
		unsentAge = 0
	}
	srv.load.lastScan.Store(&scanSample{now, unsentAge, srv.sender.transferAge, srv.featureVersion >= saturationFeatureVersion})
}

// sampleLoad runs until ctx ends.
func (srv *Server) sampleLoad(ctx context.Context) {
	s := &srv.load
	var tracker saturation.Tracker
	for wait.Sleep(ctx, saturation.SampleInterval) == nil {
		now, scan := time.Now(), s.lastScan.Load()
		var backlog, applyBacklog time.Duration
		if srv.config.GetBacklog != nil {
			backlog, applyBacklog = srv.config.GetBacklog()
		}
		// A scan that is overdue waits for the lock, like the changes.
		unsentAge := scan.unsentAge + max(0, now.Sub(scan.measuredAt)-2*protocol.HeartbeatInterval)
		s.sendDelay.Store(int64(max(unsentAge, scan.transferAge)))
		s.otherLags.Store(new(srv.listOtherLags(now)))
		sample := saturation.Sample{Lag: backlog + unsentAge, HasWeight: !srv.isLeaving(), Others: srv.listOtherLoads(now)}
		if scan.isEnabled {
			sample.LocalLag = applyBacklog + unsentAge
		}
		state := tracker.Update(now, sample)
		s.state.Store(state)
		isInTime := !state.IsSaturated && sample.LocalLag <= saturation.MaxLag
		hasShortQueue := srv.config.Egress.GetStatistics().WaitingCount < spareSessionCount
		s.admitsReturns.Store(hasShortQueue && (isInTime || state.IsAheadOfMedian()))
		if state.IsSaturated && srv.config.ReportSaturation != nil {
			srv.config.ReportSaturation()
		}
	}
}

func (srv *Server) listOtherLoads(now time.Time) (loads []saturation.Load) {
	for name, value := range srv.backups.masters.Range {
		if m := value.(*backedUpMaster); m.IsReporting(now) && !srv.verdicts.Load().IsFailing(name.(string)) {
			loads = append(loads, m.load.get())
		}
	}
	return loads
}

// listOtherLags returns Status.other_lags. It omits a controller whose reports have ended, which an agent must ask itself.
func (srv *Server) listOtherLags(now time.Time) (lags []*protocol.ControllerLag) {
	for name, value := range srv.backups.masters.Range {
		m := value.(*backedUpMaster)
		if lag := m.load.get().Lag; lag >= protocol.MinReportedLag && m.GetSilence(now) < 2*backup.MaxReportInterval {
			lags = append(lags, &protocol.ControllerLag{Name: name.(string), LagMs: uint32(lag.Milliseconds())})
		}
	}
	return lags
}

// getSendDelayMs returns Status.send_delay_ms for a standby connection. It takes no lock.
func (srv *Server) getSendDelayMs() uint32 {
	return uint32(time.Duration(srv.load.sendDelay.Load()).Milliseconds())
}

// sharesSaturation reports whether the controller lags as most masters do.
func (srv *Server) sharesSaturation() bool {
	staleness, _ := srv.config.GetReplicaLag()
	load := srv.getLoad()
	return load.IsSaturated && load.IsSharedAt(staleness)
}
