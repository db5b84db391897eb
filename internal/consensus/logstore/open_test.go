package logstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const firstLiveIndex, lastLiveIndex = 151, 200

// createFlushedStore returns a data directory whose log is mostly one table of deleted entries.
func createFlushedStore(t *testing.T) (parent string) {
	parent = t.TempDir()
	store, _, err := openStore(t, vfs.Default, filepath.Join(parent, "log"))
	require.NoError(t, err)
	require.NoError(t, store.Write(buildWrite(0, 1, lastLiveIndex-1, 1)))
	require.NoError(t, store.db.Flush())
	require.NoError(t, store.Write(buildWrite(firstLiveIndex-1, lastLiveIndex, lastLiveIndex, 1)))
	require.NoError(t, store.Close())
	return parent
}

func copyDirectory(t *testing.T, source string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

func findOnlyFile(t *testing.T, pattern string) string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.Len(t, paths, 1, pattern)
	return paths[0]
}

// flipTableBit inverts one bit at offset, and reports whether the table is that long.
func flipTableBit(t *testing.T, parent string, offset int) bool {
	path := findOnlyFile(t, filepath.Join(parent, "log", "*.sst"))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	if offset >= len(data) {
		return false
	}
	data[offset] ^= 0x10
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return true
}

func compactAll(t *testing.T, store *Store) error {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	return store.db.Compact(ctx, []byte{0}, []byte{0xff}, false)
}

func requireLiveEntries(t *testing.T, store *Store) {
	entries, err := store.ReadEntries(firstLiveIndex, lastLiveIndex+1, math.MaxUint64)
	require.NoError(t, err)
	for position, expected := range buildWrite(0, firstLiveIndex, lastLiveIndex, 1).Entries {
		require.Equal(t, expected.Data, entries[position].Data)
	}
}

func TestDamageInATableIsFoundBeforeACompactionMeetsIt(t *testing.T) {
	original := createFlushedStore(t)
	var corruptCount, rebuiltCount int
	for offset := 0; ; offset += 1499 {
		parent := copyDirectory(t, original)
		if !flipTableBit(t, parent, offset) {
			break
		}
		store, disk, err := openStore(t, vfs.Default, filepath.Join(parent, "log"))
		if err != nil {
			require.ErrorIs(t, err, schema.ErrCorrupt, "offset %d", offset)
			corruptCount++
			continue
		}
		require.EqualValues(t, lastLiveIndex, disk.State.Sequence)
		require.NoError(t, compactAll(t, store), "offset %d", offset)
		requireLiveEntries(t, store)
		require.NoError(t, store.Close())
		quarantined, _ := filepath.Glob(filepath.Join(parent, "corrupt-*", "log", "*.sst"))
		rebuiltCount += len(quarantined)
	}
	require.NotZero(t, corruptCount)
	require.Greater(t, rebuiltCount, corruptCount, "most of the table is deleted entries")
}

func TestRebuildSurvivesPowerLossAtEveryWrite(t *testing.T) {
	damaged := createFlushedStore(t)
	flipTableBit(t, damaged, 100)
	memory := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, memory, damaged, "/", vfs.CloneSync)
	require.NoError(t, err)
	crashes := make(chan *vfs.MemFS, 1000)
	store, _, err := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpRename {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})), "/log")
	require.NoError(t, err)
	require.NoError(t, store.Close())
	close(crashes)
	require.Greater(t, len(crashes), 10)
	for crashed := range crashes {
		store, _, err := openStore(t, crashed, "/log")
		require.NoError(t, err)
		requireLiveEntries(t, store)
		require.NoError(t, store.Close())
	}
}

