// Package hashtable provides a dense, pointer-free hash table for integer keys.
//
// A fleet holds hundreds of millions of entries and flows. Go's map needs about
// twice the memory for them, and two cache misses per lookup instead of one.
package hashtable

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// Key is the set of key types. The zero key marks an empty slot and cannot be stored.
type Key interface {
	~[1]uint64 | ~[2]uint64 | ~[3]uint64 | ~[4]uint64
}

type slot[K Key, V any] struct {
	key   K
	value V
}

// Table is an open-addressing hash table with linear probing. The zero value is empty.
type Table[K Key, V any] struct {
	slots []slot[K, V]
	count int
	// seed differs between tables. Tenants choose addresses, so the hash must be
	// unpredictable, and copying one table into another in slot order would take
	// quadratic time if they shared it. Growth keeps it, and so writes sequentially.
	seed uint64
}

// Len returns the number of keys.
func (t *Table[K, V]) Len() int { return t.count }

// SlotCount returns the upper bound of the indexes that Find returns.
func (t *Table[K, V]) SlotCount() int { return len(t.slots) }

func (t *Table[K, V]) getHomeIndex(key K) int {
	hash := t.seed
	for i := 0; i < len(key); i++ { //nolint:intrange // The length of a type parameter cannot be ranged over.
		high, low := bits.Mul64(hash^key[i], 0x9e3779b97f4a7c15)
		hash = high ^ low
	}
	index, _ := bits.Mul64(hash*0xd6e8feb86659fd93, uint64(len(t.slots)))
	return int(index)
}

// Find returns the index of key's slot, which is valid until the table is modified.
func (t *Table[K, V]) Find(key K) (index int, found bool) {
	if len(t.slots) == 0 {
		return 0, false
	}
	var empty K
	for index = t.getHomeIndex(key); ; {
		switch t.slots[index].key {
		case empty:
			return index, false
		case key:
			return index, true
		}
		index++
		if index == len(t.slots) {
			index = 0
		}
	}
}

// Prefetch starts loading the slots that an operation on key is likely to read.
func (t *Table[K, V]) Prefetch(key K) {
	const typicalProbeCount = 5
	if len(t.slots) > 0 {
		home := &t.slots[t.getHomeIndex(key)]
		prefetch.Lines(home, min(3, 1+int(typicalProbeCount*unsafe.Sizeof(*home)+prefetch.LineSize/2)/prefetch.LineSize))
	}
}

// GetSlot returns the content of the slot at index. The key of an empty slot is zero.
func (t *Table[K, V]) GetSlot(index int) (K, V) { return t.slots[index].key, t.slots[index].value }

// Get returns the value of key.
func (t *Table[K, V]) Get(key K) (value V, found bool) {
	if index, found := t.Find(key); found {
		return t.slots[index].value, true
	}
	return value, false
}

// GetPointer returns a pointer to the value of key, or nil. It is valid until a key is added or deleted.
func (t *Table[K, V]) GetPointer(key K) *V {
	if index, found := t.Find(key); found {
		return &t.slots[index].value
	}
	return nil
}

// Insert adds key with the zero value unless it is present. The returned
// pointer to its value is valid until a key is added or deleted.
func (t *Table[K, V]) Insert(key K) (value *V, found bool) {
	index, found := t.Find(key)
	if !found {
		if (t.count+1)*4 > len(t.slots)*3 {
			t.Reserve(t.count + 1)
			index, _ = t.Find(key)
		}
		t.slots[index].key = key
		t.count++
	}
	return &t.slots[index].value, found
}

// Put sets the value of key and returns the previous one.
func (t *Table[K, V]) Put(key K, value V) (previous V, found bool) {
	pointer, found := t.Insert(key)
	previous, *pointer = *pointer, value
	return previous, found
}

// Delete removes key and returns its value.
func (t *Table[K, V]) Delete(key K) (previous V, found bool) {
	gap, found := t.Find(key)
	if !found {
		return previous, false
	}
	previous = t.slots[gap].value
	t.count--
	// Move back each following key whose probe sequence crosses the gap, so
	// that no tombstone is needed.
	var empty K
	for index := gap; ; {
		index++
		if index == len(t.slots) {
			index = 0
		}
		if t.slots[index].key == empty {
			break
		}
		if t.getDistance(t.getHomeIndex(t.slots[index].key), index) >= t.getDistance(gap, index) {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = slot[K, V]{}
	return previous, true
}

func (t *Table[K, V]) getDistance(from, to int) int {
	if to < from {
		return to + len(t.slots) - from
	}
	return to - from
}

// HasRoom reports whether the table holds count keys without growing.
func (t *Table[K, V]) HasRoom(count int) bool { return count*4 <= len(t.slots)*3 }

// Reserve makes room for count keys in all. The load stays at or below 3/4.
func (t *Table[K, V]) Reserve(count int) {
	if !t.HasRoom(count) {
		t.resize(max(count*8/5+1, len(t.slots)*3/2))
	}
}

func (t *Table[K, V]) resize(slotCount int) {
	previous := t.slots
	if len(previous) == 0 {
		t.seed = rand.Uint64()
	}
	// A small table that is cleared and refilled grows within the memory that it had before.
	var saved [32]slot[K, V]
	if len(previous) <= len(saved) && slotCount <= cap(previous) {
		previous = append(saved[:0], previous...)
		clear(t.slots)
		t.slots = t.slots[:slotCount]
	} else {
		t.slots = make([]slot[K, V], slotCount)
		// make does not touch fresh memory. One sequential pass spares each random insertion a cache miss.
		clear(t.slots)
	}
	var empty K
	for _, moved := range previous {
		if moved.key != empty {
			index, _ := t.Find(moved.key)
			t.slots[index] = moved
		}
	}
}

// Clear removes all keys. The next Reserve or Insert reuses the memory, but only
// as much as it needs, so a table that was once large is not slow afterwards.
func (t *Table[K, V]) Clear() {
	clear(t.slots)
	t.slots, t.count = t.slots[:0], 0
}

// All iterates in no particular order. The table must not be modified meanwhile.
func (t *Table[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		var empty K
		for _, current := range t.slots {
			if current.key != empty && !yield(current.key, current.value) {
				return
			}
		}
	}
}
