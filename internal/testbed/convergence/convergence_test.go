package convergence

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomFaults and TestLastingFaultsBreakNoPromise")
	seedCount = flag.Uint64("seeds", 0, "number of seeds of TestRandomFaults")
	runsAll   = flag.Bool("all", false, "run every case of TestEachFault, not only defaultFaults")
)

// defaultFaults cover a fleet's snapshots and a controller's catch-up within a minute of CPU time.
var defaultFaults = []string{"hypervisor_reboot", "wiped_disk"}

const (
	maxUtilization = 0.8
	// maxFaultDuration outlasts every timeout and hold-down of the product.
	maxFaultDuration = 20 * time.Second
)

func TestEachFault(t *testing.T) {
	t.Parallel()
	for _, f := range faults {
		if !*runsAll && !slices.Contains(defaultFaults, f.name) {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			s := shape{voterCount: 5, utilization: maxUtilization, queueDuration: 50 * time.Millisecond}
			if f.name == "site_loss" {
				s.voterCount, s.nonVoterCount = 3, 4
			}
			simulate(t, s, func(w *world) { f.inject(w, rand.New(rand.NewPCG(1, 1)), maxFaultDuration) })
		})
	}
}

func choose[Option any](random *rand.Rand, options ...Option) Option {
	return options[random.IntN(len(options))]
}

func TestRandomFaults(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("-seeds is 0")
	}
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s := shape{
				voterCount: choose(random, 3, 5), nonVoterCount: choose(random, 0, 0, 4), utilization: choose(random, 0.5, maxUtilization, maxUtilization),
				queueDuration: choose(random, 20*time.Millisecond, 50*time.Millisecond, 200*time.Millisecond),
			}
			// No fault is drawn twice, so at most one disk is lost.
			drawn := random.Perm(len(faults))[:2+random.IntN(3)]
			simulate(t, s, func(w *world) {
				forEach(drawn, func(index int) {
					random := rand.New(rand.NewPCG(seed, uint64(1+index)))
					delay := time.Duration(random.Int64N(int64(maxFaultDuration / 2)))
					duration := time.Duration(random.Int64N(int64(maxFaultDuration))).Round(time.Millisecond)
					time.Sleep(delay)
					w.logf("%s for %v", faults[index].name, duration)
					faults[index].inject(w, random, duration)
				})
			})
		})
	}
}
