package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// backupDelay is the longest delay of a change whose master is stalled: the threshold, two checks, the log and the network.
const backupDelay = 15 * time.Millisecond

// sendReport carries c's progress to the other controllers, unless either end is paused.
func (c *controller) sendReport(packet []byte) {
	for _, other := range c.world.controllers {
		var isBlocked bool
		other.configure(func(other *controller) { isBlocked = other.blocksReports })
		if server := other.getSessionServer(); server != nil && !isBlocked && !c.running.isClosed() && !other.running.isClosed() {
			server.ReceiveReport(packet)
		}
	}
}

// runBackupScenario runs test once hv-0 has a backup. ranked has its master and its two backups.
func runBackupScenario(t *testing.T, configure func(*world), test func(w *world, h *hypervisor, ranked []*controller)) {
	t.Parallel()
	simulateWorld(t, 1, 5, true, func(w *world) {
		w.createNetwork()
		h := w.addHypervisor("hv-0")
		h.config.RuntimeDirectory = t.TempDir()
		if configure != nil {
			configure(w)
		}
		h.startAgent()
		w.startDetector()
		time.Sleep(6 * time.Second)
		test(w, h, w.rankControllers(h))
	})
}

func (h *hypervisor) expectDelivery(version uint64, timeout time.Duration) {
	h.world.t.Helper()
	time.Sleep(timeout)
	require.GreaterOrEqual(h.world.t, h.GetState().Fence.Version, version)
}

func (c *controller) countBackupDeltas() uint64 {
	return c.getSessionServer().GetStatistics().MessagesByCause["backup_delta"]
}

func TestBackupDeliversDuringStallsAndTheAgentStays(t *testing.T) {
	runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
		w.applyLoad(time.Second)
		require.Zero(t, ranked[1].countBackupDeltas(), "the master was in time")
		for round := range 10 {
			ranked[0].running.close()
			for index := range 10 {
				if index == round {
					w.log.append(nil) // An election changes the history ID.
				}
				h.expectDelivery(w.apply(putPort(10+index, [...]string{"hv-3", "hv-1"}[round%2])), backupDelay)
			}
			ranked[0].running.open()
			w.applyLoad(300 * time.Millisecond)
		}
		require.GreaterOrEqual(t, h.agent.GetStatus().BackupDeltas, uint64(100))
		h.expectSnapshotCount(1)

		// The retained input has both controllers' deltas.
		w.waitForDelivery(time.Second)
		expected := h.GetState()
		w.killAll()
		h.stopAgent()
		h.restartSwitch()
		h.startAgent()
		time.Sleep(time.Second)
		require.Equal(t, expected.Fence, h.GetState().Fence)
	})
}

// The master's delta has all of the stall's versions, in which a large partition enters the view and leaves it.
func TestMastersDeltaRemovesAPartitionThatOnlyTheBackupHasSent(t *testing.T) {
	runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
		h.expectDelivery(w.apply(deletePort(0)), backupDelay)
		time.Sleep(time.Second)
		ranked[0].running.close()
		h.expectDelivery(w.apply(putPort(0, "hv-0")), 3*backupDelay)
		h.cutRoute(ranked[1])
		version := w.apply(deletePort(0))
		time.Sleep(5 * time.Millisecond)
		ranked[0].running.open()
		h.expectDelivery(version, backupDelay)
		h.expectSnapshotCount(1)
	})
}

func TestFailoverToTheBackupNeedsNoSubscription(t *testing.T) {
	for name, fail := range map[string]func(*controller){"crash": (*controller).kill, "freeze": func(c *controller) { c.running.close() }} {
		t.Run(name, func(t *testing.T) {
			runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
				w.applyLoad(100 * time.Millisecond)
				snapshotBytes := h.agent.GetStatus().SnapshotBytes
				fail(ranked[0])
				for index := range 20 {
					h.expectDelivery(w.apply(putPort(10+index, "hv-3")), 2*backupDelay)
				}
				h.expectMaster(ranked[1])
				require.Equal(t, uint64(1), ranked[1].getSessionServer().GetStatistics().BackupsContinued)
				require.Less(t, h.agent.GetStatus().SnapshotBytes-snapshotBytes, uint64(300))

				// The second standby has become the backup of the new epoch.
				time.Sleep(time.Second)
				ranked[1].running.close()
				h.expectDelivery(w.apply(putPort(10, "hv-1")), backupDelay)
			})
		})
	}
}

