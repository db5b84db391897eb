package audit

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	deliveryBound = 5 * time.Second
	refusalBound  = time.Second
	overloadBound = time.Second
)

// verdict is the result of checking a record.
type verdict struct {
	// violations maps the name of a check to its messages.
	violations map[string][]string

	acknowledgedCount, refusalCount, waitCount, epochCount             int
	watchedCount, activeCount, deletionCount                           int
	slowestDelivery, slowestRefusal, slowestOverloaded, longestSilence time.Duration
}

type checker struct {
	*record
	*verdict
	model *model
}

func checkRecord(r *record) *verdict {
	c := checker{r, &verdict{violations: map[string][]string{}}, buildModel(r.writes)}
	c.acknowledgedCount, c.deletionCount = len(c.model.writes), c.model.deletionCount
	c.checkDurability()
	c.checkLimitedRequests()
	c.checkLinearizability()
	c.checkAvailability()
	c.checkMajorityLosses()
	c.checkTables()
	c.checkLists()
	c.checkWatches()
	c.checkStatuses()
	for hypervisor := range hypervisorCount {
		c.checkSamples(hypervisor)
		c.checkDelivery(hypervisor)
	}
	return c.verdict
}

func (v *verdict) report(check, format string, arguments ...any) {
	v.violations[check] = append(v.violations[check], fmt.Sprintf(format, arguments...))
}

func (c checker) checkDurability() {
	for _, w := range c.writes {
		result := w.getResult()
		version, exists := c.finalMarkers[w.sequence]
		switch {
		case result.outcome == unknown || result.outcome == rejected:
			c.report("P1 valid write is resolved", "write %d: %+v", w.sequence, result)
		case c.finalMarkers == nil:
		case result.outcome == acknowledged && version != result.version:
			c.report("P1 write is kept", "write %d %+v has version %d in the final List", w.sequence, result, version)
		case result.outcome != acknowledged && exists:
			c.report("P5 refused write has no effect", "write %d %+v has version %d in the final List", w.sequence, result, version)
		}
		if w.repeat != nil && (w.repeat.outcome == rejected || w.repeat.outcome == acknowledged && w.repeat.version != result.version) {
			c.report("P1 request applies once", "write %d returned %+v and then %+v", w.sequence, result, *w.repeat)
		}
	}
	for port := range c.model.ports {
		expected := c.model.getPort(port, math.MaxUint64)
		actual, exists := c.finalPorts[port]
		if expected.isPresent() && actual != expected {
			c.report("P1 final intent", "the final List has %+v, expected %+v", actual, expected)
		} else if !expected.isPresent() && exists {
			c.report("P1 deletion is kept", "the final List has %+v", actual)
		}
	}
}

func (c checker) checkLimitedRequests() {
	for _, request := range c.limitedRequests {
		for _, attempt := range request.attempts {
			if (attempt.outcome == acknowledged || attempt.outcome == rejected) && attempt.version != request.markerVersion {
				c.report("P1 request has one outcome", "the marker has version %d after %+v", request.markerVersion, request.attempts)
				break
			}
		}
	}
}

func (c checker) checkLinearizability() {
	var calls []call
	for index, w := range c.model.writes {
		calls = append(calls, w.getResult())
		if index > 0 && calls[index].version == calls[index-1].version {
			c.report("P1 versions follow real time", "two writes have one version: %+v", calls[index-1:])
		}
	}
	writes := slices.Clone(calls)
	for _, r := range c.reads {
		calls = append(calls, r.call)
		if expected := c.model.getPort(r.value.port, r.version); r.version > 0 && r.value != expected {
			c.report("P1 read returns its version", "%+v, expected %+v", r, expected)
		}
	}
	slices.SortFunc(calls, func(a, b call) int { return int(a.returned - b.returned) })
	highestVersions := make([]uint64, len(calls)+1)
	for index, earlier := range calls {
		highestVersions[index+1] = max(highestVersions[index], earlier.version)
	}
	getKnownVersion := func(at instant) uint64 {
		return highestVersions[sort.Search(len(calls), func(index int) bool { return calls[index].returned >= at })]
	}
	for _, w := range writes {
		if known := getKnownVersion(w.sent); w.version <= known {
			c.report("P1 versions follow real time", "write %+v was sent after version %d was returned", w, known)
		}
	}
	for _, r := range c.reads {
		known := getKnownVersion(r.sent)
		if r.version > 0 && r.version < known {
			c.report("P1 read is current", "%+v was sent after version %d was returned", r, known)
		} else if r.version == 0 && !c.model.mayBeAbsent(r.value.port, known, r.returned) {
			c.report("P1 only a deleted port is not found", "%+v was sent after version %d was returned", r, known)
		}
	}
}

