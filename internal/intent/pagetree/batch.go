package pagetree

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// maxInterleaved is the number of lookups whose nodes fit into the first cache levels together.
const maxInterleaved = 32

// Batch looks up several keys at once, in any trees. It descends for all of them
// level by level, so that their cache misses overlap, whereas each miss of Get
// waits for the one before. The zero value is empty.
type Batch struct {
	lookups []lookup
	keys    []byte
	// active has the lookups that are at an interior node.
	active []*lookup
}

type lookup struct {
	// node is nil for an empty tree, and otherwise the leaf after Descend.
	node             *node
	hints            *hintTable
	reads            *ReadSet
	child            **node
	keyStart, keyEnd int
	access           Access
}

// Access says how much of a leaf a lookup loads into the CPU cache.
type Access bool

const (
	// Read loads the item, which suffices to replace its value with one of the same length.
	Read Access = false
	// Write also loads the items after it, which an insertion or deletion moves.
	Write Access = true
)

// Reset removes all lookups and keeps the buffers.
func (b *Batch) Reset() {
	clear(b.lookups)
	b.lookups, b.keys = b.lookups[:0], b.keys[:0]
}

// Add appends the lookup of key in tree, which must not be modified until the last use of its result.
func (b *Batch) Add(tree *Tree, key []byte, access Access) {
	b.lookups = append(b.lookups, lookup{access: access, node: tree.root, hints: tree.hints, reads: tree.reads, keyStart: len(b.keys), keyEnd: len(b.keys) + len(key)})
	b.keys = append(b.keys, key...)
}

// Descend finds the leaf of each lookup and starts to load it into the CPU cache.
// That also speeds up a Put or Delete of the same key that follows soon.
func (b *Batch) Descend() {
	for lookups := range slices.Chunk(b.lookups, maxInterleaved) {
		active := b.active[:0]
		for i := range lookups {
			if root := lookups[i].node; root != nil && root.children != nil {
				active = append(active, &lookups[i])
			}
		}
		for b.active = active; len(active) > 0; {
			active = b.descendLevel(active)
		}
		for i := range lookups {
			if current := &lookups[i]; current.node != nil {
				current.hints.addHint(b.getKey(current), current.node)
				low, high := current.node.findRange(b.getKey(current))
				if current.access == Write {
					high = len(current.node.slots)
				}
				current.node.prefetchData(current.node.getOffset(low), current.node.getOffset(high))
			}
		}
	}
}

func (b *Batch) getKey(current *lookup) []byte { return b.keys[current.keyStart:current.keyEnd] }

// descendLevel returns the lookups that have not reached a leaf. Each loop requests the memory that the next one reads.
func (b *Batch) descendLevel(active []*lookup) []*lookup {
	for _, current := range active {
		current.child = &current.node.children[current.node.findChild(b.getKey(current))]
		prefetch.Lines(current.child, 1)
	}
	for _, current := range active {
		current.node = *current.child
		prefetch.Lines(current.node, nodeLineCount)
	}
	remaining := active[:0]
	for _, current := range active {
		current.node.prefetchSlots()
		if current.node.children != nil {
			remaining = append(remaining, current)
		}
	}
	return remaining
}

// Get returns the result of the lookup at index, as Tree.Get does. Descend must precede it.
func (b *Batch) Get(index int) (value []byte, found bool) {
	current := &b.lookups[index]
	current.reads.addKey(b.getKey(current))
	if current.node == nil {
		return nil, false
	}
	return current.node.get(b.getKey(current))
}
