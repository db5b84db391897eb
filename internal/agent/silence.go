package agent

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// The agent's own timer. Under a monitored master it covers only a path that this agent
// alone has lost, and a standby that fails together with the master. It then has three stages:
// an unusual gap makes the agent ask the master for a Status, no answer starts
// a search, which may bring a verdict, and pathTimeout without an answer ends the session.
const (
	// silentReadTimeout is the read timeout while the master is silent.
	silentReadTimeout = 10 * time.Millisecond
	// minSilenceTimeout lets a master that was stalled together with the agent resume.
	minSilenceTimeout = 40 * time.Millisecond
	// abandonTimeout is the silence after which the agent reconnects although no other controller answers.
	abandonTimeout = 3 * time.Second

	// A gap is unusual from gapFactor times the mean, within minGapTimeout and maxGapTimeout.
	gapFactor     = 8
	minGapTimeout = 100 * time.Millisecond
	maxGapTimeout = protocol.RareHeartbeatInterval + minGapTimeout
	// gapSmoothing is the number of reads over which the mean gap is averaged.
	gapSmoothing = 16
	// statusRequestInterval spaces the requests. Each is a new segment, which makes TCP repair an earlier loss.
	statusRequestInterval = 100 * time.Millisecond
	searchTimeout         = 40 * time.Millisecond
	// pathTimeout outlasts ten requests, and two of TCP's retransmission timeouts.
	pathTimeout = time.Second
)

type silenceState struct {
	lastHeard time.Time
	// timedOut is set while reads time out. silence is then the time from
	// lastHeard to the start of the last read. Only a read that starts late
	// proves silence: one that ends late may have been stalled.
	timedOut bool
	silence  time.Duration
	// gapDeficit is maxGapTimeout/gapFactor minus the mean time between two reads with data.
	gapDeficit time.Duration
	// lastRequest is zero unless a request for a Status is unanswered. requestWait is the
	// time spent in reads since the first one, without the stalls of the agent's own host.
	lastRequest time.Time
	requestWait time.Duration
}

// getGapTimeout returns the silence at which the agent starts to act.
func (h *health) getGapTimeout() time.Duration {
	switch {
	case !h.isMonitored:
		return h.masterTimeout - minSilenceTimeout
	case !h.swept:
		return minGapTimeout
	}
	return min(max(maxGapTimeout-gapFactor*h.gapDeficit, minGapTimeout), maxGapTimeout)
}

func (h *health) getReadDeadline(now time.Time) time.Time {
	deadline, earliest := h.lastHeard.Add(h.getGapTimeout()), now.Add(silentReadTimeout)
	// Neither the echo timeout nor the move after it waits for the next rare heartbeat.
	if echoDeadline := now.Add(h.getEchoTimeout() - h.echoWait); h.isMonitored && h.echoPending && echoDeadline.Before(deadline) {
		deadline = echoDeadline
	}
	if deadline.Before(earliest) {
		return earliest
	}
	return deadline
}

func (h *health) recordRead(start, end time.Time, timedOut bool) {
	if h.echoPending {
		h.echoWait += min(end.Sub(start), max(h.masterTimeout, h.getGapTimeout()))
	}
	if timedOut {
		h.silence, h.timedOut = start.Sub(h.lastHeard), end.Sub(h.lastHeard) >= h.getGapTimeout()
		if !h.lastRequest.IsZero() {
			h.requestWait += min(end.Sub(start), 2*silentReadTimeout)
		}
		return
	}
	// A master that had to be asked has become idle.
	gapDeficit := time.Duration(0)
	if h.lastRequest.IsZero() {
		gapDeficit = h.gapDeficit + (maxGapTimeout/gapFactor-min(end.Sub(h.lastHeard), maxGapTimeout)-h.gapDeficit)/gapSmoothing
	}
	h.silenceState = silenceState{lastHeard: end, gapDeficit: gapDeficit}
}

// isStatusRequestDue also applies to an unmonitored master, whose answer over TCP shows that only UDP is blocked.
func (h *health) isStatusRequestDue(now time.Time) bool {
	return (h.silence >= h.getGapTimeout() || !h.isMonitored && h.timedOut) && now.Sub(h.lastRequest) >= statusRequestInterval
}

// startStatusRequest reports whether the probe that is sent at now must request a Status.
func (h *health) startStatusRequest(now time.Time) bool {
	if !h.isStatusRequestDue(now) {
		return false
	}
	h.lastRequest = now
	return true
}

// isSilent reports whether the silence justifies a search.
func (h *health) isSilent() bool {
	if h.isMonitored {
		return h.requestWait >= searchTimeout
	}
	return h.timedOut
}

// hasSilenceExpired reports whether the silence justifies a move without a verdict.
func (h *health) hasSilenceExpired() bool {
	if h.isMonitored {
		return h.requestWait >= pathTimeout
	}
	return h.silence >= h.masterTimeout
}

// shouldAbandon reports whether the silence justifies a new connection although no other controller answers.
func (h *health) shouldAbandon() bool {
	if h.isMonitored {
		return h.requestWait >= abandonTimeout-h.getGapTimeout()
	}
	return h.silence >= abandonTimeout
}
