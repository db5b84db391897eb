package pagetree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// maxJournalBytes bounds the writes that a tree keeps for TakeWrites.
const maxJournalBytes = 128 << 20

// journal has the writes of one tree. Each is the length of the key, 0 for a
// deletion or else 1 plus the length of the value, the key and the value.
type journal struct {
	// tree tells the original from its copies, which have the same pointer and record nothing.
	tree *Tree
	// writeCount equals that of tree while data has all of its writes.
	writeCount uint64
	data       []byte
}

func (t *Tree) recordWrite(key, value []byte, valueField int) {
	t.writeCount++
	if j := t.journal; j != nil && j.tree == t && len(j.data) < maxJournalBytes {
		j.writeCount++
		j.data = append(append(binary.AppendUvarint(binary.AppendUvarint(j.data, uint64(len(key))), uint64(valueField)), key...), value...)
	}
}

// TakeWrites returns the encoded writes of t since the last call, and records the next ones. They are
// incomplete at the first call, if t has been moved or assigned to since, and above maxJournalBytes.
func (t *Tree) TakeWrites() (encoded []byte, isComplete bool) {
	if j := t.journal; j != nil && j.tree == t {
		encoded, isComplete = j.data, j.writeCount == t.writeCount
	}
	// A buffer that grows by appends allocates five times its size, and the executing goroutine would copy all of that.
	const maxReservedBytes = 4 << 20
	t.journal = &journal{tree: t, writeCount: t.writeCount, data: make([]byte, 0, min(len(encoded)+len(encoded)/8, maxReservedBytes))}
	return encoded, isComplete
}

// keyWrite is the last Put or Delete of one key.
type keyWrite struct {
	// The first 16 bytes of the key decide most comparisons without a cache miss.
	prefixHigh, prefixLow uint64
	// position is the number of the part of Writes.parts, above the offset of the write in it.
	position uint64
}

// Writes is the net effect of consecutive results of TakeWrites.
type Writes struct {
	parts [][]byte
	// sorted has one element per key, in ascending order.
	sorted []keyWrite
}

// decodeWrite returns a size of 0 if data is malformed.
func decodeWrite(data []byte) (key, value []byte, isDeletion bool, size int) {
	keyLength, keyLengthSize := binary.Uvarint(data)
	valueField, valueFieldSize := binary.Uvarint(data[max(keyLengthSize, 0):])
	start, valueLength := keyLengthSize+valueFieldSize, max(valueField, 1)-1
	if keyLengthSize <= 0 || valueFieldSize <= 0 || keyLength > MaxKeyLength || valueLength > uint64(len(data)) || start+int(keyLength+valueLength) > len(data) {
		return nil, nil, false, 0
	}
	return data[start:][:keyLength], data[start+int(keyLength):][:valueLength], valueField == 0, start + int(keyLength+valueLength)
}

// SortWrites takes results of TakeWrites, oldest first, and refers to their memory. It returns false if one is malformed.
func SortWrites(parts [][]byte) (writes Writes, isValid bool) {
	writes.parts = parts
	for number, part := range parts {
		for offset := 0; offset < len(part); {
			key, _, _, size := decodeWrite(part[offset:])
			if size == 0 {
				return writes, false
			}
			var prefix [16]byte
			copy(prefix[:], key)
			if len(writes.sorted) == cap(writes.sorted) {
				writes.sorted = slices.Grow(writes.sorted, len(writes.sorted)) // append would copy it five times.
			}
			writes.sorted = append(writes.sorted, keyWrite{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), uint64(number)<<32 | uint64(offset)})
			offset += size
		}
	}
	// The last write of a key comes first, and is the one that CompactFunc keeps.
	slices.SortFunc(writes.sorted, func(a, b keyWrite) int {
		if order := writes.compareKeys(a, b); order != 0 {
			return order
		}
		return cmp.Compare(b.position, a.position)
	})
	writes.sorted = slices.CompactFunc(writes.sorted, func(a, b keyWrite) bool { return writes.compareKeys(a, b) == 0 })
	return writes, true
}

func (w *Writes) compareKeys(a, b keyWrite) int {
	switch {
	case a.prefixHigh != b.prefixHigh:
		return cmp.Compare(a.prefixHigh, b.prefixHigh)
	case a.prefixLow != b.prefixLow:
		return cmp.Compare(a.prefixLow, b.prefixLow)
	}
	return bytes.Compare(w.getKey(a), w.getKey(b))
}

func (w *Writes) decode(write keyWrite) (key, value []byte, isDeletion bool) {
	key, value, isDeletion, _ = decodeWrite(w.parts[write.position>>32][uint32(write.position):])
	return key, value, isDeletion
}

func (w *Writes) getKey(write keyWrite) []byte {
	key, _, _ := w.decode(write)
	return key
}

// Search returns the index in sorted of the first write whose key is at least key.
func (w *Writes) Search(key []byte) int {
	index, _ := slices.BinarySearchFunc(w.sorted, key, func(write keyWrite, key []byte) int { return bytes.Compare(w.getKey(write), key) })
	return index
}

// AppendRange appends to run the puts among sorted[start:end].
func (w *Writes) AppendRange(run *Run, start, end int) {
	for _, write := range w.sorted[start:end] {
		if key, value, isDeletion := w.decode(write); !isDeletion {
			run.Append(key, value)
		}
	}
}

// Merger appends ascending items to a Run, together with the writes between them.
type Merger struct {
	writes *Writes
	// Next is the index in the sorted writes of the first write that has not been merged.
	Next int
	// nextKey is that of Next, or nil at the end.
	nextKey []byte
}

// NewMerger returns a merger that starts at sorted[start].
func (w *Writes) NewMerger(start int) Merger {
	m := Merger{writes: w, Next: start - 1}
	m.advance()
	return m
}

func (m *Merger) advance() {
	if m.Next, m.nextKey = m.Next+1, nil; m.Next < len(m.writes.sorted) {
		m.nextKey = m.writes.getKey(m.writes.sorted[m.Next])
	}
}

// Append appends the writes up to key to run, and then the item unless a write has replaced or deleted it.
func (m *Merger) Append(run *Run, key, value []byte) {
	for m.nextKey != nil {
		order := bytes.Compare(m.nextKey, key)
		if order > 0 {
			break
		}
		m.writes.AppendRange(run, m.Next, m.Next+1)
		m.advance()
		if order == 0 {
			return
		}
	}
	run.Append(key, value)
}

// Len returns the number of written keys.
func (w *Writes) Len() int { return len(w.sorted) }
