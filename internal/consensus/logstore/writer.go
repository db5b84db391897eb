package logstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// maxSyncsInFlight is the number of records whose syncs can overlap. Each takes two of descriptorsPerSync in the limit of open files.
	maxSyncsInFlight   = 16
	descriptorsPerSync = 64
	// A write of more than maxRecordBlocks bypasses the ring. Its transfer outweighs a second sync.
	maxRecordBlocks = ringBlockCount / 4
	// Pebble and the marker are synced flushInterval after a record, or once flushBlockCount blocks are in use.
	flushInterval   = 250 * time.Millisecond
	flushBlockCount = ringBlockCount / 2
)

// WriterConfig connects a Writer to the source of its writes.
type WriterConfig struct {
	// TakeWrites waits for at least one write. It returns nil once ctx is done. Calls do not overlap.
	TakeWrites func(ctx context.Context) []*replica.Write
	// CompleteWrites receives each result of TakeWrites, in order, once it is durable. Calls do not overlap.
	CompleteWrites func(writes []*replica.Write, duration time.Duration) error
	// IsRingAllowed is asked before each write until it holds. Release b605e35 refuses a store whose ring is in use.
	IsRingAllowed func() bool
}

// Writer makes each write durable with concurrent syncs of the ring and its mirror, which do not wait for the syncs before them.
// A write that cannot use the ring takes the two consecutive syncs of Store.Write, and the next one waits for those.
type Writer struct {
	WriterConfig
	store *Store
	epoch uint64
	// files has its own descriptors for each worker. Linux reports a failed writeback once to each descriptor,
	// so with a shared one, a sync could succeed after another sync has taken its error.
	files []ringFile
	// turn is held by the worker that takes and submits writes. It carries a channel that is closed once all
	// earlier writes are complete. It also guards Store.Write, sequence and the two buffers.
	turn            chan chan struct{}
	sequence        uint64
	payload, blocks []byte

	// flushSlot is held while Pebble and the marker are synced.
	flushSlot chan struct{}
	// applied is the end of what Pebble has received. The ring's blocks before flushedPosition can be overwritten.
	applied                         atomic.Pointer[appliedPosition]
	flushedPosition, syncedSequence atomic.Uint64
	hasRecords, needsSpace          chan struct{}
	// hasNewMembership is signaled once a membership is durable.
	hasNewMembership chan struct{}
}

type appliedPosition struct{ sequence, position uint64 }

// NewWriter formats the ring. From then on, only the Writer may write to the store.
func (s *Store) NewWriter(config WriterConfig) (*Writer, error) {
	w := &Writer{
		WriterConfig: config, store: s, epoch: rand.Uint64(),
		turn: make(chan chan struct{}, 1), flushSlot: make(chan struct{}, 1),
		hasRecords: make(chan struct{}, 1), needsSpace: make(chan struct{}, 1), hasNewMembership: make(chan struct{}, 1),
	}
	completed := make(chan struct{})
	close(completed)
	w.turn <- completed
	directory := s.options.FileSystem.PathDir(s.marker.path)
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, fmt.Errorf("read the limit of open files: %w", err)
	}
	for range min(maxSyncsInFlight, max(1, descriptors.Cur/descriptorsPerSync)) {
		file, err := openRingFile(s.options.FileSystem, directory)
		if err != nil {
			return nil, err
		}
		w.files, s.ringFiles = append(w.files, file), append(s.ringFiles, file.File, file.mirror)
	}
	if err := w.formatRing(directory); err != nil {
		return nil, fmt.Errorf("format the ring in %s: %w", directory, err)
	}
	return w, nil
}

// formatRing also allocates the ring's blocks, so that the sync of a record commits no metadata.
func (w *Writer) formatRing(directory string) error {
	blocks, file := make([]byte, ringSize), w.files[0]
	encodeRecord(blocks, w.epoch, recordHeader{}, nil)
	if err := file.writeCopies(blocks, 0); err != nil {
		return err
	}
	if err := file.syncCopies(); err != nil {
		return err
	}
	// The page cache keeps a large write in large folios, and writes back one record of a folio at a time.
	dropCachedPages(file.File)
	dropCachedPages(file.mirror)
	return durable.SyncDirectory(w.store.options.FileSystem, directory)
}

// Run stores writes until ctx is done or one fails. Options.OnFailure receives the error, and the store can then only be closed.
func (w *Writer) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var workers sync.WaitGroup
	startWorker := func(runStep func() error) {
		workers.Go(func() {
			if err := repeatStep(ctx, runStep); err != nil {
				w.store.failure.CompareAndSwap(nil, &err)
				w.store.options.OnFailure(fmt.Errorf("write the log: %w", err))
				cancel()
			}
		})
	}
	for _, file := range w.files {
		startWorker(func() error { return w.storeNextWrites(ctx, file) })
	}
	startWorker(func() error { return w.flushWhenDue(ctx) })
	startWorker(func() error { return w.replaceGenerationWhenDue(ctx) })
	workers.Wait()
}

// repeatStep returns a panic as an error: Pebble reports some failures of the disk that way.
func repeatStep(ctx context.Context, runStep func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%v\n%s", value, debug.Stack())
		}
	}()
	for err == nil && ctx.Err() == nil {
		err = runStep()
	}
	return err
}

