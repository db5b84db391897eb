// Package logstore keeps a replica's log and state in Pebble, its latest writes in a ring, and its runtime record in a file.
package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	formatVersion = 1
	// A state in ringFormatVersion starts with a ringCursor. Earlier releases refuse it, because they do not read the ring.
	ringFormatVersion = 2
	ringCursorSize    = 2 * 8
	entryPrefix       = 'e'
	// An entry's value is its term, its type and its data.
	entryValueHeaderSize = 9
	// loadBytes bounds one read of a pass over the whole log.
	loadBytes = 4 << 20
)

// These keys sort after all entries, so a flushed table overlaps only the one before it.
var (
	membershipKey = []byte("membership")
	stateKey      = []byte("state")
)

// Store is an open log. ReadEntries may run concurrently with Write.
type Store struct {
	db *pebble.DB
	// reader is db, or during an inspection a batch that adds the ring's tail to it.
	reader  pebble.Reader
	options Options
	// failure is the first error of Pebble or of the Writer.
	failure               *atomic.Pointer[error]
	failures, fatalErrors chan error
	applyMutex            *sync.Mutex
	// marker is nil unless Open has returned the store.
	marker *syncMarker
	// The stored entries are those in (compactedIndex, lastIndex].
	compactedIndex, lastIndex uint64
	// membership is the value of membershipKey, or nil.
	membership []byte
	// cursor is nil unless the ring is in use. state is the last one that was written.
	cursor    *ringCursor
	state     *schema.DiskState
	ringFiles []vfs.File
}

// entryReader is ReadEntries or readEntriesByKey.
type entryReader func(low, high, maxBytes uint64) ([]*raftpb.Entry, error)

func (s *Store) load(readEntries entryReader) (replica.Disk, error) {
	disk := replica.NewEmptyDisk()
	state, _, err := s.readValue(stateKey)
	if err != nil || state == nil {
		return disk, err
	}
	if err := disk.State.UnmarshalVT(state); err != nil {
		return disk, classifyError(err)
	}
	membership, _, err := s.readValue(membershipKey)
	if err != nil {
		return disk, err
	}
	if membership != nil {
		disk.Membership, err = schema.DecodeMembership(membership)
		if err != nil {
			return disk, classifyError(err)
		}
	}
	disk.Log = replica.NewLog(disk.State)
	for index := disk.State.CompactedIndex + 1; index <= disk.State.LastIndex; {
		entries, err := readEntries(index, disk.State.LastIndex+1, loadBytes)
		if err != nil {
			return disk, classifyError(err)
		}
		for _, entry := range entries {
			// The entry has passed Pebble's checksum, so it is as it was written.
			decoded, err := schema.DecodeEntry(entry)
			if err != nil {
				return disk, fmt.Errorf("log entry %d may be of a later release: %w", entry.GetIndex(), err)
			}
			if decoded.UnixNano != 0 {
				disk.LastCommandAt = time.Unix(0, decoded.UnixNano)
			}
			disk.Log.Append(entry)
		}
		index += uint64(len(entries))
	}
	return disk, nil
}

// readValue returns the value of key without its version and cursor, or nil if there is none.
func (s *Store) readValue(key []byte) ([]byte, *ringCursor, error) {
	value, closer, err := s.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, classifyError(err)
	}
	defer closer.Close()
	switch {
	case len(value) > 0 && value[0] == formatVersion:
		return append([]byte{}, value[1:]...), nil, nil
	case len(value) > ringCursorSize && value[0] == ringFormatVersion:
		cursor := &ringCursor{epoch: binary.LittleEndian.Uint64(value[1:]), position: binary.LittleEndian.Uint64(value[9:])}
		return append([]byte{}, value[1+ringCursorSize:]...), cursor, nil
	default:
		return nil, nil, fmt.Errorf("log store key %q is not in format version %d or %d", key, formatVersion, ringFormatVersion)
	}
}

