package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// deliverInTurn makes a change that reaches hv-0 and, a second later, hv-1.
func deliverInTurn(t *testing.T) (run *history.Run, first, last history.Time) {
	s := newTwoTenantSimulation(t)
	s.addPort()
	s.synchronize("hv-0")
	s.now = s.now.Add(time.Second)
	s.synchronize("hv-1")
	return s.buildRun(), s.getLastBatch("hv-0").Time, s.getLastBatch("hv-1").Time
}

func TestSpreadHasEachFleetAndTheLastSwitch(t *testing.T) {
	run, first, last := deliverInTurn(t)
	spread := Check(run, Options{FleetCount: 3, FleetIndexes: map[string]int{"hv-0": 1, "hv-1": 0, "hv-2": 2}}).Deliveries[1].Spread
	require.Equal(t, "hv-1", spread.LastHypervisor)
	require.Equal(t, []history.Time{last, first, 0}, []history.Time{spread.GetFleetArrival(0), spread.GetFleetArrival(1), spread.GetFleetArrival(2)})
	require.Equal(t, []history.Time{first, last}, []history.Time{spread.Half, spread.Most})
}

func TestUnreachableSwitchIsTimedApartOnlyDuringItsOutage(t *testing.T) {
	run, first, last := deliverInTurn(t)
	sent := run.Calls[1].Sent
	for name, test := range map[string]struct {
		start, end history.Time
		expected   Delivery
	}{
		"the outage begins before the call":  {sent - 1, last, Delivery{FanOut: 2, Arrived: first, ArrivedUnreachable: last}},
		"the outage interrupts the delivery": {first, last, Delivery{FanOut: 2, Arrived: first, ArrivedUnreachable: last}},
		"the outage has ended":               {sent - 1, sent, Delivery{FanOut: 2, Arrived: last}},
		"the outage follows the delivery":    {last, last + 1, Delivery{FanOut: 2, Arrived: last}},
	} {
		options := Options{Unreachable: []history.Outage{{Start: test.start, End: test.end, Hypervisors: []string{"hv-1"}}}}
		require.Equal(t, test.expected, Check(run, options).Deliveries[1], name)
	}
}

func TestWaitMustCoverAnUnreachableSwitch(t *testing.T) {
	run, first, last := deliverInTurn(t)
	run.Waits = []history.Wait{{Version: run.Calls[1].Version, Returned: first}}
	assertViolations(t, Check(run, Options{Unreachable: []history.Outage{{Start: first, End: last, Hypervisors: []string{"hv-1"}}}}), KindPrematureWait)
}