// storeNextWrites keeps the turn after a failed submission, and never closes completed after any failure, so no later write completes.
func (w *Writer) storeNextWrites(ctx context.Context, file ringFile) error {
	var previousCompleted chan struct{}
	select {
	case previousCompleted = <-w.turn:
	case <-ctx.Done():
		return nil
	}
	writes := w.TakeWrites(ctx)
	if writes == nil {
		return nil
	}
	startedAt := time.Now()
	needsSync, err := w.submitWrites(writes, file)
	if err != nil {
		return err
	}
	completed := make(chan struct{})
	w.turn <- completed
	if needsSync {
		if err := file.syncCopies(); err != nil {
			return err
		}
	}
	select {
	case <-previousCompleted:
	case <-ctx.Done():
		return nil
	}
	w.syncedSequence.Store(writes[len(writes)-1].State.Sequence)
	if slices.ContainsFunc(writes, func(write *replica.Write) bool { return write.Membership != nil }) {
		wait.Signal(w.hasNewMembership)
	}
	if err := w.CompleteWrites(writes, time.Since(startedAt)); err != nil {
		return err
	}
	close(completed)
	return nil
}

// submitWrites passes writes to Pebble. It returns true if they are durable only after a sync of file.
func (w *Writer) submitWrites(writes []*replica.Write, file ringFile) (needsSync bool, err error) {
	store, state := w.store, writes[len(writes)-1].State
	batch, err := store.buildBatch(writes)
	if err != nil {
		return false, err
	}
	// The first write bypasses the ring: it stores the cursor, and replaces a marker that shows a loss.
	if store.cursor == nil || batch.Len() > maxRecordBlocks*blockPayloadSize || store.marker.isEndOfCopy(state) {
		return false, w.bypassRing(batch, state)
	}
	encodedState := schema.MustMarshal(state)
	w.payload = appendRecordPayload(w.payload[:0], encodedState, batch)
	header := recordHeader{
		position: store.cursor.position, previousSequence: w.sequence, sequence: state.Sequence,
		syncedSequence: w.syncedSequence.Load(), payloadSize: uint32(len(w.payload)),
	}
	endPosition := header.position + header.countBlocks()
	usedBlockCount := endPosition - w.flushedPosition.Load()
	if usedBlockCount > ringBlockCount {
		return false, w.bypassRing(batch, state)
	}
	if err := w.writeRecord(file, header); err != nil {
		return false, err
	}
	store.cursor.position, store.state, w.sequence = endPosition, state, state.Sequence
	if err := setState(batch, encodedState, store.cursor); err != nil {
		return false, err
	}
	if err := store.applyBatch(batch, pebble.NoSync); err != nil {
		return false, err
	}
	w.applied.Store(&appliedPosition{state.Sequence, endPosition})
	wait.Signal(w.hasRecords)
	if usedBlockCount >= flushBlockCount {
		wait.Signal(w.needsSpace)
	}
	return true, batch.Close()
}

func (w *Writer) writeRecord(file ringFile, header recordHeader) error {
	size := int(header.countBlocks() * blockSize)
	if cap(w.blocks) < size {
		w.blocks = make([]byte, size)
	}
	blocks := w.blocks[:size]
	encodeRecord(blocks, w.epoch, header, w.payload)
	for offset := int64(header.position % ringBlockCount * blockSize); len(blocks) > 0; offset = 0 {
		count := min(int64(len(blocks)), ringSize-offset)
		if err := file.writeCopies(blocks[:count], offset); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}

// bypassRing syncs batch in Pebble, and with it every record before it.
func (w *Writer) bypassRing(batch *pebble.Batch, state *schema.DiskState) error {
	w.flushSlot <- struct{}{}
	defer func() { <-w.flushSlot }()
	store := w.store
	if store.cursor == nil && w.IsRingAllowed() {
		store.cursor = &ringCursor{epoch: w.epoch, position: ringBlockCount}
	}
	if err := store.commitBatch(batch, state); err != nil || store.cursor == nil {
		return err
	}
	w.sequence = state.Sequence
	w.applied.Store(&appliedPosition{state.Sequence, store.cursor.position})
	w.flushedPosition.Store(store.cursor.position)
	return nil
}

func (w *Writer) replaceGenerationWhenDue(ctx context.Context) error {
	position := w.applied.Load()
	select {
	case <-w.hasNewMembership:
	case <-time.After(generationInterval):
		if w.applied.Load() == position {
			return nil
		}
	case <-ctx.Done():
		return nil
	}
	return w.store.marker.replaceGeneration(w.store.options.FileSystem)
}

func (w *Writer) flushWhenDue(ctx context.Context) error {
	select {
	case <-w.hasRecords:
	case <-ctx.Done():
		return nil
	}
	select {
	case <-time.After(flushInterval):
	case <-w.needsSpace:
	case <-ctx.Done():
		return nil
	}
	return w.flushRecords()
}

// flushRecords syncs what Pebble has received, records that in the marker, and releases its blocks of the ring.
func (w *Writer) flushRecords() error {
	w.flushSlot <- struct{}{}
	defer func() { <-w.flushSlot }()
	applied := w.applied.Load()
	if applied.position == w.flushedPosition.Load() {
		return nil
	}
	batch := w.store.db.NewBatch()
	if err := batch.LogData(nil, nil); err != nil {
		return err
	}
	if err := w.store.syncBatch(batch); err != nil {
		return err
	}
	if err := w.store.marker.store(applied.sequence); err != nil {
		return err
	}
	w.flushedPosition.Store(applied.position)
	select {
	case <-w.needsSpace: // The records of this flush have raised it.
	default:
	}
	return nil
}