func (c checker) checkAvailability() {
	times := []instant{c.load.start, c.load.end}
	for _, w := range c.model.writes {
		result := w.getResult()
		if w.attempts[0].target != viaClient || result.returned > c.load.end || result.returned < c.load.start {
			continue
		}
		times = append(times, result.returned)
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		silence := c.getLongestRunTime(times[index-1], times[index], c.outages)
		c.longestSilence = max(c.longestSilence, silence)
		if silence > deliveryBound {
			c.report("P1 majority accepts writes", "no acknowledgement from %v to %v", times[index-1], times[index])
		}
	}
	for _, w := range c.writes {
		first := w.attempts[0]
		overloaded := slices.ContainsFunc(c.overloads, func(i interval) bool { return i.start <= first.sent && first.sent < i.end })
		if !overloaded || first.target != viaClient || w.bindings[0].port/portStride == bulkNetwork {
			continue
		}
		latency := c.getRunTime(first.sent, first.returned)
		c.slowestOverloaded = max(c.slowestOverloaded, latency)
		if first.outcome != acknowledged || latency > overloadBound {
			c.report("limits protect other tenants", "write %d: %+v", w.sequence, first)
		}
	}
}

func (c checker) checkMajorityLosses() {
	for _, loss := range c.majorityLosses {
		for _, r := range c.reads {
			if r.sent >= loss.start && r.returned <= loss.end {
				c.report("P5 no answer without a majority", "read %+v within %+v", r, loss)
			}
		}
		for _, w := range c.writes {
			first, result := w.attempts[0], w.getResult()
			if result.outcome == acknowledged && result.sent >= loss.start && result.returned <= loss.end {
				c.report("P5 no answer without a majority", "write %+v within %+v", result, loss)
			}
			if !slices.Contains(loss.responsive, first.target) || c.getRunTime(loss.start, first.sent) < refusalBound || first.sent+refusalBound > loss.end {
				continue
			}
			latency := c.getRunTime(first.sent, first.returned)
			c.refusalCount++
			c.slowestRefusal = max(c.slowestRefusal, latency)
			if first.outcome != refused || latency > refusalBound {
				c.report("P5 prompt refusal", "write %+v within %+v", first, loss)
			}
		}
	}
}

func (c checker) checkTables() {
	for _, event := range c.idleWrites {
		c.report("P2 idle Open vSwitch gets no write", "%s", event)
	}
	for _, table := range c.tables {
		first, last := c.model.findSwitchIndex(table.hypervisor, table.firstVersion), c.model.findSwitchIndex(table.hypervisor, table.lastVersion)
		candidates := c.model.switches[table.hypervisor][min(first, last) : max(first, last)+1]
		if !slices.ContainsFunc(candidates, func(state switchModel) bool { return state.digest == table.digest }) {
			c.report("P4 table is that of its version", "%+v", table)
		}
	}
}

