package ovs_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const benchmarkFlowCount = 30000

func BenchmarkApply(b *testing.B) {
	f, flows := newFixture(b), newNeighbors(benchmarkFlowCount)
	f.synchronizeTable(newFence(1, 1), flows)
	for _, putCount := range []int{0, 1, 100} {
		b.Run(fmt.Sprint(putCount, "Flows"), func(b *testing.B) {
			batch := vswitch.Batch{Fence: newFence(1, 1), Puts: flows[:putCount]}
			for b.Loop() {
				for index := range batch.Puts {
					batch.Puts[index].Value ^= 2
				}
				require.NoError(b, f.Apply(&batch))
			}
		})
	}
}

func BenchmarkSynchronize(b *testing.B) {
	f, flows := newFixture(b), newNeighbors(benchmarkFlowCount)
	b.Run("EmptyTable", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			f.synchronizeTable(newFence(1, 1), nil)
			b.StartTimer()
			f.synchronizeTable(newFence(1, 1), flows)
		}
	})
	b.Run("UnchangedTable", func(b *testing.B) {
		f.synchronizeTable(newFence(1, 1), flows)
		for b.Loop() {
			f.synchronizeTable(newFence(1, 1), flows)
		}
	})
}
