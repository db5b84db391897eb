package checker

import (
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// checkWrites checks that each batch leaves exactly the expected table, and
// returns the number of writes outside the difference between the expected tables.
// lateArrivals has the transactions that were complete only with a later batch than that of their version.
func (c *checker) checkWrites(hypervisor string, batches []history.Batch, expected *timeline, subscriptions []subscription) (redundantWrites uint64, lateArrivals map[step]history.Time) {
	report := c.violations.newFirstOnlyReporter()
	pending := pendingViews{expected: expected, subscriptions: subscriptions, report: report, hypervisor: hypervisor}
	var previous history.Batch
	previousState, previousExact := 0, true
	for index, batch := range batches {
		state := expected.findState(batch.Version, previousState)
		difference, digest, isSliced := expected.states[state].flowCount, expected.states[state].digest, pending.isInvolved(&batches[index])
		if isSliced {
			var lacking flow.Digest
			difference, lacking = pending.advance(&batches[index], &previous, previousState, state)
			digest -= lacking
		} else if index > 0 {
			difference = expected.countDifference(previousState, state)
		}
		exact := batch.Digest == digest
		if !exact {
			report(KindWrongTable, "%s has a table with digest %x at version %d (epoch %d, batch %d, writes %+v), expected digest %x",
				hypervisor, batch.Digest, batch.Version, batch.Epoch, index, batch.Writes, digest)
		}
		// Each key that differs needs one write, so any excess is redundant.
		switch writes := batch.CountWrites(); {
		case writes > difference:
			redundantWrites += writes - difference
			report(KindRedundantWrite, "%s made %d writes from version %d (epoch %d) to version %d (epoch %d), expected %d",
				hypervisor, writes, previous.Version, previous.Epoch, batch.Version, batch.Epoch, difference)
		case writes < difference && exact && previousExact && !isSliced:
			report(KindMissingEvidence, "%s counted %d writes from version %d to version %d, but %d flows changed",
				hypervisor, writes, previous.Version, batch.Version, difference)
		}
		previous, previousState, previousExact = batch, state, exact
	}
	if len(pending.views) > 0 {
		report(KindUndeliveredChange, "%s ends with %d views whose slices are not all written", hypervisor, len(pending.views))
	}
	return redundantWrites, pending.arrivals
}
