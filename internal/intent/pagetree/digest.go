package pagetree

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// GetDigest returns the sum of the hashes of all items, which depends neither on the pages nor on the order of the writes.
// It is stored and compared between releases, so hashItem must never change.
func (t *Tree) GetDigest() uint64 { return t.digest }

func hashItem(key, value []byte) uint64 {
	// The constant makes the result differ if key and value are exchanged.
	high, low := bits.Mul64(xxh3.Hash(key)^0x9e3779b97f4a7c15, xxh3.Hash(value))
	return high ^ low
}
