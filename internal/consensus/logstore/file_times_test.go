package logstore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// waitForFileClock returns once the kernel's coarse file times are later than the call.
func waitForFileClock(t *testing.T) {
	path, start := filepath.Join(t.TempDir(), "clock"), time.Now()
	require.Eventually(t, func() bool {
		if os.WriteFile(path, []byte{0}, 0o600) != nil {
			return false
		}
		info, err := os.Stat(path)
		return err == nil && info.ModTime().After(start.Add(10*time.Millisecond))
	}, time.Minute, 5*time.Millisecond)
}

// closeWithoutMarker leaves the files of an earlier release.
func closeWithoutMarker(t *testing.T, store *Store, directory string) {
	require.NoError(t, store.db.Delete(markerRequirementKey, pebble.Sync))
	require.NoError(t, store.Close())
	removeMarker(t, directory)
}

func removeMarker(t *testing.T, directory string) {
	for _, name := range []string{MarkerFileName, MarkerFlagFileName} {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
}

// writeWithoutMarker appends a command as an earlier release does.
func writeWithoutMarker(t *testing.T, directory string, index uint64) {
	store, _, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	write := buildWrite(store.compactedIndex, index, index, 1)
	write.Entries[0].Data = schema.NewCommandEntry(schema.EntryHeader{UnixNano: time.Now().UnixNano()}, []byte("command")).Data
	require.NoError(t, store.Write(write))
	closeWithoutMarker(t, store, directory)
	waitForFileClock(t)
}

// startWithoutMarker opens the log as an earlier release does, and appends nothing.
func startWithoutMarker(t *testing.T, directory string) {
	store, _, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	closeWithoutMarker(t, store, directory)
}

// copyAndWait returns a copy without modification times, once a write to it would count as a rewrite.
func copyAndWait(t *testing.T, source string) string {
	directory := copyDirectory(t, source)
	time.Sleep(minRewriteDelay)
	waitForFileClock(t)
	return directory
}

// replaceFiles makes each file that matches pattern a copy of itself, with its modification time, as rsync does.
func replaceFiles(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path+".new", data, 0o600))
		require.NoError(t, os.Chtimes(path+".new", info.ModTime(), info.ModTime()))
		require.NoError(t, os.Rename(path+".new", path))
	}
}

func TestCopyOfALogWithoutAMarkerIsRecognized(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(t *testing.T, directory string) string
		isCopy  bool
	}{
		"original": {func(_ *testing.T, directory string) string { return directory }, false},
		"copied":   {copyDirectory, true},
		"synchronized": {func(t *testing.T, directory string) string {
			replaceFiles(t, filepath.Join(directory, "*.log"))
			return directory
		}, true},
		"moved_and_started_since": {func(t *testing.T, directory string) string {
			replaceFiles(t, filepath.Join(directory, "*"))
			startWithoutMarker(t, directory)
			return directory
		}, false},
		"copied_and_started_since": {func(t *testing.T, directory string) string {
			directory = copyAndWait(t, directory)
			startWithoutMarker(t, directory)
			return directory
		}, false},
		"copied_after_such_a_start": {func(t *testing.T, directory string) string {
			directory = copyAndWait(t, directory)
			startWithoutMarker(t, directory)
			return copyDirectory(t, directory)
		}, true},
		"copied_and_only_read_since": {func(t *testing.T, directory string) string {
			directory = copyAndWait(t, directory)
			_, err := inspect(directory, Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
			require.NoError(t, err)
			return directory
		}, true},
		// The second pass of cp -r overwrites the files of the first, and adds a later WAL.
		"copied_twice": {func(t *testing.T, directory string) string {
			destination := copyAndWait(t, directory)
			startWithoutMarker(t, directory)
			for _, pattern := range []string{"[^0-9]*", "[0-9]*"} {
				paths, err := filepath.Glob(filepath.Join(directory, pattern))
				require.NoError(t, err)
				for _, path := range paths {
					data, err := os.ReadFile(path)
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(filepath.Join(destination, filepath.Base(path)), data, 0o600))
				}
			}
			return destination
		}, true},
		"updated": {func(t *testing.T, directory string) string {
			destination := copyAndWait(t, directory)
			writeWithoutMarker(t, directory, 2)
			copyChangedFiles(t, directory, destination)
			return destination
		}, true},
		"moved_and_used_since": {func(t *testing.T, directory string) string {
			replaceFiles(t, filepath.Join(directory, "*"))
			writeWithoutMarker(t, directory, 2)
			return directory
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			writeWithoutMarker(t, directory, 1)
			skipWithoutCreationTimes(t, directory)
			requireCopyVerdict(t, test.prepare(t, directory), test.isCopy)
		})
	}
}

// A new WAL looks like a run of an earlier release, so a start that ends after creating one must have stored its verdict.
func TestCopyIsMarkedBeforeAWALIsCreated(t *testing.T) {
	directory := t.TempDir()
	writeWithoutMarker(t, directory, 1)
	skipWithoutCreationTimes(t, directory)
	directory = copyDirectory(t, directory)
	verdicts := make(chan bool, 100)
	store, _, err := openStore(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || filepath.Ext(operation.Path) != ".log" {
			return nil
		}
		marker, err := readMarker(vfs.Default, directory)
		verdicts <- marker.isCopy
		return err
	})), directory)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NotEmpty(t, verdicts)
	require.True(t, <-verdicts, "the marker does not show the copy yet")
}