// A controller that has had no report of the master is asked to be a backup, and is none.
func TestFailoverWithoutAContinuationListsThePartitions(t *testing.T) {
	runBackupScenario(t, func(w *world) { blockReports(w.controllers...) }, func(w *world, h *hypervisor, ranked []*controller) {
		entryCount := h.agent.GetStatus().SnapshotEntries
		ranked[0].kill()
		h.expectDelivery(w.apply(putPort(10, "hv-3")), backupDelay)
		h.expectMaster(ranked[1])
		require.Zero(t, ranked[1].getSessionServer().GetStatistics().BackupsContinued)
		require.Less(t, h.agent.GetStatus().SnapshotEntries-entryCount, uint64(10))
	})
}

func TestBackupReplacesASlowMasterBeyondItsBudget(t *testing.T) {
	runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
		const lag = 100 * time.Millisecond
		ranked[0].configure(func(c *controller) { c.lag, c.hidesLag = lag, true })
		for index := range 100 {
			h.expectDelivery(w.apply(putPort(10, [...]string{"hv-3", "hv-1"}[index%2])), lag/2)
		}
		h.expectSnapshotCount(1)
	})
}

func TestSecondBackupSendsOnlyWhileTheFirstIsLateToo(t *testing.T) {
	runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
		ranked[0].running.close()
		h.expectDelivery(w.apply(putPort(10, "hv-3")), backupDelay)
		require.Zero(t, ranked[2].countBackupDeltas())
		ranked[1].running.close()
		for index := range 20 {
			h.expectDelivery(w.apply(putPort(11+index, "hv-3")), 2*backupDelay)
		}
		h.expectMaster(ranked[2])
	})
}

func TestWaitThroughABackupEndsOnlyOnceTheSwitchHasTheVersion(t *testing.T) {
	runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
		listReached := func(c *controller, version uint64) []string {
			ctx, cancel := context.WithTimeout(w.ctx, backupDelay)
			defer cancel()
			reached, _ := c.getSessionServer().WaitThroughBackups(ctx, version, []string{h.name})
			return reached
		}
		ranked[0].running.close()
		version := w.log.append(intent.NewAcquireCommand()).Result.Version // It does not change the view.
		time.Sleep(2 * backupDelay)
		require.Equal(t, []string{ranked[0].name}, ranked[4].getSessionServer().ListStalledMasters())
		require.Empty(t, listReached(ranked[2], version))
		require.Equal(t, []string{h.name}, listReached(ranked[1], version))
		require.Equal(t, version, h.GetState().Fence.Version)

		h.setFailure(errors.New("the switch is down"))
		require.Empty(t, listReached(ranked[1], w.apply(putPort(10, "hv-3"))))
	})
}

func blockReports(controllers ...*controller) {
	for _, c := range controllers {
		c.configure(func(c *controller) { c.blocksReports = true })
	}
}

func TestAgentDoesNotStayWithoutAWorkingBackup(t *testing.T) {
	for name, c := range map[string]struct {
		prepare, fail func(ranked []*controller)
		successorRank int
	}{
		"only_backup_fails_too": {func(ranked []*controller) { blockReports(ranked[2]) }, func(ranked []*controller) { ranked[1].running.close() }, 2},
		"udp_is_blocked":        {func(ranked []*controller) { blockReports(ranked...) }, nil, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
				c.prepare(ranked)
				time.Sleep(3 * time.Second)
				w.applyLoad(200 * time.Millisecond)
				require.Zero(t, ranked[1].countBackupDeltas())
				ranked[0].running.close()
				time.Sleep(detectorInterval)
				if c.fail != nil {
					c.fail(ranked)
				}
				h.waitForMaster(failureTimeout+30*time.Millisecond, ranked[c.successorRank])
			})
		})
	}
}

// recordViolations makes h collect the violations of its writes, instead of failing the test.
func (h *hypervisor) recordViolations() (getViolations func() string) {
	var violations []string
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.reportViolation = func(format string, arguments ...any) {
		violations = append(violations, fmt.Sprintf(format, arguments...))
	}
	return func() string {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return strings.Join(violations, "\n")
	}
}

