package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

// backgroundRetryDelay paces Pebble, which repeats a failed flush or compaction at once and without end.
const backgroundRetryDelay = 100 * time.Millisecond

// ErrOpenAbandoned marks a failure of Open after the whole log was read. Pebble may still
// hold its lock and use the directory, so this process must neither move nor reopen that.
var ErrOpenAbandoned = errors.New("cannot open the log for writing")

// Options configures a Store.
type Options struct {
	FileSystem vfs.FS
	Logger     *slog.Logger
	// OnFailure receives an unrecoverable error, possibly from a background
	// goroutine. If it wraps schema.ErrCorrupt, the next Open finds the damage.
	OnFailure func(error)
}

// Open opens or creates the store in directory, and reads and checks all of it.
// It repairs damage that affects only deleted entries. Other damage is reported
// as schema.ErrCorrupt, and leaves the files as they are.
func Open(directory string, options Options) (*Store, replica.Disk, error) {
	if err := checkPebbleFormat(options.FileSystem, directory); err != nil {
		return nil, replica.Disk{}, err
	}
	if err := finishRebuild(options.FileSystem, directory); err != nil {
		return nil, replica.Disk{}, err
	}
	marker, err := readMarker(options.FileSystem, directory)
	if err != nil {
		return nil, replica.Disk{}, err
	}
	var times fileTimes
	if marker.sequence == 0 {
		times, err = readFileTimes(options.FileSystem, directory) // It precedes inspect, which may rebuild the log.
		if err != nil {
			return nil, replica.Disk{}, err
		}
	}
	if marker == (markerContent{}) && !times.hasKeptTimes && times.hasStartedSinceCopy() {
		// Inspecting truncates LOCK, which erases that evidence.
		if err := storeMarker(directory, options, markerContent{sequence: provisionalSequence}); err != nil {
			return nil, replica.Disk{}, err
		}
	}
	content, err := inspect(directory, options)
	if err != nil {
		return nil, replica.Disk{}, err
	}
	disk := content.disk
	isCopy := marker.isCopy || times.isCopy(disk.LastCommandAt) // A rebuild may have replaced the marker.
	if marker, err = content.readEffectiveMarker(options.FileSystem, directory); err != nil {
		return nil, replica.Disk{}, err
	}
	marker.isCopy = marker.isCopy || isCopy
	// The verdict is stored first, because the next WAL changes what the file times show.
	openedMarker, err := openMarker(directory, options, marker)
	if err != nil {
		return nil, replica.Disk{}, err
	}
	if err := errors.Join(openedMarker.createFlag(options.FileSystem), openedMarker.replaceGeneration(options.FileSystem)); err != nil {
		return nil, replica.Disk{}, errors.Join(err, openedMarker.file.Close())
	}
	store, err := openForWriting(directory, options, disk.State.Sequence == 0)
	if err != nil {
		return nil, replica.Disk{}, errors.Join(err, openedMarker.file.Close())
	}
	if content.tail != nil {
		if store, err = store.replayTail(directory, content.tail, openedMarker); err != nil {
			return nil, replica.Disk{}, errors.Join(fmt.Errorf("%w: replay the ring: %w", ErrOpenAbandoned, err), openedMarker.file.Close())
		}
	}
	if marker.sequence != 0 && marker.sequence < disk.State.Sequence { // Pebble has synced all of disk by now.
		if err := openedMarker.store(disk.State.Sequence); err != nil {
			return nil, replica.Disk{}, errors.Join(fmt.Errorf("%w: %w", ErrOpenAbandoned, err), store.Close(), openedMarker.file.Close())
		}
	}
	// A new log gets the key with its first write, because a table without a state counts as damage.
	if !content.requiresMarker && disk.State.Sequence > 0 {
		if err := store.flushMarkerRequirement(); err != nil {
			return nil, replica.Disk{}, errors.Join(fmt.Errorf("%w: %w", ErrOpenAbandoned, err), store.Close(), openedMarker.file.Close())
		}
	}
	store.marker = openedMarker
	disk.SyncedSequence, disk.IsCopy = openedMarker.sequence, marker.isCopy
	store.compactedIndex, store.lastIndex = disk.State.CompactedIndex, disk.State.LastIndex
	store.setMembership(disk.Membership)
	return store, disk, nil
}

