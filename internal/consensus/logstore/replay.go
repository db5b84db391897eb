package logstore

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// ringTail is what the ring adds to Pebble's content, in a store that was not closed.
type ringTail struct {
	// batches are the representations of Pebble batches, in order. state follows the last one.
	batches [][]byte
	state   *schema.DiskState
	// lostSequence is 0 if the tail is complete. Otherwise it was synced and exceeds state.Sequence, or is replica.UnknownSequence.
	lostSequence uint64
}

// appendRecordPayload appends the size of state, state and batch to buffer.
func appendRecordPayload(buffer, state []byte, batch *pebble.Batch) []byte {
	return append(append(binary.LittleEndian.AppendUint32(buffer, uint32(len(state))), state...), batch.Repr()...)
}

// readRingTail returns the records that follow state, which Pebble has stored together with cursor.
func readRingTail(fileSystem vfs.FS, directory string, state *schema.DiskState, cursor ringCursor) (*ringTail, error) {
	data, err := readRing(fileSystem, fileSystem.PathJoin(directory, MarkerFileName))
	mirrorData, mirrorErr := readRing(fileSystem, fileSystem.PathJoin(directory, MirrorFileName))
	if err := errors.Join(err, mirrorErr); err != nil {
		return nil, err
	}
	image, mirror, tail := ringImage{data, cursor.epoch}, ringImage{mirrorData, cursor.epoch}, &ringTail{state: state}
	for position := cursor.position; ; {
		header, payload, err := decodeMirroredRecord(image, mirror, position)
		if errors.Is(err, errDamagedRecord) {
			tail.lostSequence = header.sequence
			if header.position == 0 {
				tail.lostSequence = replica.UnknownSequence
			}
		}
		// The sequences differ if Pebble has lost a write that bypassed the ring. The marker shows that.
		if err != nil || header.previousSequence != tail.state.Sequence {
			break
		}
		stateEnd := 4 + binary.LittleEndian.Uint32(payload)
		tail.state, tail.batches = &schema.DiskState{}, append(tail.batches, payload[stateEnd:])
		if err := tail.state.UnmarshalVT(payload[4:stateEnd]); err != nil {
			return nil, classifyError(err)
		}
		position += header.countBlocks()
	}
	// A disk that has dropped both copies of a record leaves valid sectors, so only a later record shows it.
	if syncedSequence := max(image.findSyncedSequence(), mirror.findSyncedSequence()); syncedSequence > tail.state.Sequence {
		tail.lostSequence = syncedSequence
	}
	return tail, nil
}

func readRing(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, ignoreAbsence(err)
	}
	defer file.Close()
	data := make([]byte, ringSize)
	count, err := file.ReadAt(data, ringOffset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// getSyncedSequence combines the loss that the ring shows with markerSequence. t may be nil.
func (t *ringTail) getSyncedSequence(markerSequence uint64) uint64 {
	if t == nil || (t.lostSequence == replica.UnknownSequence && markerSequence > t.state.Sequence) {
		return markerSequence
	}
	return max(markerSequence, t.lostSequence)
}

// addTo adds t to batch, with a state that no longer refers to the ring. Applying that twice changes nothing.
func (t *ringTail) addTo(batch *pebble.Batch) error {
	for _, representation := range t.batches {
		var record pebble.Batch
		if err := record.SetRepr(representation); err != nil {
			return err
		}
		if err := batch.Apply(&record, nil); err != nil {
			return err
		}
	}
	return setState(batch, schema.MustMarshal(t.state), nil)
}

// overlayTail makes the reads of a read-only store include the ring's tail, and returns that. It returns nil if the ring was not in use.
func (s *Store) overlayTail(directory string) (*ringTail, error) {
	value, cursor, err := s.readValue(stateKey)
	if err != nil || cursor == nil {
		return nil, err
	}
	state := &schema.DiskState{}
	if err := state.UnmarshalVT(value); err != nil {
		return nil, classifyError(err)
	}
	tail, err := readRingTail(s.options.FileSystem, directory, state, *cursor)
	if err != nil {
		return nil, err
	}
	batch := s.db.NewIndexedBatch()
	s.reader = batch
	return tail, tail.addTo(batch)
}

// replayTail stores tail and closes the store, which Open has not returned. It returns the store opened again.
func (s *Store) replayTail(directory string, tail *ringTail, marker *syncMarker) (*Store, error) {
	batch := s.db.NewBatch()
	err := tail.addTo(batch)
	// The replay erases the ring's evidence of a loss, so the marker takes that over first.
	if err == nil && tail.lostSequence != 0 {
		err = marker.store(marker.sequence)
	}
	if err == nil {
		err = s.syncBatch(batch)
	}
	if err = errors.Join(err, s.Close()); err != nil {
		return nil, err
	}
	// This moves the replayed writes to a table, where damage cannot pass for a torn write once the ring is formatted.
	return openPebble(directory, s.options, false)
}
