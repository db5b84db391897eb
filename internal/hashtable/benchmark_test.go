package hashtable

import "testing"

// BenchmarkChurn deletes, inserts and looks up one key in a table of the size of a switch's.
func BenchmarkChurn(b *testing.B) {
	b.Run("words=1", func(b *testing.B) { measureChurn(b, func(n uint64) [1]uint64 { return [1]uint64{n} }) })
	b.Run("words=2", func(b *testing.B) { measureChurn(b, func(n uint64) [2]uint64 { return [2]uint64{n >> 8, n} }) })
}

func measureChurn[K Key](b *testing.B, newKey func(uint64) K) {
	b.Helper()
	const keyCount = 30_000
	var table Table[K, uint64]
	for n := range uint64(keyCount) {
		table.Put(newKey(n+1), n)
	}
	for n := uint64(1); b.Loop(); n++ {
		table.Delete(newKey(n))
		table.Put(newKey(n+keyCount), n)
		table.Get(newKey(n + keyCount/2))
	}
}
