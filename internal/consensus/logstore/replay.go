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
	data, err := readRing(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	image, tail := ringImage{data, cursor.epoch}, &ringTail{state: state}
	for position := cursor.position; ; {
		header, payload, err := image.decodeRecord(position)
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
	// A disk that has dropped a synced write leaves valid sectors, so only a later record shows it.
	if syncedSequence := image.findSyncedSequence(); syncedSequence > tail.state.Sequence {
		tail.lostSequence = syncedSequence
	}
	return tail, nil
}

func readRing(fileSystem vfs.FS, directory string) ([]byte, error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, MarkerFileName))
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

// replayTail stores tail in Pebble, with a state that no longer refers to the ring. Repeating it changes nothing.
func (s *Store) replayTail(tail *ringTail) error {
	batch := s.db.NewBatch()
	for _, representation := range tail.batches {
		var record pebble.Batch
		if err := record.SetRepr(representation); err != nil {
			return err
		}
		if err := batch.Apply(&record, nil); err != nil {
			return err
		}
	}
	if err := setState(batch, schema.MustMarshal(tail.state), nil); err != nil {
		return err
	}
	return s.syncBatch(batch)
}

// recoverTail replays tail and closes the store, which Open has not returned. It returns the store opened again, and its new content.
func (s *Store) recoverTail(directory string, tail *ringTail, marker *syncMarker) (_ *Store, disk replica.Disk, err error) {
	// The replay erases the ring's evidence of a loss, so the marker takes that over first.
	if tail.lostSequence != 0 {
		err = marker.store(marker.sequence)
	}
	if err == nil {
		err = s.replayTail(tail)
	}
	if err = errors.Join(err, s.Close()); err != nil {
		return nil, disk, err
	}
	// The pass over the whole log has a cache of its own, as in inspect.
	readOnly, err := openPebble(directory, s.options, true)
	if err != nil {
		return nil, disk, err
	}
	disk, err = readOnly.load(readOnly.ReadEntries)
	if err = errors.Join(err, readOnly.Close()); err != nil {
		return nil, disk, err
	}
	// This moves the replayed writes to a table, where damage cannot pass for a torn write once the ring is formatted.
	reopened, err := openPebble(directory, s.options, false)
	return reopened, disk, err
}
