package convergence

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestLeaderWithoutAgentsDelaysAHeavyTenantOnlyIfMostMastersLag(t *testing.T) {
	for name, slowCount := range map[string]int{"one": 1, "most": masterCount - 1} {
		t.Run(name, func(t *testing.T) {
			simulateWithCPUCosts(t, func(w *world, masters []*controllerNode) {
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
