package datagram

import (
	"bytes"
	"cmp"
	"slices"
)

// maxFragmentCount bounds the memory of the datagrams that wait behind a gap. One that is dropped is a gap later.
const maxFragmentCount = 128

// reassembly orders the bytes of a stream that arrive in any order and any number of times.
type reassembly struct {
	// ready holds the unread bytes that end at offset.
	ready  bytes.Buffer
	offset uint64
	// fragments start above offset, and are sorted.
	fragments []fragment
}

type fragment struct {
	offset uint64
	data   []byte
}

// insertBytes copies what is new of data, which starts at offset.
func (r *reassembly) insertBytes(offset uint64, data []byte) {
	if offset > r.offset {
		if len(data) > 0 && len(r.fragments) < maxFragmentCount {
			index, _ := slices.BinarySearchFunc(r.fragments, offset, func(f fragment, offset uint64) int { return cmp.Compare(f.offset, offset) })
			r.fragments = slices.Insert(r.fragments, index, fragment{offset, slices.Clone(data)})
		}
		return
	}
	r.appendBytes(offset, data)
	count := 0
	for ; count < len(r.fragments) && r.fragments[count].offset <= r.offset; count++ {
		r.appendBytes(r.fragments[count].offset, r.fragments[count].data)
	}
	r.fragments = slices.Delete(r.fragments, 0, count)
}

// appendBytes requires offset <= r.offset.
func (r *reassembly) appendBytes(offset uint64, data []byte) {
	if known := r.offset - offset; known < uint64(len(data)) {
		r.ready.Write(data[known:])
		r.offset = offset + uint64(len(data))
	}
}

// getGapEnd returns the end of the first gap, or offset if there is none.
func (r *reassembly) getGapEnd() uint64 {
	if len(r.fragments) == 0 {
		return r.offset
	}
	return r.fragments[0].offset
}
