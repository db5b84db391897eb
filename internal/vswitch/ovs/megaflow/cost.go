// Package megaflow observes the datapath cache of Open vSwitch: what its revalidation costs, and a defect that leaves stale entries.
package megaflow

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// After any change of a flow table, ovs-vswitchd translates every megaflow again. This file estimates what that costs.

const (
	// minPacedMegaflowCount is the size from which a cache is large. A smaller one takes less than the 5 ms between two revalidations.
	minPacedMegaflowCount = 300
	// CostPollInterval is shorter than the time for which ovs-vswitchd shows a revalidation's duration.
	CostPollInterval = 250 * time.Millisecond
	// costWindowLength is the number of polls whose longest round is one sample.
	costWindowLength = 8
	// The CPU time for one megaflow starts at initialMegaflowCost, and stays within the other two.
	minMegaflowCost, initialMegaflowCost, maxMegaflowCost = 5 * time.Microsecond, 15 * time.Microsecond, 60 * time.Microsecond
)

// Status is the output of `ovs-appctl upcall/show`, for all datapaths together.
type Status struct {
	megaflowCount int
	// threadCount is that of the datapath with the most revalidators.
	threadCount int
	// roundCost is the duration of the last round times its threads. That round has only collected statistics unless a table had changed.
	roundCost time.Duration
}

var datapathStatusPattern = regexp.MustCompile(`(?s)\(current (\d+)\).*?dump duration : (\d+)ms.*?\n\n((?:  \d+: \(keys \d+\)\n)*)`)

// ParseStatus returns the zero value for an output without a datapath.
func ParseStatus(output string) (status Status) {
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

// GetDuration returns how long a revalidation of cost takes, or the last round if that has taken longer, as on a busy host.
func (s Status) GetDuration(cost time.Duration) time.Duration {
	if cost == 0 {
		return 0
	}
	return max(cost, s.roundCost) / time.Duration(max(1, s.threadCount))
}

// CostEstimator averages the cost of one megaflow over the windows in which the agent has written.
type CostEstimator struct {
	megaflowCost time.Duration
	// megaflowCount falls only slowly, because a cache that was emptied fills again.
	megaflowCount int
	// peak is the highest cost of one megaflow in the pollCount polls of this window, which began with the counters at writes.
	peak      time.Duration
	pollCount int
	writes    vswitch.Difference
}

// NewCostEstimator returns an estimator without a sample.
func NewCostEstimator() *CostEstimator { return &CostEstimator{megaflowCost: initialMegaflowCost} }

// AddPoll returns the cost of one revalidation, or 0 for a small cache.
func (e *CostEstimator) AddPoll(status Status, writes vswitch.Difference) time.Duration {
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
