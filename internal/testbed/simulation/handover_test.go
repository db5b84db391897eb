package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

var noWrites vswitch.Difference

func TestFailoverWritesNothingAndAgentReturnsAfterHoldDown(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		ranked, snapshotBytes := w.rankControllers(h), h.agent.GetStatus().SnapshotBytes
		h.expectMaster(ranked[0])
		h.expectWrites(noWrites, func() {
			ranked[0].kill()
			w.waitForDelivery(25 * time.Millisecond)
			h.expectMaster(ranked[1])
			if size := h.agent.GetStatus().SnapshotBytes - snapshotBytes; size > 200 {
				w.t.Errorf("the snapshot of an unchanged view took %d bytes", size)
			}
			ranked[0].start(w.log)
			time.Sleep(holdDown - 100*time.Millisecond)
			h.expectMaster(ranked[1])
			time.Sleep(5 * time.Second)
			h.expectMaster(ranked[0])
		})
	})
}

// slowListingSwitch lists its flows only after the agent could have returned to a preferred controller.
type slowListingSwitch struct{ vswitch.Switch }

func (s slowListingSwitch) ListFlowsWithVersion() ([]string, uint64, error) {
	time.Sleep(holdDown + 5*time.Second)
	return s.Switch.ListFlowsWithVersion()
}

func TestReturnWaitsForTheReplyToAQuery(t *testing.T) {
	runScenario(t, func(config *agent.Config) { config.Switch = slowListingSwitch{config.Switch} }, func(w *world, h *hypervisor) {
		preferred := w.rankControllers(h)[0]
		preferred.kill()
		w.waitForDelivery(time.Second)
		preferred.start(w.log)
		h.query(protocol.Query_KIND_LIST_FLOWS)
		time.Sleep(5 * time.Second)
		h.expectMaster(preferred)
	})
}

func TestShortStallsDoNotRestartHoldDown(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		first := h.getMaster()
		first.kill()
		w.waitForDelivery(time.Second)
		first.start(w.log)
		for range 10 {
			first.running.close()
			time.Sleep(150 * time.Millisecond)
			first.running.open()
			time.Sleep(850 * time.Millisecond)
		}
		h.expectMaster(first)
	})
}

func TestEachSnapshotEncodingWritesOnlyTheChange(t *testing.T) {
	for encoding, expectedEntries := range map[agent.SnapshotEncoding]uint64{
		agent.SnapshotFull: 2*portCount + 8, agent.SnapshotDigest: 2*portCount - 2, agent.SnapshotPatch: 2,
	} {
		t.Run(string(encoding), func(t *testing.T) {
			runScenario(t, func(config *agent.Config) { config.Tuning.SnapshotEncoding = encoding }, func(w *world, h *hypervisor) {
				before := h.agent.GetStatus().SnapshotEntries
				h.expectWrites(vswitch.Difference{Deletes: 2}, func() {
					h.getMaster().kill()
					w.apply(deletePort(7))
					w.waitForDelivery(time.Second)
				})
				if entries := h.agent.GetStatus().SnapshotEntries - before; entries != expectedEntries {
					w.t.Errorf("the snapshot had %d entries, expected %d", entries, expectedEntries)
				}
			})
		})
	}
}

func TestNewMasterDiesMidSnapshotTwice(t *testing.T) {
	runScenario(t, useFullSnapshots, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		var interruptions []func() bool
		for _, c := range ranked[1:3] {
			interruptions = append(interruptions, h.interruptSnapshot(c, func() { h.routes[c.name].down.close(); c.kill() }))
		}
		h.expectWrites(vswitch.Difference{Deletes: 2}, func() {
			ranked[0].kill()
			w.apply(deletePort(7))
			w.waitForDelivery(deliveryBound)
		})
		if !interruptions[0]() || !interruptions[1]() {
			w.t.Fatal("a snapshot was not interrupted")
		}
		h.expectMaster(ranked[3])
	})
}

