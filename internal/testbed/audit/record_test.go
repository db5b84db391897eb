package audit

import (
	"fmt"
	"hash/fnv"
	"slices"
	"time"
)

// instant is the time since the start of a run.
type instant = time.Duration

type outcome int

const (
	unknown outcome = iota
	acknowledged
	refused
	unsent
	rejected
)

// viaClient is the target of a call that the Go client routes.
const viaClient = -1

// binding is the variable part of a port. Its MAC is unique to one write. A deleted port has only its number.
type binding struct {
	port, hypervisor int
	mac              string
}

func (b binding) isPresent() bool { return b.mac != "" }

func (b binding) isOn(hypervisor int) bool { return b.isPresent() && b.hypervisor == hypervisor }

func (b binding) computeDigest() uint64 {
	if !b.isPresent() {
		return 0
	}
	hash := fnv.New64a()
	fmt.Fprint(hash, b.mac, b.hypervisor)
	value := hash.Sum64()
	return (value ^ value>>32) * 0x9e3779b97f4a7c15
}

type call struct {
	target         int
	sent, returned instant
	outcome        outcome
	version        uint64
	message        string
}

// write is one transaction. It also creates a resource that nothing overwrites, its marker.
type write struct {
	sequence int
	bindings []binding
	// attempts share a request_id. They continue until the outcome is known.
	attempts []call
	// repeat is an attempt after the acknowledgement, if there was one.
	repeat *call
	// waitReturned is when WaitForVersion reported success, or 0.
	waitReturned instant
}

// getResult returns the last attempt, with the send time of the first.
func (w *write) getResult() call {
	result := w.attempts[len(w.attempts)-1]
	result.sent = w.attempts[0].sent
	return result
}

// limitedRequest is a transaction whose quota or budget changes between its attempts.
type limitedRequest struct {
	attempts []call
	// markerVersion is that of the resource that it creates, after all attempts, or 0.
	markerVersion uint64
}

// read has no version if the port was not found.
type read struct {
	call
	value binding
}

// switchState is an element of GET /switches.
type switchState struct {
	Hypervisor      string `json:"hypervisor"`
	Master          string `json:"master"`
	Epoch           uint64 `json:"epoch"`
	Version         uint64 `json:"version"`
	FlowCount       uint64 `json:"flow_count"`
	Adds            uint64 `json:"adds"`
	Modifies        uint64 `json:"modifies"`
	Deletes         uint64 `json:"deletes"`
	IdenticalWrites uint64 `json:"identical_writes"`
	RejectedBatches uint64 `json:"rejected_batches"`
	HoldReason      string `json:"hold_reason"`
}

func (s switchState) countWrites() uint64 { return s.Adds + s.Modifies + s.Deletes }

type sample struct {
	switchState
	requested instant
	// bootCount rises when the switch loses its table.
	bootCount int
}

// tableSample is a flow table that was read between two samples.
type tableSample struct {
	hypervisor                int
	requested                 instant
	firstVersion, lastVersion uint64
	digest                    uint64
}

type interval struct{ start, end instant }

func (i interval) overlapsAny(others []interval) bool {
	return slices.ContainsFunc(others, func(other interval) bool { return other.start <= i.end && i.start <= other.end })
}

// majorityLoss is an interval in which no majority existed for certain.
type majorityLoss struct {
	interval
	// responsive lists the controllers that ran throughout, and must refuse writes.
	responsive []int
}

type record struct {
	writes          []*write
	reads           []read
	limitedRequests []limitedRequest
	samples         [hypervisorCount][]sample
	tables          []tableSample
	lists           []listRecord
	watches         []*watchRecord
	statuses        []statusRecord
	// compactedCount is the number of resumed streams that failed with out_of_range.
	compactedCount int
	// idleWrites holds what `ovs-ofctl monitor` saw on the idle tenant's Open vSwitch.
	idleWrites []string

	load           interval
	majorityLosses []majorityLoss
	// outages suspend both 5 s bounds, and agentOutages only that of delivery.
	outages, agentOutages []interval
	// forks are the intervals in which the cluster ran a history that the model lacks.
	forks []interval
	// overloads are the intervals with over-limit requests.
	overloads []interval
	// stalls are the intervals in which the harness itself did not run.
	stalls []interval
	// The feature version was raised at a version in (raiseAfter, raiseBy].
	raiseAfter, raiseBy uint64

	// finalMarkers maps a write's sequence number to its marker's version in the final List.
	finalMarkers map[int]uint64
	finalPorts   map[int]binding
}

// getRunTime returns the length of an interval without the harness's stalls.
func (r *record) getRunTime(start, end instant) time.Duration {
	length := end - start
	for _, stall := range r.stalls {
		length -= max(0, min(end, stall.end)-max(start, stall.start))
	}
	return length
}

// getLongestRunTime returns the run time of the longest part of an interval that no outage interrupts.
func (r *record) getLongestRunTime(start, end instant, outages []interval) (longest time.Duration) {
	outages = slices.SortedFunc(slices.Values(outages), func(a, b interval) int { return int(a.start - b.start) })
	for _, outage := range outages {
		if outage.start < end && outage.end > start {
			longest = max(longest, r.getRunTime(start, outage.start))
			start = outage.end
		}
	}
	return max(longest, r.getRunTime(start, end))
}
