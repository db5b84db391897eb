package pagetree_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
	"github.com/stretchr/testify/require"
)

func requireContent(t *testing.T, tree *pagetree.Tree, expected map[string]string, prefix string) {
	t.Helper()
	require.Equal(t, len(expected), tree.Len())
	var keys []string
	var batch pagetree.Batch
	for key, value := range tree.AscendPrefix([]byte(prefix)) {
		keys = append(keys, string(key))
		batch.Add(tree, key, pagetree.Read)
		batch.Add(tree, append(slices.Clone(key), 1), pagetree.Write)
		found, _ := tree.Get(key)
		if expected[string(key)] != string(value) || !bytes.Equal(found, value) {
			t.Fatalf("key %q has a wrong value", key)
		}
	}
	batch.Descend()
	for i, key := range keys {
		value, found := batch.Get(2 * i)
		if _, foundMissing := batch.Get(2*i + 1); !found || foundMissing || string(value) != expected[key] {
			t.Fatalf("the batch has a wrong result for key %q or its successor", key)
		}
	}
	expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
	require.True(t, slices.Equal(expectedKeys, keys), "keys with prefix %q", prefix)
}

func TestTreeAndFrozenCopiesEqualMaps(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Long keys make the tree deep, and a few values exceed a page.
		padding := strings.Repeat("k", []int{0, 100, pagetree.MaxKeyLength - 4}[seed%3])
		var tree pagetree.Tree
		expected := map[string]string{}
		var copies []pagetree.Tree
		var expectedCopies []map[string]string
		var shared pagetree.Tree
		var expectedShared map[string]string
		formatKey := func(step int) string {
			if seed%2 == 1 {
				return fmt.Sprintf("%04d", step%3000) + padding
			}
			return fmt.Sprint(random.IntN(3000)) + padding
		}
		for step := range 30000 {
			key := formatKey(step)
			expectedPrevious, expectedFound := expected[key]
			// The hints for the next keys outlive splits, merges and Freeze.
			if step%50 == 0 {
				var batch pagetree.Batch
				for range 100 {
					batch.Add(&tree, []byte(formatKey(step+random.IntN(500))), pagetree.Write)
				}
				batch.Descend()
			}
			var previous []byte
			var found bool
			if putPercent := []int{90, 0, 50, 5}[step/6000%4]; random.IntN(100) < putPercent {
				length := random.IntN(12)
				if random.IntN(100) == 0 {
					length = random.IntN(9000)
				}
				expected[key] = strings.Repeat(string(rune('a'+step%26)), length)
				previous, found = tree.Put([]byte(key), []byte(expected[key]))
			} else {
				delete(expected, key)
				previous, found = tree.Delete([]byte(key))
			}
			if found != expectedFound || string(previous) != expectedPrevious {
				t.Fatalf("seed %d, step %d: previous = %q, %v; expected %q, %v", seed, step, previous, found, expectedPrevious, expectedFound)
			}
			// Some of these periods contain a Freeze, and some lie between two.
			switch step % 700 {
			case 100:
				shared, expectedShared = tree.Share(), maps.Clone(expected)
			case 400:
				requireContent(t, &shared, expectedShared, "")
				tree.Unshare()
			}
			if step%2500 == 0 {
				tree.Freeze()
				copies, expectedCopies = append(copies, tree), append(expectedCopies, maps.Clone(expected))
			}
		}
		for i := range copies {
			copies[i].Put([]byte("1"), []byte("copy"))
			expectedCopies[i]["1"] = "copy"
			requireContent(t, &copies[i], expectedCopies[i], "")
			requireContent(t, &copies[i], expectedCopies[i], "12")
		}
		requireContent(t, &tree, expected, "")
	}
}

// Short keys of the extreme byte values are prefixes of each other, and have equal padded heads.
func TestKeysWithSharedPrefixesAreOrdered(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var tree pagetree.Tree
	expected := map[string]string{}
	for step := range 200000 {
		key := make([]byte, random.IntN(15))
		for i := range key {
			key[i] = byte(-random.IntN(2))
		}
		if putPercent := []int{80, 5}[step/50000%2]; random.IntN(100) < putPercent {
			expected[string(key)] = strings.Repeat("v", random.IntN(200))
			tree.Put(key, []byte(expected[string(key)]))
		} else {
			delete(expected, string(key))
			tree.Delete(key)
		}
		if step%10000 == 0 {
			requireContent(t, &tree, expected, string(key[:len(key)/4]))
		}
	}
	requireContent(t, &tree, expected, "")
}

func TestJoinedRunsFormAModifiableTree(t *testing.T) {
	for _, count := range []int{0, 1, 100000} {
		runs := []*pagetree.Run{{}, {}}
		expected := map[string]string{}
		for i := range count {
			if i%7001 == 7000 {
				runs = append(runs, new(pagetree.Run))
			}
			key := fmt.Sprintf("k%06d", i)
			expected[key] = fmt.Sprint(i)
			runs[len(runs)-1].Append([]byte(key), []byte(expected[key]))
		}
		tree := pagetree.Join(runs)
		requireContent(t, &tree, expected, "")
		for i := range count {
			lower, removed := fmt.Sprint("a", i), fmt.Sprintf("k%06d", i*7919%count)
			expected[lower] = "lower"
			tree.Put([]byte(lower), []byte("lower"))
			if i%10 != 0 {
				delete(expected, removed)
				tree.Delete([]byte(removed))
			}
		}
		requireContent(t, &tree, expected, "")
	}
}

func TestWritesAfterUnshareCopyNoPages(t *testing.T) {
	var tree pagetree.Tree
	keys := make([][]byte, 10000)
	for index := range keys {
		keys[index] = fmt.Append(nil, index)
		tree.Put(keys[index], []byte("a"))
	}
	require.Less(t, testing.AllocsPerRun(3, func() {
		tree.Share()
		tree.Unshare()
		for _, key := range keys {
			tree.Put(key, []byte("b"))
		}
	}), 3.0)
}

// A slot has 23 bits for an offset, and the values of one page here add up to many times that.
func TestValuesOfAnyLengthAreKeptAmongSmallOnes(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tree pagetree.Tree
		expected := map[string]string{}
		put := func(index, length int) {
			key := fmt.Sprintf("%03d", index)
			expected[key] = strings.Repeat(key[2:], length)
			tree.Put([]byte(key), []byte(expected[key]))
		}
		for index := range 300 {
			put(index, 1)
		}
		for range 60 {
			put(100+random.IntN(12), []int{1, 3000, 1 << 20, 9 << 20}[random.IntN(4)])
			if key := fmt.Sprint(100 + random.IntN(24)); random.IntN(2) == 0 {
				delete(expected, key)
				tree.Delete([]byte(key))
			}
			requireContent(t, &tree, expected, "1")
		}
	}
}

func TestPutRefusesAKeyThatNoReaderAccepts(t *testing.T) {
	var tree pagetree.Tree
	tree.TakeWrites()
	require.Panics(t, func() { tree.Put(make([]byte, pagetree.MaxKeyLength+1), nil) })
	tree.Delete(make([]byte, pagetree.MaxKeyLength+1))
	encoded, isComplete := tree.TakeWrites()
	require.True(t, isComplete)
	require.Empty(t, encoded)
}
