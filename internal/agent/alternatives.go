package agent

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// The periods of the search for an alternative, normally and while the master is unhealthy.
	routineSearchInterval   = time.Second
	unhealthySearchInterval = protocol.HeartbeatInterval
	// failedSearchInterval applies after a search found no controller that can serve.
	// Without a majority, or under overload, all agents search at once.
	failedSearchInterval = 500 * time.Millisecond
	// immediateSearchCount failed searches are repeated at once if the master does
	// not serve. Each ends at the first controller that lags, and a large cluster may have many.
	immediateSearchCount = 5
)

// searchAlternatives keeps the standby connection, and publishes the offers of other controllers.
func (s *session) searchAlternatives(ctx context.Context) {
	selector, master := s.agent.selector, s.link.controller.Name
	failureCount := 0
	for delay := selector.jitter.apply(routineSearchInterval); wait.SleepUntilSignal(ctx, delay, s.escalationSignal); {
		mode := searchMode(s.searchMode.Load())
		delay = selector.jitter.apply(routineSearchInterval)
		if mode == searchRoutine && s.agent.config.Tuning.DisableStandby && selector.isFirstChoice(master) {
			selector.closeStandby()
			continue
		}
		requested := time.Now()
		status := s.searchUntilEscalated(ctx, mode)
		if status == nil && searchMode(s.searchMode.Load()) > mode {
			delay = 0
			continue
		}
		if status == nil {
			s.alternative.Store(nil)
			if mode < searchStandbyFirst {
				failureCount = 0
			} else if failureCount++; failureCount <= immediateSearchCount {
				delay = 0
			} else {
				delay = selector.jitter.apply(failedSearchInterval)
			}
			continue
		}
		failureCount = 0
		s.alternative.Store(&offer{status, requested, time.Now()})
		if mode != searchRoutine {
			delay = unhealthySearchInterval
		}
	}
}

// searchUntilEscalated abandons the search if the mode becomes more urgent, so
// that a routine search that waits for a silent standby does not delay a failover.
func (s *session) searchUntilEscalated(ctx context.Context, mode searchMode) *protocol.Status {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.cancelSearch.Store(&cancel)
	if searchMode(s.searchMode.Load()) > mode {
		return nil
	}
	return s.agent.selector.search(ctx, s.link.controller.Name, mode)
}

// setSearchMode passes the read loop's verdict to searchAlternatives.
func (s *session) setSearchMode(mode searchMode) {
	if previous := searchMode(s.searchMode.Swap(int32(mode))); mode <= previous {
		return
	}
	if cancel := s.cancelSearch.Load(); cancel != nil {
		(*cancel)()
	}
	wait.Signal(s.escalationSignal)
}
