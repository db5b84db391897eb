package pagetree

import "hash/maphash"

var hintSeed = maphash.MakeSeed()

// hintTable remembers leaves, so that an operation need not descend from the
// root. It belongs to one owner, and so no frozen tree has one. A hint can be
// outdated or for another key: findHinted checks it against the leaf itself.
type hintTable struct {
	owner uint64
	// last is the leaf of the last operation.
	last *node
	// byKey has the leaves that a Batch has found.
	byKey [128]struct {
		hash uint64
		leaf *node
	}
}

// addHint does nothing if h is nil.
func (h *hintTable) addHint(key []byte, leaf *node) {
	if h != nil {
		hash := maphash.Bytes(hintSeed, key)
		hint := &h.byKey[hash%uint64(len(h.byKey))]
		hint.hash, hint.leaf = hash, leaf
	}
}

// findHinted returns the leaf of key and the result of its find, or nil. The
// tree owns that leaf, and therefore also the nodes above it. h may be nil.
func (h *hintTable) findHinted(key []byte) (leaf *node, index int, found bool) {
	if h == nil {
		return nil, 0, false
	}
	hash := maphash.Bytes(hintSeed, key)
	if hint := &h.byKey[hash%uint64(len(h.byKey))]; hint.hash == hash {
		h.last = hint.leaf
	}
	leaf = h.last
	if leaf != nil && leaf.owner == h.owner {
		// A key before the first or after the last one may belong to a sibling.
		index, found = leaf.find(key)
		if found || 0 < index && index < len(leaf.slots) {
			return leaf, index, found
		}
	}
	return nil, 0, false
}
