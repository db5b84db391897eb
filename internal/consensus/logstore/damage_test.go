package logstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func buildLargeWrite(index uint64, size int) *replica.Write {
	write := buildWrite(0, index, index, 1)
	write.Entries[0].Data = schema.NewCommandEntry(schema.EntryHeader{}, bytes.Repeat([]byte{'x'}, size)).Data
	return write
}

// requireReplaceable checks that this process can set the damaged log aside and open a new one in its place.
func requireReplaceable(t *testing.T, fileSystem vfs.FS, parent string) {
	_, err := Quarantine(fileSystem, parent, "log")
	require.NoError(t, err)
	store, _, err := openStore(t, fileSystem, filepath.Join(parent, "log"))
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestDamagedTableFormatIsCorruption(t *testing.T) {
	const formatOffsetFromEnd = 12
	original := createFlushedStore(t)
	for bit := range 8 {
		parent := copyDirectory(t, original)
		path := findOnlyFile(t, filepath.Join(parent, "log", "*.sst"))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[len(data)-formatOffsetFromEnd] ^= 1 << bit
		require.NoError(t, os.WriteFile(path, data, 0o600))
		_, _, err = openStore(t, vfs.Default, filepath.Join(parent, "log"))
		require.ErrorIs(t, err, schema.ErrCorrupt, "bit %d", bit)
		requireReplaceable(t, vfs.Default, parent)
	}
}

// Pebble's own search for the flipped bit would take over ten minutes.
func TestDamageInALargeEntryIsFoundWithoutASearch(t *testing.T) {
	const entrySize = schema.MaxCommandSize
	parent := t.TempDir()
	directory := filepath.Join(parent, "log")
	store, _, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	require.NoError(t, store.Write(buildLargeWrite(1, entrySize)))
	require.NoError(t, store.db.Flush())
	require.NoError(t, store.Close())
	store, disk, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	require.EqualValues(t, 1, disk.State.LastIndex)
	require.NoError(t, store.Close())

	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range paths { // The state may have a table of its own.
		if data, err := os.ReadFile(path); err == nil && len(data) > entrySize {
			data[entrySize/2] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	opened := make(chan error, 1)
	go func() {
		_, _, err := openStore(t, vfs.Default, directory)
		opened <- err
	}()
	select {
	case err := <-opened:
		require.ErrorIs(t, err, schema.ErrCorrupt)
	case <-time.After(time.Minute):
		require.FailNow(t, "Open has not returned")
	}
	requireReplaceable(t, vfs.Default, parent)
}

// Compactions read ahead, and must still read single blocks.
func TestIntactLargeEntriesAreCompacted(t *testing.T) {
	const entryCount = 40
	store, _, err := openStore(t, vfs.Default, t.TempDir())
	require.NoError(t, err)
	for range 2 {
		for index := range uint64(entryCount) {
			require.NoError(t, store.Write(buildLargeWrite(index+1, int(index)*minCheckedBlockSize/8)))
		}
		require.NoError(t, store.db.Flush())
	}
	require.NoError(t, compactAll(t, store))
	entries, err := store.ReadEntries(1, entryCount+1, 1<<30)
	require.NoError(t, err)
	require.Len(t, entries, entryCount)
	require.NoError(t, store.Close())
}

// An abandoned Open, or a fatal error, leaves Pebble's lock held when the controller restarts within its process.
func TestLockedLogIsNotCorrupt(t *testing.T) {
	directory := filepath.Join(createFlushedStore(t), "log")
	holder, _, err := openStore(t, vfs.Default, directory)
	require.NoError(t, err)
	_, _, err = openStore(t, vfs.Default, directory)
	require.ErrorContains(t, err, "lock")
	require.NotErrorIs(t, err, schema.ErrCorrupt)
	require.NoError(t, holder.Close())
}

func TestFullDiskAtTheNextWALIsReported(t *testing.T) {
	var isFull atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpReuseForWrite) {
			return syscall.ENOSPC
		}
		return nil
	}))
	failures := make(chan error, 1)
	store, _, err := Open("/log", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { offerError(failures, err) }})
	require.NoError(t, err)
	isFull.Store(true)
	go func() {
		for index := uint64(1); store.Write(buildLargeWrite(index, 1<<20)) == nil; {
			index++
		}
	}()
	select {
	case err := <-failures:
		require.ErrorIs(t, err, syscall.ENOSPC)
	case <-time.After(time.Minute):
		require.FailNow(t, "no failure was reported")
	}
	require.ErrorIs(t, store.Close(), syscall.ENOSPC)
}