func TestDamageThatACompactionMeetsIsReportedAsCorruption(t *testing.T) {
	parent := t.TempDir()
	failures := make(chan error, 100)
	store, _, err := Open(filepath.Join(parent, "log"), Options{
		FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { offerError(failures, err) },
	})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Write(buildWrite(0, 1, 100, 1)))
	require.NoError(t, store.db.Flush())
	flipTableBit(t, parent, 100)
	require.NoError(t, store.Write(buildWrite(0, 50, 100, 2)))
	require.NoError(t, store.db.Flush()) // The tables overlap, which starts a compaction.
	select {
	case err := <-failures:
		require.ErrorIs(t, err, schema.ErrCorrupt)
	case <-time.After(time.Minute):
		require.Fail(t, "no failure was reported")
	}
}

func TestStoreOfALaterReleaseIsNotCorrupt(t *testing.T) {
	directory := filepath.Join(createFlushedStore(t), "log")
	store, _, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	write := buildWrite(firstLiveIndex-1, lastLiveIndex, lastLiveIndex, 1)
	write.Entries[0].Data[0]++
	require.NoError(t, errors.Join(store.Write(write), store.Close()))
	_, _, err = openStore(t, vfs.Default, directory)
	require.ErrorContains(t, err, "log entry 200 may be of a later release")
	require.NotErrorIs(t, err, schema.ErrCorrupt)

	marker := findOnlyFile(t, filepath.Join(directory, "marker.format-version.*"))
	require.NoError(t, os.Rename(marker, fmt.Sprintf("%s.%03d", strings.TrimSuffix(marker, filepath.Ext(marker)), pebble.FormatNewest+5)))
	_, _, err = openStore(t, vfs.Default, directory)
	require.ErrorContains(t, err, "a later release wrote it")
	require.NotErrorIs(t, err, schema.ErrCorrupt)
}

// The disk fills at each write of Open in turn, for a new store and for one with a WAL to flush.
func TestFullDiskFailsWithoutBlocking(t *testing.T) {
	for name, original := range map[string]string{"new": t.TempDir(), "existing": createFlushedStore(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for allowedCount := int32(0); ; allowedCount++ {
				memory := vfs.NewMem()
				_, err := vfs.Clone(vfs.Default, memory, original, "/")
				require.NoError(t, err)
				var writeCount atomic.Int32
				fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) && writeCount.Add(1) > allowedCount {
						return syscall.ENOSPC
					}
					return nil
				}))
				opened := make(chan error, 1)
				go func() {
					store, _, err := Open("/log", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
					if err == nil {
						err = store.Close()
					}
					opened <- err
				}()
				select {
				case err = <-opened:
				case <-time.After(time.Minute):
					require.FailNow(t, "Open hangs", "after %d writes", allowedCount)
				}
				if writeCount.Load() <= allowedCount {
					require.NoError(t, err)
					require.NotZero(t, allowedCount)
					return
				}
				require.ErrorContains(t, err, "no space left on device", "after %d writes", allowedCount)
				require.NotErrorIs(t, err, schema.ErrCorrupt, "after %d writes", allowedCount)
			}
		})
	}
}

// Each operation of Open fails in turn, on a store whose flush starts a compaction.
func TestIOErrorInOpenCausesNoPanic(t *testing.T) {
	original := createFlushedStore(t)
	for allowedCount := int32(0); ; allowedCount++ {
		memory := vfs.NewMem()
		_, err := vfs.Clone(vfs.Default, memory, original, "/")
		require.NoError(t, err)
		var operationCount atomic.Int32
		fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind.ReadOrWrite() == errorfs.OpIsRead && operation.Kind != errorfs.OpList
			if !isRead && operationCount.Add(1) == allowedCount+1 {
				return syscall.EIO
			}
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(100 * time.Microsecond) // The compaction outlasts Open.
			}
			return nil
		}))
		store, _, err := Open("/log", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
		if err == nil {
			err = store.Close()
		}
		if operationCount.Load() <= allowedCount {
			require.NoError(t, err)
			require.NotZero(t, allowedCount)
			return
		}
		require.NotErrorIs(t, err, schema.ErrCorrupt, "after %d operations", allowedCount)
	}
}
