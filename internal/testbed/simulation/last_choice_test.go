package simulation

import (
	"fmt"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// The agents outnumber what a controller without weight admits before it is full.
func TestAgentsLeaveACutOffMasterForAFullControllerWithoutWeight(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 2, func(w *world) {
		weighted, unweighted := w.controllers[0], w.controllers[1]
		for _, c := range w.controllers {
			c.getSessionServer().SetPlacement([]protocol.Controller{{Name: weighted.name, Address: weighted.name, Weight: 1}, {Name: unweighted.name, Address: unweighted.name}})
		}
		for index := range 100 {
			h := w.addHypervisor(fmt.Sprint("hv-", index))
			w.apply(intenttest.Put(&holdfastv1.Hypervisor{Id: h.name, TunnelIp: fmt.Sprint("192.0.2.", index+1)}))
			h.startAgent()
		}
		w.waitForDelivery(deliveryBound)
		time.Sleep(2 * time.Second)

		weighted.peers.close()
		w.waitForDelivery(deliveryBound)
		weighted.peers.open()
		w.waitUntil(deliveryBound, "the agents have returned", func() bool { return unweighted.getSessionServer().GetStatistics().Sessions == 0 })
	})
}
