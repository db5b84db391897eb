package loghistory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// testLog keeps the table after each entry. The entry at index i is entries[i-1].
type testLog struct {
	entries []Entry
	tables  []*Table
}

func (l *testLog) getTable() *Table {
	if len(l.tables) == 0 {
		return nil
	}
	return l.tables[len(l.tables)-1]
}

func (l *testLog) appendEntry(term, stamp uint64) {
	entry := Entry{Index: uint64(len(l.entries) + 1), Term: term, Stamp: [3]uint64{stamp}}
	l.tables, l.entries = append(l.tables, l.getTable().Advance(entry)), append(l.entries, entry)
}

// appendLeaderships reuses terms across forks, as restored disks do.
func (l *testLog) appendLeaderships(random *rand.Rand, count int) {
	for range count {
		term := uint64(1)
		if len(l.entries) > 0 {
			term += l.entries[len(l.entries)-1].Term
		}
		l.appendEntry(term, 0)
		for range random.IntN(4) {
			l.appendEntry(term, random.Uint64()*uint64(min(1, random.IntN(4))))
		}
	}
}

func TestEqualIDsMeanEqualCommands(t *testing.T) {
	differenceCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var original testLog
		original.appendLeaderships(random, 4)
		sharedLength := 1 + random.IntN(len(original.entries))
		fork := testLog{slices.Clone(original.entries[:sharedLength]), slices.Clone(original.tables[:sharedLength])}
		fork.appendLeaderships(random, 4)

		hasDiverged := false
		for index := range min(len(original.entries), len(fork.entries)) {
			version := uint64(index + 1)
			// A switch learns the ID when the version is the latest, and a controller looks it up later.
			switchID := original.tables[index].GetID(version)
			require.Equal(t, switchID, original.getTable().GetID(version), "seed %d", seed)
			hasDiverged = hasDiverged || original.entries[index].Stamp != fork.entries[index].Stamp
			if hasDiverged {
				differenceCount++
				require.NotEqual(t, switchID, fork.getTable().GetID(version), "seed %d, version %d", seed, version)
			} else if index < sharedLength {
				require.Equal(t, switchID, fork.getTable().GetID(version), "seed %d, version %d", seed, version)
			}
		}
	}
	require.Greater(t, differenceCount, 1000)
}

// An agent holds its table as for a fork if its master has another ID for the switch's version.
func TestVersionKeepsItsIDAfterAnyNumberOfElections(t *testing.T) {
	const segmentCount = 100_000
	table := &Table{lastTerm: 1}
	for index := range uint64(segmentCount) {
		table.segments = append(table.segments, segment{index + 1, 7})
	}
	table, err := Decode(table.Advance(Entry{Index: segmentCount + 1, Term: 2}).Encode())
	require.NoError(t, err)
	require.Equal(t, ID(7), table.GetID(1))
}

func TestReceiptsCannotBeForged(t *testing.T) {
	var log, other testLog
	log.appendEntry(1, 0)
	require.Nil(t, log.getTable().IssueReceipt("a", 1), "an empty entry holds no secret")
	_, isValid := log.getTable().VerifyReceipt("a", nil)
	require.False(t, isValid)
	log.appendEntry(1, 5)
	oldTable := log.getTable()
	log.appendLeaderships(rand.New(rand.NewPCG(1, 0)), 3)
	other.appendEntry(1, 6)

	receipt := log.getTable().IssueReceipt("a", 9)
	version, isValid := oldTable.VerifyReceipt("a", receipt)
	require.True(t, isValid, "an old disk must recognize a later receipt")
	require.Equal(t, uint64(9), version)
	_, isValid = oldTable.VerifyReceipt("b", receipt)
	require.False(t, isValid)
	_, isValid = other.getTable().VerifyReceipt("a", receipt)
	require.False(t, isValid)
	for index := range receipt {
		changed := slices.Clone(receipt)
		changed[index] ^= 1
		_, isValid = oldTable.VerifyReceipt("a", changed)
		require.False(t, isValid, "byte %d", index)
	}
}

func FuzzDecode(f *testing.F) {
	var log testLog
	log.appendLeaderships(rand.New(rand.NewPCG(1, 0)), 5)
	decoded, err := Decode(log.getTable().Encode())
	require.NoError(f, err)
	require.Equal(f, log.getTable(), decoded)
	f.Add(log.getTable().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := Decode(data); err == nil && len(data) > 0 {
			require.Equal(t, data, table.Encode())
		}
	})
}
