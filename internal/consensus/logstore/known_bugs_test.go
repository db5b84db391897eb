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
		require.NoError(t, os.Remove(filepath.Join(moved, MarkerFlagFileName)))
		writeWithoutMarker(t, moved, lastLiveIndex+1)
		require.NoError(t, os.Rename(hiddenPath, markerPath))

		store, disk, err := openStore(t, vfs.Default, moved)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.False(t, disk.IsCopy, "the log counts as a copy")
	})
}
