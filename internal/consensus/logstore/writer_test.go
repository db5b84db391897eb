package logstore

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

const testDirectory = "/data/log"

var testMarkerPath = filepath.Join(testDirectory, MarkerFileName)

// testWriter is a store with a Writer that takes one write at a time.
type testWriter struct {
	*Writer
	t             *testing.T
	disk          replica.Disk
	submitted     chan *replica.Write
	failures      chan error
	isRingAllowed atomic.Bool
	// completed receives each sequence, and completedSequence is the last one.
	completed         chan uint64
	completedSequence atomic.Uint64
}

func newTestWriter(t *testing.T, fileSystem vfs.FS) *testWriter {
	w := &testWriter{t: t, submitted: make(chan *replica.Write, 1), failures: make(chan error, 1), completed: make(chan uint64, 10_000)}
	w.isRingAllowed.Store(true)
	store, disk, err := Open(testDirectory, Options{
		FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { offerError(w.failures, err) },
	})
	require.NoError(t, err)
	w.disk = disk
	w.Writer, err = store.NewWriter(WriterConfig{
		TakeWrites: func(ctx context.Context) []*replica.Write {
			select {
			case write := <-w.submitted:
				return []*replica.Write{write}
			case <-ctx.Done():
				return nil
			}
		},
		CompleteWrites: func(writes []*replica.Write, _ time.Duration) error {
			w.completedSequence.Store(writes[0].State.Sequence)
			w.completed <- writes[0].State.Sequence
			return nil
		},
		IsRingAllowed: w.isRingAllowed.Load,
	})
	require.NoError(t, err)
	return w
}

// start runs the Writer until stop is called.
func (w *testWriter) start() (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	stopped := make(chan struct{})
	go func() { w.Run(ctx); close(stopped) }()
	return func() { cancel(); <-stopped }
}

// storeWithoutFlush completes writes on the calling goroutine. The Writer must not be running.
func (w *testWriter) storeWithoutFlush(writes ...*replica.Write) {
	for _, write := range writes {
		w.submitted <- write
		require.NoError(w.t, w.storeNextWrites(w.t.Context(), w.files[0]))
		require.Equal(w.t, write.State.Sequence, <-w.completed)
	}
}

func receiveWithTimeout[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(time.Minute):
		require.FailNow(t, "nothing was received within a minute")
	}
	return value
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func TestWriteTakesOneSync(t *testing.T) {
	var syncCount atomic.Int32
	w := newTestWriter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSync(operation) {
			syncCount.Add(1)
		}
		return nil
	})))
	w.storeWithoutFlush(buildWrite(0, 1, 1, 1))
	syncCount.Store(0)
	for index := uint64(2); index <= 101; index++ {
		w.storeWithoutFlush(buildWrite(0, index, index, 1))
	}
	require.EqualValues(t, 100, syncCount.Load())
	require.NoError(t, w.store.Close())
}

// holdRingSyncs starts two writes, and returns the channels from which their syncs await a result.
// No flush runs, so no other sync is mistaken for them.
func holdRingSyncs(t *testing.T) (w *testWriter, results [2]chan error, stepErrors chan error) {
	var isHeld atomic.Bool
	syncs := make(chan chan error)
	w = newTestWriter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isHeld.Load() || !isSync(operation) || operation.Path != testMarkerPath {
			return nil
		}
		result := make(chan error)
		syncs <- result
		return <-result
	})))
	w.storeWithoutFlush(buildWrite(0, 1, 1, 1))
	isHeld.Store(true)
	stepErrors = make(chan error, len(results))
	for i := range results {
		go func() { stepErrors <- w.storeNextWrites(t.Context(), w.files[i]) }()
		w.submitted <- buildWrite(0, uint64(2+i), uint64(2+i), 1)
		results[i] = receiveWithTimeout(t, syncs)
	}
	isHeld.Store(false)
	return w, results, stepErrors
}

func TestSyncsOverlapAndCompleteInOrder(t *testing.T) {
	w, results, _ := holdRingSyncs(t)
	results[1] <- nil
	require.Never(t, func() bool { return len(w.completed) > 0 }, 50*time.Millisecond, time.Millisecond)
	results[0] <- nil
	require.EqualValues(t, 2, receiveWithTimeout(t, w.completed))
	require.EqualValues(t, 3, receiveWithTimeout(t, w.completed))
	require.NoError(t, w.store.Close())
}

func TestNoWriteCompletesAfterAFailedSync(t *testing.T) {
	w, results, stepErrors := holdRingSyncs(t)
	results[1] <- nil
	results[0] <- syscall.EIO
	require.ErrorIs(t, receiveWithTimeout(t, stepErrors), syscall.EIO)
	require.Never(t, func() bool { return len(w.completed) > 0 }, 50*time.Millisecond, time.Millisecond)
	require.NoError(t, w.store.Close())
}

