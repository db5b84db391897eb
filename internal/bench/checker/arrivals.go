package checker

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// maxSampledCalls bounds the number of calls of which every arrival is kept.
const maxSampledCalls = 50_000

// Spread details the arrivals that count for Delivery.Arrived.
type Spread struct {
	LastHypervisor string
	// IsSampled says that Half and Most are set: when half and 90% of the switches had the call.
	IsSampled  bool
	Half, Most history.Time

	sent history.Time
	// fleetDelays has the last arrival in each fleet, or 0. delays has every arrival of a sampled call.
	fleetDelays, delays []arrivalDelay
}

// arrivalDelay is the time since Spread.sent in microseconds, and at least 1. It halves the memory of a large run.
type arrivalDelay uint32

func (s *Spread) toTime(delay arrivalDelay) history.Time {
	return s.sent.Add(time.Duration(delay) * time.Microsecond)
}

// GetFleetArrival returns when the last affected switch of the fleet at index had the call, or 0 if it has none.
func (s *Spread) GetFleetArrival(index int) history.Time {
	if s.fleetDelays[index] == 0 {
		return 0
	}
	return s.toTime(s.fleetDelays[index])
}

// deliveryTally accumulates one transaction's Delivery over all switches.
type deliveryTally struct {
	fanOut      atomic.Int32
	undelivered atomic.Bool
	// mutex guards the arrivals and spread.
	mutex                                     sync.Mutex
	arrived, arrivedApart, arrivedUnreachable history.Time
	spread                                    *Spread
	// These are copies from the call, which would cost each delivery two more cache misses.
	sent, returned history.Time
	isSetup        bool
}

func (c *checker) createTallies() {
	c.tallies = make([]deliveryTally, len(c.transactions)+1)
	sampleInterval := 1 + len(c.transactions)/maxSampledCalls
	for position, index := range c.transactions {
		tally, call := &c.tallies[position+1], &c.run.Calls[index]
		tally.sent, tally.returned, tally.isSetup = call.Sent, call.Returned, call.Setup
		if c.options.FleetCount > 0 && !call.Setup {
			tally.spread = &Spread{IsSampled: position%sampleInterval == 0, sent: call.Sent, fleetDelays: make([]arrivalDelay, c.options.FleetCount)}
		}
	}
}

// destination says for which figures the arrivals at one switch count.
type destination struct {
	hypervisor   string
	fleetIndex   int
	isTimedApart bool
	unreachable  []history.Outage
}

func (c *checker) newDestination(hypervisor string) *destination {
	created := &destination{hypervisor: hypervisor, fleetIndex: c.options.FleetIndexes[hypervisor], isTimedApart: slices.Contains(c.options.TimedApart, hypervisor)}
	for _, outage := range c.options.Unreachable {
		if slices.Contains(outage.Hypervisors, hypervisor) {
			created.unreachable = append(created.unreachable, outage)
		}
	}
	return created
}

func (t *deliveryTally) recordArrival(at history.Time, to *destination) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case slices.ContainsFunc(to.unreachable, func(outage history.Outage) bool { return t.sent < outage.End && at > outage.Start }):
		t.arrivedUnreachable = max(t.arrivedUnreachable, at)
	case to.isTimedApart:
		t.arrivedApart = max(t.arrivedApart, at)
	default:
		if t.spread != nil {
			t.spread.recordArrival(at, to, at > t.arrived)
		}
		t.arrived = max(t.arrived, at)
	}
}

func (s *Spread) recordArrival(at history.Time, to *destination, isLast bool) {
	delay := arrivalDelay(min(max(at.Sub(s.sent).Microseconds(), 1), math.MaxUint32))
	s.fleetDelays[to.fleetIndex] = max(s.fleetDelays[to.fleetIndex], delay)
	if s.IsSampled {
		s.delays = append(s.delays, delay)
	}
	if isLast {
		s.LastHypervisor = to.hypervisor
	}
}

func (t *deliveryTally) buildDelivery() Delivery {
	delivery := Delivery{FanOut: int(t.fanOut.Load()), Undelivered: t.undelivered.Load()}
	if delivery.Undelivered {
		return delivery
	}
	delivery.Arrived, delivery.ArrivedApart, delivery.ArrivedUnreachable = t.arrived, t.arrivedApart, t.arrivedUnreachable
	if spread := t.spread; spread != nil && t.arrived != 0 {
		if count := len(spread.delays); count > 0 {
			slices.SortFunc(spread.delays, cmp.Compare)
			spread.Half, spread.Most, spread.delays = spread.toTime(spread.delays[(count+1)/2-1]), spread.toTime(spread.delays[(count*9+9)/10-1]), nil
		}
		delivery.Spread = spread
	}
	return delivery
}
