// Package logstore keeps a replica's log and state in Pebble, and its runtime record in a file.
package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	formatVersion = 1
	entryPrefix   = 'e'
	// An entry's value is its term, its type and its data.
	entryValueHeaderSize = 9
)

// These keys sort after all entries, so a flushed table overlaps only the one before it.
var (
	membershipKey = []byte("membership")
	stateKey      = []byte("state")
)

// Store is an open log. ReadEntries may run concurrently with Write.
type Store struct {
	db *pebble.DB
	// The stored entries are those in (compactedIndex, lastIndex].
	compactedIndex, lastIndex uint64
}

// Options configures a Store.
type Options struct {
	FileSystem vfs.FS
	Logger     *slog.Logger
	// OnFailure receives an unrecoverable error from a background goroutine.
	OnFailure func(error)
}

// Open opens or creates the store in directory, and reads and checks all of it.
// Damage is reported as schema.ErrCorrupt.
func Open(directory string, options Options) (*Store, replica.Disk, error) {
	store, disk, err := openOnce(directory, options)
	if err != nil || disk.State.Sequence > 0 {
		return store, disk, err
	}
	// Pebble creates a new store's first WAL before it raises the format version,
	// so that WAL lacks the sync offsets that expose damage. Reopening replaces it.
	if err := store.Close(); err != nil {
		return nil, disk, err
	}
	return openOnce(directory, options)
}

func openOnce(directory string, options Options) (*Store, replica.Disk, error) {
	pebbleOptions := &pebble.Options{
		FS: options.FileSystem,
		// Earlier formats take damage in the middle of the WAL for its end, and drop what follows.
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       1000,
		Logger:                      pebbleLogger{options},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { options.OnFailure(fmt.Errorf("log store: %w", err)) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				options.Logger.Error("log store is corrupt", "path", info.Path)
			},
		},
	}
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(directory, pebbleOptions)
	if err != nil {
		return nil, replica.Disk{}, classifyError(err)
	}
	store := &Store{db: db}
	disk, err := store.load()
	if err != nil {
		return nil, replica.Disk{}, errors.Join(err, db.Close())
	}
	store.compactedIndex, store.lastIndex = disk.State.CompactedIndex, disk.State.LastIndex
	return store, disk, nil
}

// classifyError takes every failure for corruption, except a system error other than a missing file.
func classifyError(err error) error {
	var errno syscall.Errno
	if errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
}

func (s *Store) load() (replica.Disk, error) {
	disk := replica.NewEmptyDisk()
	state, err := s.readValue(stateKey)
	if err != nil || state == nil {
		return disk, err
	}
	if err := disk.State.UnmarshalVT(state); err != nil {
		return disk, classifyError(err)
	}
	membership, err := s.readValue(membershipKey)
	if err != nil {
		return disk, err
	}
	if membership != nil {
		if disk.Membership, err = schema.DecodeMembership(membership); err != nil {
			return disk, classifyError(err)
		}
	}
	disk.Log = replica.NewLog(disk.State.CompactedIndex, disk.State.CompactedTerm)
	for index := disk.State.CompactedIndex + 1; index <= disk.State.LastIndex; {
		entries, err := s.ReadEntries(index, disk.State.LastIndex+1, 4<<20)
		if err != nil {
			return disk, classifyError(err)
		}
		for _, entry := range entries {
			if _, err := schema.DecodeEntry(entry); err != nil {
				return disk, classifyError(err)
			}
			disk.Log.Append(entry)
		}
		index += uint64(len(entries))
	}
	return disk, nil
}

// readValue returns the value of key without its version, or nil if there is none.
func (s *Store) readValue(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	defer closer.Close()
	if len(value) == 0 || value[0] != formatVersion {
		return nil, fmt.Errorf("log store key %q is not in format version %d", key, formatVersion)
	}
	return append([]byte{}, value[1:]...), nil
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), entryPrefix), index)
}

// ReadEntries returns the entries in [low, high): at least one, and otherwise at most maxBytes.
func (s *Store) ReadEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: encodeEntryKey(low), UpperBound: encodeEntryKey(high)})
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
		if size += uint64(len(value)); size > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, &raftpb.Entry{
			Index: new(index),
			Term:  new(binary.LittleEndian.Uint64(value)),
			Type:  raftpb.EntryType(value[8]).Enum(),
			Data:  append([]byte(nil), value[entryValueHeaderSize:]...),
		})
		iterator.Next()
	}
	return entries, nil
}

// Write stores writes atomically, with one sync. After an error the store can only be closed.
func (s *Store) Write(writes ...*replica.Write) error {
	batch := s.db.NewBatch()
	for _, write := range writes {
		if err := s.addWrite(batch, write); err != nil {
			return err
		}
	}
	state := append([]byte{formatVersion}, schema.MustMarshal(writes[len(writes)-1].State)...)
	if err := batch.Set(stateKey, state, nil); err != nil {
		return err
	}
	// Unlike Commit, these two calls return a failed sync instead of ending the process.
	if err := s.db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	if err := batch.SyncWait(); err != nil {
		return err
	}
	return batch.Close()
}

func (s *Store) addWrite(batch *pebble.Batch, write *replica.Write) error {
	var err error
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
	if write.Membership != nil {
		err = errors.Join(err, batch.Set(membershipKey, append([]byte{formatVersion}, schema.MustMarshal(write.Membership)...), nil))
	}
	return err
}

// Close closes the store.
func (s *Store) Close() error { return s.db.Close() }

type pebbleLogger struct{ Options }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.Logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the operation had succeeded.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.OnFailure(errors.New("log store: " + fmt.Sprintf(format, arguments...)))
	select {}
}
