package entry

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// The payload of a packed block is a sequence of runs. The entries of a run are
// of one kind and in ascending order of key, so most of their bits are equal:
//
//	count   one byte, from 1 to maxRunLength
//	keys    a varint of the first key minus the previous run's last, and a column of the gaps minus 1
//	values  a varint of the first value XOR the previous run's last, and a column of the others XOR the first
//
// OperationPackedDelete has no values. A column is a varint mask of the bits
// that any of its numbers has, and then, for each field of adjacent bits in the
// mask, that field of every number. The format depends on no kind's layout.
// journal/snapshots.md compares it with general compressors.
const (
	maxRunLength = 128
	// maxFieldWidth lets a field and the bits of an incomplete byte fit into 64 bits.
	maxFieldWidth = 56
)

// splitFields iterates over the offset and the width of each field of mask.
func splitFields(mask uint64) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for mask != 0 {
			offset := bits.TrailingZeros64(mask)
			width := min(bits.TrailingZeros64(^(mask >> offset)), maxFieldWidth)
			if !yield(offset, width) {
				return
			}
			mask &^= (1<<width - 1) << offset
		}
	}
}

func appendColumn(buffer []byte, column []uint64) []byte {
	var mask, pending uint64
	for _, number := range column {
		mask |= number
	}
	buffer = binary.AppendUvarint(buffer, mask)
	pendingCount := 0
	for offset, width := range splitFields(mask) {
		for _, number := range column {
			pending |= number >> offset & (1<<width - 1) << pendingCount
			pendingCount += width
			byteCount := pendingCount / 8
			buffer = binary.LittleEndian.AppendUint64(buffer, pending)[:len(buffer)+byteCount]
			pending, pendingCount = pending>>(8*byteCount), pendingCount%8
		}
	}
	if pendingCount > 0 {
		buffer = append(buffer, byte(pending))
	}
	return buffer
}

// appendRuns appends the packed payload of entries, whose keys must ascend strictly.
func appendRuns(buffer []byte, entries []Entry, hasValues bool) []byte {
	var previous Entry
	var column [maxRunLength]uint64
	for len(entries) > 0 {
		first, length := entries[0], 1
		for ; length < min(len(entries), maxRunLength) && entries[length].Kind() == first.Kind(); length++ {
			column[length] = entries[length].Key - entries[length-1].Key - 1
		}
		buffer = appendColumn(binary.AppendUvarint(append(buffer, byte(length)), first.Key-previous.Key), column[1:length])
		if hasValues {
			for index, current := range entries[:length] {
				column[index] = current.Value ^ first.Value
			}
			buffer = appendColumn(binary.AppendUvarint(buffer, first.Value^previous.Value), column[1:length])
		}
		previous, entries = entries[length-1], entries[length:]
	}
	return buffer
}

// runReader reads a packed payload. After the first error it is invalid and returns zeros.
type runReader struct {
	remaining []byte
	isInvalid bool
}

func (r *runReader) readBytes(size int) []byte {
	if r.isInvalid || size > len(r.remaining) {
		r.isInvalid = true
		return make([]byte, size)
	}
	bytes := r.remaining[:size]
	r.remaining = r.remaining[size:]
	return bytes
}

func (r *runReader) readVarint() uint64 {
	number, size := binary.Uvarint(r.remaining)
	r.isInvalid = r.isInvalid || size <= 0
	r.readBytes(max(size, 0))
	return number
}

func (r *runReader) readColumn(column []uint64) {
	clear(column)
	mask := r.readVarint()
	// The padding allows a 64-bit load at every bit position.
	var padded [(maxRunLength + 1) * 8]byte
	copy(padded[:], r.readBytes((bits.OnesCount64(mask)*len(column)+7)/8))
	position := 0
	for offset, width := range splitFields(mask) {
		for index := range column {
			column[index] |= binary.LittleEndian.Uint64(padded[position/8:]) >> (position % 8) & (1<<width - 1) << offset
			position += width
		}
	}
}

// appendUnpacked reads runs of count entries in all, and appends them as the payload of a plain block.
func (r *runReader) appendUnpacked(buffer []byte, count int, hasValues bool) []byte {
	var last Entry
	var gaps, values [maxRunLength]uint64
	buffer = slices.Grow(buffer, count*EncodedSize)
	for count > 0 {
		length := int(r.readBytes(1)[0])
		if length == 0 || length > min(count, maxRunLength) {
			r.isInvalid = true
			return buffer
		}
		gaps[0] = r.readVarint() - 1
		r.readColumn(gaps[1:length])
		firstValue := last.Value
		if hasValues {
			firstValue ^= r.readVarint()
			r.readColumn(values[1:length])
		}
		for index := range length {
			last = Entry{Key: last.Key + gaps[index] + 1, Value: firstValue ^ values[index]}
			buffer = binary.LittleEndian.AppendUint64(buffer, last.Key)
			if hasValues {
				buffer = binary.LittleEndian.AppendUint64(buffer, last.Value)
			}
		}
		count -= length
	}
	return buffer
}
