package pagetree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	// pageSize is the number of key and value bytes at which a node is split.
	pageSize = 2048
	// mergeSize is the size below which a node is merged with a sibling.
	mergeSize     = pageSize / 3
	keyLengthBits = 9
)

// node is a leaf, or an interior node if children is not nil. Key i of an
// interior node is the lower bound of child i, and has no value.
type node struct {
	owner uint64
	// data is the concatenation of each item's key and value, in key order.
	data []byte
	// slots has each item's offset in data above the length of its key.
	slots    []uint32
	children []*node
}

func (n *node) getOffset(index int) int {
	if index == len(n.slots) {
		return len(n.data)
	}
	return int(n.slots[index] >> keyLengthBits)
}

func (n *node) getKey(index int) []byte {
	slot := n.slots[index]
	start := slot >> keyLengthBits
	return n.data[start : start+slot&MaxKeyLength]
}

func (n *node) getValue(index int) []byte {
	slot := n.slots[index]
	return n.data[slot>>keyLengthBits+slot&MaxKeyLength : n.getOffset(index+1)]
}

// prefetch starts to load the items of n. These loads overlap, whereas the cache
// misses of a binary search each wait for the one before.
func (n *node) prefetch() {
	prefetchMemory(unsafe.Pointer(unsafe.SliceData(n.slots)), uintptr(4*len(n.slots)))
	prefetchMemory(unsafe.Pointer(unsafe.SliceData(n.data)), uintptr(min(len(n.data), pageSize)))
}

func (n *node) get(key []byte) (value []byte, found bool) {
	index, found := n.find(key)
	if !found {
		return nil, false
	}
	return n.getValue(index), true
}

// find returns the index of the first key that is at least key.
func (n *node) find(key []byte) (index int, found bool) {
	if len(key) == 0 {
		return 0, len(n.slots) > 0 && len(n.getKey(0)) == 0
	}
	if n.children == nil {
		n.prefetch()
	}
	low, high := 0, len(n.slots)
	head := getHead(key)
	for low < high {
		middle := int(uint(low+high) >> 1)
		other := n.getKey(middle)
		order := cmp.Compare(getHead(other), head)
		if order == 0 {
			if order = bytes.Compare(other, key); order == 0 {
				return middle, true
			}
		}
		if order < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, false
}

// getHead returns the first eight bytes of key, padded with zeros. Unequal heads order their keys.
func getHead(key []byte) (head uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for i, octet := range key {
		head |= uint64(octet) << (56 - 8*i)
	}
	return head
}

func (n *node) findChild(key []byte) int {
	index, found := n.find(key)
	if found {
		return index
	}
	return max(index-1, 0)
}

func (n *node) insert(index int, key, value []byte) {
	offset, size := n.getOffset(index), len(key)+len(value)
	n.data = slices.Grow(n.data, size)[:len(n.data)+size]
	copy(n.data[offset+size:], n.data[offset:])
	copy(n.data[offset:], key)
	copy(n.data[offset+len(key):], value)
	n.slots = append(n.slots, 0)
	for i := len(n.slots) - 1; i > index; i-- {
		n.slots[i] = n.slots[i-1] + uint32(size)<<keyLengthBits
	}
	n.slots[index] = uint32(offset<<keyLengthBits | len(key))
}

func (n *node) remove(index int) {
	start, end := n.getOffset(index), n.getOffset(index+1)
	n.data = append(n.data[:start], n.data[end:]...)
	for i := index + 1; i < len(n.slots); i++ {
		n.slots[i-1] = n.slots[i] - uint32(end-start)<<keyLengthBits
	}
	n.slots = n.slots[:len(n.slots)-1]
}

// insertOrSplit inserts an item at index, with child unless n is a leaf. If n
// is full, it moves the last items to a new node and returns that.
func (n *node) insertOrSplit(index int, key, value []byte, child *node) (right *node) {
	target := n
	if count := len(n.slots); count > 0 && len(n.data)+len(key)+len(value) > pageSize {
		// Splitting at the end leaves full pages behind ascending insertions.
		splitIndex := count
		if index < count {
			splitIndex = count / 2
		}
		right = n.copyItems(n.owner, splitIndex)
		n.data, n.slots = n.data[:n.getOffset(splitIndex)], n.slots[:splitIndex]
		if child != nil {
			n.children = slices.Delete(n.children, splitIndex, count)
		}
		if index > splitIndex || index == count {
			target, index = right, index-splitIndex
		}
	}
	target.insert(index, key, value)
	if child != nil {
		target.children = slices.Insert(target.children, index, child)
	}
	return right
}

// copyItems returns a new node with the items of n from index start.
func (n *node) copyItems(owner uint64, start int) *node {
	copied := &node{
		owner: owner,
		data:  make([]byte, 0, pageSize),
		slots: make([]uint32, 0, len(n.slots)+1),
	}
	copied.appendItems(n, start)
	return copied
}

// appendItems appends the items of source from index start.
func (n *node) appendItems(source *node, start int) {
	offset := source.getOffset(start)
	shift := uint32(len(n.data)-offset) << keyLengthBits
	n.data = append(n.data, source.data[offset:]...)
	for _, slot := range source.slots[start:] {
		n.slots = append(n.slots, slot+shift)
	}
	if source.children != nil {
		n.children = append(n.children, source.children[start:]...)
	}
}

func (n *node) ascend(start []byte, yield func(key, value []byte) bool) (more bool) {
	if n.children != nil {
		for _, child := range n.children[n.findChild(start):] {
			if !child.ascend(start, yield) {
				return false
			}
			start = nil
		}
		return true
	}
	for index, _ := n.find(start); index < len(n.slots); index++ {
		if !yield(n.getKey(index), n.getValue(index)) {
			return false
		}
	}
	return true
}
