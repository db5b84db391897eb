package agent

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// The periods of the search for an alternative, normally and while the master is unhealthy.
	routineSearchInterval   = time.Second
	unhealthySearchInterval = protocol.HeartbeatInterval
	// settledProbeInterval is the least time between two probes of a standby that
	// reports verdicts unasked, while the master is healthy and the agent's first choice.
	settledProbeInterval = 3 * time.Second
	// failedSearchInterval applies after a search found no controller that can serve.
	// Without a majority, or under overload, all agents search at once.
	failedSearchInterval = 500 * time.Millisecond
	// immediateSearchCount failed searches are repeated at once if the master does
	// not serve. Each ends at the first controller that lags, and a large cluster may have many.
	immediateSearchCount = 5
)

// searchAlternatives keeps the standby connection, publishes the offers of
// other controllers, and ends the session on a verdict against the master.
func (s *session) searchAlternatives(ctx context.Context) {
	selector, master := s.agent.selector, s.link.controller.Name
	failureCount, mode := 0, searchRoutine
	var requested time.Time
	for delay := selector.jitter.apply(routineSearchInterval); s.watchStandby(ctx, delay, mode); {
		mode = s.getSearchMode()
		delay = selector.jitter.apply(routineSearchInterval)
		if mode == searchRoutine && selector.isFirstChoice(master) {
			if s.agent.config.Tuning.DisableStandby {
				selector.closeStandby()
				continue
			}
			if selector.hasUsableStandby() && selector.standby.detectsFailures && time.Since(requested) < settledProbeInterval {
				continue
			}
		}
		requested = time.Now()
		found := s.searchUntilEscalated(ctx, mode)
		if found == nil && s.getSearchMode() > mode {
			delay = 0
			continue
		}
		s.alternative.Store(found)
		switch {
		case found != nil && !found.isSuspected:
			failureCount = 0
			s.followOffer(found.status, mode)
			if mode != searchRoutine {
				delay = unhealthySearchInterval
			}
		case mode < searchStandbyFirst:
			failureCount = 0
		// The read loop needs time to see a suspect's offer.
		case failureCount < immediateSearchCount && found != nil:
			failureCount, delay = failureCount+1, silentReadTimeout
		case failureCount < immediateSearchCount:
			failureCount, delay = failureCount+1, 0
		default:
			delay = selector.jitter.apply(failedSearchInterval)
		}
	}
}

// followOffer ends the session if the standby's status alone justifies it. The
// read loop would notice only at its next frame, which may be a rare heartbeat.
func (s *session) followOffer(status *protocol.Status, mode searchMode) {
	switch {
	case s.agent.selector.suspects.shouldLeave(status, s.link.controller.Name):
		s.end(errSuspected)
	case status.AcceptsReturn && mode == searchRoutine && s.pendingQueryCount.Load() == 0 && s.agent.GetStatus().Master != "":
		s.end(errReturning)
	}
}

// getSearchMode returns the read loop's mode, or searchUrgent while another controller's verdict is against the master.
func (s *session) getSearchMode() searchMode {
	suspects := s.agent.selector.suspects
	if suspects.shouldLeave(suspects.statuses[sourceStandby].Load(), s.link.controller.Name) {
		return searchUrgent
	}
	return searchMode(s.searchMode.Load())
}

// watchStandby reads the standby for duration, or until it reports a verdict
// or the search mode exceeds mode. It returns false if ctx has ended.
func (s *session) watchStandby(ctx context.Context, duration time.Duration, mode searchMode) bool {
	selector, deadline := s.agent.selector, time.Now().Add(duration)
	if selector.standby != nil && duration > 0 {
		watchCtx, cancel := s.startInterruptibleStep(ctx)
		defer cancel()
		if len(s.escalationSignal) > 0 || searchMode(s.searchMode.Load()) > mode {
			cancel()
		}
		status, err := selector.standby.readStatus(watchCtx, deadline, func(status *protocol.Status) bool {
			selector.suspects.recordStatus(sourceStandby, status)
			return selector.suspects.shouldLeave(status, s.link.controller.Name)
		})
		if err == nil {
			if canServe(status) && selector.hasUsableStandby() {
				s.end(errSuspected)
			}
			return ctx.Err() == nil
		}
		// The replacement waits for the deadline, which paces the handshakes of all that controller's standby agents.
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			selector.penalize(selector.standby.controller)
			selector.closeStandby()
		}
	}
	return wait.SleepUntilSignal(ctx, time.Until(deadline), s.escalationSignal)
}

// startInterruptibleStep returns a context that ends when the search mode becomes more urgent.
func (s *session) startInterruptibleStep(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	s.cancelSearch.Store(&cancel)
	return ctx, cancel
}

// searchUntilEscalated abandons the search if the mode becomes more urgent, so
// that a routine search that waits for a silent standby does not delay a failover.
func (s *session) searchUntilEscalated(ctx context.Context, mode searchMode) *offer {
	ctx, cancel := s.startInterruptibleStep(ctx)
	defer cancel()
	if s.getSearchMode() > mode {
		return nil
	}
	return s.agent.selector.search(ctx, s.link.controller.Name, mode)
}

// setSearchMode passes the read loop's decision to searchAlternatives.
func (s *session) setSearchMode(mode searchMode) {
	if previous := searchMode(s.searchMode.Swap(int32(mode))); mode <= previous {
		return
	}
	if cancel := s.cancelSearch.Load(); cancel != nil {
		(*cancel)()
	}
	wait.Signal(s.escalationSignal)
}
