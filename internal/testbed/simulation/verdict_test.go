package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

func degradeController(c *controller) { c.configure(func(c *controller) { c.isDegraded = true }) }

func TestAgentLeavesMonitoredMaster(t *testing.T) {
	const verdictTimeout = failureTimeout + 30*time.Millisecond
	for name, test := range map[string]struct {
		inject  func(*hypervisor, *controller)
		timeout time.Duration
		reason  string
	}{
		"killed, verdict is lost": {func(h *hypervisor, c *controller) { h.world.distortVerdicts(dropVerdicts); c.kill() }, 25 * time.Millisecond, "disconnected"},
		"killed, reset is lost":   {func(h *hypervisor, c *controller) { h.cutRoute(c); c.kill() }, 25 * time.Millisecond, "suspected"},
		"paused":                  {func(_ *hypervisor, c *controller) { c.running.close() }, verdictTimeout, "suspected"},
		"isolated":                {func(_ *hypervisor, c *controller) { c.peers.close() }, verdictTimeout, "suspected"},
		"degraded":                {func(_ *hypervisor, c *controller) { degradeController(c) }, verdictTimeout, "suspected"},
		"cut towards agent":       {func(h *hypervisor, c *controller) { h.routes[c.name].down.close() }, 1700 * time.Millisecond, "silent"},
		"cut towards master":      {func(h *hypervisor, c *controller) { h.routes[c.name].up.close() }, 4 * time.Second, "late"},
		"degraded, only it knows": {func(h *hypervisor, c *controller) {
			h.world.distortVerdicts(suspectControllers(c), c)
		}, 150 * time.Millisecond, "suspected"},
		"paused, verdict is late": {func(h *hypervisor, c *controller) {
			for _, other := range h.world.controllers {
				h.world.distortVerdicts(delayVerdicts(300*time.Millisecond), other)
			}
			c.running.close()
		}, 300*time.Millisecond + verdictTimeout, "suspected"},
		"paused, verdict is lost": {func(h *hypervisor, c *controller) {
			h.world.distortVerdicts(dropVerdicts)
			c.running.close()
		}, 1700 * time.Millisecond, "silent"},
		"isolated, verdict is lost": {func(h *hypervisor, c *controller) {
			h.world.distortVerdicts(dropVerdicts)
			c.peers.close()
		}, 400 * time.Millisecond, "stale"},
		"stopping": {func(h *hypervisor, c *controller) {
			if err := c.getSessionServer().Drain(h.world.ctx); err != nil {
				h.world.t.Error(err)
			}
		}, 20 * time.Millisecond, "leaving"},
	} {
		t.Run(name, func(t *testing.T) {
			runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
				ranked := w.rankControllers(h)
				h.expectWrites(noWrites, func() {
					test.inject(h, ranked[0])
					h.waitForMaster(test.timeout, ranked[1])
				})
				if reason := h.agent.GetStatus().LeaveReason; reason != test.reason {
					w.t.Errorf("the reason is %q, expected %q", reason, test.reason)
				}
			})
		})
	}
}

func TestAgentReturnsOnceAfterTheSuspectsHoldDown(t *testing.T) {
	runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		for range 20 {
			ranked[0].running.close()
			time.Sleep(400 * time.Millisecond)
			ranked[0].running.open()
			time.Sleep(600 * time.Millisecond)
		}
		time.Sleep(holdDown - 700*time.Millisecond)
		h.expectSnapshotCount(2)
		h.waitForMaster(4*time.Second, ranked[0])
		time.Sleep(time.Minute)
		h.expectSnapshotCount(3)
	})
}

func TestSuspectedStandbyIsReplacedAheadOfTime(t *testing.T) {
	runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		ranked[1].running.close()
		time.Sleep(2200 * time.Millisecond)
		if count := ranked[2].getSessionServer().GetStatistics().Connections; count != 1 {
			w.t.Fatalf("the third choice has %d connections, expected the standby", count)
		}
		ranked[0].running.close()
		h.waitForMaster(failureTimeout+30*time.Millisecond, ranked[2])
	})
}

func TestAgentNeverMovesToASuspect(t *testing.T) {
	for offset := range 20 {
		t.Run("", func(t *testing.T) {
			runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
				ranked := w.rankControllers(h)
				degradeController(ranked[1])
				time.Sleep(time.Duration(offset) * 75 * time.Millisecond)
				degradeController(ranked[0])
				h.waitForMaster(failureTimeout+50*time.Millisecond, ranked[2])
				time.Sleep(30 * time.Second)
				h.expectSnapshotCount(2)
			})
		})
	}
}

