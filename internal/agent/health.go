package agent

import (
	"errors"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// silentReadTimeout is the read timeout while the master is silent.
	silentReadTimeout = 10 * time.Millisecond
	// minSuspicion lets a master that was stalled together with the agent resume.
	minSuspicion = 40 * time.Millisecond
	// abandonTimeout is the silence after which the agent reconnects although no other controller answers.
	abandonTimeout = 3 * time.Second
	// maxToleratedLag leaves time to find another master within the 5 s delivery bound.
	maxToleratedLag = 2 * time.Second
	echoTimeout     = time.Second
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
}

// health decides when to leave a master. It performs no I/O and reads no clock.
//
// A symptom alone only starts the search for another controller. The agent
// moves once one has answered, so that a stall or an overload of the agent's
// own host, or an election, moves nobody.
type health struct {
	masterTimeout   time.Duration
	helloSent       time.Time
	snapshotTimeout time.Duration
	snapshotSize    int
	swept           bool
	// diverged means that the master's log is a fork of the one that the switch followed.
	diverged bool

	lastHeard time.Time
	// timedOut is set while reads time out. silence is then the time from
	// lastHeard to the start of the last read. Only a read that starts late
	// proves silence: one that ends late may have been stalled.
	timedOut bool
	silence  time.Duration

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

// getSuspicionTimeout returns the silence after which the master is suspected.
func (h *health) getSuspicionTimeout() time.Duration { return h.masterTimeout - minSuspicion }

func (h *health) getReadDeadline(now time.Time) time.Time {
	deadline, earliest := h.lastHeard.Add(h.getSuspicionTimeout()), now.Add(silentReadTimeout)
	if deadline.Before(earliest) {
		return earliest
	}
	return deadline
}

func (h *health) recordRead(start, end time.Time, timedOut bool) {
	if h.echoPending {
		h.echoWait += min(end.Sub(start), h.masterTimeout)
	}
	if !timedOut {
		h.lastHeard, h.timedOut, h.silence = end, false, 0
		return
	}
	h.silence = start.Sub(h.lastHeard)
	h.timedOut = end.Sub(h.lastHeard) >= h.getSuspicionTimeout()
}

func (h *health) recordStatus(status *protocol.Status, isEcho bool) {
	h.staleness, h.leaving, h.lastStatus = status.GetStaleness(), status.Leaving, h.lastHeard
	if isEcho {
		h.echoPending, h.echoWait = false, 0
	}
}

func (h *health) findSymptom(now time.Time) error {
	switch {
	case h.timedOut:
		return errSilent
	case h.leaving:
		return errLeaving
	case h.echoWait > echoTimeout:
		return errLate
	case !h.swept && now.Sub(h.helloSent) > h.snapshotTimeout+time.Duration(h.snapshotSize)*time.Second/minSnapshotRate:
		return errStalled
	case h.staleness > h.masterTimeout:
		return errStale
	}
	return nil
}

// decide returns how the agent should search for another controller, and the
// reason to leave now, if any. alternative is the latest offer, or nil.
func (h *health) decide(now time.Time, alternative *offer) (mode searchMode, reason error) {
	symptom := h.findSymptom(now)
	if symptom == nil {
		h.unhealthySince = time.Time{}
		if h.diverged && alternative != nil && !alternative.status.Diverged {
			return searchRoutine, errDiverged
		}
		if h.swept && alternative != nil && alternative.status.AcceptsReturn {
			return searchRoutine, errReturning
		}
		return searchRoutine, nil
	}
	if h.unhealthySince.IsZero() {
		h.unhealthySince = now
	}
	shouldLeave := alternative != nil && !alternative.requested.Before(h.unhealthySince)
	mode = searchStandbyFirst
	switch {
	case errors.Is(symptom, errSilent):
		mode = searchUrgent
		shouldLeave = (shouldLeave && h.silence >= h.masterTimeout || h.silence >= abandonTimeout) && now.Sub(h.unhealthySince) >= minSuspicion
	case errors.Is(symptom, errStale):
		// A master that is behind but advancing is probably overloaded, like all
		// the others. Handshakes and moves would make that worse.
		requiredCurrentMs := uint32(minCurrentMs)
		if now.Sub(h.lastAdvance) < h.getSuspicionTimeout() && h.staleness < maxToleratedLag {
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
