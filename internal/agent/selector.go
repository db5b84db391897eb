package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// penaltyDuration is how long a controller that failed or lagged is tried after the others.
	penaltyDuration = 4 * time.Second
	// A handshake costs about thirty times as much as a delta. While its master
	// may be serving, an agent dials at most dialBurst times and then once per dialInterval,
	// so that searching cannot overload a cluster that is already slow.
	dialBurst    = 6
	dialInterval = 2 * time.Second
	// urgentDialCount dials of the burst are reserved for leaving a silent master.
	urgentDialCount = 2
	// unreachableLogInterval spaces the warnings of an agent that reaches no controller.
	unreachableLogInterval = 30 * time.Second
)

// searchMode is the urgency of a search for another controller.
type searchMode int32

const (
	// searchRoutine looks for the best-ranked controller.
	searchRoutine searchMode = iota
	// searchStandbyOnly dials only if there is no standby.
	searchStandbyOnly
	// searchStandbyFirst asks the standby first. The master is known not to
	// serve, so dials are not rationed.
	searchStandbyFirst
	// searchUrgent asks the standby first, and does not wait long for it.
	searchUrgent
)

// getStagger returns the silence after which a search also contacts the next controller.
func (m searchMode) getStagger() time.Duration {
	return [...]time.Duration{2 * time.Second, time.Second, 250 * time.Millisecond, 100 * time.Millisecond}[m]
}

// selector ranks the controllers and keeps a standby connection to the best
// one besides the master. One goroutine at a time uses it, except for setPlacement and suspects.
type selector struct {
	config   Config
	witness  *witness
	ledger   *writeLedger
	learned  *learnedControllers
	suspects *suspectTable
	standby  *link
	// penalties gives the end of a penalty, by address.
	penalties       map[string]time.Time
	hadMaster       bool
	lastUnreachable time.Time
	dialLimiter     *rate.Limiter
	jitter          jitter

	mutex sync.Mutex
	// ranked holds the controllers in the order of preference.
	ranked []Controller
}

func newSelector(config Config, witness *witness, ledger *writeLedger) *selector {
	learned := loadLearnedControllers(config)
	ranked := learned.listInitialControllers()
	protocol.RankControllers(config.Hypervisor, ranked)
	return &selector{
		config: config, witness: witness, ledger: ledger, learned: learned, penalties: map[string]time.Time{}, ranked: ranked,
		suspects:    newSuspectTable(config.Tuning.MasterTimeout == 0),
		dialLimiter: rate.NewLimiter(rate.Every(dialInterval), dialBurst), jitter: newJitter(config.Hypervisor, 1),
	}
}

// setPlacement ranks the announced controllers. Seeds with other addresses remain as last choices.
func (s *selector) setPlacement(welcome *protocol.Welcome) {
	s.learned.recordPlacement(welcome.Controllers)
	var ranked []Controller
	for _, placed := range welcome.Controllers {
		ranked = append(ranked, Controller{Name: placed.Name, Address: placed.Address, Weight: placed.Weight})
	}
	for _, seed := range s.config.Controllers {
		if !slices.ContainsFunc(ranked, func(placed Controller) bool { return placed.Address == seed.Address }) {
			ranked = append(ranked, Controller{Name: seed.Name, Address: seed.Address})
		}
	}
	protocol.RankControllers(s.config.Hypervisor, ranked)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ranked = ranked
}

func (s *selector) getRanked() []Controller {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ranked
}

// isPreferred reports whether the controller named candidate ranks above master.
func (s *selector) isPreferred(candidate, master string) bool {
	for _, controller := range s.getRanked() {
		if controller.Name == master || controller.Name == candidate {
			return controller.Name != master && controller.Weight > 0
		}
	}
	return false
}

func (s *selector) isFirstChoice(name string) bool { return s.getRanked()[0].Name == name }

func (s *selector) penalize(controller Controller) {
	s.penalties[controller.Address] = time.Now().Add(penaltyDuration)
}

// getPenalty returns the remaining penalty. A suspect always has one, but the
// shortest, so that a wrong verdict cannot hide the only controller that serves.
func (s *selector) getPenalty(controller Controller, now time.Time) time.Duration {
	penalty := max(0, s.penalties[controller.Address].Sub(now))
	if s.suspects.isSuspected(controller.Name) {
		return max(1, penalty)
	}
	return penalty
}

func (s *selector) isPenalized(controller Controller) bool {
	return s.getPenalty(controller, time.Now()) > 0
}

func (s *selector) closeStandby() {
	if s.standby != nil {
		s.standby.close()
		s.standby = nil
	}
}

// takeLink returns the connection for the next Hello: the standby, without
// waiting for any answer, or else a new one. It returns nil if no controller
// answers, or if the first one cannot serve and isLastResort is false.
func (s *selector) takeLink(ctx context.Context, isLastResort bool) *link {
	switch {
	case s.hasUsableStandby():
	case s.hadMaster:
		s.search(ctx, "", searchUrgent)
	// The first answer brings the placement, which may name a better first choice than the seeds did.
	case s.search(ctx, "", searchRoutine) != nil && !s.isFirstChoice(s.standby.controller.Name):
		s.search(ctx, "", searchRoutine)
	}
	taken := s.standby
	if taken == nil || s.isPenalized(taken.controller) && !isLastResort {
		return nil
	}
	s.standby, s.hadMaster = nil, true
	return taken
}

