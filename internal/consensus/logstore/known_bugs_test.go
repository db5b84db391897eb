package logstore

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestLogThatWasMovedAndRunDuringADowngradeIsNoCopy(t *testing.T) {
	knownbug.ExpectFailure(t, "the log counts as a copy", func(t *testing.T) {
		directory := filepath.Join(createFlushedStore(t), "log")
		waitForFileClock(t)
		moved := copyAndWait(t, directory)
		runEarlierRelease(t, moved, schema.Condition_CONDITION_PROVEN)

		store, disk, err := openStore(t, vfs.Default, moved)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.False(t, disk.IsCopy, "the log counts as a copy")
	})
}
