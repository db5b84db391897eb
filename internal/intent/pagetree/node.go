package pagetree

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

const (
	// pageSize is the number of key and value bytes at which a node is split.
	pageSize = 2048
	// mergeSize is the size below which a node is merged with a sibling.
	mergeSize     = pageSize / 3
	keyLengthBits = 9
	// nodeLineCount is the number of cache lines of a node, without its slices.
	nodeLineCount = 2
	locationMask  = 1<<32 - 1
)

// slot describes one item: the head of its key in the high half, then its offset in data, then the length of its key.
type slot uint64

func (s slot) getOffset() int { return int(uint32(s) >> keyLengthBits) }
func (s slot) getKeyEnd() int { return s.getOffset() + int(s&MaxKeyLength) }

// node is a leaf, or an interior node if children is not nil. Key i of an
// interior node is the lower bound of child i, and has no value.
type node struct {
	owner uint64
	// prefixLength is a length up to which the keys from getFirstSearched are equal.
	prefixLength int
	// data is the concatenation of each item's key and value, in key order.
	data     []byte
	slots    []slot
	children []*node
}

func (n *node) getOffset(index int) int {
	if index == len(n.slots) {
		return len(n.data)
	}
	return n.slots[index].getOffset()
}

func (n *node) getKey(index int) []byte {
	return n.data[n.slots[index].getOffset():n.slots[index].getKeyEnd()]
}

func (n *node) getValue(index int) []byte {
	return n.data[n.slots[index].getKeyEnd():n.getOffset(index+1)]
}

// prefetchSlots starts to load what findRange reads. These loads overlap, whereas
// the cache misses of a binary search each wait for the one before.
func (n *node) prefetchSlots() {
	prefetch.Slice(n.slots)
	n.prefetchData(0, min(2*n.prefixLength+1, len(n.data)))
}

func (n *node) prefetchData(start, end int) { prefetch.Slice(n.data[start:min(end, start+pageSize)]) }

// hasRoom reports whether an item of size bytes can be inserted without a split.
func (n *node) hasRoom(size int) bool {
	return len(n.slots) == 0 || len(n.data)+size <= pageSize
}

func (n *node) get(key []byte) (value []byte, found bool) {
	index, found := n.find(key)
	if !found {
		return nil, false
	}
	return n.getValue(index), true
}

func (n *node) insert(index int, key, value []byte) {
	offset, size := n.getOffset(index), len(key)+len(value)
	n.data = slices.Grow(n.data, size)[:len(n.data)+size]
	copy(n.data[offset+size:], n.data[offset:])
	copy(n.data[offset:], key)
	copy(n.data[offset+len(key):], value)
	n.slots = append(n.slots, 0)
	following := n.slots[index+1:]
	copy(following, n.slots[index:])
	shiftOffsets(following, size)
	n.slots[index] = getHead(key, n.prefixLength) | slot(offset<<keyLengthBits|len(key))
	if index <= n.getFirstSearched() || len(following) == 0 {
		n.fitPrefix(len(n.slots))
	}
}

func shiftOffsets(slots []slot, distance int) {
	for i := range slots {
		slots[i] += slot(distance) << keyLengthBits
	}
}

func (n *node) remove(index int) {
	start, end := n.getOffset(index), n.getOffset(index+1)
	n.data = append(n.data[:start], n.data[end:]...)
	n.slots = append(n.slots[:index], n.slots[index+1:]...)
	shiftOffsets(n.slots[index:], start-end)
}

// insertOrSplit inserts an item at index, with child unless n is a leaf. If n
// is full, it moves the last items to a new node and returns that.
func (n *node) insertOrSplit(index int, key, value []byte, child *node) (right *node) {
	target := n
	if count := len(n.slots); !n.hasRoom(len(key) + len(value)) {
		// Splitting at the end leaves full pages behind ascending insertions.
		// An item above pageSize becomes the last of its node, so its length is in no offset.
		splitIndex := index
		if index < count && len(key)+len(value) <= pageSize {
			splitIndex = count / 2
		}
		right = n.copyItems(n.owner, splitIndex)
		n.data, n.slots = n.data[:n.getOffset(splitIndex)], n.slots[:splitIndex]
		if child != nil {
			n.children = slices.Delete(n.children, splitIndex, count)
		}
		n.fitPrefix(splitIndex)
		if index > splitIndex || index == count {
			target, index = right, index-splitIndex
		}
	}
	if child != nil {
		target.children = slices.Insert(target.children, index, child)
	}
	target.insert(index, key, value)
	return right
}

// copyItems returns a new node with the items of n from index start.
func (n *node) copyItems(owner uint64, start int) *node {
	copied := &node{
		owner:        owner,
		prefixLength: n.prefixLength,
		data:         make([]byte, 0, pageSize),
		slots:        make([]slot, 0, len(n.slots)+1),
	}
	copied.appendItems(n, start)
	return copied
}

// appendItems appends the items of source from index start.
func (n *node) appendItems(source *node, start int) {
	offset, count := source.getOffset(start), len(n.slots)
	n.slots = append(n.slots, source.slots[start:]...)
	shiftOffsets(n.slots[count:], len(n.data)-offset)
	n.data = append(n.data, source.data[offset:]...)
	if source.children != nil {
		n.children = append(n.children, source.children[start:]...)
	}
	if n.prefixLength == source.prefixLength {
		count = len(n.slots)
	}
	n.fitPrefix(count)
}

func (n *node) ascend(start []byte, yield func(key, value []byte) bool) (more bool) {
	if n.children != nil {
		children := n.children[n.findChild(start):]
		for i, child := range children {
			// Most scans end within two leaves. A longer one loads the next leaves ahead.
			if i >= 2 && i+2 < len(children) {
				prefetch.Lines(children[i+2], nodeLineCount)
				prefetch.Slice(children[i+1].slots)
				children[i+1].prefetchData(0, len(children[i+1].data))
			}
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
