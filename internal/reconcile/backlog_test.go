package reconcile

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

func TestBacklogIsTheNetDifferenceAndStaysBounded(t *testing.T) {
	const keyCount = 24
	drawTable := func(random *rand.Rand) recordSet {
		table := recordSet{}
		for key := range uint64(keyCount) {
			if value := random.Uint64N(4); value > 0 {
				table[entry.Record{Partition: entry.PartitionID(1 + key%3), Entry: entry.Entry{Key: key / 3, Value: value}}] = true
			}
		}
		return table
	}
	listRecords := func(set recordSet) (records []entry.Record) {
		for record := range set {
			records = append(records, record)
		}
		return records
	}
	var backlog Backlog
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		written := drawTable(random)
		current := written
		backlog.Reset()
		for range random.IntN(40) {
			next := drawTable(random)
			backlog.Add(&Change{Removed: listRecords(current.subtract(next)), Added: listRecords(next.subtract(current))})
			current = next
			require.LessOrEqual(t, len(backlog.removed)+len(backlog.added)+backlog.counts.Len(), 6*keyCount, "seed %d", seed)
		}
		removed, added := backlog.GetDifference()
		require.ElementsMatch(t, listRecords(written.subtract(current)), removed, "seed %d", seed)
		require.ElementsMatch(t, listRecords(current.subtract(written)), added, "seed %d", seed)
	}
}

func TestBacklogNetsSmallChangesAgainstALargeOne(t *testing.T) {
	var large []entry.Record
	for ip := range entry.IP(5000) {
		large = append(large, entry.Record{Partition: 1, Entry: entry.Neighbor{IP: ip}.Encode()},
			entry.Record{Partition: 1, Entry: entry.IPv6Neighbor{IP: entry.IPv6{Low: uint64(ip)}}.Encode()})
	}
	var backlog Backlog
	backlog.Add(&Change{Added: large})
	backlog.Add(&Change{Removed: large[:100]})
	removed, added := backlog.GetDifference()
	require.Empty(t, removed)
	require.Equal(t, large[100:], added)
}
