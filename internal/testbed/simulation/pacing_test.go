package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/pacing"
)

// cachedSwitch has a large cache that no remote port has a packet in, so its agent holds their changes for pacing.MaxDelay.
type cachedSwitch struct {
	vswitch.Switch
	bundleCount atomic.Int64
}

func (*cachedSwitch) GetRevalidationCost() time.Duration         { return 400 * time.Millisecond }
func (*cachedSwitch) GetCountCost(vswitch.Counter) time.Duration { return 0 }
func (*cachedSwitch) IsReportingMisses() bool                    { return true }
func (*cachedSwitch) Misses() <-chan *vswitch.Miss               { return nil }
func (*cachedSwitch) ReplayMisses([]*vswitch.Miss) error         { return nil }
func (*cachedSwitch) IsProviderNetwork(uint32) bool              { return false }

func (*cachedSwitch) RefreshConnections([]vswitch.ConnectionSelector) {}

func (*cachedSwitch) CountPackets(counters []vswitch.Counter) ([]uint64, error) {
	return make([]uint64, len(counters)), nil
}

func (s *cachedSwitch) Apply(batch *vswitch.Batch) error {
	if len(batch.Puts)+len(batch.Deletes) > 0 {
		s.bundleCount.Add(1)
	}
	return s.Switch.Apply(batch)
}

func useCachedSwitch(config *agent.Config) { config.Switch = &cachedSwitch{Switch: config.Switch} }

// holdWrite leaves the addition of one port pending for pacing.MaxDelay, and returns its version.
func (h *hypervisor) holdWrite() uint64 {
	w := h.world
	w.apply(deletePort(7))
	w.waitForDelivery(pacing.MaxDelay + time.Second)
	version := w.apply(putPort(portCount, "hv-2"))
	time.Sleep(20 * time.Millisecond)
	require.Less(w.t, h.GetState().Fence.Version, version)
	return version
}

// A session on TCP is also asked for a report every second, which measures its round trip.
func TestUnusedChangesAreWrittenInBatchesAndAreNoBacklog(t *testing.T) {
	for _, blocksDatagrams := range []bool{false, true} {
		t.Run(fmt.Sprint("blocksDatagrams=", blocksDatagrams), func(t *testing.T) {
			runMonitoredScenario(t, useCachedSwitch, func(w *world, h *hypervisor) {
				h.routes[h.getMaster().name].configure(func(r *route) { r.blocksDatagrams = blocksDatagrams })
				w.applyLoad(5 * time.Second)
				bundleCount := &h.config.Switch.(*cachedSwitch).bundleCount
				bundleCount.Store(0)
				for index := range 500 {
					w.apply(putPort(2*portCount+index, "hv-2"))
					time.Sleep(20 * time.Millisecond)
					require.Less(w.t, h.getMaster().getSessionServer().GetTailBacklogAge(), 50*time.Millisecond)
				}
				w.waitForDelivery(pacing.MaxDelay + 100*time.Millisecond)
				require.InDelta(w.t, 6, bundleCount.Load(), 1)
				h.expectSnapshotCount(1)
			})
		})
	}
}

func TestWaitsGetAHeldWriteAndNeverSucceedEarly(t *testing.T) {
	runMonitoredScenario(t, useCachedSwitch, func(w *world, h *hypervisor) {
		version, server := h.holdWrite(), h.getMaster().getSessionServer()
		for index := range 40 {
			start := time.Now()
			require.Equal(w.t, []string{h.name}, server.WaitForVersion(w.ctx, version, []string{h.name}))
			require.GreaterOrEqual(w.t, h.GetState().Fence.Version, version)
			if index == 0 {
				require.Less(w.t, time.Since(start), 50*time.Millisecond)
			}
			require.Less(w.t, time.Since(start), 1100*time.Millisecond)
			version = w.apply(putPort(portCount+1+index, "hv-2"))
		}
		h.expectSnapshotCount(1)
	})
}