func skipWithoutCreationTimes(t *testing.T, directory string) {
	if metadata, err := readMetadata(vfs.Default, directory); err == nil && metadata.createdAt.IsZero() {
		t.Skip("the file system stores no creation times")
	}
}

// requireCopyVerdict opens the log twice, because the first start must keep its verdict.
func requireCopyVerdict(t *testing.T, directory string, isCopy bool) {
	for range 2 {
		store, disk, err := openStore(t, vfs.Default, directory)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.Equal(t, isCopy, disk.IsCopy)
	}
}

func TestInterruptedStartDoesNotMakeAMovedLogACopy(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeWithoutMarker(t, directory, 1)
	skipWithoutCreationTimes(t, directory)
	directory = copyAndWait(t, directory)
	startWithoutMarker(t, directory)
	waitForFileClock(t)
	isLocked := false
	_, _, err := openStore(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isLocked {
			return syscall.EIO
		}
		isLocked = operation.Kind == errorfs.OpLock
		return nil
	})), directory)
	require.ErrorIs(t, err, syscall.EIO)
	requireCopyVerdict(t, directory, false)
}

// runEarlierRelease opens the log and stores a state with each of conditions. It leaves the marker as it is.
func runEarlierRelease(t *testing.T, directory string, conditions ...schema.Condition) {
	store, err := openPebble(directory, Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}}, false)
	require.NoError(t, err)
	disk, err := store.load(store.ReadEntries)
	require.NoError(t, err)
	for _, condition := range conditions {
		disk.State.Sequence, disk.State.Condition = disk.State.Sequence+1, condition
		require.NoError(t, store.Write(&replica.Write{State: disk.State}))
	}
	require.NoError(t, store.Close())
	waitForFileClock(t)
}

// overwriteFiles copies the files of source that match pattern over those in destination, as cp does.
func overwriteFiles(t *testing.T, source, destination, pattern string, keepsTimes bool) {
	paths, err := filepath.Glob(filepath.Join(source, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		info, statErr := os.Stat(path)
		data, err := os.ReadFile(path)
		require.NoError(t, errors.Join(statErr, err))
		target := filepath.Join(destination, filepath.Base(path))
		require.NoError(t, os.WriteFile(target, data, 0o600))
		if keepsTimes {
			require.NoError(t, os.Chtimes(target, info.ModTime(), info.ModTime()))
		}
	}
}

// copyChangedFiles is cp -ru after a restart of source: it skips the sync marker and the format marker, and deletes nothing.
func copyChangedFiles(t *testing.T, source, destination string) {
	for _, pattern := range []string{"LOCK", "MANIFEST-*", "OPTIONS-*", "marker.manifest.*", "*.sst", "*.log"} {
		overwriteFiles(t, source, destination, pattern, false)
	}
}

func TestCopyOfALogThatIsAheadOfItsMarkerIsRecognized(t *testing.T) {
	t.Parallel()
	const proven, unverified = schema.Condition_CONDITION_PROVEN, schema.Condition_CONDITION_UNVERIFIED
	for _, keepsTimes := range []bool{false, true} {
		for name, prepare := range map[string]func(t *testing.T, original, moved string){
			"never_started": func(*testing.T, string, string) {},
			"only_opened":   func(t *testing.T, _, moved string) { runEarlierRelease(t, moved) },
			"never_proven":  func(t *testing.T, _, moved string) { runEarlierRelease(t, moved, unverified) },
			"opened_by_this_release": func(t *testing.T, _, moved string) {
				store, disk, err := openStore(t, vfs.Default, moved)
				require.NoError(t, err)
				// The power fails between the sync of the log and that of the marker.
				require.NoError(t, store.marker.file.Close())
				store.marker = nil
				require.NoError(t, errors.Join(store.Write(&replica.Write{State: disk.State}), store.Close()))
			},
			// The second pass of an incremental copy takes the files that have changed, with the WAL last.
			"copied_twice": func(t *testing.T, original, moved string) {
				runEarlierRelease(t, original, proven)
				for _, pattern := range []string{MarkerFileName, "LOCK", "MANIFEST-*", "marker.manifest.*", "*.sst", "*.log"} {
					overwriteFiles(t, original, moved, pattern, keepsTimes)
				}
			},
			"updated": func(t *testing.T, original, moved string) {
				runEarlierRelease(t, original, proven)
				copyChangedFiles(t, original, moved)
			},
		} {
			t.Run(fmt.Sprintf("%s,keeps_times=%t", name, keepsTimes), func(t *testing.T) {
				t.Parallel()
				original, moved := t.TempDir(), t.TempDir()
				skipWithoutCreationTimes(t, original)
				store, _, err := openStore(t, vfs.Default, original)
				require.NoError(t, err)
				require.NoError(t, errors.Join(store.Write(buildWrite(0, 1, 1, 1)), store.Close()))
				// The log is ahead of the marker, as in a copy of a running controller's directory.
				runEarlierRelease(t, original, proven)
				overwriteFiles(t, original, moved, "*", keepsTimes)
				time.Sleep(minRewriteDelay)
				waitForFileClock(t)
				prepare(t, original, moved)
				requireCopyVerdict(t, moved, true)
			})
		}
	}
}