func TestIOErrorStopsTheWriter(t *testing.T) {
	for name, isAffected := range map[string]func(errorfs.Op) bool{
		"ring_write": func(o errorfs.Op) bool { return o.Path == testMarkerPath && o.Kind == errorfs.OpFileWriteAt },
		"ring_sync":  func(o errorfs.Op) bool { return o.Path == testMarkerPath && isSync(o) },
		"WAL_write":  func(o errorfs.Op) bool { return filepath.Ext(o.Path) == ".log" && o.Kind == errorfs.OpFileWrite },
		"WAL_sync":   func(o errorfs.Op) bool { return filepath.Ext(o.Path) == ".log" && isSync(o) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFailing atomic.Bool
			memory := vfs.NewCrashableMem()
			w := newTestWriter(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && isAffected(operation) {
					return syscall.EIO
				}
				return nil
			})))
			w.storeWithoutFlush(buildWrite(0, 1, 1, 1), buildWrite(0, 2, 2, 1))
			isFailing.Store(true)
			w.submitted <- buildWrite(0, 3, 3, 1)
			stop := w.start()
			require.ErrorIs(t, receiveWithTimeout(t, w.failures), syscall.EIO)
			stop()
			_ = w.store.Close() // It may repeat the error.
			store, disk, err := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
			require.NoError(t, err)
			require.GreaterOrEqual(t, disk.State.Sequence, w.completedSequence.Load())
			require.NoError(t, store.Close())
		})
	}
}

func TestPebbleAndTheMarkerFollowTheRing(t *testing.T) {
	memory := vfs.NewCrashableMem()
	w := newTestWriter(t, memory)
	w.storeWithoutFlush(buildWrite(0, 1, 1, 1), buildWrite(0, 2, 2, 1))
	stop := w.start()
	require.Eventually(t, func() bool {
		marker, err := readMarker(memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
		return err == nil && marker.sequence == 2
	}, time.Minute, 50*time.Millisecond)
	sequence, _ := readPebbleState(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	require.EqualValues(t, 2, sequence)
	stop()
	require.NoError(t, w.store.Close())
}

// readPebbleState returns what a release without the ring finds.
func readPebbleState(t *testing.T, fileSystem vfs.FS) (sequence uint64, isRefused bool) {
	store, err := openPebble(testDirectory, Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }}, true)
	require.NoError(t, err)
	defer store.Close()
	disk, err := store.load(store.ReadEntries)
	require.NoError(t, err)
	_, cursor, err := store.readValue(stateKey)
	require.NoError(t, err)
	return disk.State.Sequence, cursor != nil
}

func TestEarlierReleaseReadsEveryWriteOrIsRefused(t *testing.T) {
	memory := vfs.NewCrashableMem()
	w := newTestWriter(t, memory)
	requireReadable := func(expected uint64) {
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		sequence, isRefused := readPebbleState(t, crashed)
		require.False(t, isRefused)
		marker, err := readMarker(crashed, testDirectory)
		require.NoError(t, err)
		require.Equal(t, []uint64{expected, expected}, []uint64{sequence, marker.sequence})
	}
	w.isRingAllowed.Store(false)
	w.storeWithoutFlush(buildWrite(0, 1, 1, 1), buildWrite(0, 2, 2, 1))
	requireReadable(2)

	w.isRingAllowed.Store(true)
	for index := uint64(3); index <= 4; index++ {
		w.storeWithoutFlush(buildWrite(0, index, index, 1))
		_, isRefused := readPebbleState(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		require.True(t, isRefused)
	}
	require.NoError(t, w.store.Close())
	requireReadable(4)
}

// The writes overlap each other, several flushes and the end of the ring.
func TestOverlappingWritesSurviveAPowerCut(t *testing.T) {
	const writeCount = ringBlockCount / 4
	memory := vfs.NewCrashableMem()
	w := newTestWriter(t, memory)
	stop := w.start()
	for index := uint64(1); index <= writeCount; index++ {
		w.submitted <- buildLargeWrite(index, 10*blockPayloadSize)
	}
	for index := uint64(1); index <= writeCount; index++ {
		require.Equal(t, index, receiveWithTimeout(t, w.completed))
	}
	stop()
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, w.store.Close())
	store, disk, err := openStore(t, crashed, testDirectory)
	require.NoError(t, err)
	require.Equal(t, []uint64{writeCount, writeCount}, []uint64{disk.State.LastIndex, disk.SyncedSequence})
	require.NoError(t, store.Close())
}

// The sectors that the dropped write should have replaced are valid, so they equal those after a write that never began.
func TestDroppedLastWriteIsNoticedAfterAPowerCut(t *testing.T) {
	knownbug.ExpectFailure(t, "the log counts as intact", func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		w := newTestWriter(t, memory)
		w.storeWithoutFlush(buildWrite(0, 1, 1, 1), buildWrite(0, 2, 2, 1))
		offset, previous := ringOffset+int64(w.store.cursor.position%ringBlockCount*blockSize), make([]byte, blockSize)
		_, err := w.files[0].ReadAt(previous, offset)
		require.NoError(t, err)
		w.storeWithoutFlush(buildWrite(0, 3, 3, 1))
		_, err = w.files[0].WriteAt(previous, offset)
		require.NoError(t, errors.Join(err, w.files[0].SyncData()))
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, w.store.Close())

		store, disk, err := openStore(t, crashed, testDirectory)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.GreaterOrEqual(t, max(disk.State.Sequence, disk.SyncedSequence), uint64(3), "the log counts as intact without its last confirmed write")
	})
}
