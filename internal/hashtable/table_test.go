package hashtable

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestTableMatchesMap(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var table Table[[2]uint64, int]
		model := map[[2]uint64]int{}
		for step := range 5000 {
			key := [2]uint64{random.Uint64N(3), 1 + random.Uint64N(10*seed+5)}
			expected, expectedFound := model[key]
			var previous int
			var found bool
			switch random.IntN(5) {
			case 0, 1:
				previous, found = table.Put(key, step)
				model[key] = step
			case 2, 3:
				previous, found = table.Delete(key)
				delete(model, key)
			default:
				previous, found = table.Get(key)
			}
			if previous != expected || found != expectedFound || table.Len() != len(model) {
				t.Fatalf("seed %d, step %d, key %v: got %d, %t, length %d; expected %d, %t, length %d",
					seed, step, key, previous, found, table.Len(), expected, expectedFound, len(model))
			}
		}
		if !maps.Equal(maps.Collect(table.All()), model) {
			t.Fatalf("seed %d: All differs from the model", seed)
		}
		table.Clear()
		if table.Len() != 0 || len(maps.Collect(table.All())) != 0 {
			t.Fatalf("seed %d: the table is not empty after Clear", seed)
		}
	}
}

func TestSequentialKeysDoNotCluster(t *testing.T) {
	for _, shift := range []int{0, 8, 32, 44} {
		var table Table[[1]uint64, struct{}]
		for number := range uint64(50000) {
			table.Insert([1]uint64{1<<60 | number<<shift})
		}
		probeCount := 0
		for key := range table.All() {
			index, _ := table.Find(key)
			probeCount += 1 + table.getDistance(table.getHomeIndex(key), index)
		}
		// Uniform hashing needs 2.5 probes at the highest load.
		if mean := float64(probeCount) / float64(table.Len()); mean > 4 {
			t.Errorf("shift %d: %.1f probes per key, expected at most 4", shift, mean)
		}
	}
}