func TestSnapshotThatStallsPastEveryTimeoutSweepsNothing(t *testing.T) {
	runScenario(t, useFullSnapshots, func(w *world, h *hypervisor) {
		ranked, before := w.rankControllers(h), h.GetState()
		stalled := &h.routes[ranked[1].name].down
		wasInterrupted := h.interruptSnapshot(ranked[1], stalled.close)
		for _, c := range slices.Concat(ranked[2:], ranked[:1]) {
			c.kill()
		}
		w.apply(deletePort(7))
		time.Sleep(3 * time.Minute)
		if after := h.GetState(); !wasInterrupted() || after != before {
			w.t.Fatalf("interrupted: %t; the switch went from %+v to %+v", wasInterrupted(), before, after)
		}
		stalled.open()
		h.expectWrites(vswitch.Difference{Deletes: 2}, func() { w.waitForDelivery(deliveryBound) })
	})
}

func TestSlowSnapshotThatProgressesIsNotRestarted(t *testing.T) {
	runScenario(t, useFullSnapshots, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		w.apply(putPorts(portCount, 20000, "hv-2")...)
		w.waitForDelivery(time.Second)
		h.routes[ranked[1].name].configure(func(r *route) { r.bytesPerSecond = 85_000 })
		start := time.Now()
		ranked[0].kill()
		w.waitForDelivery(deliveryBound)
		if duration := time.Since(start); duration <= 2*time.Second {
			w.t.Errorf("the snapshot took %v, expected more than the progress timeout of 2s", duration)
		}
		h.expectMaster(ranked[1])
		if started := ranked[1].getSessionServer().GetStatistics().SessionsStarted; started != 1 {
			w.t.Errorf("the snapshot was started %d times", started)
		}
	})
}

func TestHelloReadAfterLongPauseSupersedesNothing(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		// Without knowledge of its pause, the controller does propose the abandoned Hello.
		ranked[1].configure(func(c *controller) { c.hidesLag, c.proposalDelay = true, 10*time.Second })
		ranked[0].kill()
		time.Sleep(5 * time.Millisecond)
		ranked[1].running.close()
		w.waitForDelivery(400 * time.Millisecond)
		h.expectMaster(ranked[2])
		epoch, index := h.GetState().Fence.Epoch, w.log.getLastIndex()
		time.Sleep(10 * time.Second)
		ranked[1].running.open()
		time.Sleep(100 * time.Millisecond)
		if w.log.getLastIndex() == index || w.log.getEpoch(h.name) != epoch {
			w.t.Fatalf("log index went from %d to %d and the epoch from %d to %d", index, w.log.getLastIndex(), epoch, w.log.getEpoch(h.name))
		}
		h.expectMaster(ranked[2])
	})
}

func TestAgentLeavesControllerThatNeverCommitsItsHello(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		ranked[1].configure(func(c *controller) { c.proposalDelay = time.Minute })
		ranked[0].kill()
		w.waitForDelivery(deliveryBound)
		h.expectMaster(ranked[2])
		time.Sleep(2 * time.Minute)
	})
}

func TestAgentLeavesUnhealthyMaster(t *testing.T) {
	for name, test := range map[string]struct {
		inject  func(*hypervisor, *controller)
		timeout time.Duration
	}{
		"paused":             {func(_ *hypervisor, c *controller) { c.running.close() }, 300 * time.Millisecond},
		"isolated":           {func(_ *hypervisor, c *controller) { c.peers.close() }, 400 * time.Millisecond},
		"cut towards agent":  {func(h *hypervisor, c *controller) { h.routes[c.name].down.close() }, 300 * time.Millisecond},
		"cut towards master": {func(h *hypervisor, c *controller) { h.routes[c.name].up.close() }, 2 * time.Second},
		"stopping": {func(h *hypervisor, c *controller) {
			if err := c.getSessionServer().Drain(h.world.ctx); err != nil {
				h.world.t.Error(err)
			}
		}, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(w *world, h *hypervisor) {
				ranked := w.rankControllers(h)
				h.expectWrites(noWrites, func() {
					test.inject(h, ranked[0])
					w.waitUntil(test.timeout, "the agent has moved", func() bool { return h.agent.GetStatus().Master == ranked[1].name })
				})
			})
		})
	}
}

