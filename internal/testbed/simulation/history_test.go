package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

// forkBeforeChange delivers one change to h, and returns a longer log that lacks it.
func (w *world) forkBeforeChange() *replicatedLog {
	forkIndex := w.log.getLastIndex()
	w.apply(putPort(portCount, "hv-0"))
	w.waitForDelivery(time.Second)
	forked := w.log.fork(forkIndex)
	for forked.getLastIndex() < w.log.getLastIndex()+100 {
		forked.append(intent.NewAcquireCommand())
	}
	return forked
}

func (h *hypervisor) expectHoldUnderFork() {
	h.world.t.Helper()
	before := h.GetState()
	time.Sleep(time.Minute)
	if status := h.agent.GetStatus(); status.Switch != before || !strings.Contains(status.HoldReason, "forked") {
		h.world.t.Fatalf("the switch went from %+v to %+v, with hold reason %q", before, status.Switch, status.HoldReason)
	}
}

func TestForkWithHigherIndexCannotChangeTable(t *testing.T) {
	runScenario(t, useRuntimeDirectory(t), func(w *world, h *hypervisor) {
		original, forked := w.log, w.forkBeforeChange()
		h.expectWrites(noWrites, func() {
			w.killAll()
			w.startAll(forked)
			h.expectHoldUnderFork()
			h.stopAgent()
			h.startAgent()
			h.expectHoldUnderFork()

			// The original disks return, which needs no adoption.
			w.killAll()
			w.startAll(original)
			w.waitForDelivery(deliveryBound)
		})
		if reason := h.agent.GetStatus().HoldReason; reason != "" {
			w.t.Fatalf("the agent still holds its table: %s", reason)
		}
	})
}

func TestAgentLeavesAndAvoidsAControllerWithAForkedLog(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		forked, preferred := w.forkBeforeChange(), w.rankControllers(h)[0]
		h.stopAgent()
		preferred.kill()
		preferred.start(forked)
		h.expectWrites(noWrites, func() {
			h.startAgent()
			w.waitForDelivery(deliveryBound)
			moveCount := h.agent.GetStatus().Moves
			time.Sleep(10 * holdDown)
			if status := h.agent.GetStatus(); status.Master == preferred.name || status.Moves != moveCount || status.HoldReason != "" {
				w.t.Fatalf("the agent returned to the fork: %+v", status)
			}
		})
	})
}

func TestNewLeadershipsExtendTheHistory(t *testing.T) {
	runScenario(t, useRuntimeDirectory(t), func(w *world, h *hypervisor) {
		for index := range 6 {
			h.stopAgent()
			for range index % 3 {
				w.log.append(nil)
			}
			h.startAgent()
			w.waitForDelivery(deliveryBound)
			w.log.append(nil)
			time.Sleep(time.Second) // The switch's version is now that of an empty entry.
		}
		if fence := h.GetState().Fence; fence.History == 0 || fence.History != w.log.getHistory().GetID(fence.Version) {
			w.t.Fatalf("the switch has the fence %+v, expected history %d", fence, w.log.getHistory().GetID(fence.Version))
		}
	})
}

func TestAgentPresentsItsReceiptWithoutAMajority(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		forkIndex := w.log.getLastIndex()
		version := w.apply(deletePort(7))
		time.Sleep(time.Second)
		w.killAll()
		oldCopy := w.log.fork(forkIndex)
		oldCopy.quorum.close()
		w.startAll(oldCopy)
		time.Sleep(5 * time.Second)
		for range 20 {
			time.Sleep(time.Second)
			var receiptVersion uint64
			for _, c := range w.controllers {
				receiptVersion = max(receiptVersion, c.getSessionServer().ListAgentVersionReports()[h.name].ReceiptVersion)
			}
			if receiptVersion != version {
				w.t.Fatalf("the controllers know a receipt for version %d, expected %d", receiptVersion, version)
			}
		}
	})
}
