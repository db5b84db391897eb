package session

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/egress"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// A controller is full at shareFactor times its share of the hypervisors, plus spareSessionCount.
	// That covers the loss of two thirds of the others without a verdict.
	shareFactor       = 3
	spareSessionCount = 64
	// retryDelay is the advice in a refusal. Agents add their own backoff and jitter.
	retryDelay = 250 * time.Millisecond

	// handshakeCost is that of a handshake's packets in the egress budget.
	handshakeCost                    = 5 << 10
	minHandshakeRate, handshakeBurst = 100, 16
)

// getSessionLimit returns the number of sessions at which the controller is full. The caller holds mutex.
func (h *Hub) getSessionLimit(status *protocol.Status) int {
	var ownWeight, totalWeight float64
	for _, controller := range h.placement {
		switch {
		case controller.Name == h.config.Name:
			ownWeight, totalWeight = controller.Weight, totalWeight+controller.Weight
		case !status.IsSuspected(controller.Name):
			totalWeight += controller.Weight
		}
	}
	if h.store == nil || ownWeight == 0 {
		return spareSessionCount
	}
	return spareSessionCount + int(shareFactor*ownWeight/totalWeight*float64(h.store.GetHypervisorCount()))
}

func (h *Hub) hasRoom(status *protocol.Status) bool {
	return len(h.sessions)+len(h.acquiring) < h.getSessionLimit(status)
}

// admitSession returns nil if the controller takes one more session. A full one still takes agents that have found no
// other, at handoverRate, but only while it keeps up with Raft and with its present agents. The caller holds mutex.
func (h *Hub) admitSession(hello *protocol.Hello) *protocol.Refusal {
	if h.hasRoom(h.verdicts.Load()) || h.sessions[hello.Hypervisor] != nil {
		return nil
	}
	keepsUp := !h.isLagging() && h.GetBacklog().Age < protocol.LagLimit && h.config.Egress.GetWaitingCount() < spareSessionCount
	if hello.LastResort && keepsUp && h.returnLimiter.Allow() {
		return nil
	}
	return &protocol.Refusal{
		Reason: protocol.Refusal_REASON_OVERLOADED, RetryAfterMs: uint32(retryDelay.Milliseconds()),
		Detail: "the controller has more than its share of the agents",
	}
}

// updateAdmission is called periodically. The caller holds mutex.
func (h *Hub) updateAdmission(status *protocol.Status) {
	h.isFull.Store(!h.hasRoom(status))
	// A handshake takes about a millisecond, so handshakes get a third of the cores, and at most four.
	// Their bytes follow the bulk rate without being charged to it, since anyone can start one.
	cpuLimit, linkLimit := float64(min(4000, 333*runtime.GOMAXPROCS(0))), h.config.Egress.GetRate(egress.ClassBulk)/handshakeCost
	h.handshakeLimiter.SetLimit(rate.Limit(max(minHandshakeRate, min(cpuLimit, linkLimit))))
}
