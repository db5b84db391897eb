package convergence

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
)

// measureHeavyTenant returns how long one tenant needs for 96 large transactions that change no flow.
func (w *world) measureHeavyTenant() time.Duration {
	operations, start := w.putPorts(0, 0)[w.portsPerNetwork/2:], time.Now()
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 12 {
				w.load.commit(w.t.Context(), slices.Clone(operations)...)
			}
		})
	}
	callers.Wait()
	return time.Since(start)
}

// confineAgentsToTheirMasters keeps the agents from ending a master's lag by leaving it.
func (w *world) confineAgentsToTheirMasters() {
	for _, c := range w.controllers {
		others := getHosts(slices.DeleteFunc(slices.Clone(w.hypervisors), func(h *hypervisor) bool { return h.getAgentStatus().Master == c.name }))
		w.network.AddFilter(func(source, destination *simnet.Host, _ int) bool { return source == c.host && others[destination] })
	}
}

func TestLeaderWithoutAgentsDelaysAHeavyTenantOnlyIfMostMastersLag(t *testing.T) {
	for name, slowCount := range map[string]int{"one": 1, "most": masterCount - 1} {
		t.Run(name, func(t *testing.T) {
			simulateWithCPUCosts(t, func(w *world, masters []*controllerNode) {
				w.confineAgentsToTheirMasters()
				setSlowdown(0, w.controllers...)
				for _, slow := range masters[:slowCount] {
					slow.cpu.setSlowdown(4)
				}
				time.Sleep(3 * time.Second) // The slow masters are then about 1 s behind.
				duration := w.measureHeavyTenant()
				t.Log(duration)
				assert.Equal(t, slowCount > 1, duration > 700*time.Millisecond, "the tenant needed %v", duration)
			})
		})
	}
}
