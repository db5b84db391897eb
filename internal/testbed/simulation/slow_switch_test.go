package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// slowSwitch takes batchDuration for each batch with writes, and flowDuration for each write.
type slowSwitch struct {
	vswitch.Switch
	batchDuration, flowDuration time.Duration
}

func (s slowSwitch) Apply(batch *vswitch.Batch) error {
	if count := len(batch.Puts) + len(batch.Deletes); count > 0 {
		time.Sleep(s.batchDuration + time.Duration(count)*s.flowDuration)
	}
	return s.Switch.Apply(batch)
}

func useSlowSwitch(batchDuration, flowDuration time.Duration) func(*agent.Config) {
	return func(config *agent.Config) { config.Switch = slowSwitch{config.Switch, batchDuration, flowDuration} }
}

func TestChangesThatOutrunTheSwitchBuildNoBacklog(t *testing.T) {
	// A transaction has 400 writes, which take 200 ms, and one arrives every 25 ms.
	runMonitoredScenario(t, useSlowSwitch(0, 500*time.Microsecond), func(w *world, h *hypervisor) {
		var deletions []*holdfastv1.Operation
		for index := range 200 {
			deletions = append(deletions, deletePort(portCount+index))
		}
		for range 40 {
			w.apply(putPorts(portCount, len(deletions), "hv-2")...)
			time.Sleep(25 * time.Millisecond)
			w.apply(deletions...)
			time.Sleep(25 * time.Millisecond)
		}
		w.apply(deletePort(7))
		w.waitForDelivery(500 * time.Millisecond)
		h.expectSnapshotCount(1)
	})
}

func TestSlowWritesKeepDatagramsAndTheMaster(t *testing.T) {
	for _, duration := range []time.Duration{250 * time.Millisecond, 4 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runMonitoredScenario(t, useSlowSwitch(duration, 0), func(w *world, h *hypervisor) {
				sessionServer := h.getMaster().getSessionServer()
				w.applyLoad(3 * time.Second)
				version := w.apply(deletePort(7))
				require.Equal(w.t, []string{h.name}, sessionServer.WaitForVersion(w.ctx, version, []string{h.name}))
				require.GreaterOrEqual(w.t, h.GetState().Fence.Version, version)
				require.Zero(w.t, sessionServer.GetStatistics().DatagramFallbacks)
				h.expectSnapshotCount(1)
			})
		})
	}
}

// The switch fails the test if a batch follows the grant of a later epoch.
func TestBacklogIsWrittenBeforeTheNextHelloAndBeforeVerify(t *testing.T) {
	runMonitoredScenario(t, useSlowSwitch(3*time.Second, 0), func(w *world, h *hypervisor) {
		createBacklog := func(firstPort int) {
			for index := range 2 {
				w.apply(deletePort(firstPort + index))
				time.Sleep(100 * time.Millisecond)
			}
		}
		ranked := w.rankControllers(h)
		createBacklog(7)
		ranked[0].kill()
		w.waitForDelivery(7 * time.Second)
		h.expectMaster(ranked[1])
		h.expectSnapshotCount(2)
		createBacklog(9)
		require.Zero(w.t, h.query(protocol.Query_KIND_VERIFY).Writes.SizeVT())
	})
}