func TestPowerCutInTheFirstOpenLeavesNoDamagedMarker(t *testing.T) {
	memory := vfs.NewCrashableMem()
	crashes := make(chan *vfs.MemFS, 1000)
	store, _, err := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		}
		return nil
	})), "/log")
	require.NoError(t, err)
	require.NoError(t, store.Close())
	close(crashes)
	require.NotEmpty(t, crashes)
	for crashed := range crashes {
		if info, err := crashed.Stat(filepath.Join("/log", MarkerFileName)); err == nil {
			require.EqualValues(t, markerSize, info.Size(), "the marker has its name before its content")
		}
		marker, err := readMarker(crashed, "/log")
		require.NoError(t, err)
		require.Zero(t, marker.sequence, "the marker counts as damaged")
	}
}

func buildMembership(index uint64) *schema.Membership {
	return &schema.Membership{Index: index, Members: []*schema.Member{{Name: "voter", PeerAddress: "127.0.0.1:1", Id: 1, Voter: true}}}
}

// flipBitInTables damages text in each table that has it.
func flipBitInTables(t *testing.T, directory, text string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	damagedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(text)); offset >= 0 {
			data[offset] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
			damagedCount++
		}
	}
	require.NotZero(t, damagedCount, "no table has %q", text)
}

// A large entry has a block of its own. A small one shares it with the membership and the state.
func TestDamageInTheLastDeletedEntryOfATableIsRepaired(t *testing.T) {
	for _, paddingSize := range []int{0, 23_000} {
		directory := filepath.Join(t.TempDir(), "log")
		store, _, err := openStore(t, vfs.Default, directory)
		require.NoError(t, err)
		first := buildWrite(0, 1, 2, 1)
		first.Membership = buildMembership(1)
		first.Entries[1].Data = append(first.Entries[1].Data, make([]byte, paddingSize)...)
		require.NoError(t, errors.Join(store.Write(first), store.Close()))
		store, _, err = openStore(t, vfs.Default, directory)
		require.NoError(t, err)
		require.NoError(t, store.Write(buildWrite(0, 3, lastLiveIndex-1, 1)))
		require.NoError(t, errors.Join(store.Write(buildWrite(firstLiveIndex-1, lastLiveIndex, lastLiveIndex, 1)), store.Close()))
		flipBitInTables(t, directory, "entry-2-")

		store, disk, err := openStore(t, vfs.Default, directory)
		require.NoError(t, err, "the intact log counts as corrupt with %d bytes of padding", paddingSize)
		require.True(t, first.Membership.EqualVT(disk.Membership))
		require.NoError(t, compactAll(t, store))
		requireLiveEntries(t, store)
		require.NoError(t, store.Close())
	}
}

func TestDamagedEntryIsNotReplacedByTheOneThatItOverwrote(t *testing.T) {
	directory := t.TempDir()
	store, err := openPebble(directory, Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}}, false)
	require.NoError(t, err)
	require.NoError(t, store.Write(buildWrite(0, 1, 3, 1)))
	require.NoError(t, compactAll(t, store))
	overwrite := buildWrite(0, 2, 3, 2)
	overwrite.Entries[0].Data = append(overwrite.Entries[0].Data, strings.Repeat("later", 5000)...)
	require.NoError(t, store.Write(overwrite))
	require.NoError(t, errors.Join(store.db.Flush(), store.Close()))
	flipBitInTables(t, directory, "laterlater")
	_, _, err = openStore(t, vfs.Default, directory)
	require.ErrorIs(t, err, schema.ErrCorrupt)
	require.ErrorContains(t, err, "log entry 2 is unreadable")
}

