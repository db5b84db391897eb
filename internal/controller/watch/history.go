package watch

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// targetStoredBytes keeps the units of compaction and of export small. A transaction is never divided between them.
	targetStoredBytes = 64 << 10
	// maxCursors lets a few readers export distant parts of the history without repeating each other's replay.
	maxCursors = 4
)

// storedSegment holds consecutive transactions in the intent's stored form, which needs no names
// and is several times cheaper to produce than the API's. It is exported when it is first read.
type storedSegment struct {
	lastVersion uint64
	// data is nil once exported is set. It has the version, the number of changes and the changes of each transaction.
	data     []byte
	exported *segment
	// nameChanges has, in the layout of data, the part of each transaction that intent.Names must follow, if there is one.
	// Decoded, those of an import would be half of the objects that a garbage collection marks.
	nameChanges []byte
	// byteCount is at least the estimated size of exported, so that a reader rarely causes a compaction.
	byteCount int
}

func (s *storedSegment) addTransaction(entry queuedEntry) {
	start, nameStart, visibleCount, nameCount := len(s.data), len(s.nameChanges), uint32(0), uint32(0)
	s.data = appendTransactionHeader(s.data, entry.version)
	for _, change := range entry.changes {
		if !change.IsVisible() {
			continue
		}
		changeStart := len(s.data)
		s.data, visibleCount = change.AppendStored(s.data), visibleCount+1
		const recordBytes, expansionFactor = 160, 2
		s.byteCount += recordBytes + expansionFactor*(len(s.data)-changeStart)
		if change.AffectsNames() {
			if nameCount++; nameCount == 1 {
				s.nameChanges = appendTransactionHeader(s.nameChanges, entry.version)
			}
			s.nameChanges = change.AppendNameChange(s.nameChanges)
			binary.BigEndian.PutUint32(s.nameChanges[nameStart+8:], nameCount)
		}
	}
	if visibleCount == 0 {
		s.data = s.data[:start]
		return
	}
	binary.BigEndian.PutUint32(s.data[start+8:], visibleCount)
	s.lastVersion = entry.version
}

// appendTransactionHeader leaves the number of changes at 0.
func appendTransactionHeader(buffer []byte, version uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, version), 0)
}

// readTransaction decodes the changes at the start of data with readChange, into the memory of buffer.
func readTransaction(data []byte, buffer []intent.Change, readChange func([]byte) (intent.Change, []byte)) (changes []intent.Change, rest []byte) {
	count := int(binary.BigEndian.Uint32(data[8:]))
	changes, rest = slices.Grow(buffer[:0], count)[:count], data[12:]
	for index := range changes {
		changes[index], rest = readChange(rest)
	}
	return changes, rest
}

func (s *storedSegment) advanceNames(names *intent.Names) {
	var changes []intent.Change
	for data := s.nameChanges; len(data) > 0; {
		changes, data = readTransaction(data, changes, intent.ReadNameChange)
		names.Advance(changes)
	}
}

// export advances names, which are those before s.
func (s *storedSegment) export(names *intent.Names) {
	var builder segmentBuilder
	var changes, nameChanges []intent.Change
	for data, nameData := s.data, s.nameChanges; len(data) > 0; {
		version := binary.BigEndian.Uint64(data)
		changes, data = readTransaction(data, changes, intent.ReadStoredChange)
		nameChanges = nameChanges[:0]
		if len(nameData) > 0 && binary.BigEndian.Uint64(nameData) == version {
			nameChanges, nameData = readTransaction(nameData, nameChanges, intent.ReadNameChange)
		}
		builder.addTransaction(version, changes, names, nameChanges)
	}
	s.data, s.exported = nil, builder.takeSegment()
}

// history is the retained changes: all that lie after oldestVersion. It is not safe for concurrent use.
type history struct {
	oldestVersion uint64
	segments      []*storedSegment
	byteCount     int
	// oldestNames are those at oldestVersion.
	oldestNames *intent.Names
	// cursors were left by earlier exports, the latest one last.
	cursors []cursor
}

// cursor has the names after the segment that ends at version.
type cursor struct {
	version uint64
	names   *intent.Names
}

// findSegment returns the index of the first segment that has a transaction after version.
func (h *history) findSegment(version uint64) int {
	return sort.Search(len(h.segments), func(index int) bool { return h.segments[index].lastVersion > version })
}

func (h *history) addSegment(added *storedSegment) {
	h.segments, h.byteCount = append(h.segments, added), h.byteCount+added.byteCount
}

func (h *history) compact(maxBytes int) {
	for h.byteCount > maxBytes && len(h.segments) > 1 {
		oldest := h.segments[0]
		oldest.advanceNames(h.oldestNames)
		h.oldestVersion, h.byteCount, h.segments[0], h.segments = oldest.lastVersion, h.byteCount-oldest.byteCount, nil, h.segments[1:]
	}
	h.cursors = slices.DeleteFunc(h.cursors, func(c cursor) bool { return c.version < h.oldestVersion })
}

// exportSegment takes the nearest earlier cursor, or else replays the changes of names since oldestVersion.
func (h *history) exportSegment(index int) {
	target, nearestIndex := h.segments[index], -1
	for candidateIndex, candidate := range h.cursors {
		if candidate.version < target.lastVersion && (nearestIndex < 0 || candidate.version > h.cursors[nearestIndex].version) {
			nearestIndex = candidateIndex
		}
	}
	var start cursor
	if nearestIndex < 0 {
		start, h.cursors = cursor{h.oldestVersion, h.oldestNames.Clone()}, slices.Delete(h.cursors, 0, max(0, len(h.cursors)+1-maxCursors))
	} else {
		start = h.cursors[nearestIndex]
		h.cursors = slices.Delete(h.cursors, nearestIndex, nearestIndex+1)
	}
	for _, skipped := range h.segments[h.findSegment(start.version):index] {
		skipped.advanceNames(start.names)
	}
	target.export(start.names)
	growth := max(0, target.exported.countBytes()-target.byteCount)
	target.byteCount, h.byteCount, h.cursors = target.byteCount+growth, h.byteCount+growth, append(h.cursors, cursor{target.lastVersion, start.names})
}
