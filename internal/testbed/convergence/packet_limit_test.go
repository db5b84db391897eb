package convergence

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The order of goroutines varies the delay, so the bound must hold in several runs.
func TestSiteLossOnSimulatedPacketLimitedLinksDelaysNoChange(t *testing.T) {
	runInVirtualTime(t, func(directory string) {
		for run := range 3 {
			checkSiteLossOnPacketLimitedLinks(t, filepath.Join(directory, fmt.Sprint(run)))
		}
	})
}

// Each of two survivors has 100 agents. Their deltas need about 500 packets/s, and replication, probes and the API most of the rest.
func checkSiteLossOnPacketLimitedLinks(t *testing.T, directory string) {
	const (
		packetsPerSecond = 1600
		// queueDuration is that of 500 packets at 13,000 packets/s.
		queueDuration = 38 * time.Millisecond
	)
	w := newWorld(t, shape{voterCount: 3}, intentSize{hypervisorCount: 200, networkCount: 2, portsPerNetwork: 100}, directory)
	defer w.network.Close()
	w.start()
	w.startAgents()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go w.load.run(ctx)
	time.Sleep(time.Second)

	for _, c := range w.controllers {
		c.host.SetPacketRate(packetsPerSecond, queueDuration)
	}
	w.network.AddFilter(isCrossing(getHosts(w.listLeaderSite())))
	for start := time.Now(); time.Since(start) < maxFaultDuration; time.Sleep(sampleInterval) {
		version, unacknowledgedCount := w.load.getDueVersion(deliveryBound)
		staleCount := w.countStaleSwitches(version)
		require.Zero(t, staleCount+unacknowledgedCount, "a change is late: %d stale switches, %d unacknowledged changes", staleCount, unacknowledgedCount)
	}
}

// The load is twice what the links carry. While a link drops all of a master's probes and reports, it cannot be told from a stall.
func TestSuddenLoadOnPacketLimitedLinksMovesFewAgents(t *testing.T) {
	runInVirtualTime(t, func(directory string) {
		w := newWorld(t, shape{voterCount: 3, nonVoterCount: 4}, intentSize{hypervisorCount: 240, networkCount: 2, portsPerNetwork: 240}, directory)
		defer w.network.Close()
		w.start()
		w.startAgents()
		time.Sleep(8 * time.Second) // The detector's estimate of the jitter settles.
		for _, c := range w.controllers[3:] {
			c.host.SetPacketRate(2800, 38*time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		go w.load.run(t.Context())
		result := w.observe(4 * time.Second)
		require.Less(t, result.moveCount, len(w.hypervisors)/10)
		require.Less(t, result.maxDelay, deliveryBound)
	})
}
