package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// step counts transactions: the intent at step n is the result of the first n
// acknowledged calls, in version order.
type step uint32

// commit is an acknowledged write of either workload.
type commit struct {
	version        uint64
	sent, returned history.Time
	// knownAt is the earliest return of this or a later version.
	knownAt history.Time
}

// orderCalls sets transactions, versions and commits, and checks the outcome of each call.
func (c *checker) orderCalls() {
	for index, call := range c.run.Calls {
		switch call.Outcome {
		case history.Acknowledged:
			c.transactions = append(c.transactions, index)
			c.commits = append(c.commits, commit{version: call.Version, sent: call.Sent, returned: call.Returned})
		case history.Unknown:
			c.violations.addf(KindMissingEvidence, "the outcome of call %d is unknown: %s", index, call.Error)
		case history.Rejected:
			c.violations.addf(KindRejectedChange, "call %d was rejected: %s", index, call.Error)
		case history.Refused:
			c.result.Coverage.RefusedWrites++
		}
	}
	for _, call := range c.run.Registers {
		if call.Write && call.Outcome == history.Acknowledged {
			c.commits = append(c.commits, commit{version: call.Version, sent: call.Sent, returned: call.Returned})
		} else if call.Write && call.Outcome == history.Refused {
			c.result.Coverage.RefusedWrites++
		}
	}
	slices.SortStableFunc(c.transactions, func(a, b int) int { return cmp.Compare(c.run.Calls[a].Version, c.run.Calls[b].Version) })
	slices.SortFunc(c.commits, func(a, b commit) int { return cmp.Compare(a.version, b.version) })
	c.versions = make([]uint64, 1, len(c.transactions)+1)
	for _, index := range c.transactions {
		c.versions = append(c.versions, c.run.Calls[index].Version)
	}
	c.checkCommitOrder()
}

// checkCommitOrder checks that version order is a linearization of the writes:
// versions are distinct, and a write that returned before another was sent has the lower one.
func (c *checker) checkCommitOrder() {
	knownAt := endOfTime
	for index := len(c.commits) - 1; index >= 0; index-- {
		current := &c.commits[index]
		if knownAt < current.sent {
			c.violations.addf(KindNotLinearizable, "a write got version %d although it was sent %s after a higher version was acknowledged",
				current.version, current.sent.Sub(knownAt))
		}
		if index > 0 && c.commits[index-1].version == current.version {
			c.violations.addf(KindNotLinearizable, "two writes were acknowledged with version %d", current.version)
		}
		knownAt = min(knownAt, current.returned)
		current.knownAt = knownAt
	}
}

// getCall returns the transaction that leads to step s, which must not be 0.
func (c *checker) getCall(s step) *history.Call { return &c.run.Calls[c.transactions[s-1]] }

// findStep returns the step of the intent at version.
func (c *checker) findStep(version uint64) step {
	return step(sort.Search(len(c.transactions), func(index int) bool { return c.versions[index+1] > version }))
}

// findCommitTime returns a time by which a client knew that the Raft entry at index was committed.
func (c *checker) findCommitTime(index uint64) history.Time {
	position := sort.Search(len(c.commits), func(position int) bool { return c.commits[position].version >= index })
	if position == len(c.commits) {
		return endOfTime
	}
	return c.commits[position].knownAt
}

const (
	// A loss of the majority is detected within detectionBound, and from then on
	// a write is refused within refusalBound.
	detectionBound = time.Second
	refusalBound   = time.Second
)

// checkMajorityLosses checks P5.
func (c *checker) checkMajorityLosses() {
	for _, loss := range c.run.MajorityLosses {
		for _, written := range c.commits {
			if written.sent >= loss.Start && written.returned <= loss.End {
				c.violations.addf(KindNoMajority, "version %d was sent and acknowledged %s into an interval without a majority",
					written.version, written.returned.Sub(loss.Start))
			}
		}
		detected, lastRefusable := loss.Start.Add(detectionBound), loss.End.Add(-refusalBound)
		probeCount := 0
		for _, call := range c.run.Registers {
			if !call.Write && call.Outcome == history.Acknowledged && call.Sent >= loss.Start && call.Returned <= loss.End {
				c.violations.addf(KindNoMajority, "a read of register %q was answered %s into an interval without a majority",
					call.Register, call.Returned.Sub(loss.Start))
			}
			isAnswerable := call.Controller == "" && loss.RefusalExpected || slices.Contains(loss.Responsive, call.Controller)
			if !isAnswerable || call.Sent < detected || call.Sent > lastRefusable {
				continue
			}
			probeCount++
			if duration := call.Returned.Sub(call.Sent); call.Write && (call.Outcome != history.Refused || duration > refusalBound) {
				c.violations.addf(KindNotRefused, "a write sent to %s %s after the loss of the majority was %s after %s, expected refused within %s",
					cmp.Or(call.Controller, "the cluster"), call.Sent.Sub(loss.Start), call.Outcome, duration, refusalBound)
			}
		}
		if (loss.RefusalExpected || len(loss.Responsive) > 0) && probeCount == 0 && lastRefusable.Sub(detected) > 3*refusalBound {
			c.violations.addf(KindMissingEvidence, "the probe sent no call during the %s without a majority", loss.End.Sub(loss.Start))
		}
	}
}
