// Package loghistory names the content of the replicated log.
//
// A version is only a log index. If old disks come back and elect a leader, the
// log forks, and the fork reuses the indexes and the terms of entries that it
// lacks. A history ID tells the two apart: two logs that have the same ID at a
// version have the same commands up to it. See journal/named-history.md.
package loghistory

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
)

// ID names a log up to some version. 0 means that the log had no name there.
type ID uint64

// Entry is what the table needs to know of a log entry.
type Entry struct {
	Index, Term uint64
	// Stamp is unique to one command in one log, and no agent can guess it. It is
	// zero for an entry without a command.
	Stamp [3]uint64
}

// segment is a run of entries of one term that have the same ID.
type segment struct {
	firstIndex uint64
	id         ID
}

// Table maps versions to IDs. It is immutable, and nil is the table of a log without a name.
//
// A term begins with an empty entry, which is the same in every fork. That entry
// starts a segment whose ID covers the length of the previous one. The term's first
// command starts another, whose ID covers its stamp. Only one leader ever appends
// after that command, and a restored disk must be elected again before it appends.
//
// No segment is dropped, because a switch may have any earlier version. A leadership adds 32 bytes.
type Table struct {
	segments []segment
	lastTerm uint64
	// hasCommand says that lastTerm has had a command.
	hasCommand bool
	// receiptKey is zero until the first command.
	receiptKey [sha256.Size]byte
}

// Advance returns the table after entry, which is t itself for all but two entries of a term.
func (t *Table) Advance(entry Entry) *Table {
	isCommand := entry.Stamp != [3]uint64{}
	if t != nil && t.lastTerm == entry.Term && (t.hasCommand || !isCommand) {
		return t
	}
	next := &Table{}
	if t != nil {
		*next = *t
	}
	next.lastTerm, next.hasCommand = entry.Term, isCommand
	digest := hashEntry("history", next.GetID(entry.Index), entry)
	added := segment{entry.Index, ID(binary.BigEndian.Uint64(digest[:]) | 1)}
	next.segments = slices.Concat(next.segments, []segment{added})
	if isCommand && !next.hasReceiptKey() {
		next.receiptKey = hashEntry("receipt key", 0, entry)
	}
	return next
}

func hashEntry(purpose string, previous ID, entry Entry) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s %d %d %d", purpose, previous, entry.Index, entry.Stamp))
}

// GetID returns the ID of the log up to version. A version that has not been
// applied yet has the latest ID, and one before the oldest segment has 0.
func (t *Table) GetID(version uint64) ID {
	if t == nil || len(t.segments) == 0 {
		return 0
	}
	if last := t.segments[len(t.segments)-1]; version >= last.firstIndex {
		return last.id
	}
	index, found := slices.BinarySearchFunc(t.segments, version, func(s segment, version uint64) int {
		return cmp.Compare(s.firstIndex, version)
	})
	if found {
		return t.segments[index].id
	}
	if index == 0 {
		return 0
	}
	return t.segments[index-1].id
}

// ScanEnds yields the last version and the ID of each run of equal IDs that ends in [firstVersion, endVersion).
func (t *Table) ScanEnds(firstVersion, endVersion uint64) iter.Seq2[uint64, ID] {
	return func(yield func(uint64, ID) bool) {
		if t == nil {
			return
		}
		index := sort.Search(len(t.segments), func(index int) bool { return t.segments[index].firstIndex > firstVersion })
		for _, next := range t.segments[index:] {
			if next.firstIndex > endVersion || !yield(next.firstIndex-1, t.GetID(next.firstIndex-1)) {
				return
			}
		}
	}
}

// An encoded table is lastTerm, hasCommand and receiptKey, and then each segment's firstIndex and id.
const (
	headerSize  = 8 + 1 + sha256.Size
	segmentSize = 16
)

// Encode returns the stored form of t, which is empty for nil.
func (t *Table) Encode() []byte {
	if t == nil {
		return nil
	}
	data, _ := binary.Append(binary.BigEndian.AppendUint64(nil, t.lastTerm), binary.BigEndian, t.hasCommand) // A bool always encodes.
	data = append(data, t.receiptKey[:]...)
	for _, s := range t.segments {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, s.firstIndex), uint64(s.id))
	}
	return data
}

// Decode is the inverse of Encode.
func Decode(data []byte) (*Table, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if len(data) <= headerSize || (len(data)-headerSize)%segmentSize != 0 || data[8] > 1 {
		return nil, fmt.Errorf("a history table of %d bytes is malformed", len(data))
	}
	t := &Table{lastTerm: binary.BigEndian.Uint64(data), hasCommand: data[8] == 1, receiptKey: [sha256.Size]byte(data[9:])}
	for encoded := range slices.Chunk(data[headerSize:], segmentSize) {
		decoded := segment{binary.BigEndian.Uint64(encoded), ID(binary.BigEndian.Uint64(encoded[8:]))}
		if len(t.segments) > 0 && decoded.firstIndex <= t.segments[len(t.segments)-1].firstIndex {
			return nil, errors.New("the segments of a history table are out of order")
		}
		t.segments = append(t.segments, decoded)
	}
	return t, nil
}
