package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// deliveryBound is P1's limit from acknowledgement to the last affected switch.
const deliveryBound = 5 * time.Second

// checkDeliveries checks that one switch applied each transaction that affects it, in time.
func (c *checker) checkDeliveries(hypervisor string, batches []history.Batch, expected *timeline, lateArrivals map[step]history.Time) {
	report := c.violations.newFirstOnlyReporter()
	destination := c.newDestination(hypervisor)
	var outages []history.Outage
	lateSteps := slices.Sorted(maps.Keys(lateArrivals))
	for _, state := range expected.states[1:] {
		for len(batches) > 0 && batches[0].Version < state.version {
			batches = batches[1:]
		}
		if len(batches) == 0 {
			c.tallies[state.step].undelivered.Store(true)
			report(KindUndeliveredChange, "version %d affects %s, which never applied it", state.version, hypervisor)
			continue
		}
		call, arrived := &c.callTimes[state.step], batches[0].Time
		for ; len(lateSteps) > 0 && lateSteps[0] <= state.step; lateSteps = lateSteps[1:] {
			arrived = max(arrived, lateArrivals[state.step])
		}
		c.recordArrival(state.step, arrived, destination)
		if arrived.Add(c.options.ClockUncertainty+time.Microsecond) < call.sent {
			report(KindMissingEvidence, "%s applied version %d %s before it was sent: the clocks or the versions are wrong",
				hypervisor, state.version, call.sent.Sub(arrived))
		}
		if call.isSetup || arrived.Sub(call.returned) <= deliveryBound {
			continue
		}
		if outages == nil {
			outages = c.listOutages(hypervisor)
		}
		if deadline := computeDeadline(call.returned, outages); arrived > deadline {
			report(KindLateChange, "version %d reached %s %s after its acknowledgement, %s past the deadline",
				state.version, hypervisor, arrived.Sub(call.returned), arrived.Sub(deadline))
		}
	}
}

// listOutages returns the outages of one agent in ascending order of Start.
func (c *checker) listOutages(hypervisor string) []history.Outage {
	outages := []history.Outage{}
	for _, outage := range c.run.Outages {
		if outage.Hypervisors == nil || slices.Contains(outage.Hypervisors, hypervisor) {
			outages = append(outages, outage)
		}
	}
	for _, loss := range c.run.MajorityLosses {
		outages = append(outages, history.Outage{Start: loss.Start, End: loss.End})
	}
	slices.SortFunc(outages, func(a, b history.Outage) int { return cmp.Compare(a.Start, b.Start) })
	return outages
}

// computeDeadline returns the end of the first deliveryBound without an outage after acknowledged.
func computeDeadline(acknowledged history.Time, outages []history.Outage) history.Time {
	deadline := acknowledged.Add(deliveryBound)
	for _, outage := range outages {
		if outage.Start < deadline {
			deadline = max(deadline, outage.End.Add(deliveryBound))
		}
	}
	return deadline
}

func (c *checker) summarizeDeliveries() {
	c.result.Deliveries = make([]Delivery, len(c.run.Calls))
	var fanOuts []int
	var fanOutSum float64
	for position, index := range c.transactions {
		delivery := c.tallies[position+1].buildDelivery()
		c.result.Deliveries[index] = delivery
		if !c.run.Calls[index].Setup {
			fanOuts, fanOutSum = append(fanOuts, delivery.FanOut), fanOutSum+float64(delivery.FanOut)
		}
	}
	if count := len(fanOuts); count > 0 {
		slices.Sort(fanOuts)
		c.result.FanOutMean, c.result.FanOutP99 = fanOutSum/float64(count), fanOuts[(count*99+99)/100-1]
	}
}
