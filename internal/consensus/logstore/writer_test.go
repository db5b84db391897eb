package logstore

import (
	"context"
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
)

const testDirectory = "/data/log"

var (
	testMarkerPath = filepath.Join(testDirectory, MarkerFileName)
	testMirrorPath = filepath.Join(testDirectory, MirrorFileName)
	testRingPaths  = []string{testMarkerPath, testMirrorPath}
)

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

// Each sync of a write is held until the other has begun, and the write must await the one that returns last.
func TestWriteTakesTwoConcurrentSyncs(t *testing.T) {
	var isHeld atomic.Bool
	syncs := map[string]chan chan error{testMarkerPath: make(chan chan error), testMirrorPath: make(chan chan error)}
	w := newTestWriter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isHeld.Load() || !isSync(operation) {
			return nil
		}
		result := make(chan error)
		syncs[operation.Path] <- result // The sync of another file blocks.
		return <-result
	})))
	w.storeWithoutFlush(buildWrite(0, 1, 1, 1))
	isHeld.Store(true)
	for index := uint64(2); index <= 101; index++ {
		stepErrors := make(chan error, 1)
		go func() { stepErrors <- w.storeNextWrites(t.Context(), w.files[0]) }()
		w.submitted <- buildWrite(0, index, index, 1)
		results := []chan error{receiveWithTimeout(t, syncs[testMarkerPath]), receiveWithTimeout(t, syncs[testMirrorPath])}
		results[index%2] <- nil
		time.Sleep(time.Millisecond)
		require.Empty(t, w.completed)
		results[1-index%2] <- nil
		require.NoError(t, receiveWithTimeout(t, stepErrors))
		require.Equal(t, index, <-w.completed)
	}
	isHeld.Store(false)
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
		"ring_write":   func(o errorfs.Op) bool { return o.Path == testMarkerPath && o.Kind == errorfs.OpFileWriteAt },
		"ring_sync":    func(o errorfs.Op) bool { return o.Path == testMarkerPath && isSync(o) },
		"mirror_write": func(o errorfs.Op) bool { return o.Path == testMirrorPath && o.Kind == errorfs.OpFileWriteAt },
		"mirror_sync":  func(o errorfs.Op) bool { return o.Path == testMirrorPath && isSync(o) },
		"WAL_write":    func(o errorfs.Op) bool { return filepath.Ext(o.Path) == ".log" && o.Kind == errorfs.OpFileWrite },
		"WAL_sync":     func(o errorfs.Op) bool { return filepath.Ext(o.Path) == ".log" && isSync(o) },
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
	sequence, cursor := readStoredCursor(t, fileSystem)
	return sequence, cursor != nil
}

func readStoredCursor(t *testing.T, fileSystem vfs.FS) (sequence uint64, cursor *ringCursor) {
	store, err := openPebble(testDirectory, Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }}, true)
	require.NoError(t, err)
	defer store.Close()
	disk, err := store.load(store.ReadEntries)
	require.NoError(t, err)
	_, cursor, err = store.readValue(stateKey)
	require.NoError(t, err)
	return disk.State.Sequence, cursor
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

// The disk drops everything that one sync has confirmed. That file then equals one whose write never began.
func TestDroppedLastWriteIsNoticedAfterAPowerCut(t *testing.T) {
	for _, path := range testRingPaths {
		for _, size := range []int{100, 3 * blockSize} {
			memory := vfs.NewCrashableMem()
			w := newTestWriter(t, memory)
			w.storeWithoutFlush(buildLargeWrite(1, 100), buildLargeWrite(2, 100))
			previous := readMemoryFile(t, memory, path)
			w.storeWithoutFlush(buildLargeWrite(3, size))
			crashed := memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, w.store.Close())
			writeMemoryFile(t, crashed, path, previous)

			store, disk, err := openStore(t, crashed, testDirectory)
			require.NoError(t, err)
			require.NoError(t, store.Close())
			require.Equal(t, []uint64{3, 3}, []uint64{disk.State.LastIndex, disk.SyncedSequence}, "the write that %s has dropped is lost", path)
		}
	}
}
