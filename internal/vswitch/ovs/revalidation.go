package ovs

import (
	"context"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// After any change of a flow table, ovs-vswitchd translates every megaflow again. This file estimates what that costs.

const (
	// minPacedMegaflowCount is the size from which a cache is large. A smaller one takes less than the 5 ms between two revalidations.
	minPacedMegaflowCount = 300
	// revalidationPollInterval is shorter than the time for which ovs-vswitchd shows a revalidation's duration.
	revalidationPollInterval = 250 * time.Millisecond
	// costWindowLength is the number of polls whose longest round is one sample.
	costWindowLength = 8
	// The CPU time for one megaflow starts at initialMegaflowCost, and stays within the other two.
	minMegaflowCost, initialMegaflowCost, maxMegaflowCost = 5 * time.Microsecond, 15 * time.Microsecond, 60 * time.Microsecond
)

var _ vswitch.Cache = (*Switch)(nil)

// cacheStatus is the output of `ovs-appctl upcall/show`, for all datapaths together.
type cacheStatus struct {
	megaflowCount int
	// threadCount is that of the datapath with the most revalidators.
	threadCount int
	// roundCost is the duration of the last round times its threads. That round has only collected statistics unless a table had changed.
	roundCost time.Duration
}

var datapathStatusPattern = regexp.MustCompile(`(?s)\(current (\d+)\).*?dump duration : (\d+)ms.*?\n\n((?:  \d+: \(keys \d+\)\n)*)`)

func parseCacheStatus(output string) (status cacheStatus) {
	for _, match := range datapathStatusPattern.FindAllStringSubmatch(output, -1) {
		megaflowCount, _ := strconv.Atoi(match[1])
		milliseconds, _ := strconv.Atoi(match[2])
		threadCount := strings.Count(match[3], "\n")
		status.megaflowCount += megaflowCount
		status.threadCount = max(status.threadCount, threadCount)
		status.roundCost += time.Duration(milliseconds*threadCount) * time.Millisecond
	}
	return status
}

// costEstimator averages the cost of one megaflow over the windows in which the agent has written.
type costEstimator struct {
	megaflowCost time.Duration
	// megaflowCount falls only slowly, because a cache that was emptied fills again.
	megaflowCount int
	// peak is the highest cost of one megaflow in the pollCount polls of this window, which began with the counters at writes.
	peak      time.Duration
	pollCount int
	writes    vswitch.Difference
}

// addPoll returns the cost of one revalidation, or 0 for a small cache.
func (e *costEstimator) addPoll(status cacheStatus, writes vswitch.Difference) time.Duration {
	e.megaflowCount = max(status.megaflowCount, e.megaflowCount*7/8)
	if e.megaflowCount < minPacedMegaflowCount {
		e.peak, e.pollCount, e.writes = 0, 0, writes
		return 0
	}
	e.peak = max(e.peak, status.roundCost/time.Duration(e.megaflowCount))
	if e.pollCount++; e.pollCount == costWindowLength {
		// A cheaper round has not translated anything: the revalidation falls into another window.
		if writes != e.writes && e.peak >= minMegaflowCost {
			e.megaflowCost += (min(e.peak, maxMegaflowCost) - e.megaflowCost) / 4
		}
		e.peak, e.pollCount, e.writes = 0, 0, writes
	}
	return e.megaflowCost * time.Duration(e.megaflowCount)
}

// measureRevalidation keeps revalidationCost and the setting of the evictionGuard current until ctx ends.
func (s *Switch) measureRevalidation(ctx context.Context) {
	estimator, guard := costEstimator{megaflowCost: initialMegaflowCost}, evictionGuard{}
	for {
		// Without an answer, the last estimate stays. followSwitch reports a daemon that is down.
		if output, err := runControlCommand(s.config.RunDirectory, "upcall/show"); err == nil {
			status := parseCacheStatus(output)
			cost := estimator.addPoll(status, s.GetState().Writes)
			s.revalidationCost.Store(int64(cost))
			if database := s.database.Load(); s.isOwned.Load() && !database.isClosed.Load() && database.getRoot() != nil {
				changes := guard.planSetting(time.Now(), database.getRoot(), cost/time.Duration(max(1, status.threadCount)))
				_ = s.applyChanges(database, changes) // followDatabase reports an outage, and the next poll repeats it.
			}
		}
		if wait.Sleep(ctx, revalidationPollInterval) != nil {
			return
		}
	}
}

// GetRevalidationCost implements vswitch.Cache.
func (s *Switch) GetRevalidationCost() time.Duration { return time.Duration(s.revalidationCost.Load()) }

// usesCookie reports whether the flows with one cookie are fewer than those with the match fields of counter. Rules are few.
func usesCookie(counter vswitch.Counter) bool {
	return counter.IsExact && !counter.Rule.Table.HasRules()
}

// CountPackets implements vswitch.Cache.
func (s *Switch) CountPackets(counters []vswitch.Counter) ([]uint64, error) {
	filters := make([]openflow.Flow, len(counters))
	for index, counter := range counters {
		if filters[index] = openflow.EncodeRule(counter.Rule); usesCookie(counter) {
			filters[index].Cookie = getCookie(filters[index])
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.link == nil {
		return nil, errDisconnected
	}
	return s.link.CountPackets(filters)
}

// GetCountCost implements vswitch.Cache. A third of a large table is neighbors.
func (s *Switch) GetCountCost(counter vswitch.Counter) time.Duration {
	const requestCost, flowCost = 20 * time.Microsecond, 40 * time.Nanosecond
	switch tableCost := flowCost * time.Duration(s.GetState().FlowCount); {
	case counter.Rule.Table.HasRules():
		return requestCost
	case usesCookie(counter):
		return requestCost + 2*tableCost/shardCount // These flows are scattered in memory.
	default:
		return requestCost + tableCost/3
	}
}
