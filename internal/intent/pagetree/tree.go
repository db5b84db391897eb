// Package pagetree provides an ordered map of byte strings with O(1) snapshots.
//
// It is a copy-on-write B+ tree whose nodes pack their keys and values into one
// byte slice. The garbage collector therefore marks three objects per page,
// where a generic B-tree of strings has at least one per item. See
// journal/intent-storage.md for the comparison.
package pagetree

import (
	"bytes"
	"iter"
	"slices"
	"sync/atomic"
)

// MaxKeyLength is the greatest length that a slot can state. A value may have any length.
const MaxKeyLength = 1<<keyLengthBits - 1

// Tree is an ordered map. The zero value is empty. A Tree may be copied, or read
// concurrently, only between a call of Freeze and the next modification.
type Tree struct {
	root  *node
	count int
	// digest is the sum of hashItem.
	digest uint64
	// hints has the owner that marks the nodes written since the last Freeze or Share. It is nil if there are none.
	hints *hintTable
	// A node whose owner is below one of these may belong to a copy, from Freeze or from Share.
	frozenLimit, sharedLimit uint64
	// previous is the buffer for the values that Put and Delete return.
	previous []byte
	// writeCount counts the calls of Put and Delete. journal is nil until TakeWrites.
	writeCount uint64
	journal    *journal
	// reads is nil until RecordReads, and meter until SetMeter.
	reads *ReadSet
	meter *Meter
}

var lastOwner atomic.Uint64

// Len returns the number of keys.
func (t *Tree) Len() int {
	t.reads.addPrefix(nil)
	return t.count
}

// Freeze makes all current nodes immutable. Copies of t are then independent
// of each other and may be used by different goroutines.
func (t *Tree) Freeze() { t.hints, t.previous, t.frozenLimit = nil, nil, lastOwner.Load()+1 }

// Share returns a frozen copy that is valid until Unshare. Unlike Freeze, it
// does not make t copy the nodes that it writes after that.
func (t *Tree) Share() Tree {
	shared := *t
	shared.Freeze()
	t.hints, t.sharedLimit = nil, shared.frozenLimit
	return shared
}

// Unshare invalidates all results of Share, and the copies made of them.
func (t *Tree) Unshare() { t.sharedLimit = 0 }

// IsUnchangedSince reports whether t has not been written since frozen was
// copied from it. The first write after Freeze replaces the root.
func (t *Tree) IsUnchangedSince(frozen *Tree) bool { return t.root == frozen.root }

// Get returns the value of key, which is valid until t is modified.
func (t *Tree) Get(key []byte) (value []byte, found bool) {
	value, found = t.get(key)
	t.reads.addKey(key)
	t.meter.countItem(key, value)
	return value, found
}

func (t *Tree) get(key []byte) (value []byte, found bool) {
	if leaf, index, found := t.hints.findHinted(key); leaf != nil {
		if !found {
			return nil, false
		}
		return leaf.getValue(index), true
	}
	current := t.root
	if current == nil {
		return nil, false
	}
	for current.children != nil {
		current = current.children[current.findChild(key)]
	}
	if t.hints != nil {
		t.hints.last = current
	}
	current.prefetchSlots()
	return current.get(key)
}

// GetFirst returns the lowest key and its value, which are valid until t is modified.
func (t *Tree) GetFirst() (key, value []byte, found bool) {
	for key, value := range t.Ascend(nil) {
		return key, value, true
	}
	return nil, nil, false
}

// Put sets the value of key and returns the previous one, which is valid until
// t is modified again. Neither argument may refer to memory of t. It panics, before any write, if key exceeds MaxKeyLength.
func (t *Tree) Put(key, value []byte) (previous []byte, found bool) {
	if len(key) > MaxKeyLength {
		panic("pagetree: the key exceeds MaxKeyLength")
	}
	t.reads.addKey(key)
	t.recordWrite(key, value, 1+len(value))
	count := t.count
	if leaf, index, found := t.hints.findHinted(key); leaf != nil && (leaf.hasRoom(len(key)+len(value)) || found && len(leaf.getValue(index)) == len(value)) {
		t.putInLeaf(leaf, index, found, key, value)
	} else {
		t.putAtRoot(key, value)
	}
	t.digest += hashItem(key, value)
	if t.count > count {
		return nil, false
	}
	t.digest -= hashItem(key, t.previous)
	return t.previous, true
}

func (t *Tree) putAtRoot(key, value []byte) {
	if t.root == nil {
		t.root = &node{}
	}
	if right := t.put(t.acquireNode(&t.root), key, value); right != nil {
		root := &node{owner: t.hints.owner, children: []*node{t.root, right}}
		root.insert(0, nil, nil)
		root.insert(1, right.getKey(0), nil)
		t.root = root
	}
}