// Another agent of the same name acquires an epoch while the master is paused, so only the backup can stop the deltas.
func TestBackupOfASupersededEpoch(t *testing.T) {
	for _, isPlanted := range []bool{false, true} {
		t.Run(fmt.Sprintf("planted=%t", isPlanted), func(t *testing.T) {
			runBackupScenario(t, func(w *world) { w.hasDuplicateAgents = true }, func(w *world, h *hypervisor, ranked []*controller) {
				getViolations := h.recordViolations()
				ranked[1].configure(func(c *controller) { c.ignoresAcquisitions = isPlanted })
				ranked[0].running.close()
				version := w.apply(putPort(10, "hv-3"))
				h.expectDelivery(version, backupDelay)
				w.log.append(intent.NewAcquireCommand(&intent.Acquire{Hypervisor: h.name, Controller: ranked[3].name, ExpectedEpoch: w.log.getEpoch(h.name), Nonce: 1}))
				w.apply(putPort(11, "hv-3"))
				time.Sleep(2 * backupDelay)
				if isPlanted {
					require.Contains(t, getViolations(), "has a version of a later epoch")
					return
				}
				require.Equal(t, version, h.GetState().Fence.Version)
				require.Empty(t, getViolations())
			})
		})
	}
}

// The backup's log forks after the agent has chosen it. Its delta has the right epoch, and matches its own digest.
func TestBackupOnAForkedLog(t *testing.T) {
	for _, isPlanted := range []bool{false, true} {
		t.Run(fmt.Sprintf("planted=%t", isPlanted), func(t *testing.T) {
			runBackupScenario(t, nil, func(w *world, h *hypervisor, ranked []*controller) {
				getViolations, forked := h.recordViolations(), w.log.fork(w.log.getLastIndex())
				ranked[1].switchLog(forked, isPlanted)
				w.log.append(nil)
				version := w.apply(putPort(10, "hv-3"))
				h.expectDelivery(version, backupDelay)
				ranked[0].running.close()
				for _, hypervisor := range []string{"hv-3", "hv-1"} {
					forked.append(intent.NewTransactionCommand(intenttest.NewRequest(putPort(10, hypervisor))))
					w.log.append(intent.NewAcquireCommand())
				}
				time.Sleep(2 * backupDelay)
				require.Positive(t, ranked[1].countBackupDeltas())
				if isPlanted {
					require.Contains(t, getViolations(), "is not the expected one")
					return
				}
				require.Equal(t, version, h.GetState().Fence.Version)
				require.Empty(t, getViolations())
			})
		})
	}
}

// TestRandomSchedulesWithBackups is TestRandomSchedules with many short stalls, elections and wrong verdicts.
func TestRandomSchedulesWithBackups(t *testing.T) {
	count := uint64(300)
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			simulateWorld(t, seed, 4, true, func(w *world) {
				w.startDetector()
				w.warmUpDuration = 3 * time.Second
				runSchedule(w, drawStall)
				for _, c := range w.controllers {
					require.Zero(t, c.getSessionServer().GetStatistics().SnapshotFallbacks)
				}
			})
		})
	}
}

func drawStall(w *world, random *rand.Rand) (name string, begin, end func()) {
	h := choose(random, w.hypervisors...)
	c := w.rankControllers(h)[random.IntN(3)/2]
	switch random.IntN(6) {
	case 0:
		return drawFault(w, random)
	case 1:
		return "elect a leader", func() { w.log.append(nil) }, func() {}
	case 2:
		setLag := func(lag time.Duration) func() {
			return func() { c.configure(func(c *controller) { c.lag, c.hidesLag = lag, true }) }
		}
		return "lag " + c.name, func() {
			// The detector reports no such lag, so the master and the backup alternate.
			setLag(time.Duration(random.IntN(60)) * time.Millisecond)()
		}, setLag(0)
	case 3:
		suspects := []*protocol.Suspect{{Name: c.name, IsStalled: true}}
		return "suspect " + c.name, func() {
			w.distortVerdicts(func([]*protocol.Suspect) []*protocol.Suspect { return slices.Clone(suspects) })
		}, func() { w.distortVerdicts(nil) }
	}
	return "pause " + c.name, c.running.close, c.running.open
}

func (c *controller) newBackupConfig(log *replicatedLog) (session.BackupConfig, session.BackupPolicy) {
	if !c.world.hasBackups {
		return session.BackupConfig{}, ""
	}
	return session.BackupConfig{GetEpoch: log.getEpoch, SendReport: c.sendReport}, session.BackupAdaptive
}
