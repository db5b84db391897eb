package scenario

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	soakStallDuration = 150 * time.Millisecond
	// In the scenario stalls, each controller's stalls are a Poisson process, like those of a virtual machine on a busy host.
	meanStallGap                       = 2 * time.Second
	minStallDuration, maxStallDuration = 20 * time.Millisecond, 100 * time.Millisecond
)

type pausable interface {
	StartPause()
	Resume()
}

func stallProcess(target pausable, duration time.Duration) fault.Event {
	stall := fault.Event{Action: fault.Pause, Start: time.Now()}
	target.StartPause()
	time.Sleep(duration)
	target.Resume()
	stall.End = time.Now()
	return stall
}

func (e *Environment) stallController(controller *cluster.Controller, duration time.Duration) fault.Event {
	wasLeader := e.Injector.IsLeader(controller)
	stall := stallProcess(controller.GetProcess(), duration)
	stall.Controller, stall.WasLeader = controller.Name, wasLeader
	return stall
}

func runSoak(ctx context.Context, e *Environment) error {
	controllers := e.Cluster.Controllers
	for {
		gap := drawDuration(e.Random, 500*time.Millisecond, 1500*time.Millisecond)
		if time.Since(e.Start)+gap+soakStallDuration > e.Duration {
			return nil
		}
		if err := wait.Sleep(ctx, gap); err != nil {
			return err
		}
		if index := e.Random.IntN(len(controllers) + len(e.Fleets)); index < len(controllers) {
			e.Stalls = append(e.Stalls, e.stallController(controllers[index], soakStallDuration))
		} else {
			e.Stalls = append(e.Stalls, stallProcess(e.Fleets[index-len(controllers)], soakStallDuration))
		}
	}
}

func runStalls(ctx context.Context, e *Environment) error {
	stalls := make([][]fault.Event, len(e.Cluster.Controllers))
	var group sync.WaitGroup
	for index, controller := range e.Cluster.Controllers {
		random := rand.New(rand.NewPCG(e.Random.Uint64(), 0))
		group.Go(func() {
			// The offsets depend only on the seed, so that two builds meet the same stalls.
			for offset := time.Duration(0); ; {
				offset += time.Duration(random.ExpFloat64() * float64(meanStallGap))
				duration := drawDuration(random, minStallDuration, maxStallDuration)
				if offset+duration > e.Duration || e.sleepUntilOffset(ctx, offset) != nil {
					return
				}
				stalls[index], offset = append(stalls[index], e.stallController(controller, duration)), offset+duration
			}
		})
	}
	group.Wait()
	e.Stalls = slices.Concat(stalls...)
	return context.Cause(ctx)
}
