package agent

import (
	"errors"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// probeInterval is the mean time between two probes of a master, and rareProbeInterval that of a monitored, current one.
	probeInterval     = 500 * time.Millisecond
	rareProbeInterval = time.Second
	// suspectFallbackDelay is how long an agent with an unhealthy master searches for a controller that is not suspected.
	suspectFallbackDelay = time.Second
	// maxToleratedLag leaves time to find another master within the 5 s delivery bound.
	maxToleratedLag = 2 * time.Second
	// echoTimeout limits the wait for a probe's nonce, and rareEchoTimeout the wait for a rare heartbeat with it.
	echoTimeout     = time.Second
	rareEchoTimeout = 2 * time.Second
	// A snapshot must arrive within snapshotTimeout plus its size at minSnapshotRate
	// bytes per second. An agent's first one may queue behind a whole fleet's.
	snapshotTimeout      = 2500 * time.Millisecond
	firstSnapshotTimeout = 10 * time.Second
	minSnapshotRate      = 64 << 10
	// minCurrentMs is two of a controller's ReadIndex rounds. After an election,
	// all healthy controllers become current within one.
	minCurrentMs = 50
	// minSteadyCurrentMs shows that a controller keeps up with the load.
	minSteadyCurrentMs = 3000
)

// offer is another controller's answer that it can serve.
type offer struct {
	status *protocol.Status
	// requested precedes the probe and answered follows its answer.
	requested, answered time.Time
	isSuspected         bool
}

// health decides when to leave a master. It performs no I/O and reads no clock.
//
// A symptom alone only starts the search for another controller. The agent
// moves once one has answered, so that a stall or an overload of the agent's
// own host, or an election, moves nobody.
type health struct {
	masterTimeout time.Duration
	// isMonitored means that heartbeats are rare, because a standby would report the master's failure.
	isMonitored, acceptsRareHeartbeats bool
	// isFailing means that the master reports a verdict against itself.
	isFailing       bool
	helloSent       time.Time
	snapshotTimeout time.Duration
	snapshotSize    int
	swept           bool
	// diverged means that the master's log is a fork of the one that the switch followed.
	diverged bool

	silenceState

	staleness time.Duration
	leaving   bool
	// lastAdvance is when the last delta arrived. One without changes is sent only for a new version.
	lastAdvance time.Time
	lastStatus  time.Time
	// echoWait is the time spent in reads since a probe that has not been echoed.
	// The time that the agent spends on its own backlog is not the master's fault.
	echoWait    time.Duration
	echoPending bool

	unhealthySince time.Time
}

func (h *health) recordStatus(status *protocol.Status, isEcho bool) {
	h.staleness, h.leaving, h.lastStatus = status.GetStaleness(), status.Leaving, h.lastHeard
	h.isMonitored = h.acceptsRareHeartbeats && status.DetectsFailures
	if isEcho {
		h.echoPending, h.echoWait = false, 0
	}
}

func (h *health) getProbeInterval() time.Duration {
	if h.isMonitored && h.swept && h.unhealthySince.IsZero() {
		return rareProbeInterval
	}
	return probeInterval
}

func (h *health) getEchoTimeout() time.Duration {
	if h.isMonitored {
		return rareEchoTimeout
	}
	return echoTimeout
}

func (h *health) detectMasterFailure(now time.Time) error {
	switch {
	case h.isSilent():
		return errSilent
	case h.leaving:
		return errLeaving
	case h.echoWait > h.getEchoTimeout():
		return errLate
	case !h.swept && now.Sub(h.helloSent) > h.snapshotTimeout+time.Duration(h.snapshotSize)*time.Second/minSnapshotRate:
		return errStalled
	case h.staleness > h.masterTimeout:
		return errStale
	case h.isFailing:
		return errSuspected
	}
	return nil
}

// decide returns how the agent should search for another controller, and the
// reason to leave now, if any. alternative is the latest offer, or nil.
func (h *health) decide(now time.Time, alternative *offer) (mode searchMode, reason error) {
	symptom := h.detectMasterFailure(now)
	if symptom == nil {
		h.unhealthySince = time.Time{}
		if h.diverged && alternative != nil && !alternative.status.Diverged {
			return searchRoutine, errDiverged
		}
		if h.swept && alternative != nil && alternative.status.AcceptsReturn && !alternative.isSuspected {
			return searchRoutine, errReturning
		}
		return searchRoutine, nil
	}
	if h.unhealthySince.IsZero() {
		h.unhealthySince = now
	}
	// No promise may depend on a verdict, so a suspect is better than a master that does not serve.
	acceptsSuspect := now.Sub(h.unhealthySince) >= suspectFallbackDelay && !errors.Is(symptom, errSuspected)
	shouldLeave := alternative != nil && !alternative.requested.Before(h.unhealthySince) && (!alternative.isSuspected || acceptsSuspect)
	mode = searchStandbyFirst
	switch {
	case errors.Is(symptom, errSilent):
		mode = searchUrgent
		shouldLeave = (shouldLeave && h.hasSilenceExpired() || h.shouldAbandon()) && now.Sub(h.unhealthySince) >= minSilenceTimeout
	case errors.Is(symptom, errSuspected):
		mode = searchUrgent
	case errors.Is(symptom, errStale):
		// A master that is behind but advancing is probably overloaded, like all
		// the others. Handshakes and moves would make that worse.
		requiredCurrentMs := uint32(minCurrentMs)
		if now.Sub(h.lastAdvance) < h.masterTimeout-minSilenceTimeout && h.staleness < maxToleratedLag {
			mode, requiredCurrentMs = searchStandbyOnly, minSteadyCurrentMs
		}
		shouldLeave = shouldLeave && alternative.status.CurrentMs >= requiredCurrentMs && h.lastStatus.After(alternative.answered)
	case errors.Is(symptom, errStalled):
		// Without a majority, no snapshot begins anywhere, and waiting is best.
		shouldLeave = shouldLeave || h.snapshotSize > 0 && now.Sub(h.unhealthySince) > firstSnapshotTimeout
	}
	if !shouldLeave {
		return mode, nil
	}
	return mode, symptom
}
