package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// The master is cut off, so it cannot know whether a later agent has an epoch.
func TestFencedAgentWritesAgainOnlyUnderACurrentMaster(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(w *world) {
		w.createNetwork()
		h := w.addHypervisor("hv-0")
		h.startAgent()
		w.waitForDelivery(time.Second)
		w.controllers[0].peers.close()
		h.setFailure(vswitch.ErrFenced)
		h.restartSwitch()
		time.Sleep(time.Second)
		h.setFailure(nil)
		time.Sleep(deliveryBound)
		require.Zero(w.t, h.GetState().FlowCount)

		w.controllers[0].peers.open()
		w.waitForDelivery(deliveryBound)
	})
}
