package pagetree

import (
	"hash/maphash"
	"slices"
	"sort"
	"strings"
)

// ReadSet has the keys of one tree on whose presence or value its reader may depend. The zero value is empty.
type ReadSet struct {
	// keyHashes has the keys of lookups and writes. A collision only adds a key to the set.
	keyHashes map[uint64]struct{}
	// ranges are those of iterations. After Seal they are sorted and disjoint.
	ranges []keyRange
}

// keyRange excludes its limit.
type keyRange struct{ first, limit string }

// keyLimit is above every key that a tree can have.
var keyLimit = strings.Repeat("\xff", MaxKeyLength+1)

// RecordReads makes every later access to t add to reads, or to no set if reads is nil. Neither t nor a copy may then be read concurrently.
func (t *Tree) RecordReads(reads *ReadSet) { t.reads = reads }

// addKey does nothing if r is nil.
func (r *ReadSet) addKey(key []byte) {
	if r != nil {
		r.insertKey(key)
	}
}

func (r *ReadSet) insertKey(key []byte) {
	if r.keyHashes == nil {
		r.keyHashes = map[uint64]struct{}{}
	}
	r.keyHashes[maphash.Bytes(hintSeed, key)] = struct{}{}
}

// addPrefix adds the keys that start with prefix, unless r is nil.
func (r *ReadSet) addPrefix(prefix []byte) {
	if r != nil {
		r.ranges = append(r.ranges, keyRange{string(prefix), findPrefixLimit(prefix)})
	}
}

// findPrefixLimit returns the lowest string above all keys that start with prefix.
func findPrefixLimit(prefix []byte) string {
	for index, octet := range slices.Backward(prefix) {
		if octet < 0xff {
			return string(prefix[:index]) + string([]byte{octet + 1})
		}
	}
	return keyLimit
}

// addRange adds the keys from first to last, or without an end if last is nil. r may be nil.
func (r *ReadSet) addRange(first, last []byte) {
	if r == nil {
		return
	}
	added := keyRange{string(first), keyLimit}
	if last != nil {
		added.limit = string(last) + "\x00"
	}
	r.ranges = append(r.ranges, added)
}

// Seal follows the last access, and precedes Contains.
func (r *ReadSet) Seal() {
	slices.SortFunc(r.ranges, func(a, b keyRange) int { return strings.Compare(a.first, b.first) })
	merged := r.ranges[:0]
	for _, next := range r.ranges {
		if last := len(merged) - 1; last >= 0 && next.first <= merged[last].limit {
			merged[last].limit = max(merged[last].limit, next.limit)
		} else {
			merged = append(merged, next)
		}
	}
	r.ranges = merged
}

// Contains reports whether a write of key could have changed the result of an access.
func (r *ReadSet) Contains(key []byte) bool {
	if _, found := r.keyHashes[maphash.Bytes(hintSeed, key)]; found {
		return true
	}
	index := sort.Search(len(r.ranges), func(index int) bool { return string(key) < r.ranges[index].limit })
	return index < len(r.ranges) && string(key) >= r.ranges[index].first
}