// checkSamples relies on all ports of a network having the same number of flows, which is remotePortWrites for a remote one.
func (c checker) checkSamples(hypervisor int) {
	type shape struct {
		localCounts [networkCount]int
		raised      bool
	}
	// flowCounts omits remotePortWrites for each port, so that samples with other deleted ports are compared too.
	flowCounts := map[shape]uint64{}
	var previous *sample
	for index := range c.samples[hypervisor] {
		current := &c.samples[hypervisor][index]
		if previous != nil && previous.bootCount != current.bootCount {
			previous = nil
		}
		if previous == nil && current.Version == 0 {
			continue
		}
		expected := c.model.getSwitch(hypervisor, current.Version)
		if current.Version <= c.raiseAfter || current.Version >= c.raiseBy {
			key, portFlowCount := shape{expected.localCounts, current.Version > c.raiseAfter}, uint64(0)
			for _, portCount := range expected.portCounts {
				portFlowCount += remotePortWrites * uint64(portCount)
			}
			if flowCounts[key] == 0 {
				flowCounts[key] = current.FlowCount - portFlowCount
			}
			if current.FlowCount <= portFlowCount || current.FlowCount != flowCounts[key]+portFlowCount {
				c.report("P4 table is complete", "%+v had %d flows for the same ports before", *current, flowCounts[key]+portFlowCount)
			}
		}
		if current.Version < current.Epoch || current.RejectedBatches > 0 {
			c.report("P3 batch is of the current epoch", "%+v", *current)
		}
		if current.IdenticalWrites > 0 {
			c.report("P2 no identical write", "%+v", *current)
		}
		if current.HoldReason != "" && c.getLongestRunTime(current.requested-time.Millisecond, current.requested, c.agentOutages) > 0 {
			c.report("P4 no false alarm", "%+v", *current)
		}
		if previous != nil {
			c.checkStep(hypervisor, *previous, *current)
		}
		previous = current
	}
}

func (c checker) checkStep(hypervisor int, previous, current sample) {
	if current.Epoch < previous.Epoch || current.Version < previous.Version {
		c.report("P3 fence only rises", "%+v after %+v", current, previous)
		return
	}
	if current.Epoch > previous.Epoch {
		c.epochCount++
	}
	if current.Version > c.raiseAfter && previous.Version < c.raiseBy {
		return
	}
	budget := c.model.getSwitch(hypervisor, current.Version).writeBudget - c.model.getSwitch(hypervisor, previous.Version).writeBudget
	if current.countWrites() > previous.countWrites()+budget {
		c.report("P2 changes explain all writes", "%+v after %+v, expected at most %d writes", current, previous, budget)
	}
}

func (c checker) checkDelivery(hypervisor int) {
	samples := c.samples[hypervisor]
	outages := slices.Concat(c.outages, c.agentOutages)
	if len(samples) == 0 || samples[len(samples)-1].Version < c.model.getSwitch(hypervisor, math.MaxUint64).version {
		c.report("P1 change is delivered", "hv-%d never showed version %d", hypervisor, c.model.getSwitch(hypervisor, math.MaxUint64).version)
		return
	}
	// lowestVersions[i] is the lowest version of samples[i:]. A rebooted switch has no table to be late with.
	lowestVersions := make([]uint64, len(samples)+1)
	lowestVersions[len(samples)] = math.MaxUint64
	for index, s := range slices.Backward(samples) {
		lowestVersions[index] = lowestVersions[index+1]
		if s.Version > 0 {
			lowestVersions[index] = min(lowestVersions[index], s.Version)
		}
	}
	for _, state := range c.model.switches[hypervisor][1:] {
		if state.cause.waitReturned > 0 {
			c.waitCount++
		}
		laggingCount := sort.Search(len(samples), func(index int) bool { return lowestVersions[index] >= state.version })
		if laggingCount == 0 {
			continue
		}
		lagging := samples[laggingCount-1]
		delay := c.getLongestRunTime(state.cause.getResult().returned, lagging.requested, outages)
		c.slowestDelivery = max(c.slowestDelivery, delay)
		if delay > deliveryBound {
			c.report("P1 delivery within 5 s", "write %+v was missing from %+v", state.cause.getResult(), lagging)
		}
		if state.cause.waitReturned > 0 && lagging.requested > state.cause.waitReturned {
			c.report("P1 wait is truthful", "the wait for version %d returned at %v, before %+v", state.version, state.cause.waitReturned, lagging)
		}
	}
}