func TestMonitoredMasterAndStandbyFallSilentTogether(t *testing.T) {
	const timeout = failureTimeout + 40*time.Millisecond
	for _, load := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprintf("load for %s", load), func(t *testing.T) {
			runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
				ranked := w.rankControllers(h)
				w.applyLoad(load)
				ranked[0].running.close()
				ranked[1].running.close()
				h.waitForMaster(timeout, ranked[2])
			})
		})
	}
}

func TestWrongVerdictsNeverWithholdAChange(t *testing.T) {
	for name, inject := range map[string]func(*hypervisor, *controller){
		"killed":   func(_ *hypervisor, c *controller) { c.kill() },
		"paused":   func(_ *hypervisor, c *controller) { c.running.close() },
		"isolated": func(_ *hypervisor, c *controller) { c.peers.close() },
		"cut":      (*hypervisor).cutRoute,
	} {
		t.Run(name, func(t *testing.T) {
			runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
				// The only controller that can serve the agent is the only suspect.
				ranked := w.rankControllers(h)
				w.distortVerdicts(suspectControllers(ranked[1]))
				time.Sleep(5 * time.Second)
				for _, c := range slices.Concat(ranked[:1], ranked[2:]) {
					inject(h, c)
				}
				h.expectWrites(noWrites, func() { w.waitForDelivery(deliveryBound) })
				time.Sleep(30 * time.Second)
				h.expectSnapshotCount(2)
			})
		})
	}
}

func TestVerdictsAgainstAllMoveNoAgent(t *testing.T) {
	runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
		w.distortVerdicts(suspectControllers(w.controllers...))
		time.Sleep(30 * time.Second)
		w.waitForDelivery(100 * time.Millisecond)
		h.expectSnapshotCount(1)
	})
}

func TestFlappingVerdictsCauseBoundedMoves(t *testing.T) {
	for _, period := range []time.Duration{20 * time.Millisecond, 170 * time.Millisecond, time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
				w.distortVerdicts(flapVerdicts(period, w.controllers...))
				h.expectWrites(noWrites, func() {
					for range 60 {
						time.Sleep(time.Second)
						w.waitForDelivery(100 * time.Millisecond)
					}
				})
				// 16 verdicts may be followed within a minute, and a return may follow each.
				if moves := h.agent.GetStatus().Moves; moves == 0 || moves > 32 {
					w.t.Errorf("the agent moved %d times, expected 1 to 32", moves)
				}
			})
		})
	}
}

func TestLossElectionsAndHostStallsMoveNoMonitoredAgent(t *testing.T) {
	runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
		for _, r := range h.routes {
			r.configure(func(r *route) { r.lossProbability = 0.1 })
		}
		master := h.routes[h.getMaster().name]
		for step := range 20 {
			w.applyLoad(time.Duration(step%2) * 500 * time.Millisecond)
			// Two retransmission timeouts in a row.
			master.down.close()
			time.Sleep(600 * time.Millisecond)
			master.down.open()
			time.Sleep(time.Duration(1000+37*step) * time.Millisecond)

			for _, c := range w.controllers {
				h.cutRoute(c)
			}
			time.Sleep(500 * time.Millisecond)
			for _, r := range h.routes {
				r.up.open()
				r.down.open()
			}
			time.Sleep(time.Second)
			w.log.quorum.close()
			time.Sleep(200 * time.Millisecond)
			w.log.quorum.open()
			time.Sleep(time.Second)
		}
		h.expectSnapshotCount(1)
	})
}

func TestMasterTimeoutIgnoresVerdicts(t *testing.T) {
	runMonitoredScenario(t, func(config *agent.Config) { config.Tuning.MasterTimeout = 250 * time.Millisecond }, func(w *world, h *hypervisor) {
		ranked := w.rankControllers(h)
		for step := range 100 {
			ranked[0].running.close()
			time.Sleep(150 * time.Millisecond)
			ranked[0].running.open()
			time.Sleep(time.Duration(100+step) * time.Millisecond)
		}
		h.expectSnapshotCount(1)
		h.cutRoute(ranked[0])
		h.waitForMaster(300*time.Millisecond, ranked[1])
	})
}