func TestStallsAndElectionsMoveNoAgent(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		master := h.getMaster()
		for step := range 100 {
			for stalled, duration := range map[*gate]time.Duration{&master.running: 150 * time.Millisecond, &w.log.quorum: 400 * time.Millisecond} {
				stalled.close()
				time.Sleep(duration)
				stalled.open()
				time.Sleep(time.Duration(100+step) * time.Millisecond)
			}
		}
		if status := h.agent.GetStatus(); status.Snapshots != 1 {
			w.t.Fatalf("the agent took %d snapshots", status.Snapshots)
		}
	})
}

func TestAgentReachesOnlyThreeControllersNoneItsFirstChoice(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		for _, c := range ranked[:2] {
			h.routes[c.name].up.close()
			h.routes[c.name].down.close()
		}
		w.waitForDelivery(400 * time.Millisecond)
		time.Sleep(time.Minute)
		h.expectMaster(ranked[2])
		h.stopAgent()
		h.startAgent()
		w.waitForDelivery(deliveryBound)
	})
}

func TestMasterAndStandbyFallSilentTogether(t *testing.T) {
	for offset := range 20 {
		t.Run("", func(t *testing.T) {
			runScenario(t, nil, func(w *world, h *hypervisor) {
				time.Sleep(time.Duration(offset) * 75 * time.Millisecond)
				for _, c := range w.rankControllers(h)[:2] {
					c.running.close()
				}
				w.waitForDelivery(400 * time.Millisecond)
			})
		})
	}
}

func TestAgentOfIsolatedMasterFindsMajoritySoonAfterLongOutage(t *testing.T) {
	for offset := range 20 {
		t.Run("", func(t *testing.T) {
			runScenario(t, nil, func(w *world, h *hypervisor) {
				ranked := w.rankControllers(h)
				for _, c := range ranked {
					c.peers.close()
				}
				time.Sleep(10*time.Second + time.Duration(offset)*400*time.Millisecond)
				for _, c := range ranked[2:] {
					c.peers.open()
				}
				// The rest of the delivery bound is left for a second fault.
				w.waitForDelivery(deliveryBound / 3)
			})
		})
	}
}

func TestAgentWithoutMasterAcceptsLaggingControllerWhenAllLag(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		for _, c := range w.controllers {
			c.configure(func(c *controller) { c.lag = 700 * time.Millisecond })
		}
		time.Sleep(10 * time.Second)
		if status := h.agent.GetStatus(); status.Snapshots != 1 {
			w.t.Fatalf("the agent took %d snapshots although no controller was better", status.Snapshots)
		}
		h.getMaster().kill()
		h.expectWrites(noWrites, func() { w.waitForDelivery(deliveryBound) })
	})
}

func TestLaggingControllerServesNoOldVersion(t *testing.T) {
	for _, hidesLag := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			runScenario(t, nil, func(w *world, h *hypervisor) {
				ranked := w.rankControllers(h)
				ranked[1].configure(func(c *controller) { c.lag, c.hidesLag = 3*time.Second, hidesLag })
				time.Sleep(time.Second)
				w.apply(deletePort(7))
				w.waitForDelivery(time.Second)
				before := h.GetState()
				for _, c := range slices.Concat(ranked[2:], ranked[:1]) {
					c.kill()
				}
				time.Sleep(2900 * time.Millisecond)
				if after := h.GetState(); after != before {
					w.t.Fatalf("the switch went from %+v to %+v", before, after)
				}
				ranked[1].configure(func(c *controller) { c.lag = 0 })
				h.expectWrites(noWrites, func() { w.waitForDelivery(deliveryBound) })
			})
		})
	}
}

func TestChangesWhileAgentIsAway(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		w.killAll()
		w.apply(putPort(5, "hv-3"))
		w.apply(putPort(5, "hv-2"))
		w.startAll(w.log)
		h.expectWrites(noWrites, func() { w.waitForDelivery(deliveryBound) })

		w.killAll()
		w.apply(deletePort(7), deletePort(8), putPort(5, "hv-3"))
		time.Sleep(time.Minute)
		w.startAll(w.log)
		h.expectWrites(vswitch.Difference{Modifies: 1, Deletes: 4}, func() { w.waitForDelivery(deliveryBound) })
	})
}