// getCandidates orders the controllers other than master for a search.
func (s *selector) getCandidates(master string, mode searchMode) []Controller {
	if mode == searchStandbyOnly && s.standby != nil && !s.suspects.isSuspected(s.standby.controller.Name) {
		return []Controller{s.standby.controller}
	}
	candidates := slices.DeleteFunc(slices.Clone(s.getRanked()), func(controller Controller) bool {
		return master != "" && controller.Name == master
	})
	now := time.Now()
	getPriority := func(controller Controller) time.Duration {
		penalty := s.getPenalty(controller, now)
		if penalty == 0 && mode != searchRoutine && s.isStandby(controller) {
			return -1
		}
		return penalty
	}
	slices.SortStableFunc(candidates, func(a, b Controller) int { return int(getPriority(a) - getPriority(b)) })
	return candidates
}

func (s *selector) isStandby(controller Controller) bool {
	return s.standby != nil && s.standby.controller.Address == controller.Address
}

// answer is the outcome of contacting one candidate. Its link may be set despite an error.
type answer struct {
	candidate Controller
	link      *link
	status    *protocol.Status
	err       error
}

var errIsMaster = errors.New("the address leads to the master")

// search contacts the candidates in order, each when the previous ones have
// failed or been silent for a while, until one answers. If that one can serve,
// it becomes the standby and search returns its offer.
func (s *selector) search(ctx context.Context, master string, mode searchMode) *offer {
	candidates, requested := s.getCandidates(master, mode), time.Now()
	searchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	var first *answer
	var failures []error
	for runningCount := 0; ; {
		var nextStart <-chan time.Time
		// A refused connection is cheap, so only a completed handshake spends a token.
		if master != "" && !s.mayDial(mode) {
			candidates = slices.DeleteFunc(candidates, func(candidate Controller) bool { return !s.isStandby(candidate) })
		}
		if len(candidates) > 0 && searchCtx.Err() == nil {
			contacted := answer{candidate: candidates[0]}
			if s.isStandby(contacted.candidate) {
				contacted.link = s.standby
			}
			go func() { answers <- s.contact(searchCtx, contacted, master) }()
			candidates, runningCount, nextStart = candidates[1:], runningCount+1, time.After(mode.getStagger())
		}
		if runningCount == 0 {
			break
		}
		select {
		case <-nextStart:
		case received := <-answers:
			runningCount--
			if received.err == nil && first == nil {
				first = &received
				cancel()
			} else if ctx.Err() == nil || received.link != s.standby {
				failures = append(failures, received.err)
				s.discard(received, ctx.Err() == nil)
			}
		}
	}
	if first == nil {
		if master == "" && ctx.Err() == nil && time.Since(s.lastUnreachable) > unreachableLogInterval {
			s.lastUnreachable = time.Now()
			s.config.Logger.Warn("no controller is reachable; keeping the table", "error", errors.Join(failures...))
		}
		return nil
	}
	return s.accept(*first, requested)
}

// mayDial reports whether an agent that has a master may dial in mode.
func (s *selector) mayDial(mode searchMode) bool {
	switch mode {
	case searchStandbyFirst:
		return true
	case searchUrgent:
		return s.dialLimiter.Tokens() >= 1
	}
	return s.dialLimiter.Tokens() >= 1+urgentDialCount
}

// contact dials the candidate unless it has a link, and probes it.
func (s *selector) contact(ctx context.Context, contacted answer, master string) answer {
	if contacted.link == nil {
		contacted.link, contacted.err = dialLink(ctx, &s.config, contacted.candidate, s.setPlacement)
		if contacted.err == nil {
			s.dialLimiter.Allow()
		}
	}
	if contacted.err == nil && contacted.link.controller.Name == master {
		contacted.err = errIsMaster
	}
	if contacted.err == nil {
		probe := &protocol.Probe{Master: master, RequestsReturn: master != "" && s.isPreferred(contacted.link.controller.Name, master)}
		s.witness.fillProbe(probe)
		probe.WriteReport = s.ledger.getReport(contacted.link)
		contacted.status, contacted.err = contacted.link.probe(ctx, probe)
	}
	return contacted
}

func (s *selector) discard(received answer, penalize bool) {
	if penalize && received.err != nil {
		s.penalize(received.candidate)
	}
	if received.link == s.standby {
		s.closeStandby()
	} else if received.link != nil {
		received.link.close()
	}
}

// accept makes the first answer the standby, unless the present one is better. It returns nil unless that controller can serve.
func (s *selector) accept(first answer, requested time.Time) *offer {
	s.suspects.recordStatus(sourceStandby, first.status)
	isServing, isSuspected := canServe(first.status), s.suspects.isSuspected(first.link.controller.Name)
	switch {
	case first.link == s.standby:
	case s.standby == nil, isServing && (!isSuspected || !s.hasUsableStandby()):
		s.closeStandby()
		s.standby = first.link
	default:
		first.link.close()
	}
	if !isServing {
		s.penalize(first.candidate)
		return nil
	}
	delete(s.penalties, first.candidate.Address)
	return &offer{status: first.status, requested: requested, answered: time.Now(), isSuspected: isSuspected}
}

func canServe(status *protocol.Status) bool {
	return status.GetStaleness() <= protocol.LagLimit && !status.Leaving
}

// hasUsableStandby reports whether the standby can take a Hello without a search.
func (s *selector) hasUsableStandby() bool {
	return s.standby != nil && !s.isPenalized(s.standby.controller)
}
