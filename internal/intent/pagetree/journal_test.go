package pagetree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeWritesReportsWritesThatItLacks(t *testing.T) {
	var tree Tree
	isComplete := func() bool {
		_, isComplete := tree.TakeWrites()
		return isComplete
	}
	require.False(t, isComplete(), "nothing was recorded before the first call")

	tree.Put([]byte("a"), []byte("1"))
	tree.Freeze()
	fork := tree
	fork.Put([]byte("b"), []byte("2"))
	encoded, hasAllWrites := tree.TakeWrites()
	require.True(t, hasAllWrites)
	require.Equal(t, []byte("\x01\x02a1"), encoded, "a copy records nothing")

	tree.Freeze()
	fork = tree
	fork.Delete([]byte("a"))
	tree = fork
	require.False(t, isComplete(), "the tree was replaced by a copy with another write")
	tree = Tree{}
	require.False(t, isComplete(), "the tree was emptied")
	require.True(t, isComplete())

	const valueLength = 1 << 19
	for range maxJournalBytes/valueLength + 1 {
		tree.Put([]byte("a"), make([]byte, valueLength))
	}
	require.False(t, isComplete(), "the writes exceed maxJournalBytes")
}

func TestSortWritesRejectsEveryTruncation(t *testing.T) {
	var tree Tree
	tree.TakeWrites()
	tree.Put([]byte("key"), make([]byte, 200))
	encoded, _ := tree.TakeWrites()
	for length := range len(encoded) + 1 {
		_, isValid := SortWrites([][]byte{encoded[:length]})
		require.Equal(t, length == 0 || length == len(encoded), isValid, "length %d", length)
	}
}
