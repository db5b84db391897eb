package logstore

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// truncateWALs leaves only what Pebble has flushed to its tables.
func truncateWALs(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 0))
	}
}

func readSequences(t *testing.T, directory string) (sequence, syncedSequence uint64) {
	store, disk, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return disk.State.Sequence, disk.SyncedSequence
}

func TestFirstOpenOfAnEarlierLogRequiresAMarkerDespiteALostWAL(t *testing.T) {
	directory := t.TempDir()
	writeWithoutMarker(t, directory, 1)
	store, disk, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	require.LessOrEqual(t, disk.SyncedSequence, disk.State.Sequence)
	require.NoError(t, store.Write(buildWrite(0, 2, 2, 1)))
	require.NoError(t, store.Close())
	removeMarker(t, directory)
	truncateWALs(t, directory)
	sequence, syncedSequence := readSequences(t, directory)
	require.Equal(t, []uint64{1, replica.UnknownSequence}, []uint64{sequence, syncedSequence})
}

// checkEarlierLogShowsALoss opens a log without markerRequirementKey that has lost both marker files and its last write.
func checkEarlierLogShowsALoss(t *testing.T, compactedDigest *schema.EntryDigest) {
	directory := t.TempDir()
	for index := uint64(1); index <= 2; index++ {
		store, err := openForWriting(directory, Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }}, index == 1)
		require.NoError(t, err)
		write := buildWrite(0, index, index, 1)
		write.State.CompactedDigest = compactedDigest
		require.NoError(t, store.Write(write))
		require.NoError(t, store.Close())
	}
	truncateWALs(t, directory)
	sequence, syncedSequence := readSequences(t, directory)
	require.EqualValues(t, 1, sequence)
	require.Greater(t, syncedSequence, sequence, "the log counts as intact")
}

func TestLogThatRelease4HasCompactedRequiresAMarker(t *testing.T) {
	checkEarlierLogShowsALoss(t, &schema.EntryDigest{Digest: 1})
}

func TestEarlierLogWithoutBothMarkerFilesShowsADamagedTail(t *testing.T) {
	knownbug.ExpectFailure(t, "the log counts as intact", func(t *testing.T) { checkEarlierLogShowsALoss(t, nil) })
}

func TestInterruptedOpenDoesNotHideTheLossOfBothMarkerFiles(t *testing.T) {
	for _, hasProvisionalMarker := range []bool{false, true} {
		memory := vfs.NewCrashableMem()
		store, _, err := openStore(t, memory, testDirectory)
		require.NoError(t, err)
		require.NoError(t, store.Write(buildWrite(0, 1, 2, 1)))
		require.NoError(t, store.Close())
		require.NoError(t, memory.Remove(testMarkerPath))
		require.NoError(t, memory.Remove(filepath.Join(testDirectory, MarkerFlagFileName)))
		writeMemoryFile(t, memory, filepath.Join(testDirectory, "unrelated"), nil) // It syncs the directory.
		if hasProvisionalMarker {
			require.NoError(t, storeMarker(testDirectory, Options{FileSystem: memory}, markerContent{sequence: provisionalSequence}))
		}
		forEachPowerCutInOpen(t, memory, func(_ *Store, disk replica.Disk) {
			require.EqualValues(t, uint64(replica.UnknownSequence), disk.SyncedSequence)
		})
	}
}