// setState adds the encoded state to batch. cursor may be nil.
func setState(batch *pebble.Batch, state []byte, cursor *ringCursor) error {
	value := append(make([]byte, 0, 1+ringCursorSize+len(state)), formatVersion)
	if cursor != nil {
		value[0] = ringFormatVersion
		value = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(value, cursor.epoch), cursor.position)
	}
	return batch.Set(stateKey, append(value, state...), nil)
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), entryPrefix), index)
}

// ReadEntries returns the entries in [low, high): at least one, and otherwise at most maxBytes.
func (s *Store) ReadEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	iterator, err := s.reader.NewIter(&pebble.IterOptions{LowerBound: encodeEntryKey(low), UpperBound: encodeEntryKey(high)})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	var entries []*raftpb.Entry
	size := uint64(0)
	iterator.First()
	for index := low; index < high; index++ {
		if !iterator.Valid() || string(iterator.Key()) != string(encodeEntryKey(index)) {
			return nil, errors.Join(fmt.Errorf("log entry %d is missing", index), iterator.Error())
		}
		value, err := iterator.ValueAndErr()
		if err != nil || len(value) < entryValueHeaderSize {
			return nil, errors.Join(fmt.Errorf("log entry %d is unreadable", index), err)
		}
		size += uint64(len(value))
		if size > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, decodeEntryValue(index, value))
		iterator.Next()
	}
	return entries, nil
}