// Each operation of a rotation fails in turn: the write of the old WAL's trailer, its sync, its close, and the sync of the directory.
func TestIOErrorInARotationOfTheWALIsReported(t *testing.T) {
	for _, failedOperation := range []string{"write", "sync", "close", "directory"} {
		t.Run(failedOperation, func(t *testing.T) {
			t.Parallel()
			var isFailing atomic.Bool
			failures := make(chan error, 1)
			store, _, err := Open("/log", Options{
				FileSystem: failingWALFS{vfs.NewMem(), func(operation string) error {
					if isFailing.Load() && operation == failedOperation {
						return syscall.EIO
					}
					return nil
				}},
				Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { offerError(failures, err) },
			})
			require.NoError(t, err)
			require.NoError(t, store.Write(buildLargeWrite(1, 100)))
			isFailing.Store(true)
			written := make(chan error, 1)
			// The entry exceeds the first memtable, so its write begins with a rotation.
			go func() { written <- store.Write(buildLargeWrite(2, 2<<20)) }()
			select {
			case err := <-failures:
				require.ErrorIs(t, err, syscall.EIO)
			case <-time.After(time.Minute):
				require.FailNow(t, "no failure was reported")
			}
			select {
			case err := <-written:
				require.FailNow(t, "the write has returned", "error: %v", err)
			case <-time.After(200 * time.Millisecond): // Pebble would have ended the process.
			}
		})
	}
}

func TestIOErrorInARotationOfTheWALEndsARebuild(t *testing.T) {
	damaged := t.TempDir()
	store, _, err := openStore(t, vfs.Default, filepath.Join(damaged, "log"))
	require.NoError(t, err)
	// The large entry exceeds the first memtable, so the copy of the entries begins with a rotation.
	require.NoError(t, errors.Join(store.Write(buildWrite(0, 1, lastLiveIndex, 1), buildLargeWrite(lastLiveIndex+1, 2<<20)), store.db.Flush()))
	require.NoError(t, errors.Join(store.Write(buildWrite(firstLiveIndex-1, lastLiveIndex+2, lastLiveIndex+2, 1)), store.Close()))
	flipBitInTables(t, filepath.Join(damaged, "log"), "entry-2-")

	for _, failedOperation := range []string{"write", "sync", "close", "directory", "create"} {
		t.Run(failedOperation, func(t *testing.T) {
			memory := vfs.NewCrashableMem()
			_, err := vfs.Clone(vfs.Default, memory, damaged, "/", vfs.CloneSync)
			require.NoError(t, err)
			// The copy is opened twice, and the first sync of its second WAL stores the state.
			var syncedWALs sync.Map
			var syncedWALCount atomic.Int32
			injectError := func(operation string) error {
				if syncedWALCount.Load() >= 2 && operation == failedOperation {
					return syscall.EIO
				}
				return nil
			}
			observed := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				switch {
				case !strings.Contains(operation.Path, rebuiltSuffix) || filepath.Ext(operation.Path) != ".log":
				case operation.Kind == errorfs.OpCreate:
					return injectError("create")
				case isSync(operation):
					if _, isKnown := syncedWALs.Swap(operation.Path, true); !isKnown {
						syncedWALCount.Add(1)
					}
				}
				return nil
			}))
			_, _, err = Open("/log", Options{FileSystem: failingWALFS{observed, injectError}, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
			require.ErrorIs(t, err, syscall.EIO)
			require.ErrorIs(t, err, ErrOpenAbandoned)

			store, disk, err := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), "/log")
			require.NoError(t, err)
			require.EqualValues(t, lastLiveIndex+2, disk.State.LastIndex)
			requireLiveEntries(t, store)
			require.NoError(t, store.Close())
		})
	}
}

// failingWALFS injects errors into WALs and directories. Package errorfs cannot fail a Close.
type failingWALFS struct {
	vfs.FS
	injectError func(operation string) error
}

func (f failingWALFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || filepath.Ext(name) != ".log" {
		return file, err
	}
	return failingFile{file, f.injectError}, nil
}

func (f failingWALFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	return failingFile{file, func(string) error { return f.injectError("directory") }}, err
}

type failingFile struct {
	vfs.File
	injectError func(operation string) error
}

func (f failingFile) Write(data []byte) (int, error) {
	if err := f.injectError("write"); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f failingFile) Sync() error     { return errors.Join(f.injectError("sync"), f.File.Sync()) }
func (f failingFile) SyncData() error { return f.Sync() }
func (f failingFile) Close() error    { return errors.Join(f.injectError("close"), f.File.Close()) }
