package logstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

// removeMarkerAndWALs leaves only what Pebble has flushed to its tables.
func removeMarkerAndWALs(t *testing.T, directory string) {
	removeMarker(t, directory)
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
	removeMarkerAndWALs(t, directory)
	sequence, syncedSequence := readSequences(t, directory)
	require.Equal(t, []uint64{1, replica.UnknownSequence}, []uint64{sequence, syncedSequence})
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
