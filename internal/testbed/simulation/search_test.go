package simulation

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
)

// blackHoleConn receives nothing more after a burst that needs full-size segments, while isActive is set.
type blackHoleConn struct {
	net.Conn
	isActive   *atomic.Bool
	burstStart time.Time
	burstSize  int
}

func (c *blackHoleConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if time.Since(c.burstStart) > 5*time.Millisecond {
		c.burstStart, c.burstSize = time.Now(), 0
	}
	c.burstSize += count
	if c.burstSize < 3000 || !c.isActive.Load() {
		return count, err
	}
	for err == nil {
		_, err = c.Conn.Read(buffer)
	}
	return 0, err
}

func TestAgentFindsTheOnlyControllersWithoutABlackHole(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		w.createNetwork()
		w.startDetector()
		h := w.addHypervisor("hv-0")
		blackHoles := map[string]*atomic.Bool{}
		for _, c := range w.controllers {
			blackHoles[c.name] = &atomic.Bool{}
		}
		h.config.Dial = func(ctx context.Context, target agent.Controller) (net.Conn, error) {
			conn, err := h.dial(ctx, target)
			addressed, _ := conn.(addressedConn)
			addressed.Conn = &blackHoleConn{Conn: addressed.Conn, isActive: blackHoles[target.Address]}
			return addressed, err
		}
		h.startAgent()
		w.waitForDelivery(time.Second)
		time.Sleep(5 * time.Second)
		for _, c := range w.rankControllers(h)[:6] {
			blackHoles[c.name].Store(true)
		}
		// The agent returns to its preferred controllers, which pass small packets.
		for round := range 6 {
			w.apply(putPorts(portCount+4000*round, 4000, "hv-2")...)
			w.waitForDelivery(deliveryBound)
			require.False(w.t, blackHoles[h.getMaster().name].Load())
			time.Sleep(7 * time.Second)
		}
	})
}

func TestStartingAgentPassesControllersThatArePoweredOff(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		w.createNetwork()
		h := w.addHypervisor("hv-0")
		for _, c := range w.rankControllers(h)[:6] {
			h.cutRoute(c)
		}
		h.startAgent()
		w.waitForDelivery(time.Second)
	})
}

func TestAgentBoundsItsDialsDuringAPartitionAndReconnectsInTime(t *testing.T) {
	for offset := range 8 {
		duration := 20*time.Second + time.Duration(offset)*730*time.Millisecond
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			var dialCount, openCount atomic.Int32
			runMonitoredScenario(t, func(config *agent.Config) {
				dial := config.Dial
				config.Dial = func(ctx context.Context, target agent.Controller) (net.Conn, error) {
					dialCount.Add(1)
					openCount.Add(1)
					defer openCount.Add(-1)
					return dial(ctx, target)
				}
			}, func(w *world, h *hypervisor) {
				for _, c := range w.controllers {
					h.cutRoute(c)
				}
				for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
					require.LessOrEqual(w.t, openCount.Load(), int32(3))
				}
				require.Less(w.t, float64(dialCount.Load()), 4*duration.Seconds())
				for _, r := range h.routes {
					r.up.open()
					r.down.open()
				}
				h.expectWrites(noWrites, func() { w.waitForDelivery(100 * time.Millisecond) })
				time.Sleep(10 * time.Second)
				h.expectMaster(w.rankControllers(h)[0])
				require.LessOrEqual(w.t, h.agent.GetStatus().Snapshots, uint64(3), "the agent returned through another controller")
			})
		})
	}
}
