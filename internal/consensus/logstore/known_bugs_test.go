package logstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestLogThatWasMovedAndRunDuringADowngradeIsNoCopy(t *testing.T) {
	knownbug.ExpectFailure(t, "the log counts as a copy", func(t *testing.T) {
		directory := filepath.Join(createFlushedStore(t), "log")
		waitForFileClock(t)
		moved := copyAndWait(t, directory)
		// An earlier release runs the log, and leaves the marker as it is.
		markerPath, hiddenPath := filepath.Join(moved, MarkerFileName), filepath.Join(moved, "hidden")
		require.NoError(t, os.Rename(markerPath, hiddenPath))
		writeWithoutMarker(t, moved, lastLiveIndex+1)
		require.NoError(t, os.Rename(hiddenPath, markerPath))

		store, disk, err := openStore(t, vfs.Default, moved)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.False(t, disk.IsCopy, "the log counts as a copy")
	})
}

func TestDamageInTheLastDeletedEntryOfATableIsRepaired(t *testing.T) {
	knownbug.ExpectFailure(t, "the intact log counts as corrupt", func(t *testing.T) {
		const entrySize = 23_000
		parent := t.TempDir()
		directory := filepath.Join(parent, "log")
		store, _, err := openStore(t, vfs.Default, directory)
		require.NoError(t, err)
		require.NoError(t, store.Write(buildLargeWrite(1, entrySize), buildLargeWrite(2, entrySize)))
		require.NoError(t, store.db.Flush())
		require.NoError(t, store.Write(buildWrite(0, 3, 9, 1)))
		require.NoError(t, store.Write(buildWrite(5, 10, 10, 1)))
		require.NoError(t, store.Close())
		require.True(t, flipTableBit(t, parent, entrySize*3/2))

		store, _, err = openStore(t, vfs.Default, directory)
		require.NoError(t, err, "the intact log counts as corrupt")
		require.NoError(t, store.Close())
	})
}
