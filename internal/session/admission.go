package session

import (
	"fmt"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// A controller is full at shareFactor times its share of the hypervisors, plus spareSessionCount.
	// That covers the loss of two thirds of the others without a verdict.
	shareFactor       = 3
	spareSessionCount = 64
	// masterlessLag is assumed for a last resort that states no lag.
	masterlessLag = 4 * time.Second
	// retryDelay is the advice in a refusal. Agents add their own backoff and jitter.
	retryDelay = 250 * time.Millisecond

	// A handshake takes about a millisecond, so handshakes get a third of the cores, and at most four.
	handshakeRatePerCore, maxHandshakeRate, handshakeBurst = 333, 4000, 16
)

// getSessionLimit returns the number of sessions at which the controller is full. The caller holds mutex.
func (srv *Server) getSessionLimit(status *protocol.Status) int {
	var ownWeight, totalWeight float64
	for _, controller := range srv.placement {
		switch {
		case controller.Name == srv.config.Name:
			ownWeight, totalWeight = controller.Weight, totalWeight+controller.Weight
		case !status.IsSuspected(controller.Name):
			totalWeight += controller.Weight
		}
	}
	if srv.store == nil || ownWeight == 0 {
		return spareSessionCount
	}
	return spareSessionCount + int(shareFactor*ownWeight/totalWeight*float64(srv.store.GetHypervisorCount()))
}

func (srv *Server) hasRoom(status *protocol.Status) bool {
	return len(srv.sessions)+len(srv.acquiring) < srv.getSessionLimit(status)
}

// keepsUp reports whether the controller is current, and sends its present agents' changes in time.
func (srv *Server) keepsUp() bool {
	return !srv.isLagging() && !srv.IsSaturated() && srv.sender.unsentAge < protocol.LagLimit && srv.config.Egress.GetStatistics().WaitingCount < spareSessionCount
}

// isFresherThan reports whether the controller would serve the agent of hello sooner than its last master. An agent that has lost its
// master states no lag. A whole fleet may be in that state, so those wait while the queue of snapshots is long.
func (srv *Server) isFresherThan(hello *protocol.Hello) bool {
	status := srv.getStatus()
	status.SendDelayMs = srv.getSendDelayMs()
	if hello.SwitchLagMs == 0 {
		return protocol.IsFresher(status.GetLag(), masterlessLag) && srv.config.Egress.GetStatistics().WaitingCount < spareSessionCount
	}
	return protocol.IsFresher(status.GetLag(), time.Duration(hello.SwitchLagMs)*time.Millisecond)
}

// admitTransfer answers an agent of release 5, which leaves a saturated master only with this consent. status is the answer.
func (srv *Server) admitTransfer(status *protocol.Status) bool {
	return !status.IsOverloaded && !status.Diverged && !srv.stopping.Load() && !protocol.IsLagging(status.GetLag()) && srv.returnLimiter.Allow()
}

// admitSession returns nil if the controller takes one more session. Its share is only a preference. A full controller takes every agent
// whose switch it is fresher than, one batch of Acquires at a time. The caller holds mutex.
func (srv *Server) admitSession(hello *protocol.Hello) *protocol.Refusal {
	if len(hello.Hypervisor) > protocol.MaxHypervisorLength {
		return &protocol.Refusal{
			Reason: protocol.Refusal_REASON_INVALID,
			Detail: fmt.Sprintf("the hypervisor's name has %d bytes, expected at most %d", len(hello.Hypervisor), protocol.MaxHypervisorLength),
		}
	}
	if srv.hasRoom(srv.verdicts.Load()) || srv.sessions[hello.Hypervisor] != nil {
		return nil
	}
	if hello.LastResort && srv.isFresherThan(hello) && len(srv.acquiring) < maxAcquireBatchSize {
		return nil
	}
	return &protocol.Refusal{
		Reason: protocol.Refusal_REASON_OVERLOADED, RetryAfterMs: uint32(retryDelay.Milliseconds()),
		Detail: "the controller has more than its share of the agents",
	}
}
