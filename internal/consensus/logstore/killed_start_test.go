package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestLogWhoseLastStartWasKilledIsNoCopy(t *testing.T) {
	skipWithoutCreationTimes(t, t.TempDir())
	const reason = "the original directory counts as a copy"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := t.TempDir()
		writeWithoutMarker(t, directory, 1)
		beforeStart := copyDirectory(t, directory)
		startWithoutMarker(t, directory)
		// That start was killed before Pebble deleted the former OPTIONS file.
		overwriteFiles(t, beforeStart, directory, "OPTIONS-*", false)
		store, disk, err := openStore(t, vfs.Default, directory)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.False(t, disk.IsCopy, reason)
	})
}
