package pagetree_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

func TestPartsCoverEveryKeyInOrder(t *testing.T) {
	for _, keyCount := range []uint32{0, 1, 300, 50_000} {
		var tree pagetree.Tree
		for number := range keyCount {
			tree.Put(binary.BigEndian.AppendUint32(nil, number), make([]byte, 40))
		}
		for _, maxPartCount := range []int{1, 3, 8} {
			parts := tree.AscendParts(maxPartCount)
			require.LessOrEqual(t, len(parts), maxPartCount)
			var next uint32
			for _, part := range parts {
				first := next
				for key := range part {
					if actual := binary.BigEndian.Uint32(key); actual != next {
						t.Fatalf("key %d of %d keys in %d parts is %d", next, keyCount, maxPartCount, actual)
					}
					next++
				}
				if keyCount == 50_000 {
					require.Less(t, next-first, 2*keyCount/uint32(maxPartCount))
				}
			}
			require.Equal(t, keyCount, next)
		}
	}
}
