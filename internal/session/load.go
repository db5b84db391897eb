package session

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session/saturation"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file measures the controller's lag, and admits the agents that leave a saturated master. It
// does not use Server.mutex, which is what a saturated controller waits for. See journal/saturation.md.

const (
	// The unsent changes of fewer than minLoadSessionCount sessions show their paths, and not the controller's load.
	minLoadSessionCount = 32
	// A controller with spare capacity admits transferRate agents per second, which is slow enough for its lag to end
	// that in time. One without admits failedTransferRate, which serves the few whose own path has failed.
	transferRate, failedTransferRate = 200, 5
	// A controller has many arrivals while it starts a session for every arrivalDivisor of them in a second.
	arrivalDivisor = 10
	// saturationFeatureVersion is active only once every controller admits transfers.
	saturationFeatureVersion = 5
)

type loadState struct {
	state                                  atomic.Pointer[saturation.State]
	lastScan                               atomic.Pointer[scanSample]
	publicationCount                       atomic.Uint64
	hasSpareCapacity, admitsReturns        atomic.Bool
	transferLimiter, failedTransferLimiter *rate.Limiter
}

// scanSample is what the sender has measured under Server.mutex.
type scanSample struct {
	measuredAt time.Time
	unsentAge  time.Duration
	// isEnabled means that saturationFeatureVersion is active.
	isEnabled bool
	// canUnweightedReplace is protocol.CanUnweightedReplace for the placement.
	canUnweightedReplace       bool
	sessionCount, startedCount uint64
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
	s.state.Store(&saturation.State{Share: saturation.FullShare})
	s.lastScan.Store(&scanSample{measuredAt: time.Now()})
	s.transferLimiter, s.failedTransferLimiter = rate.NewLimiter(transferRate, transferRate/10), rate.NewLimiter(failedTransferRate, failedTransferRate)
}

func (srv *Server) getLoad() *saturation.State { return srv.load.state.Load() }

// GetMasterLags returns how long a committed change waits until a master sends it: the lower median and the highest of the masters
// that have a weight and no verdict, this one included. Without backups it knows only itself. It takes no lock.
func (srv *Server) GetMasterLags() (median, highest time.Duration) {
	load := srv.getLoad()
	return load.MedianLag, load.MaxLag
}

// GetSaturation returns whether the controller lags because of its own work, and the part of its weight, from 0 to 1, that it serves. It takes no lock.
func (srv *Server) GetSaturation() (isSaturated bool, share float64) {
	load := srv.getLoad()
	return load.IsSaturated, float64(load.Share) / saturation.FullShare
}

// recordScan requires Server.mutex.
func (srv *Server) recordScan(now time.Time, unsentAge time.Duration) {
	if len(srv.sessions) < minLoadSessionCount {
		unsentAge = 0
	}
	weightedCount := 0
	for _, controller := range srv.placement {
		if controller.Weight > 0 {
			weightedCount++
		}
	}
	srv.load.lastScan.Store(&scanSample{
		now, unsentAge, srv.featureVersion >= saturationFeatureVersion, protocol.CanUnweightedReplace(weightedCount, len(srv.placement)),
		uint64(len(srv.sessions)), srv.statistics.SessionsStarted,
	})
}

// sampleLoad runs until ctx ends.
func (srv *Server) sampleLoad(ctx context.Context) {
	s := &srv.load
	var tracker saturation.Tracker
	var publicationCount uint64
	// startedCounts has the samples of the last second.
	startedCounts := make([]uint64, time.Second/saturation.SampleInterval)
	for progressAt := time.Now(); wait.Sleep(ctx, saturation.SampleInterval) == nil; {
		now, scan := time.Now(), s.lastScan.Load()
		var backlog, applyBacklog time.Duration
		if srv.config.GetBacklog != nil {
			backlog, applyBacklog = srv.config.GetBacklog()
		}
		if count := s.publicationCount.Load(); count != publicationCount || applyBacklog == 0 {
			publicationCount, progressAt = count, now
		}
		// A scan that is overdue waits for the lock, like the changes.
		unsentAge := scan.unsentAge + max(0, now.Sub(scan.measuredAt)-2*protocol.HeartbeatInterval)
		startedCounts = append(startedCounts[1:], scan.startedCount)
		sample := saturation.Sample{
			HasArrivals: scan.startedCount-startedCounts[0] > scan.sessionCount/arrivalDivisor,
			Lag:         backlog + unsentAge, StuckDuration: now.Sub(progressAt), HasWeight: !srv.isLeaving(), Others: srv.listOtherLoads(now),
		}
		if scan.isEnabled {
			sample.LocalLag, sample.ApplyLag = applyBacklog+unsentAge, applyBacklog
		}
		state := tracker.Update(now, sample)
		s.state.Store(state)
		isInTime := !state.IsSaturated && sample.LocalLag <= saturation.MaxLag
		hasShortQueue := srv.config.Egress.GetStatistics().WaitingCount < spareSessionCount
		s.hasSpareCapacity.Store(isInTime && hasShortQueue && !srv.isLinkOverloaded.Load())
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

// hasSpareCapacity reports whether the controller can serve an agent that has a master already.
func (srv *Server) hasSpareCapacity() bool { return srv.load.hasSpareCapacity.Load() }

// sharesSaturation reports whether the controller lags as most masters do.
func (srv *Server) sharesSaturation() bool {
	staleness, _ := srv.config.GetReplicaLag()
	load := srv.getLoad()
	return load.IsSaturated && load.IsSharedAt(staleness)
}

// isOutsideShare reports whether the controller is too slow to be the master of c's agent.
func (c *connection) isOutsideShare() bool {
	load := c.server.getLoad()
	// The seed makes the hash independent of the agent's ranking, and of other controllers' shares.
	return load.Share < saturation.FullShare && !load.Keeps(xxh3.HashStringSeed(c.hypervisor, c.server.processID))
}

// admitTransfer decides on probe.RequestsTransfer. status is the answer.
func (srv *Server) admitTransfer(probe *protocol.Probe, status *protocol.Status) bool {
	isFull := status.IsFull && (!probe.HasFailedMaster || status.IsSaturationShared && !srv.load.lastScan.Load().canUnweightedReplace)
	switch {
	case isFull, status.Leaving && !probe.HasFailedMaster, status.ShedsAgent, status.Diverged, srv.stopping.Load(), protocol.IsLagging(status.GetStaleness()):
		return false
	case srv.hasSpareCapacity():
		return srv.load.transferLimiter.Allow()
	}
	return probe.HasFailedMaster && !protocol.IsLagging(srv.getLoad().Lag) && srv.load.failedTransferLimiter.Allow()
}
