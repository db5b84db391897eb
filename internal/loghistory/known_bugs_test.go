package loghistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// An agent holds its table as for a fork if its master has another ID for the switch's version.
func TestVersionKeepsItsIDAfterAnyNumberOfElections(t *testing.T) {
	knownbug.ExpectFailure(t, "the ID of version 2 has changed", func(t *testing.T) {
		var table *Table
		var expected ID
		for term := uint64(1); term <= MaxSegments/2+1; term++ {
			table = table.Advance(Entry{Index: 2*term - 1, Term: term}).Advance(Entry{Index: 2 * term, Term: term, Stamp: [3]uint64{term}})
			if term == 1 {
				expected = table.GetID(2)
			}
		}
		require.Equal(t, expected, table.GetID(2), "the ID of version 2 has changed")
	})
}
