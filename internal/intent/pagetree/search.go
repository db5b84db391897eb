package pagetree

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A search compares heads: the four bytes of each key that follow the prefix
// which all keys of the node share. It reads the keys only among equal heads.

// getHead returns the four bytes of key at offset, padded with zeros, as the high half of a slot.
func getHead(key []byte, offset int) (head slot) {
	if offset+4 <= len(key) {
		return slot(binary.BigEndian.Uint32(key[offset:])) << 32
	}
	for i := offset; i < len(key); i++ {
		head |= slot(key[i]) << (56 - 8*(i-offset))
	}
	return head
}

// getFirstSearched returns the index of the first key that a search compares.
// Every key below the second one of an interior node belongs to its first child.
func (n *node) getFirstSearched() int { return min(len(n.children), 1) }

// fitPrefix sets prefixLength to its greatest value, and updates the heads from staleIndex or, if it changed, all.
func (n *node) fitPrefix(staleIndex int) {
	length := 0
	if first := n.getFirstSearched(); first < len(n.slots) {
		low, high := n.getKey(first), n.getKey(len(n.slots)-1)
		for length < min(len(low), len(high)) && low[length] == high[length] {
			length++
		}
	}
	if length != n.prefixLength {
		n.prefixLength, staleIndex = length, 0
	}
	for i := staleIndex; i < len(n.slots); i++ {
		n.slots[i] = getHead(n.getKey(i), length) | n.slots[i]&locationMask
	}
}

// countBelow returns the number of slots that are below bound. It has no branch that depends on them.
func countBelow(slots []slot, bound slot) (count int) {
	for length := len(slots); length > 0; length >>= 1 {
		_, isBelow := bits.Sub64(uint64(slots[count+(length-1)>>1]), uint64(bound), 0)
		count += (length + 1) >> 1 & -int(isBelow)
	}
	return count
}

// findRange returns the keys that have the head of key. Those before low are below key, and those from high are above.
func (n *node) findRange(key []byte) (low, high int) {
	first := n.getFirstSearched()
	if first == len(n.slots) {
		return first, first
	}
	if prefix := n.getKey(first)[:n.prefixLength]; !bytes.HasPrefix(key, prefix) {
		if bytes.Compare(key, prefix) < 0 {
			return first, first
		}
		return len(n.slots), len(n.slots)
	}
	head := getHead(key, n.prefixLength)
	low = first + countBelow(n.slots[first:], head)
	switch last := head | locationMask; {
	case low == len(n.slots) || n.slots[low] > last:
		return low, low
	case low+1 == len(n.slots) || n.slots[low+1] > last:
		return low, low + 1
	default:
		// No slot equals last, because no offset has all its bits set.
		return low, low + countBelow(n.slots[low:], last)
	}
}

// find returns the index of the first key from getFirstSearched that is at least key.
func (n *node) find(key []byte) (index int, found bool) {
	low, high := n.findRange(key)
	for low < high {
		middle := int(uint(low+high) >> 1)
		switch bytes.Compare(n.getKey(middle), key) {
		case 0:
			return middle, true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

func (n *node) findChild(key []byte) int {
	index, found := n.find(key)
	if found {
		return index
	}
	return index - 1
}
