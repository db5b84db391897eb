package simulation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestAgentRestartsWithNoControllerUp(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		w.killAll()
		h.expectWrites(noWrites, func() {
			h.stopAgent()
			h.startAgent()
			time.Sleep(time.Minute)
			w.startAll(w.log)
			w.waitForDelivery(deliveryBound)
		})
	})
}

func (h *hypervisor) expectRestoredTable(before vswitch.State) {
	h.world.t.Helper()
	time.Sleep(time.Millisecond)
	if after := h.GetState(); after.Fence != before.Fence || after.FlowCount != before.FlowCount {
		h.world.t.Fatalf("the switch had %+v and now has %+v", before, after)
	}
}

func TestEmptySwitchIsRefilledWithNoControllerUp(t *testing.T) {
	runScenario(t, useRuntimeDirectory(t), func(w *world, h *hypervisor) {
		w.apply(deletePort(7), putPort(5, "hv-3"))
		w.waitForDelivery(time.Second)
		w.killAll()
		before := h.GetState()
		h.restartSwitch()
		h.expectRestoredTable(before)

		h.stopAgent()
		h.restartSwitch()
		h.startAgent()
		h.expectRestoredTable(before)
	})
}

func TestDamagedOrOldRetainedInputIsIgnored(t *testing.T) {
	runScenario(t, useRuntimeDirectory(t), func(w *world, h *hypervisor) {
		path := filepath.Join(h.config.RuntimeDirectory, "input.v1")
		old, err := os.ReadFile(path)
		if err != nil {
			w.t.Fatal(err)
		}
		w.apply(deletePort(7))
		w.waitForDelivery(time.Second)
		w.killAll()
		damaged := append([]byte(nil), old...)
		damaged[len(damaged)/2] ^= 1
		for _, content := range [][]byte{old, damaged, old[:len(old)/2]} {
			h.stopAgent()
			if err := os.WriteFile(path, content, 0o600); err != nil {
				w.t.Fatal(err)
			}
			h.expectWrites(noWrites, func() {
				h.startAgent()
				time.Sleep(time.Second)
			})
		}
		w.startAll(w.log)
		h.expectWrites(noWrites, func() { w.waitForDelivery(deliveryBound) })
	})
}

// expectHoldUntilAdoption checks that nothing is written for a minute, and that adoption writes what it previewed.
func (h *hypervisor) expectHoldUntilAdoption(expectedReason string) {
	w := h.world
	w.t.Helper()
	before := h.GetState()
	time.Sleep(time.Minute)
	preview := h.query(protocol.Query_KIND_VERIFY)
	if after := h.GetState(); after != before || !strings.Contains(preview.HoldReason, expectedReason) || preview.Writes.Deletes == 0 {
		w.t.Fatalf("the switch went from %+v to %+v; preview %v", before, after, preview)
	}
	if info := h.getMaster().getSessionServer().ListSessions()[0]; info.HoldReason != preview.HoldReason || info.Version != 0 {
		w.t.Fatalf("the master knows %+v", info)
	}
	expected := vswitch.Difference{Adds: preview.Writes.Adds, Modifies: preview.Writes.Modifies, Deletes: preview.Writes.Deletes}
	h.expectWrites(expected, func() {
		h.query(protocol.Query_KIND_ADOPT)
		w.waitForDelivery(time.Second, h)
	})
}

func TestRebuiltEmptyClusterCannotWipeTable(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		w.killAll()
		w.startAll(w.logs["second"])
		h.expectHoldUntilAdoption(`belongs to cluster "first"`)
	})
}

func TestAdoptionRepeatedThroughAnotherMasterReportsItsWrites(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		w.killAll()
		w.startAll(w.logs["second"])
		time.Sleep(holdDown + 5*time.Second)
		adopt := func(nonce uint64) *protocol.Writes {
			return h.sendQuery(&protocol.Query{Kind: protocol.Query_KIND_ADOPT, Nonce: nonce}).Writes
		}
		first := adopt(1)
		h.expectWrites(noWrites, func() {
			h.getMaster().kill()
			time.Sleep(time.Second)
			if repeated := adopt(1); first.Deletes == 0 || !repeated.EqualVT(first) {
				w.t.Errorf("the adoption reported %v, and its repetition %v", first, repeated)
			}
			if other := adopt(2); !other.EqualVT(&protocol.Writes{}) {
				w.t.Errorf("another adoption reported %v, expected no writes", other)
			}
		})
	})
}

func TestClusterThatWentBackInTimeCannotChangeTable(t *testing.T) {
	runScenario(t, useRuntimeDirectory(t), func(w *world, h *hypervisor) {
		w.killAll()
		rolledBack := newReplicatedLog("first")
		rolledBack.append(nil)
		h.mutex.Lock()
		w.logs["first"] = rolledBack
		h.mutex.Unlock()
		w.startAll(rolledBack)
		w.waitUntil(deliveryBound, "the agent holds", func() bool { return h.agent.GetStatus().HoldReason != "" })
		// The hold outlasts a restart, after the log has passed the switch's version.
		h.stopAgent()
		for range 100 {
			rolledBack.append(nil)
		}
		h.setFailure(os.ErrClosed) // The checker cannot evaluate a repair against the rewritten log.
		h.startAgent()
		w.waitUntil(deliveryBound, "the agent holds", func() bool { return h.agent.GetStatus().HoldReason != "" })
	})
}

func TestMistypedHypervisorCannotWipeTable(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		h.stopAgent()
		h.name, h.config.Hypervisor, h.config.Credentials = "hv-00", "hv-00", w.issue(pki.RoleAgent, "hv-00")
		h.startAgent()
		h.expectHoldUntilAdoption(`belongs to hypervisor "hv-0"`)
	})
}

func TestFlowsOfAnotherOriginNeedAdoption(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.createNetwork()
		h := w.addHypervisor("hv-0")
		if err := h.table.Apply(&vswitch.Batch{Puts: []flow.Flow{{Key: flow.Key{1, 1}}}}); err != nil {
			w.t.Fatal(err)
		}
		h.startAgent()
		h.expectHoldUntilAdoption("1 flows of another origin")
	})
}
