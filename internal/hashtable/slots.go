package hashtable

import "math/bits"

// Slot is one key and its value. The key of an empty slot is zero.
type Slot[K comparable, V any] struct {
	Key   K
	Value V
}

// Slots implements linear probing for an owner that keeps the seed and the key
// count, and that resizes it. At least one slot must be empty.
type Slots[K comparable, V any] []Slot[K, V]

// MixWord adds one word of a key to hash, which starts as a random seed.
func MixWord(hash, word uint64) uint64 {
	high, low := bits.Mul64(hash^word, 0x9e3779b97f4a7c15)
	return high ^ low
}

// GetHomeIndex returns the index at which the probe sequence of a key with hash starts.
func GetHomeIndex(hash uint64, slotCount int) int {
	index, _ := bits.Mul64(hash*0xd6e8feb86659fd93, uint64(slotCount))
	return int(index)
}

// Find returns the index of key, or that of the empty slot where it belongs. Its probe sequence starts at homeIndex.
func (s Slots[K, V]) Find(key K, homeIndex int) (index int, found bool) {
	var empty K
	for index = homeIndex; ; {
		switch s[index].Key {
		case empty:
			return index, false
		case key:
			return index, true
		}
		index++
		if index == len(s) {
			index = 0
		}
	}
}

// Remove empties s[gap] and moves back each following key whose probe sequence
// crosses the gap, so that no tombstone is needed.
func (s Slots[K, V]) Remove(gap int, getHomeIndex func(K) int) {
	var empty K
	for index, gapDistance := gap, 0; ; {
		index++
		if index == len(s) {
			index = 0
		}
		if s[index].Key == empty {
			s[gap] = Slot[K, V]{}
			return
		}
		gapDistance++
		homeDistance := index - getHomeIndex(s[index].Key)
		if homeDistance < 0 {
			homeDistance += len(s)
		}
		if homeDistance >= gapDistance {
			s[gap], gap, gapDistance = s[index], index, 0
		}
	}
}