// readEntriesByKey returns the entries from low up to the one that reaches maxBytes, or up to high. It is slower than ReadEntries,
// but reads no table that is older than an entry. An iterator seeks in all of those, and so reads their last entries, deleted or not.
func (s *Store) readEntriesByKey(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	for index, size := low, uint64(0); index < high && size < maxBytes; index++ {
		value, closer, err := s.reader.Get(encodeEntryKey(index))
		if err != nil {
			return nil, fmt.Errorf("log entry %d is unreadable: %w", index, err)
		}
		if len(value) < entryValueHeaderSize {
			return nil, errors.Join(fmt.Errorf("log entry %d has only %d bytes", index, len(value)), closer.Close())
		}
		entries, size = append(entries, decodeEntryValue(index, value)), size+uint64(len(value))
		if err := closer.Close(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func decodeEntryValue(index uint64, value []byte) *raftpb.Entry {
	return &raftpb.Entry{
		Index: new(index),
		Term:  new(binary.LittleEndian.Uint64(value)),
		Type:  raftpb.EntryType(value[8]).Enum(),
		Data:  append([]byte(nil), value[entryValueHeaderSize:]...),
	}
}

// setMembership accepts nil, and then keeps the former value.
func (s *Store) setMembership(membership *schema.Membership) {
	if membership != nil {
		s.membership = append([]byte{formatVersion}, schema.MustMarshal(membership)...)
	}
}

// Write stores writes atomically, with one sync of the log and one of the marker. After an error the store can only be closed.
// If a rotation of the WAL fails, Write does not return, and only Options.OnFailure receives the error.
func (s *Store) Write(writes ...*replica.Write) error {
	batch, err := s.buildBatch(writes)
	if err != nil {
		return err
	}
	return s.commitBatch(batch, writes[len(writes)-1].State)
}

// buildBatch returns everything in writes except their state.
func (s *Store) buildBatch(writes []*replica.Write) (*pebble.Batch, error) {
	batch := s.db.NewBatch()
	for _, write := range writes {
		if err := s.addWrite(batch, write); err != nil {
			return nil, err
		}
	}
	return batch, nil
}

// commitBatch syncs batch together with state, and then the marker.
func (s *Store) commitBatch(batch *pebble.Batch, state *schema.DiskState) error {
	s.state = state
	if err := setState(batch, schema.MustMarshal(state), s.cursor); err != nil {
		return err
	}
	if s.marker == nil {
		return s.syncBatch(batch)
	}
	if err := setMarkerRequirement(batch); err != nil {
		return err
	}
	if err := s.syncBatch(batch); err != nil {
		return err
	}
	return s.marker.update(state)
}

// syncBatch applies, syncs and closes batch.
func (s *Store) syncBatch(batch *pebble.Batch) error {
	apply := s.applyBatch
	if s.marker == nil {
		apply = s.applyBatchDuringOpen
	}
	// Unlike Commit, these two calls return a failed sync instead of ending the process.
	if err := apply(batch, pebble.Sync); err != nil {
		return err
	}
	if err := batch.SyncWait(); err != nil {
		return err
	}
	return batch.Close()
}

func (s *Store) applyBatchDuringOpen(batch *pebble.Batch, options *pebble.WriteOptions) error {
	return s.runDuringOpen(func() error { return s.applyBatch(batch, options) })
}

// runDuringOpen calls operation, but returns at the first failure. A failed rotation of the WAL blocks forever, and no timeout covers Open.
func (s *Store) runDuringOpen(operation func() error) error {
	applied := make(chan error, 1)
	go func() { applied <- operation() }()
	select {
	case err := <-applied:
		return err
	case err := <-s.failures:
		offerError(s.fatalErrors, err)
		return err
	}
}

// applyBatch does not wait for a sync.
func (s *Store) applyBatch(batch *pebble.Batch, options *pebble.WriteOptions) error {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	// After an error of the WAL, Pebble would panic with its commit lock held.
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	if options.Sync {
		return s.db.ApplyNoSyncWait(batch, options)
	}
	return s.db.Apply(batch, options)
}

func (s *Store) addWrite(batch *pebble.Batch, write *replica.Write) error {
	var err error
	deletesEntries := write.State.CompactedIndex > s.compactedIndex || write.State.LastIndex < s.lastIndex
	if compactedIndex := write.State.CompactedIndex; compactedIndex > s.compactedIndex {
		err = batch.DeleteRange(encodeEntryKey(s.compactedIndex+1), encodeEntryKey(compactedIndex+1), nil)
	}
	if lastIndex := write.State.LastIndex; lastIndex < s.lastIndex {
		err = errors.Join(err, batch.DeleteRange(encodeEntryKey(lastIndex+1), encodeEntryKey(s.lastIndex+1), nil))
	}
	s.compactedIndex, s.lastIndex = write.State.CompactedIndex, write.State.LastIndex
	for _, entry := range write.Entries {
		operation := batch.SetDeferred(9, entryValueHeaderSize+len(entry.Data))
		copy(operation.Key, encodeEntryKey(entry.GetIndex()))
		binary.LittleEndian.PutUint64(operation.Value, entry.GetTerm())
		operation.Value[8] = byte(entry.GetType())
		copy(operation.Value[entryValueHeaderSize:], entry.Data)
		err = errors.Join(err, operation.Finish())
	}
	s.setMembership(write.Membership)
	// A deletion repeats the membership, so that no read of it depends on a block of the deleted entries.
	if write.Membership != nil || (deletesEntries && s.membership != nil) {
		err = errors.Join(err, batch.Set(membershipKey, s.membership, nil))
	}
	return err
}

// Close closes the store, after which Pebble alone holds all writes. It does not wait for Pebble after a fatal error, which leaves a lock held.
func (s *Store) Close() error {
	closed := make(chan error, 1)
	go func() {
		// Pebble panics on some failures of the last WAL write.
		defer func() {
			if value := recover(); value != nil {
				closed <- fmt.Errorf("close the log store: %v", value)
			}
		}()
		var err error
		if s.marker != nil {
			if s.cursor != nil && s.failure.Load() == nil {
				s.cursor = nil
				err = s.commitBatch(s.db.NewBatch(), s.state)
			}
			for _, file := range append(s.ringFiles, s.marker.file) {
				err = errors.Join(err, file.Close())
			}
		}
		// Pebble panics if it is closed before a batch that runDuringOpen has abandoned reaches it.
		s.applyMutex.Lock()
		s.applyMutex.Unlock() //nolint:staticcheck // It only waits for that batch.
		closed <- errors.Join(s.db.Close(), err)
	}()
	select {
	case err := <-closed:
		return err
	case err := <-s.fatalErrors:
		return err
	}
}