func TestHeartbeatsAreRareOnlyIfBothEndsAgree(t *testing.T) {
	for name, test := range map[string]struct {
		tuning   agent.Tuning
		run      func(*testing.T, func(*agent.Config), func(*world, *hypervisor))
		interval time.Duration
	}{
		"default":        {agent.Tuning{}, runMonitoredScenario, protocol.RareHeartbeatInterval},
		"no detector":    {agent.Tuning{}, runScenario, protocol.HeartbeatInterval},
		"master timeout": {agent.Tuning{MasterTimeout: time.Second}, runMonitoredScenario, protocol.HeartbeatInterval},
		"no standby":     {agent.Tuning{DisableStandby: true}, runMonitoredScenario, protocol.HeartbeatInterval},
	} {
		t.Run(name, func(t *testing.T) {
			test.run(t, func(config *agent.Config) { config.Tuning = test.tuning }, func(w *world, h *hypervisor) {
				const duration = time.Minute
				sessionServer := h.getMaster().getSessionServer()
				before := sessionServer.GetStatistics().MessagesSent
				time.Sleep(duration)
				if count, expected := sessionServer.GetStatistics().MessagesSent-before, uint64(duration/test.interval); count < expected || count > expected*13/10 {
					w.t.Errorf("the master sent %d messages, expected one per %s", count, test.interval)
				}
			})
		})
	}
}

func TestStaleControllerSendsRareAndShortHeartbeats(t *testing.T) {
	runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
		const duration, maxHeartbeatSize = 10 * time.Second, 40
		w.distortVerdicts(suspectControllers(w.controllers...))
		for _, c := range w.controllers {
			c.peers.close()
		}
		time.Sleep(5 * time.Second)
		sessionServer := h.getMaster().getSessionServer()
		before := sessionServer.GetStatistics()
		time.Sleep(duration)
		after := sessionServer.GetStatistics()
		count, size := after.MessagesByCause["heartbeat"]-before.MessagesByCause["heartbeat"], after.BytesByCause["heartbeat"]-before.BytesByCause["heartbeat"]
		if expected := uint64(duration / protocol.RareHeartbeatInterval); count < expected/2 || count > expected*13/10 || size > count*maxHeartbeatSize {
			w.t.Errorf("the master sent %d heartbeats of %d bytes in all, expected about %d of at most %d each", count, size, expected, maxHeartbeatSize)
		}
		for _, c := range w.controllers {
			c.peers.open()
		}
	})
}

func TestRareHeartbeatsDelayNeitherWaitNorReceipt(t *testing.T) {
	runMonitoredScenario(t, nil, func(w *world, h *hypervisor) {
		for step := range 10 {
			time.Sleep(time.Duration(1000+50*step) * time.Millisecond)
			ctx, cancel := context.WithTimeout(w.ctx, 10*time.Millisecond)
			if reached := h.getMaster().getSessionServer().WaitForVersion(ctx, w.apply(deletePort(10+step)), []string{h.name}); len(reached) != 1 {
				w.t.Errorf("the wait of step %d timed out", step)
			}
			cancel()

			time.Sleep(time.Second)
			version := w.apply(putPort(20, "hv-2")) // It changes no view.
			time.Sleep(protocol.HeartbeatInterval)
			w.log.quorum.close()
			time.Sleep(1500 * time.Millisecond)
			for range 3 {
				if !slices.ContainsFunc(w.controllers, func(c *controller) bool {
					return c.getSessionServer().ListAgentVersionReports()[h.name].ReceiptVersion == version
				}) {
					w.t.Fatalf("no controller has the receipt of version %d", version)
				}
				time.Sleep(time.Second)
			}
			w.log.quorum.open()
		}
	})
}

// TestRandomSchedulesWithVerdicts is TestRandomSchedules with rare heartbeats, and
// with wrong, late, lost and flapping verdicts. Some of those never end.
func TestRandomSchedulesWithVerdicts(t *testing.T) {
	count := uint64(scheduleCount / 2)
	if testing.Short() {
		count /= 20
	}
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed, 3, func(w *world) {
				w.startDetector()
				runSchedule(w, drawVerdictFault)
			})
		})
	}
}

func drawVerdictFault(w *world, random *rand.Rand) (name string, begin, end func()) {
	if random.IntN(3) != 0 {
		return drawFault(w, random)
	}
	c := choose(random, w.controllers...)
	distort := choose(random, dropVerdicts, delayVerdicts(500*time.Millisecond), suspectControllers(choose(random, w.controllers...)),
		suspectControllers(w.controllers...), flapVerdicts(30*time.Millisecond, w.controllers...))
	return "distort the verdicts of " + c.name, func() { w.distortVerdicts(distort, c) }, choose(random, func() { w.distortVerdicts(nil, c) }, func() {})
}
