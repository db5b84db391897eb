// Package sketch finds the difference between two sets of entries with a message
// whose size follows the difference, not the sets. One side sends an Estimator,
// and the other answers with a Table of the size that the estimate calls for.
// The sets' elements are fingerprints, from entry.Seed.Fingerprint.
//
// The hash functions are part of the wire format. See journal/snapshots.md.
package sketch

import (
	"math/bits"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Estimator is a count sketch: each element adds 1 or -1 to one counter. Common
// elements cancel, so the squared distance of two estimators is about the size
// of the difference, with a standard error of 18%. It is reliable up to about
// 100,000, from where the counters' differences wrap around.
type Estimator [64]byte

// NewEstimator returns the estimator of a set.
func NewEstimator(fingerprints []uint64) (estimator Estimator) {
	for _, fingerprint := range fingerprints {
		estimator[fingerprint>>1%uint64(len(estimator))] += byte(fingerprint&1*2 - 1)
	}
	return estimator
}

// EstimateDifference returns about the number of elements that only one of the two sets has.
func (e Estimator) EstimateDifference(other Estimator) (count int) {
	for index := range e {
		distance := int(int8(e[index] - other[index]))
		count += distance * distance
	}
	return count
}

// Table is an invertible Bloom lookup table (Goodrich and Mitzenmacher, 2011). It
// consists of hashCount subtables, and each element is in one cell of each. A
// cell is the XOR of its elements, each with a checksum above its fingerprint.
type Table []uint64

const (
	// CellSize is the number of bytes in a cell.
	CellSize  = 8
	hashCount = 4

	fingerprintMask = 1<<entry.FingerprintBits - 1
)

// GetCellCount returns the size of a table for an estimated difference. Decoding
// needs 1.3 cells per element; the rest covers the estimate's error and small
// tables, so that about 99% of the tables decode.
func GetCellCount(differenceCount int) int {
	return (differenceCount*2 + 16) / hashCount * hashCount
}

// NewTable returns the table of a set. cellCount is from GetCellCount.
func NewTable(fingerprints []uint64, cellCount int) Table {
	table := make(Table, cellCount)
	for _, fingerprint := range fingerprints {
		table.toggleElement(fingerprint)
	}
	return table
}

// locateElement returns the content that fingerprint gives a cell, and the indexes of its cells.
func (t Table) locateElement(fingerprint uint64) (element uint64, indexes [hashCount]int) {
	subtableSize, hash := len(t)/hashCount, entry.MixBits(fingerprint)
	element = hash<<entry.FingerprintBits | fingerprint
	for subtable := range indexes {
		hash *= 0x9e3779b97f4a7c15
		offset, _ := bits.Mul64(hash, uint64(subtableSize))
		indexes[subtable] = subtable*subtableSize + int(offset)
	}
	return element, indexes
}

func (t Table) toggleElement(fingerprint uint64) [hashCount]int {
	element, indexes := t.locateElement(fingerprint)
	for _, index := range indexes {
		t[index] ^= element
	}
	return indexes
}

// DecodeDifference returns the elements that are in only one of t's set and
// fingerprints. It overwrites t, which may be any cells. isDecoded is false if t is too small.
func (t Table) DecodeDifference(fingerprints []uint64) (difference []uint64, isDecoded bool) {
	if len(t) == 0 || len(t)%hashCount != 0 {
		return nil, false
	}
	for _, fingerprint := range fingerprints {
		t.toggleElement(fingerprint)
	}
	pending := make([]int, len(t))
	for index := range pending {
		pending[index] = index
	}
	// Each element empties one cell for good, so more elements than cells mean a false checksum.
	for len(pending) > 0 && len(difference) < len(t) {
		index := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		fingerprint := t[index] & fingerprintMask
		element, indexes := t.locateElement(fingerprint)
		if t[index] != 0 && t[index] == element && indexes[index/(len(t)/hashCount)] == index {
			t.toggleElement(fingerprint)
			difference, pending = append(difference, fingerprint), append(pending, indexes[:]...)
		}
	}
	for _, cell := range t {
		if cell != 0 {
			return nil, false
		}
	}
	return difference, true
}
