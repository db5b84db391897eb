package simulation

import (
	"testing"
	"time"
)

func TestInputSavedAcrossFailoversRefillsTheSwitch(t *testing.T) {
	runScenario(t, useRuntimeDirectory(t), func(w *world, h *hypervisor) {
		for index := range 2 {
			h.getMaster().kill()
			w.apply(deletePort(7+index), putPort(portCount+index, "hv-0"))
			w.waitForDelivery(time.Second)
		}
		w.killAll()
		before := h.GetState()
		h.stopAgent()
		h.restartSwitch()
		h.startAgent()
		h.expectRestoredTable(before)
	})
}