// checkPebbleFormat tells a later release's store from a corrupt one. Pebble's own error has no type.
func checkPebbleFormat(fileSystem vfs.FS, directory string) error {
	// pebble.Open reports a marker that is absent or unreadable.
	marker, _ := atomicfs.ReadMarker(fileSystem, directory, "format-version")
	version, err := strconv.ParseUint(marker, 10, 64)
	if err == nil && version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("the log has Pebble format %d, and this release reads up to %d: a later release wrote it", version, pebble.FormatNewest)
	}
	return nil
}

// checkUnlocked fails if an earlier store of this process still holds Pebble's lock. That error has no type, and would pass for corruption.
func checkUnlocked(fileSystem vfs.FS, directory string) error {
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if err != nil {
		return fmt.Errorf("lock the log: %w", err)
	}
	return lock.Close()
}

// storeContent is what Pebble and the ring hold together. tail is the ring's part, or nil if the ring was not in use.
type storeContent struct {
	disk replica.Disk
	tail *ringTail
	// requiresMarker is set if Pebble has markerRequirementKey.
	requiresMarker bool
}

// inspect loads the store in read-only mode, in which no flush or compaction
// runs. It also reads the deleted entries: a compaction would fail on their damage at every start.
func inspect(directory string, options Options) (storeContent, error) {
	if err := durable.CreateDirectory(options.FileSystem, directory); err != nil {
		return storeContent{}, err
	}
	if err := checkUnlocked(options.FileSystem, directory); err != nil {
		return storeContent{}, err
	}
	readOnly := options
	readOnly.OnFailure = func(error) {} // The read that meets the failure returns it.
	store, err := openPebble(directory, readOnly, true)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		// Pebble says so whenever the marker is absent. It creates the marker before any WAL or table.
		return storeContent{disk: replica.NewEmptyDisk()}, CheckAbsence(options.FileSystem, directory, "Pebble's empty file marker.manifest.*", ".log", ".sst")
	} else if err != nil {
		return storeContent{}, classifyError(err)
	}
	var tail *ringTail
	if err := catchCorruption(func() (err error) {
		tail, err = store.overlayTail(directory)
		return err
	}); err != nil {
		return storeContent{}, errors.Join(err, store.Close())
	}
	// Each of the two passes reads the whole log.
	checked := make(chan error, 1)
	go func() { checked <- catchCorruption(func() error { return store.db.CheckLevels(nil) }) }()
	var disk replica.Disk
	loadDisk := func(readEntries entryReader) error {
		return catchCorruption(func() (err error) {
			disk, err = store.load(readEntries)
			return err
		})
	}
	err = loadDisk(store.ReadEntries)
	damage := <-checked
	if damage != nil && errors.Is(err, schema.ErrCorrupt) {
		err = loadDisk(store.readEntriesByKey)
	}
	if err == nil && disk.State.Sequence == 0 {
		err = CheckAbsence(options.FileSystem, directory, "the member's state", ".sst")
	}
	content := storeContent{disk, tail, store.readMarkerRequirement()}
	if err != nil {
		return content, errors.Join(err, store.Close())
	}
	if damage == nil {
		return content, store.Close()
	}
	damage = classifyError(damage)
	if !errors.Is(damage, schema.ErrCorrupt) {
		return content, errors.Join(damage, store.Close())
	}
	return content, rebuild(store, content, directory, options, damage)
}

// catchCorruption takes a panic in read for damage. A table's footer has no checksum, and Pebble trusts the format that it names.
func catchCorruption(read func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: a table cannot be parsed: %v", schema.ErrCorrupt, value)
		}
	}()
	return read()
}

// CheckAbsence returns schema.ErrCorrupt if directory has a file with one of suffixes. Such a file
// is only created after missingPart, so the directory is damaged and must not be used as a new one.
func CheckAbsence(fileSystem vfs.FS, directory, missingPart string, suffixes ...string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if slices.Contains(suffixes, filepath.Ext(name)) {
			return fmt.Errorf("%w: %s exists, but %s is missing", schema.ErrCorrupt, fileSystem.PathJoin(directory, name), missingPart)
		}
	}
	return err
}

func openForWriting(directory string, options Options, isNew bool) (*Store, error) {
	store, err := openPebble(directory, options, false)
	if err != nil || !isNew {
		return store, err
	}
	// Pebble creates a new store's first WAL before it raises the format version,
	// so that WAL lacks the sync offsets that expose damage. Reopening replaces it.
	if err := store.Close(); err != nil {
		return nil, err
	}
	return openPebble(directory, options, false)
}

