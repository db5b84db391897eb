package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	failureTimeout   = 60 * time.Millisecond
	detectorInterval = 10 * time.Millisecond
)

// startDetector stands for the controllers' failure detector. It is exact unless a
// controller's distortVerdicts is set. A world without it is a cluster of the first release.
func (w *world) startDetector() {
	w.group.Go(func() {
		lastHealthy, lastFailing := map[*controller]time.Time{}, map[*controller]time.Time{}
		for _, c := range w.controllers {
			lastHealthy[c] = time.Now()
		}
		for wait.SleepUntilSignal(w.ctx, detectorInterval, nil) {
			var suspects []*protocol.Suspect
			for _, c := range w.controllers {
				var isKilled, isFaulty bool
				c.configure(func(c *controller) { isKilled, isFaulty = c.isKilled, c.isDegraded || c.lag > 0 && !c.hidesLag })
				isPaused := c.running.isClosed() // A test may resume c within this instant.
				if !isKilled && !isFaulty && !isPaused && !c.peers.isClosed() {
					lastHealthy[c] = time.Now()
				}
				isFailing := isKilled || time.Since(lastHealthy[c]) >= failureTimeout
				if isFailing {
					lastFailing[c] = time.Now()
				}
				if time.Since(lastFailing[c]) < holdDown {
					suspects = append(suspects, &protocol.Suspect{Name: c.name, IsRecovering: !isFailing, IsStalled: isPaused})
				}
			}
			if len(suspects) > len(w.controllers)/2 {
				suspects = nil // No majority remains to form a verdict.
			}
			for _, c := range w.controllers {
				c.publishVerdicts(suspects)
			}
		}
	})
}

func (c *controller) publishVerdicts(suspects []*protocol.Suspect) {
	if c.running.isClosed() {
		return
	}
	if c.peers.isClosed() {
		suspects = nil
	}
	var distort func([]*protocol.Suspect) []*protocol.Suspect
	c.configure(func(c *controller) { distort = c.distortVerdicts })
	if distort != nil {
		suspects = distort(suspects)
	}
	c.getSessionServer().SetSuspects(suspects, true)
}

// distortVerdicts sets the distortion of controllers, or of all. nil ends it.
func (w *world) distortVerdicts(distort func([]*protocol.Suspect) []*protocol.Suspect, controllers ...*controller) {
	if len(controllers) == 0 {
		controllers = w.controllers
	}
	for _, c := range controllers {
		c.configure(func(c *controller) { c.distortVerdicts = distort })
	}
}

func dropVerdicts([]*protocol.Suspect) []*protocol.Suspect { return nil }

// suspectControllers reports controllers as failing, whatever their state.
func suspectControllers(controllers ...*controller) func([]*protocol.Suspect) []*protocol.Suspect {
	return func([]*protocol.Suspect) (suspects []*protocol.Suspect) {
		for _, c := range controllers {
			suspects = append(suspects, &protocol.Suspect{Name: c.name})
		}
		return suspects
	}
}

// flapVerdicts suspects the next of controllers, or none, after each period.
func flapVerdicts(period time.Duration, controllers ...*controller) func([]*protocol.Suspect) []*protocol.Suspect {
	start := time.Now()
	return func([]*protocol.Suspect) []*protocol.Suspect {
		if index := int(time.Since(start)/period) % (len(controllers) + 1); index < len(controllers) {
			return []*protocol.Suspect{{Name: controllers[index].name}}
		}
		return nil
	}
}

// delayVerdicts reports the verdicts as they were delay ago. Each controller needs its own.
func delayVerdicts(delay time.Duration) func([]*protocol.Suspect) []*protocol.Suspect {
	queue := make([][]*protocol.Suspect, delay/detectorInterval)
	return func(suspects []*protocol.Suspect) []*protocol.Suspect {
		queue = append(queue, slices.Clone(suspects))
		suspects, queue = queue[0], queue[1:]
		return suspects
	}
}

// runMonitoredScenario is runScenario in a cluster with a failure detector.
func runMonitoredScenario(t *testing.T, configure func(*agent.Config), test func(*world, *hypervisor)) {
	runScenario(t, configure, func(w *world, h *hypervisor) {
		w.startDetector()
		time.Sleep(5 * time.Second)
		test(w, h)
	})
}

func (h *hypervisor) waitForMaster(timeout time.Duration, expected *controller) {
	h.world.t.Helper()
	h.world.waitUntil(timeout, "the master is "+expected.name, func() bool { return h.agent.GetStatus().Master == expected.name })
}

func (h *hypervisor) expectSnapshotCount(expected uint64) {
	h.world.t.Helper()
	if status := h.agent.GetStatus(); status.Snapshots != expected {
		h.world.t.Fatalf("%s took %d snapshots, expected %d; the last reason was %q", h.name, status.Snapshots, expected, status.LeaveReason)
	}
}

func (h *hypervisor) cutRoute(c *controller) {
	h.routes[c.name].up.close()
	h.routes[c.name].down.close()
}

// applyLoad changes hv-0's view every 10 ms for duration.
func (w *world) applyLoad(duration time.Duration) {
	for index := range int(duration / (10 * time.Millisecond)) {
		w.apply(putPort(5, [...]string{"hv-3", "hv-2"}[index%2]))
		time.Sleep(10 * time.Millisecond)
	}
}
