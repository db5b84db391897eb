package pagetree

import "slices"

// Run packs ascending items into full nodes, without a search. Runs for
// different key ranges can be filled concurrently. The zero value is empty.
type Run struct {
	nodes []*node
	// pending is the buffer for the next node.
	pending node
	count   int
	digest  uint64
}

// Append adds an item whose key is greater than all keys of r.
func (r *Run) Append(key, value []byte) {
	if !r.pending.hasRoom(len(key) + len(value)) {
		r.finishNode()
	}
	r.pending.slots = append(r.pending.slots, slot(len(r.pending.data)<<keyLengthBits|len(key)))
	r.pending.data = append(append(r.pending.data, key...), value...)
	r.count++
	r.digest += hashItem(key, value)
}

func (r *Run) finishNode() {
	if pending := &r.pending; len(pending.slots) > 0 {
		finished := &node{data: slices.Clone(pending.data), slots: slices.Clone(pending.slots), children: pending.children}
		finished.fitPrefix(0)
		r.nodes = append(r.nodes, finished)
		*pending = node{data: pending.data[:0], slots: pending.slots[:0]}
	}
}

// Join returns a tree with the items of runs, which must be in ascending order.
func Join(runs []*Run) (tree Tree) {
	var level []*node
	for _, run := range runs {
		run.finishNode()
		level = append(level, run.nodes...)
		tree.count += run.count
		tree.digest += run.digest
	}
	for len(level) > 1 {
		var parents Run
		for _, child := range level {
			parents.Append(child.getKey(0), nil)
			parents.pending.children = append(parents.pending.children, child)
		}
		parents.finishNode()
		level = parents.nodes
	}
	if len(level) > 0 {
		tree.root = level[0]
	}
	return tree
}