// put returns the new right sibling of current if current was split.
func (t *Tree) put(current *node, key, value []byte) (right *node) {
	if current.children != nil {
		index := current.findChild(key)
		child := t.put(t.acquireNode(&current.children[index]), key, value)
		if child == nil {
			return nil
		}
		return current.insertOrSplit(index+1, child.getKey(0), nil, child)
	}
	index, found := current.find(key)
	return t.putInLeaf(current, index, found, key, value)
}

// putInLeaf takes the result of leaf.find, and returns as put does.
func (t *Tree) putInLeaf(leaf *node, index int, found bool, key, value []byte) (right *node) {
	t.hints.last = leaf
	if found {
		if existing := leaf.getValue(index); len(existing) == len(value) {
			t.previous = append(t.previous[:0], existing...)
			copy(existing, value)
			return nil
		}
		t.deleteInLeaf(leaf, index)
	}
	t.count++
	return leaf.insertOrSplit(index, key, value, nil)
}

func (t *Tree) deleteInLeaf(leaf *node, index int) {
	t.previous = append(t.previous[:0], leaf.getValue(index)...)
	leaf.remove(index)
	t.count--
}

// Delete removes key and returns its value, which is valid until t is modified again.
func (t *Tree) Delete(key []byte) (previous []byte, found bool) {
	if len(key) > MaxKeyLength {
		return nil, false
	}
	t.reads.addKey(key)
	t.recordWrite(key, nil, 0)
	// Only a descent can merge a leaf that becomes small.
	if leaf, index, found := t.hints.findHinted(key); found && len(leaf.data)-len(key)-len(leaf.getValue(index)) >= mergeSize {
		t.deleteInLeaf(leaf, index)
		t.digest -= hashItem(key, t.previous)
		return t.previous, true
	}
	if t.root == nil || !t.delete(t.acquireNode(&t.root), key) {
		return nil, false
	}
	t.digest -= hashItem(key, t.previous)
	for len(t.root.children) == 1 {
		t.root = t.root.children[0]
	}
	return t.previous, true
}

func (t *Tree) delete(current *node, key []byte) (found bool) {
	if current.children == nil {
		index, found := current.find(key)
		t.hints.last = current
		if found {
			t.deleteInLeaf(current, index)
		}
		return found
	}
	index := current.findChild(key)
	child := t.acquireNode(&current.children[index])
	found = t.delete(child, key)
	if len(child.data) < mergeSize && !t.mergeChildren(current, index) {
		t.mergeChildren(current, index-1)
	}
	return found
}

// mergeChildren merges the children at index and index+1 if both exist and fit into one page.
func (t *Tree) mergeChildren(parent *node, index int) (merged bool) {
	if index < 0 || index+1 >= len(parent.children) {
		return false
	}
	left, right := parent.children[index], parent.children[index+1]
	if len(left.data)+len(right.data) > pageSize && len(left.slots) > 0 && len(right.slots) > 0 {
		return false
	}
	t.acquireNode(&parent.children[index]).appendItems(right, 0)
	if right.owner == t.hints.owner {
		right.owner = 0 // This invalidates the hints at it.
	}
	parent.remove(index + 1)
	parent.children = slices.Delete(parent.children, index+1, index+2)
	return true
}

// acquireNode returns *pointer, after replacing it with a copy if another tree may have it too.
func (t *Tree) acquireNode(pointer **node) *node {
	if t.hints == nil {
		t.hints = &hintTable{owner: lastOwner.Add(1)}
	}
	if (*pointer).owner < max(t.frozenLimit, t.sharedLimit) {
		*pointer = (*pointer).copyItems(t.hints.owner, 0)
	}
	(*pointer).owner = t.hints.owner
	return *pointer
}

// Ascend iterates in ascending order over the keys that are at least start.
// t must not be modified meanwhile.
func (t *Tree) Ascend(start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if t.reads == nil && t.meter == nil {
			t.ascend(start, yield)
			return
		}
		t.meter.countItem(start, nil)
		var finalKey []byte
		t.ascend(start, func(key, value []byte) bool {
			t.meter.countItem(key, value)
			proceeds := yield(key, value)
			if !proceeds {
				finalKey = key
			}
			return proceeds
		})
		t.reads.addRange(start, finalKey)
	}
}

// AscendPrefix is Ascend over the keys that start with prefix.
func (t *Tree) AscendPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		t.reads.addPrefix(prefix)
		t.meter.countItem(prefix, nil)
		t.ascend(prefix, func(key, value []byte) bool {
			if !bytes.HasPrefix(key, prefix) {
				return false
			}
			t.meter.countItem(key, value)
			return yield(key, value)
		})
	}
}

func (t *Tree) ascend(start []byte, yield func(key, value []byte) bool) {
	if t.root != nil {
		t.root.ascend(start, yield)
	}
}
