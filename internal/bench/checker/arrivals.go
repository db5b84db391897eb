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
	// fleetDelays[index][step] is the last arrival in the fleet at index, or 0. All spreads share it.
	fleetDelays [][]atomic.Uint32
	step        step
	// delays has every arrival of a sampled call.
	delays []arrivalDelay
}

// arrivalDelay is the time since Spread.sent in microseconds, and at least 1. It halves the memory of a large run.
type arrivalDelay uint32

func (s *Spread) toTime(delay arrivalDelay) history.Time {
	return s.sent.Add(time.Duration(delay) * time.Microsecond)
}

// GetFleetArrival returns when the last affected switch of the fleet at index had the call, or 0 if it has none.
func (s *Spread) GetFleetArrival(index int) history.Time {
	if delay := s.fleetDelays[index][s.step].Load(); delay != 0 {
		return s.toTime(arrivalDelay(delay))
	}
	return 0
}

// deliveryTally accumulates one transaction's Delivery over all switches.
type deliveryTally struct {
	fanOut      int
	undelivered atomic.Bool
	// mutex guards the arrivals and spread.
	mutex                                     sync.Mutex
	arrived, arrivedApart, arrivedUnreachable history.Time
	spread                                    *Spread
}

// callTimes has copies from a transaction's call. A large tenant's change reaches every switch, and
// each arrival reads this, but writes the deliveryTally only if it may be the last.
type callTimes struct {
	sent, returned history.Time
	// arrivedUnreachable is that of the deliveryTally, or less.
	arrivedUnreachable atomic.Int64
	isSetup, isSampled bool
}

func (c *checker) createTallies() {
	c.tallies, c.callTimes = make([]deliveryTally, len(c.transactions)+1), make([]callTimes, len(c.transactions)+1)
	c.fleetDelays = make([][]atomic.Uint32, max(1, c.options.FleetCount))
	for index := range c.fleetDelays {
		c.fleetDelays[index] = make([]atomic.Uint32, len(c.tallies))
	}
	sampleInterval := 1 + len(c.transactions)/maxSampledCalls
	for position, index := range c.transactions {
		times, call := &c.callTimes[position+1], &c.run.Calls[index]
		times.sent, times.returned, times.isSetup = call.Sent, call.Returned, call.Setup
		if c.options.FleetCount > 0 && !call.Setup {
			times.isSampled = position%sampleInterval == 0
			c.tallies[position+1].spread = &Spread{IsSampled: times.isSampled, sent: call.Sent, fleetDelays: c.fleetDelays, step: step(position + 1)}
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

// recordArrival takes the arrival of the transaction at arrivedStep.
func (c *checker) recordArrival(arrivedStep step, at history.Time, to *destination) {
	times, fleetDelay := &c.callTimes[arrivedStep], &c.fleetDelays[to.fleetIndex][arrivedStep]
	delay := uint32(min(max(at.Sub(times.sent).Microseconds(), 1), math.MaxUint32))
	isUnreachable := slices.ContainsFunc(to.unreachable, func(outage history.Outage) bool { return times.sent < outage.End && at > outage.Start })
	if isUnreachable && int64(at) <= times.arrivedUnreachable.Load() || !isUnreachable && !to.isTimedApart && !times.isSampled && delay < fleetDelay.Load() {
		return
	}
	t := &c.tallies[arrivedStep]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case isUnreachable:
		t.arrivedUnreachable = max(t.arrivedUnreachable, at)
		times.arrivedUnreachable.Store(int64(t.arrivedUnreachable))
	case to.isTimedApart:
		t.arrivedApart = max(t.arrivedApart, at)
	default:
		fleetDelay.Store(max(fleetDelay.Load(), delay))
		if times.isSampled {
			t.spread.delays = append(t.spread.delays, arrivalDelay(delay))
		}
		if t.spread != nil && at > t.arrived {
			t.spread.LastHypervisor = to.hypervisor
		}
		t.arrived = max(t.arrived, at)
	}
}

func (t *deliveryTally) buildDelivery() Delivery {
	delivery := Delivery{FanOut: t.fanOut, Undelivered: t.undelivered.Load()}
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