func TestBlockedAgentDelaysNoOtherAndItsQueueIsBounded(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(w *world) {
		w.createNetwork()
		blocked, healthy, c := w.addHypervisor("hv-0"), w.addHypervisor("hv-1"), w.controllers[0]
		blocked.config.Tuning.MasterTimeout = time.Hour
		blocked.startAgent()
		healthy.startAgent()
		w.waitForDelivery(time.Second)
		blocked.routes[c.name].down.close()
		// Each pair of transactions changes 30,000 entries of a view of 2,000.
		for range 16 {
			w.apply(putPorts(portCount, 7500, "hv-2")...)
			w.waitForDelivery(100*time.Millisecond, healthy)
			deletions := putPorts(portCount, 7500, "")
			for index := range deletions {
				deletions[index] = deletePort(portCount + index)
			}
			w.apply(deletions...)
			w.waitForDelivery(100*time.Millisecond, healthy)
		}
		before := c.getSessionServer().GetStatistics()
		blocked.routes[c.name].down.open()
		w.waitForDelivery(deliveryBound)
		// A transfer of 30,000 entries may be in progress. The rest of the backlog is at most the view.
		const maxBacklogSize = (30_000 + 2000) * 16
		if after := c.getSessionServer().GetStatistics(); after.SessionsStarted != 2 || after.BytesSent-before.BytesSent > maxBacklogSize {
			w.t.Errorf("got statistics %+v after %+v, expected no new session and at most %d more bytes", after, before, maxBacklogSize)
		}
	})
}

func TestTwoAgentsWithOneIdentityAreReported(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		h.mutex.Lock()
		w.hasDuplicateAgents = true
		h.mutex.Unlock()
		w.addHypervisor(h.name).startAgent()
		w.waitUntil(deliveryBound, "a controller reports the duplicate", func() bool {
			return slices.ContainsFunc(w.controllers, func(c *controller) bool {
				return slices.ContainsFunc(c.getSessionServer().ListSessions(), func(info session.Info) bool { return info.DuplicateIdentity })
			})
		})
	})
}

func TestWaitForVersionNamesOnlySwitchesThatHaveIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(w *world) {
		w.createNetwork()
		w.addHypervisor("hv-0").startAgent()
		w.addHypervisor("hv-1").startAgent()
		w.waitForDelivery(time.Second)
		w.hypervisors[1].setFailure(context.Canceled)
		sessionServer, version := w.controllers[0].getSessionServer(), w.apply(deletePort(7))
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Millisecond)
		defer cancel()
		if reached := sessionServer.WaitForVersion(ctx, version, []string{"hv-0", "hv-1", "hv-2"}); !slices.Equal(reached, []string{"hv-0"}) {
			w.t.Errorf("got %v, expected only hv-0", reached)
		}
		if affected, known := sessionServer.GetAffectedHypervisors(version); !known || !slices.Equal(affected, []string{"hv-0", "hv-1", "hv-2"}) {
			w.t.Errorf("got affected hypervisors %v, known %t", affected, known)
		}
	})
}

// A controller that recovers from an empty or old disk has an outdated list of members.
func TestPlacementOfALaggingControllerIsIgnored(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		ranked[0].kill()
		w.waitForDelivery(time.Second)
		time.Sleep(5 * time.Second)
		ranked[0].start(w.log)
		ranked[0].peers.close()
		ranked[0].configure(func(c *controller) { c.lastCurrent = time.Now().Add(-time.Hour) })
		ranked[0].getSessionServer().SetPlacement([]protocol.Controller{
			{Name: ranked[1].name, Address: ranked[1].name, Weight: 1}, {Name: ranked[2].name, Address: ranked[2].name, Weight: 1},
		})
		time.Sleep(20 * time.Second)
		ranked[0].kill()
		ranked[0].peers.open()
		ranked[0].start(w.log)
		time.Sleep(holdDown + 10*time.Second)
		h.expectMaster(ranked[0])
	})
}
