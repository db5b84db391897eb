package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovscluster"
)

const (
	latencyLimit       = 5 * time.Second
	faultOffset        = 2 * time.Second
	pauseDuration      = 10 * time.Second
	failoverDuration   = faultOffset + pauseDuration + 4*time.Second
	maxTransactionSize = 10000
)

type benchmark struct {
	*ovscluster.Deployment
	topology *topology
	monitors []*ovstest.Monitor
	random   *rand.Rand
	// removals holds the removal of each live object of the workload, oldest first.
	removals   []change
	lastMarker entry.IP
}

// result is one line of output. Its latencies are in seconds.
type result struct {
	Experiment      string  `json:"experiment"`
	Rate            int     `json:"rate"`
	ChangeCount     int     `json:"change_count"`
	UnobservedCount int     `json:"unobserved_count"`
	LateCount       int     `json:"late_count"`
	P50             float64 `json:"p50_s"`
	P99             float64 `json:"p99_s"`
	Max             float64 `json:"max_s"`
	MeanFanout      float64 `json:"mean_fanout"`
	EventCount      int     `json:"flow_event_count"`
	UnchangedCount  int     `json:"unchanged_flow_event_count"`
}

func (b *benchmark) createChange(isAddition bool) (next change) {
	if !isAddition {
		next, b.removals = b.removals[0], b.removals[1:]
		return next
	}
	b.lastMarker++
	next = change{marker: b.lastMarker, network: b.topology.portNetworks[b.random.IntN(len(b.topology.portNetworks))]}
	b.removals = append(b.removals, next)
	next.isAddition = true
	return next
}

// prepareChanges returns alternating additions and removals. Each object lives for
// lifetime, so that its removal cannot be coalesced with an addition that is on time.
func (b *benchmark) prepareChanges(ctx context.Context, rate int, duration, lifetime time.Duration) ([]change, error) {
	var changes []change
	for liveCount := int(math.Ceil(float64(rate) * lifetime.Seconds() / 2)); len(b.removals) != liveCount; {
		changes = append(changes, b.createChange(len(b.removals) < liveCount))
	}
	if err := b.ApplyAndWait(ctx, buildOperations(changes)...); err != nil {
		return nil, err
	}
	for _, monitor := range b.monitors {
		if _, err := monitor.TakeEvents(); err != nil {
			return nil, err
		}
	}
	changes = make([]change, int(float64(rate)*duration.Seconds()))
	for index := range changes {
		changes[index] = b.createChange(index%2 == 0)
	}
	return changes, nil
}

// submitChanges follows an open-loop schedule with one transaction in flight, which holds all due changes.
func (b *benchmark) submitChanges(ctx context.Context, changes []change, start time.Time, interval time.Duration) (err error) {
	var version uint64
	for index := 0; index < len(changes); {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		end := min(int(time.Since(start)/interval)+1, len(changes), index+maxTransactionSize)
		version, err = b.Commit(ctx, buildOperations(changes[index:end])...)
		if err != nil {
			return err
		}
		index = end
	}
	return b.WaitForVersion(ctx, version)
}

// runTrial runs one steady trial for the experiment "rate", or a failover for "kill" and "pause".
func (b *benchmark) runTrial(ctx context.Context, experiment string, rate int, duration time.Duration) (result, error) {
	lifetime := latencyLimit + time.Second
	if experiment != "rate" {
		duration, lifetime = failoverDuration, failoverDuration
	}
	changes, err := b.prepareChanges(ctx, rate, duration, lifetime)
	if err != nil {
		return result{}, err
	}
	start, interval := time.Now(), time.Second/time.Duration(rate)
	var group errgroup.Group
	group.Go(func() error { return b.submitChanges(ctx, changes, start, interval) })
	if experiment != "rate" {
		group.Go(func() error { return b.failLeader(ctx, experiment == "pause") })
	}
	if err := group.Wait(); err != nil {
		return result{}, err
	}
	summary := result{Experiment: experiment, Rate: rate, ChangeCount: len(changes)}
	if err := b.summarizeEvents(&summary, changes, start, interval); err != nil {
		return result{}, err
	}
	return summary, b.restartControllers(ctx)
}

func (b *benchmark) failLeader(ctx context.Context, isPause bool) error {
	time.Sleep(faultOffset)
	leader, err := b.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	if !isPause {
		leader.Kill()
		return nil
	}
	leader.Pause()
	time.Sleep(pauseDuration)
	leader.Resume()
	return nil
}

func (b *benchmark) restartControllers(ctx context.Context) error {
	for _, controller := range b.Controllers {
		if !controller.IsRunning() {
			if err := controller.Start(); err != nil {
				return err
			}
		}
	}
	return b.WaitUntilReady(ctx)
}

// summarizeEvents times each change from its scheduled submission to its event on the last affected switch.
func (b *benchmark) summarizeEvents(summary *result, changes []change, start time.Time, interval time.Duration) error {
	type changeKey struct {
		marker     entry.IP
		isAddition bool
	}
	indexes := make(map[changeKey]int, len(changes))
	for index, current := range changes {
		indexes[changeKey{current.marker, current.isAddition}] = index
	}
	latencies, switchCounts := make([]time.Duration, len(changes)), make([]int, len(changes))
	for host, monitor := range b.monitors {
		events, err := monitor.TakeEvents()
		if err != nil {
			return err
		}
		summary.EventCount += len(events)
		isObserved := make([]bool, len(changes))
		for _, event := range events {
			marker, isMarker := parseMarker(event.Text)
			index, isChange := indexes[changeKey{marker, event.Kind != "DELETED"}]
			if !isMarker || !isChange || isObserved[index] || !slices.Contains(b.topology.networkHosts[changes[index].network], host) {
				summary.UnchangedCount++
				continue
			}
			isObserved[index] = true
			switchCounts[index]++
			// The monitor truncates its timestamps, so round up.
			latencies[index] = max(latencies[index], event.Time.Add(time.Millisecond).Sub(start)-time.Duration(index)*interval)
		}
	}
	fanoutSum := 0
	for index, current := range changes {
		fanout := len(b.topology.networkHosts[current.network])
		fanoutSum += fanout
		if switchCounts[index] < fanout {
			summary.UnobservedCount++
			latencies[index] = math.MaxInt64
		}
		if latencies[index] > latencyLimit {
			summary.LateCount++
		}
	}
	summary.MeanFanout = math.Round(10*float64(fanoutSum)/float64(len(changes))) / 10
	slices.Sort(latencies)
	if observed := latencies[:len(latencies)-summary.UnobservedCount]; len(observed) > 0 {
		toSeconds := func(milliseconds float64) float64 { return math.Round(10*milliseconds) / 1e4 }
		distribution := report.NewDistribution(observed)
		summary.P50, summary.P99, summary.Max = toSeconds(distribution.P50), toSeconds(distribution.P99), toSeconds(distribution.Max)
	}
	return nil
}
