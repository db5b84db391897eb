package checker

import (
	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// checkWrites checks that each batch leaves exactly the expected table, and
// returns the number of writes outside the difference between the expected tables.
func (c *checker) checkWrites(hypervisor string, batches []history.Batch, expected *timeline) (redundantWrites uint64) {
	report := c.violations.newFirstOnlyReporter()
	var previous history.Batch
	previousState, previousExact := 0, true
	for index, batch := range batches {
		state := expected.findState(batch.Version, previousState)
		difference := expected.states[state].flowCount
		if index > 0 {
			difference = expected.countDifference(previousState, state)
		}
		exact := batch.Digest == expected.states[state].digest
		if !exact {
			report(KindWrongTable, "%s has a table with digest %x at version %d (epoch %d, batch %d, writes %+v), expected digest %x",
				hypervisor, batch.Digest, batch.Version, batch.Epoch, index, batch.Writes, expected.states[state].digest)
		}
		// Each key that differs needs one write, so any excess is redundant.
		switch writes := batch.Writes.Adds + batch.Writes.Modifies + batch.Writes.Deletes + batch.IdenticalWrites; {
		case writes > difference:
			redundantWrites += writes - difference
			report(KindRedundantWrite, "%s made %d writes from version %d (epoch %d) to version %d (epoch %d), expected %d",
				hypervisor, writes, previous.Version, previous.Epoch, batch.Version, batch.Epoch, difference)
		case writes < difference && exact && previousExact:
			report(KindMissingEvidence, "%s counted %d writes from version %d to version %d, but %d flows changed",
				hypervisor, writes, previous.Version, batch.Version, difference)
		}
		previous, previousState, previousExact = batch, state, exact
	}
	return redundantWrites
}
