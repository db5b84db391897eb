package agent

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// The periods of the search for an alternative, normally and while the master has trouble.
	routineSearchInterval  = time.Second
	troubledSearchInterval = protocol.HeartbeatInterval
	// futileSearchInterval applies after a search found no controller that can serve.
	// Without a majority, or under overload, all agents search at once.
	futileSearchInterval = 500 * time.Millisecond
)

// searchAlternatives keeps the standby connection, and publishes the offers of other controllers.
func (s *session) searchAlternatives(ctx context.Context) {
	selector, master := s.agent.selector, s.link.controller.Name
	wasFutile := false
	for delay := selector.jitter.apply(routineSearchInterval); sleep(ctx, delay, s.troubleSignal); {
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
			if wasFutile {
				delay = selector.jitter.apply(futileSearchInterval)
			} else if mode == searchUrgent {
				delay = 0
			}
			wasFutile = true
			continue
		}
		wasFutile = false
		s.alternative.Store(&offer{status, requested, time.Now()})
		if mode != searchRoutine {
			delay = troubledSearchInterval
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
	select {
	case s.troubleSignal <- struct{}{}:
	default:
	}
}
