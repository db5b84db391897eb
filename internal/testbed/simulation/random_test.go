package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

const scheduleCount = 2000

// TestRandomSchedules checks every switch write, and delivery once the faults have ended.
func TestRandomSchedules(t *testing.T) {
	count := uint64(scheduleCount)
	if testing.Short() {
		count /= 20
	}
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed, 3, runRandomSchedule)
		})
	}
}

func runRandomSchedule(w *world) {
	runSchedule(w, drawFault)
}

func runSchedule(w *world, drawFault func(*world, *rand.Rand) (name string, begin, end func())) {
	random, generator := rand.New(rand.NewPCG(w.seed, 100)), intenttest.NewGenerator(w.seed)
	w.anomalyProbability = [...]float64{0, 0.02, 0.05, 0.2}[w.seed%4]
	for range 30 {
		w.log.append(intent.NewTransactionCommand(generator.GenerateRequest()))
	}
	for _, name := range intenttest.ListHypervisors()[:2] {
		h := w.addHypervisor(name)
		h.config.Tuning.SnapshotEncoding = choose(random, agent.SnapshotFull, agent.SnapshotDigest, agent.SnapshotPatch, agent.SnapshotPatch)
		h.config.Tuning.DisableStandby = random.IntN(4) == 0
		if random.IntN(4) == 0 {
			h.config.RuntimeDirectory = w.t.TempDir()
		}
		h.startAgent()
		time.Sleep(317 * time.Microsecond)
	}
	time.Sleep(w.warmUpDuration)
	var faults sync.WaitGroup
	var active sync.Map
	for range 60 {
		time.Sleep(time.Duration(random.Int64N(int64(80 * time.Millisecond))))
		if !w.log.quorum.isClosed() {
			w.log.append(intent.NewTransactionCommand(generator.GenerateRequest()))
		}
		if random.IntN(5) != 0 {
			continue
		}
		duration := time.Duration(random.Int64N(int64(choose(random, 5*time.Millisecond, 300*time.Millisecond, 2*time.Second))))
		name, begin, end := drawFault(w, random)
		if _, isActive := active.LoadOrStore(name, true); !isActive {
			w.logger.Info("fault", "name", name, "duration", duration)
			begin()
			faults.Go(func() {
				time.Sleep(duration)
				end()
				active.Delete(name)
			})
		}
	}
	faults.Wait()
	w.waitForDelivery(deliveryBound)
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawFault(w *world, random *rand.Rand) (name string, begin, end func()) {
	c, h := choose(random, w.controllers...), choose(random, w.hypervisors...)
	if master := h.agent.GetStatus().Master; master != "" && random.IntN(2) == 0 {
		c = w.getController(master)
	}
	r := h.routes[c.name]
	setOnController := func(change func(*controller)) func() { return func() { c.configure(change) } }
	setLoss := func(probability float64) func() {
		return func() { r.configure(func(r *route) { r.lossProbability = probability }) }
	}
	switch random.IntN(14) {
	case 13:
		setBlocked := func(isBlocked bool) func() {
			return func() { r.configure(func(r *route) { r.blocksDatagrams = isBlocked }) }
		}
		return "block UDP between " + h.name + " and " + c.name, setBlocked(true), setBlocked(false)
	case 0, 1:
		return "kill " + c.name, c.kill, func() { c.start(w.log) }
	case 2:
		return "pause " + c.name, c.running.close, c.running.open
	case 3:
		return "isolate " + c.name, c.peers.close, c.peers.open
	case 4:
		hidesLag := random.IntN(2) == 0
		return "lag " + c.name, setOnController(func(c *controller) { c.lag, c.hidesLag = time.Second, hidesLag }),
			setOnController(func(c *controller) { c.lag, c.hidesLag = 0, false })
	case 5:
		return "delay proposals of " + c.name, setOnController(func(c *controller) { c.proposalDelay = 1500 * time.Millisecond }),
			setOnController(func(c *controller) { c.proposalDelay = 0 })
	case 6:
		return "lose the quorum", w.log.quorum.close, w.log.quorum.open
	case 7:
		return "cut " + h.name + " to " + c.name, r.up.close, r.up.open
	case 8:
		return "cut " + c.name + " to " + h.name, r.down.close, r.down.open
	case 9:
		return "lose packets between " + h.name + " and " + c.name, setLoss(0.3), setLoss(0)
	case 10:
		return "restart the agent of " + h.name, func() { h.stopAgent(); h.startAgent() }, func() {}
	case 11:
		return "restart the switch of " + h.name, h.restartSwitch, func() {}
	default:
		return "fail the switch of " + h.name, func() { h.setFailure(errors.New("the switch is down")) }, func() { h.setFailure(nil) }
	}
}