// The switch fails the test if a table is not exact, if a write is redundant, or if one follows the grant of a later epoch.
func TestFaultAtEveryPointOfAHeldWrite(t *testing.T) {
	for name, fault := range map[string]func(*hypervisor){
		"failover":       func(h *hypervisor) { h.getMaster().kill() },
		"agent restart":  func(h *hypervisor) { h.stopAgent(); h.startAgent() },
		"switch restart": (*hypervisor).restartSwitch,
		"verify":         func(h *hypervisor) { require.Zero(h.world.t, h.query(protocol.Query_KIND_VERIFY).Writes.SizeVT()) },
	} {
		for _, isAwaited := range []bool{false, true} {
			for delay := time.Duration(0); delay <= pacing.MaxDelay+100*time.Millisecond; delay += 245 * time.Millisecond {
				t.Run(fmt.Sprintf("%s/awaited=%t/%s", name, isAwaited, delay), func(t *testing.T) {
					configure := func(config *agent.Config) { useCachedSwitch(config); useRuntimeDirectory(t)(config) }
					runMonitoredScenario(t, configure, func(w *world, h *hypervisor) { testFaultOfHeldWrite(w, h, fault, delay, isAwaited) })
				})
			}
		}
	}
}

func testFaultOfHeldWrite(w *world, h *hypervisor, fault func(*hypervisor), delay time.Duration, isAwaited bool) {
	version, server := h.holdWrite(), h.getMaster().getSessionServer()
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	// These waits use up their credit, so the fault finds one that is held too.
	w.group.Go(func() {
		for index := 0; isAwaited && ctx.Err() == nil && len(server.WaitForVersion(ctx, version, []string{h.name})) > 0; index++ {
			h.mutex.Lock()
			if h.lastFence.Version < version {
				w.t.Errorf("the wait for version %d has succeeded at %+v", version, h.lastFence)
			}
			h.mutex.Unlock()
			version = w.apply(putPort(portCount+1+index, "hv-2"))
		}
	})
	time.Sleep(delay)
	start := time.Now()
	fault(h)
	require.Less(w.t, time.Since(start), 100*time.Millisecond)
	cancel()
	w.waitForDelivery(pacing.MaxDelay + 500*time.Millisecond)
}

func TestFailoverDoesNotWaitForAHeldWrite(t *testing.T) {
	runMonitoredScenario(t, useCachedSwitch, func(w *world, h *hypervisor) {
		h.holdWrite()
		h.expectWrites(vswitch.Difference{Adds: 2}, func() {
			h.getMaster().kill()
			w.waitForDelivery(200 * time.Millisecond)
		})
	})
}

func TestRandomSchedulesWithHeldWrites(t *testing.T) {
	count := uint64(scheduleCount / 10)
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed, 3, func(w *world) {
				w.hasCachedSwitches = true
				runRandomSchedule(w)
			})
		})
	}
}

func TestHeldWritesAndWaitsPassTheSlicesOfALargeView(t *testing.T) {
	configure := func(config *agent.Config) { useSlowSwitch(100*time.Millisecond, 0)(config); useCachedSwitch(config) }
	runMonitoredScenario(t, configure, func(w *world, h *hypervisor) {
		const largePortCount = 10000
		operations := putPorts(2*portCount, largePortCount, "hv-2")
		for _, operation := range operations {
			operation.GetPut().GetPort().Network = "large"
		}
		w.apply(intenttest.Put(&holdfastv1.Network{Id: "large", Tenant: "other", Cidrs: []string{"10.0.0.0/8"}}))
		for part := range slices.Chunk(operations, 1000) {
			w.apply(part...)
		}
		h.holdWrite()
		h.mutex.Lock()
		h.reportViolation = func(string, ...any) {} // The table lacks the later slices.
		h.mutex.Unlock()
		operations[0].GetPut().GetPort().Hypervisor = "hv-0"
		w.apply(operations[0])
		time.Sleep(150 * time.Millisecond)
		version := w.apply(deletePort(8))
		ctx, cancel := context.WithTimeout(w.ctx, 400*time.Millisecond)
		defer cancel()
		require.Len(w.t, h.getMaster().getSessionServer().WaitForVersion(ctx, version, []string{h.name}), 1)
		w.apply(deletePort(9))
		require.Less(w.t, h.GetState().FlowCount, uint64(2*largePortCount))
		w.waitForDelivery(pacing.MaxDelay)
		time.Sleep(5 * time.Second)
		require.Zero(w.t, h.query(protocol.Query_KIND_VERIFY).Writes.SizeVT())
	})
}
