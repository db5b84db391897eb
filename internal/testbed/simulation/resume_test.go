package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestReturnToRestartedControllersCostsWhatChanged(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		before := h.agent.GetStatus()
		h.expectWrites(vswitch.Difference{Deletes: 2}, func() {
			w.killAll()
			w.apply(deletePort(7))
			// A controller restarts from the middle of the log, so these entries keep the deletion out of its history.
			for index := range 20 {
				w.apply(intenttest.Put(&holdfastv1.Network{Id: fmt.Sprint("unused-", index), Tenant: "acme", Cidrs: []string{"10.0.0.0/8"}}))
			}
			time.Sleep(time.Minute)
			for _, c := range w.controllers {
				c.start(w.log)
			}
			w.waitForDelivery(deliveryBound)
		})
		require.Less(w.t, h.agent.GetStatus().SnapshotBytes-before.SnapshotBytes, before.SnapshotBytes/20)
	})
}

func TestSnapshotCompletesAlthoughEachMasterDiesDuringIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		// Each network takes about 11 KB of the snapshot.
		const networkCount, survivedSize = 20, 110_000
		w.createNetwork()
		for network := 1; network < networkCount; network++ {
			name := fmt.Sprint("net-", network)
			ports := append(putPorts(network*portCount, 1, "hv-0"), putPorts(network*portCount+1, portCount-1, "hv-2")...)
			for _, port := range ports {
				port.GetPut().GetPort().Network = name
			}
			w.apply(append(ports, intenttest.Put(&holdfastv1.Network{Id: name, Tenant: "acme", Cidrs: []string{"10.0.0.0/8"}}))...)
		}
		h := w.addHypervisor("hv-0")
		for _, c := range w.controllers {
			h.routes[c.name].configure(func(r *route) {
				r.bytesPerSecond = 1 << 20
				r.onDownstream = func(total int) {
					if total > survivedSize {
						r.configure(func(r *route) { r.onDownstream = nil })
						r.down.close()
						c.kill()
					}
				}
			})
		}
		h.startAgent()
		w.waitForDelivery(deliveryBound)
		status, state := h.agent.GetStatus(), h.GetState()
		require.Greater(w.t, status.SnapshotBytes-status.WastedSnapshotBytes, uint64(2*survivedSize*9/10), "no controller could send all of it")
		require.Less(w.t, status.WastedSnapshotBytes, status.SnapshotBytes/10)
		require.EqualValues(w.t, 1, status.Snapshots)
		require.Equal(w.t, vswitch.Difference{Adds: state.FlowCount}, state.Writes)
	})
}

func TestSnapshotCompletesAlthoughNoConnectionCarriesItsLargestPartition(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		// The network takes about 250 KB.
		const survivedSize = 110_000
		w.createNetwork()
		for index := 1; index < 20; index++ {
			w.apply(putPorts(index*portCount, portCount, "hv-2")...)
		}
		h := w.addHypervisor("hv-0")
		for _, c := range w.controllers {
			h.routes[c.name].configure(func(r *route) {
				r.bytesPerSecond = 1 << 20
				r.onDownstream = func(total int) {
					if total > survivedSize {
						r.down.close()
					}
				}
			})
		}
		h.startAgent()
		w.waitForDelivery(deliveryBound)
		status, state := h.agent.GetStatus(), h.GetState()
		require.Greater(w.t, status.SnapshotBytes-status.WastedSnapshotBytes, uint64(survivedSize))
		require.Equal(w.t, vswitch.Difference{Adds: state.FlowCount}, state.Writes)
	})
}
