package pagetree

import (
	"iter"
	"slices"
)

// subtreesPerPart evens out the parts, because a subtree may be twice as large as another.
const subtreesPerPart = 8

// AscendParts divides Ascend(nil) into at most maxPartCount consecutive parts of similar
// length, which different goroutines may iterate over. t must not be modified meanwhile.
func (t *Tree) AscendParts(maxPartCount int) (parts []iter.Seq2[[]byte, []byte]) {
	t.reads.addPrefix(nil)
	if t.root == nil {
		return nil
	}
	subtrees := []*node{t.root}
	for len(subtrees) < maxPartCount*subtreesPerPart && subtrees[0].children != nil {
		var children []*node
		for _, subtree := range subtrees {
			children = append(children, subtree.children...)
		}
		subtrees = children
	}
	for part := range slices.Chunk(subtrees, (len(subtrees)+maxPartCount-1)/maxPartCount) {
		parts = append(parts, func(yield func(key, value []byte) bool) {
			for _, subtree := range part {
				if !subtree.ascend(nil, yield) {
					return
				}
			}
		})
	}
	return parts
}
