package pagetree_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

func TestWriteOutsideOfTheReadSetChangesNoResult(t *testing.T) {
	random, outsideCount := rand.New(rand.NewPCG(1, 1)), 0
	drawKey := func(random *rand.Rand) (key []byte) {
		for range 1 + random.IntN(3) {
			key = append(key, []byte{0, 1, 2, 0xfe, 0xff}[random.IntN(5)])
		}
		return key
	}
	readTree := func(tree *pagetree.Tree, seed uint64) (results string) {
		random := rand.New(rand.NewPCG(seed, 2))
		readItems := func(items iter.Seq2[[]byte, []byte]) {
			for key, value := range items {
				if results += fmt.Sprintf("%x=%x", key, value); random.IntN(3) == 0 {
					return
				}
			}
		}
		for range 4 {
			switch key := drawKey(random); random.IntN(13) / 2 {
			case 0:
				results += fmt.Sprint(tree.Get(key))
			case 1:
				results += fmt.Sprint(tree.Put(key, key))
			case 2:
				results += fmt.Sprint(tree.Delete(key))
			case 3:
				readItems(tree.Ascend(key))
			case 4:
				readItems(tree.AscendPrefix(key))
			case 5:
				var batch pagetree.Batch
				batch.Add(tree, key, pagetree.Read)
				batch.Descend()
				results += fmt.Sprint(batch.Get(0))
			default:
				results += fmt.Sprint(tree.Len())
			}
		}
		return results
	}
	for seed := range uint64(500) {
		var base pagetree.Tree
		for range random.IntN(60) {
			base.Put(drawKey(random), nil)
		}
		base.Freeze()
		var reads pagetree.ReadSet
		recorded := base
		recorded.RecordReads(&reads)
		expected := readTree(&recorded, seed)
		reads.Seal()
		for range 40 {
			if written, key := base, drawKey(random); !reads.Contains(key) {
				if _, found := written.Delete(key); !found {
					written.Put(key, nil)
				}
				require.Equal(t, expected, readTree(&written, seed), "seed %d, key %v", seed, key)
				outsideCount++
			}
		}
	}
	require.Greater(t, outsideCount, 10_000)
}
