package convergence

import (
	"context"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

const (
	// A cluster has converged when, for stableDuration, every change reaches all
	// switches within freshnessBound, and no leader is elected.
	freshnessBound = time.Second
	stableDuration = 10 * time.Second
	sampleInterval = 250 * time.Millisecond
	// The time allowed is reconnectAllowance, and transferAllowance times that in which the links' spare capacity carries a cold start.
	reconnectAllowance = 10 * time.Second
	transferAllowance  = 2
	// steadyDuration is how long the steady load is measured.
	steadyDuration = 2 * time.Second
)

// shape is a cluster and its links.
type shape struct {
	// With non-voters, the voters have weight 0.
	voterCount, nonVoterCount int
	// utilization is the share of the busiest controller's link that the steady load uses.
	utilization   float64
	queueDuration time.Duration
	// hasCPUCosts gives each controller a cpuModel.
	hasCPUCosts bool
}

// simulate calls injectFaults on a cluster under load, and then requires convergence.
func simulate(t *testing.T, s shape, injectFaults func(*world)) {
	runInVirtualTime(t, func(directory string) {
		w := newWorld(t, s, getDefaultSize(), directory)
		defer w.network.Close() // The goroutines end with the child process.
		w.start()
		coldStartBytes := w.startAgents()
		go w.load.run(t.Context())

		time.Sleep(time.Second)
		before, meter := w.getSentBytes(), w.newTrafficMeter()
		time.Sleep(steadyDuration)
		w.logf("steady: %s", meter.takeReport())
		steadyRate := getLargestIncrease(before, w.getSentBytes()) / steadyDuration.Seconds()
		w.linkRate = steadyRate / s.utilization
		w.setLinks(w.linkRate)
		timeout := reconnectAllowance + time.Duration(transferAllowance*coldStartBytes/(w.linkRate-steadyRate)*float64(time.Second))
		w.logf("%d voters, %d non-voters, links of %.1f Mbit/s at %.0f%% with queues of %v, a cold start of %.1f MB",
			s.voterCount, s.nonVoterCount, w.linkRate*8/1e6, 100*s.utilization, s.queueDuration, coldStartBytes/1e6)
		time.Sleep(time.Second)

		injectFaults(w)
		w.logf("the faults have ended")
		w.requireConvergence(timeout)
	})
}

func newWorld(t *testing.T, s shape, size intentSize, directory string) *world {
	elections := new(electionTracker)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return &world{
		t: t, shape: s, intentSize: size, elections: elections, network: simnet.New(), authority: authority, logger: createLogger(t, elections), directory: directory,
	}
}

func (w *world) start() {
	w.createControllers(w.voterCount, w.nonVoterCount)
	for _, c := range w.controllers {
		c.start()
		time.Sleep(1009 * time.Microsecond) // The controllers' timers do not coincide.
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	w.load = w.newLoad()
	w.load.importIntent(ctx)
	for _, c := range w.controllers {
		if c.isVoter && w.nonVoterCount > 0 {
			_, err := w.load.client.Cluster().SetWeight(ctx, connect.NewRequest(&holdfastv1.SetWeightRequest{Controller: c.name}))
			require.NoError(w.t, err)
		}
	}
}

// startAgents returns the bytes that the busiest controller has sent until all switches have their tables.
func (w *world) startAgents() float64 {
	before := w.getSentBytes()
	for index := range w.hypervisorCount {
		h := &hypervisor{node: w.newNode(pki.RoleAgent, getHypervisorName(index)), table: memory.New()}
		w.hypervisors = append(w.hypervisors, h)
		h.start()
		time.Sleep(time.Millisecond)
	}
	for deadline := time.Now().Add(reconnectAllowance); w.countStaleSwitches(1) > 0; time.Sleep(10 * time.Millisecond) {
		require.True(w.t, time.Now().Before(deadline), "%d switches are empty on unlimited links", w.countStaleSwitches(1))
	}
	return getLargestIncrease(before, w.getSentBytes())
}

func (w *world) setLinks(bytesPerSecond float64) {
	for _, c := range w.controllers {
		c.host.SetLink(bytesPerSecond, w.queueDuration)
	}
}

func (w *world) getSentBytes() (sentBytes []int64) {
	for _, c := range w.controllers {
		egress, _ := c.host.GetCounts()
		sentBytes = append(sentBytes, egress.Bytes)
	}
	return sentBytes
}

func getLargestIncrease(before, after []int64) (increase float64) {
	for index := range before {
		increase = max(increase, float64(after[index]-before[index]))
	}
	return increase
}

func (w *world) countStaleSwitches(version uint64) (count int) {
	for _, h := range w.hypervisors {
		if h.table.GetState().Fence.Version < version {
			count++
		}
	}
	return count
}

// requireConvergence fails the test unless a stable period begins within timeout.
func (w *world) requireConvergence(timeout time.Duration) {
	const reportInterval = 5 * time.Second
	start := time.Now()
	firstElectionCount, _ := w.elections.getLatest()
	require.Positive(w.t, firstElectionCount, "the log names no leader")
	stableSince, electionCount, meter := start, firstElectionCount, w.newTrafficMeter()
	for ; time.Since(stableSince) < stableDuration; time.Sleep(sampleInterval) {
		version, unacknowledgedCount := w.load.getDueVersion(freshnessBound)
		staleCount, lastElectionCount := w.countStaleSwitches(version), electionCount
		electionCount, _ = w.elections.getLatest()
		if staleCount > 0 || unacknowledgedCount > 0 || electionCount != lastElectionCount {
			stableSince = time.Now()
		}
		if time.Since(meter.since) >= reportInterval {
			w.logf("%d stale switches, %d unacknowledged changes, %d elections; %s", staleCount, unacknowledgedCount, electionCount-firstElectionCount, meter.takeReport())
		}
		require.LessOrEqual(w.t, stableSince.Sub(start), timeout, "the cluster has not converged")
	}
	w.logf("converged in %v of %v, with %d elections and a slowest acknowledgement of %v", stableSince.Sub(start), timeout.Round(time.Second),
		electionCount-firstElectionCount, w.load.getMaxLatency(start).Round(time.Millisecond))
	for _, h := range w.hypervisors {
		require.Zero(w.t, h.table.GetState().IdenticalWrites, h.name)
	}
}

func TestMain(m *testing.M) { virtualtime.Main(m) }

func runInVirtualTime(t *testing.T, test func(directory string)) {
	if testing.Short() {
		t.Skip("a case takes a core for 20 to 80 s")
	}
	virtualtime.Run(t, func() { test(os.TempDir()) })
}