// openPebble returns at the first background failure. pebble.Open waits for a
// flush of the replayed WAL, and repeats it for as long as it fails.
func openPebble(directory string, options Options, isReadOnly bool) (*Store, error) {
	events := &pebbleEvents{Options: options, failures: make(chan error, 1), fatalErrors: make(chan error, 1)}
	pebbleOptions := &pebble.Options{
		FS:       checkedFS{options.FileSystem},
		ReadOnly: isReadOnly,
		// Earlier formats take damage in the middle of the WAL for its end, and drop what follows.
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       1000,
		Logger:                      events,
		EventListener:               &pebble.EventListener{BackgroundError: events.reportBackgroundError, DataCorruption: events.reportCorruption},
	}
	if !isReadOnly {
		pebbleOptions.FS = observedFS{pebbleOptions.FS, events.observeError, events.reportFatalError, events.observeWALError}
	}
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	store := &Store{options: options, failure: &events.failure, failures: events.failures, fatalErrors: events.fatalErrors, applyMutex: &events.applyMutex}
	opened := make(chan error, 1)
	go func() {
		var err error
		store.db, err = pebble.Open(directory, pebbleOptions)
		store.reader = store.db
		events.isOpen.Store(true)
		opened <- err
	}()
	select {
	case err := <-opened:
		if err != nil {
			return nil, err
		}
		return store, nil
	case failure := <-events.failures:
		go func() {
			if <-opened == nil {
				_ = store.Close() // The caller has the first error.
			}
		}()
		if !isReadOnly {
			failure = fmt.Errorf("%w: %w", ErrOpenAbandoned, failure)
		}
		return nil, failure
	}
}

// classifyError takes every failure for corruption, except a system error other than a missing file.
func classifyError(err error) error {
	var errno syscall.Errno
	if errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
}

// pebbleEvents is the pebble.Logger and the event listener of one open database.
type pebbleEvents struct {
	Options
	// Each channel keeps its first error. failures also receives the fatal ones.
	failures, fatalErrors chan error
	failure               atomic.Pointer[error]
	isOpen                atomic.Bool
	// applyMutex is held while Pebble applies a batch, which may rotate the WAL.
	applyMutex sync.Mutex
}

func offerError(errs chan<- error, err error) {
	select {
	case errs <- err:
	default:
	}
}

func (e *pebbleEvents) reportFailure(err error) {
	err = fmt.Errorf("log store: %w", err)
	e.failure.CompareAndSwap(nil, &err)
	offerError(e.failures, err)
	e.OnFailure(err)
}

func (e *pebbleEvents) reportBackgroundError(err error) {
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
	}
	e.reportFailure(err)
	time.Sleep(backgroundRetryDelay)
}

// observeError does not return an error into a pebble.Open for writing. If that fails late, it frees caches
// that its compactions still use, and they panic. So does its flush if the sync of a directory fails.
func (e *pebbleEvents) observeError(err error) error {
	if err != nil && !e.isOpen.Load() {
		e.reportFatalError(err)
	}
	return err
}

// observeWALError reports err, and returns it only once no batch is being applied. A rotation of the WAL that
// waits for this operation therefore never ends. With the error, Pebble would end the process without naming it.
func (e *pebbleEvents) observeWALError(err error) error {
	if e.observeError(err) != nil {
		e.reportFailure(err)
		e.applyMutex.Lock()
		defer e.applyMutex.Unlock()
	}
	return err
}

func (e *pebbleEvents) reportCorruption(info pebble.DataCorruptionInfo) {
	e.reportFailure(fmt.Errorf("%w in %s: %w", schema.ErrCorrupt, info.Path, info.Details))
}

func (e *pebbleEvents) Infof(format string, arguments ...any) {
	e.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (e *pebbleEvents) Errorf(format string, arguments ...any) {
	e.Logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the operation had succeeded.
func (e *pebbleEvents) Fatalf(format string, arguments ...any) {
	e.reportFatalError(fmt.Errorf(format, arguments...))
}

func (e *pebbleEvents) reportFatalError(err error) {
	offerError(e.fatalErrors, err)
	e.reportFailure(err)
	select {}
}
