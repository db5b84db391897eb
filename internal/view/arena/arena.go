// Package arena stores millions of integer maps, most of them tiny, in memory
// that the garbage collector does not scan.
//
// A Table is an 8-byte handle without pointers. Up to 16 slots are an unsorted
// array in a shared page. More are a hash table with linear probing, in an
// allocation of their own: the Go heap coalesces free memory, and pages do not.
package arena

import (
	"math/bits"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// Word is the type of the keys and values of an Arena.
type Word interface{ uint32 | uint64 }

// Slot is one key and its value. The key of an empty slot is zero.
type Slot[T Word] struct{ Key, Value T }

const (
	maxArrayCapacity = 16
	// hashedCapacity replaces the capacity in the Table of a hash table.
	hashedCapacity = maxArrayCapacity + 1
	capacityBits   = 5
	pageBits       = 16
	// firstPageLength keeps a small arena small. Each page doubles it, up to 1 << pageBits.
	firstPageLength = 64
)

// arrayCapacities maps a number of keys to the capacity of the array for them.
var arrayCapacities = [maxArrayCapacity + 1]uint8{0, 1, 2, 3, 4, 6, 6, 8, 8, 12, 12, 12, 12, 16, 16, 16, 16}

// Table is a map in an Arena. The zero value is empty, and an empty table holds no memory.
type Table struct {
	// location is the page and offset of an array, or an index into Arena.hashTables.
	location         uint32
	countAndCapacity uint32
}

// Len returns the number of keys.
func (t Table) Len() int { return int(t.countAndCapacity >> capacityBits) }

func (t Table) getCapacity() int { return int(t.countAndCapacity & (1<<capacityBits - 1)) }

func (t Table) isHashed() bool { return t.getCapacity() == hashedCapacity }

// Arena holds the slots of tables. Use New. Changing one table never moves the slots of another.
type Arena[T Word] struct {
	pages      [][]Slot[T]
	hashTables [][]Slot[T]
	// seed makes the hash unpredictable, because tenants choose the addresses in keys.
	seed uint64
	// stride is the distance between two indexes of pages, and of hashTables. It is 1 except in a result of NewParts.
	stride int
	// The padding keeps allocations from evicting the cache line that every lookup reads.
	_ [64]byte

	// mutex guards the following fields.
	mutex sync.Mutex
	// lastPage is the index of the last page that is not nil, and usedLength its allocated part.
	lastPage, usedLength int
	// freeLocations is indexed by capacity.
	freeLocations [hashedCapacity + 1][]uint32
}

// New returns an empty arena.
func New[T Word]() *Arena[T] {
	return NewParts[T](1)[0]
}

// ReserveConcurrentUse lets goroutines then use and change up to tableCount
// tables concurrently, as long as no two of them use the same table.
// It extends a.pages and a.hashTables, which an allocation would otherwise move under a reader.
func (a *Arena[T]) ReserveConcurrentUse(tableCount int) {
	// A table that is being resized has two locations.
	for free := &a.freeLocations[hashedCapacity]; len(*free) < 2*tableCount; {
		*free, a.hashTables = append(*free, uint32(len(a.hashTables))), append(a.hashTables, nil)
	}
	// A table leaves at most one free array of each capacity behind. The pages below the full length number less than pageBits.
	const slotsPerTable = 4 * maxArrayCapacity
	pageCount := a.lastPage + pageBits + 2*tableCount*slotsPerTable>>pageBits
	a.pages = append(a.pages, make([][]Slot[T], max(0, pageCount-len(a.pages)))...)
}

// GetSlots returns the keys and values of t, among empty slots and in no particular order.
// The result is valid until a key is added to t or deleted from it.
func (a *Arena[T]) GetSlots(t Table) []Slot[T] {
	if t.isHashed() {
		return a.hashTables[t.location]
	}
	return a.pages[t.location>>pageBits][uint16(t.location):][:t.Len()]
}

func (a *Arena[T]) getHomeIndex(key T, slotCount int) int {
	high, low := bits.Mul64(a.seed^uint64(key), 0x9e3779b97f4a7c15)
	index, _ := bits.Mul64((high^low)*0xd6e8feb86659fd93, uint64(slotCount))
	return int(index)
}

// probe returns the index of key in a hash table, or that of the empty slot where it belongs.
func (a *Arena[T]) probe(slots []Slot[T], key T) int {
	index := a.getHomeIndex(key, len(slots))
	for slots[index].Key != key && slots[index].Key != 0 {
		index++
		if index == len(slots) {
			index = 0
		}
	}
	return index
}

// findIndex returns the index of key in slots, which are those of t.
func (a *Arena[T]) findIndex(t Table, slots []Slot[T], key T) (index int, found bool) {
	if t.isHashed() {
		index = a.probe(slots, key)
		return index, slots[index].Key != 0
	}
	for index := range slots {
		if slots[index].Key == key {
			return index, true
		}
	}
	return len(slots), false
}

// Find returns a pointer to the value of key, or nil. It is valid as long as the result of GetSlots.
func (a *Arena[T]) Find(t Table, key T) *T {
	slots := a.GetSlots(t)
	if index, found := a.findIndex(t, slots, key); found {
		return &slots[index].Value
	}
	return nil
}

// Insert is Find, but first adds key with the value 0 unless it is present. key must not be 0.
func (a *Arena[T]) Insert(t *Table, key T) (value *T, found bool) {
	slots := a.GetSlots(*t)
	index, found := a.findIndex(*t, slots, key)
	if found {
		return &slots[index].Value, true
	}
	if count := t.Len() + 1; count > a.getKeyLimit(*t) {
		if t.isHashed() {
			count += count / 4
		}
		a.resize(t, count)
		slots = a.GetSlots(*t)
		index, _ = a.findIndex(*t, slots, key)
	}
	t.countAndCapacity += 1 << capacityBits
	added := &slots[:index+1][index]
	*added = Slot[T]{Key: key}
	return &added.Value, false
}

// getKeyLimit returns the number of keys that t can hold without a resize.
func (a *Arena[T]) getKeyLimit(t Table) int {
	if t.isHashed() {
		return len(a.hashTables[t.location]) * 3 / 4
	}
	return t.getCapacity()
}

// Reserve resizes t unless it can hold count keys. The caller must then add a key.
func (a *Arena[T]) Reserve(t *Table, count int) {
	if count > a.getKeyLimit(*t) {
		a.resize(t, count)
	}
}

// Delete removes key if it is present.
func (a *Arena[T]) Delete(t *Table, key T) {
	slots := a.GetSlots(*t)
	index, found := a.findIndex(*t, slots, key)
	if !found {
		return
	}
	t.countAndCapacity -= 1 << capacityBits
	capacity := t.getCapacity()
	if t.isHashed() {
		capacity = len(slots)
		a.closeGap(slots, index)
	} else {
		slots[index] = slots[len(slots)-1]
	}
	if t.Len()*4 < capacity {
		a.resize(t, t.Len())
	}
}

// DeleteZeroValues removes keys, which must be exactly those of t with the value 0.
//
// For many keys it rebuilds the table once. They often come in the order of another
// table's slots, so Delete would shrink t into one long probe sequence.
func (a *Arena[T]) DeleteZeroValues(t *Table, keys []T) {
	if !t.isHashed() || len(keys) < t.Len()/8 {
		for _, key := range keys {
			a.Delete(t, key)
		}
		return
	}
	slots := a.GetSlots(*t)
	for index := range slots {
		if slots[index].Value == 0 {
			slots[index].Key = 0
		}
	}
	t.countAndCapacity -= uint32(len(keys)) << capacityBits
	a.resize(t, t.Len())
}

// closeGap empties slots[gap] and moves back each following key whose probe
// sequence crosses the gap, so that no tombstone is needed.
func (a *Arena[T]) closeGap(slots []Slot[T], gap int) {
	for index, gapDistance := gap, 0; ; {
		index++
		if index == len(slots) {
			index = 0
		}
		if slots[index].Key == 0 {
			slots[gap] = Slot[T]{}
			return
		}
		gapDistance++
		homeDistance := index - a.getHomeIndex(slots[index].Key, len(slots))
		if homeDistance < 0 {
			homeDistance += len(slots)
		}
		if homeDistance >= gapDistance {
			slots[gap], gap, gapDistance = slots[index], index, 0
		}
	}
}

// resize moves t to new slots that can hold count keys.
func (a *Arena[T]) resize(t *Table, count int) {
	previous, previousSlots := *t, a.GetSlots(*t)
	*t = a.allocate(count)
	t.countAndCapacity += uint32(previous.Len()) << capacityBits
	slots, index := a.GetSlots(*t), -1
	for _, moved := range previousSlots {
		if moved.Key == 0 {
			continue
		}
		index++
		if t.isHashed() {
			index = a.probe(slots, moved.Key)
		}
		slots[index] = moved
	}
	if previous.isHashed() {
		a.hashTables[previous.location] = nil
	}
	if capacity := previous.getCapacity(); capacity > 0 {
		a.mutex.Lock()
		a.freeLocations[capacity] = append(a.freeLocations[capacity], previous.location)
		a.mutex.Unlock()
	}
}

// allocate returns a table without keys that can hold count.
func (a *Arena[T]) allocate(count int) Table {
	if count == 0 {
		return Table{}
	}
	capacity := hashedCapacity
	if count <= maxArrayCapacity {
		capacity = int(arrayCapacities[count])
	}
	t := Table{countAndCapacity: uint32(capacity)}
	a.mutex.Lock()
	switch free := a.freeLocations[capacity]; {
	case len(free) > 0:
		t.location, a.freeLocations[capacity] = free[len(free)-1], free[:len(free)-1]
	case t.isHashed():
		t.location, a.hashTables = uint32(len(a.hashTables)), append(a.hashTables, make([][]Slot[T], a.stride)...)
	default:
		if length := len(a.pages[a.lastPage]); a.usedLength+capacity > length {
			a.lastPage += a.stride
			// After ReserveConcurrentUse, other goroutines read a.pages.
			if missingCount := a.lastPage + 1 - len(a.pages); missingCount > 0 {
				a.pages = append(a.pages, make([][]Slot[T], missingCount)...)
			}
			a.pages[a.lastPage], a.usedLength = make([]Slot[T], min(2*length, 1<<pageBits)), 0
		}
		t.location = uint32(a.lastPage<<pageBits | a.usedLength)
		a.usedLength += capacity
	}
	a.mutex.Unlock()
	if t.isHashed() {
		a.hashTables[t.location] = make([]Slot[T], count*5/3)
	}
	return t
}

// PrefetchAddress prefetches the address of t's slots, for which the other methods would wait.
func (a *Arena[T]) PrefetchAddress(t Table) {
	if t.isHashed() {
		prefetch.Slice(a.hashTables[t.location:][:1])
	}
}

// PrefetchKey prefetches the slots that a lookup of key in t reads first.
func (a *Arena[T]) PrefetchKey(t Table, key T) {
	slots := a.GetSlots(t)
	if t.isHashed() {
		const probeLength = 4
		slots = slots[a.getHomeIndex(key, len(slots)):]
		slots = slots[:min(len(slots), probeLength)]
	}
	prefetch.Slice(slots)
}

// PrefetchSlots prefetches the start of GetSlots(t). The processor continues a sequential read by itself.
func (a *Arena[T]) PrefetchSlots(t Table) {
	const maxSlotCount = 32
	slots := a.GetSlots(t)
	prefetch.Slice(slots[:min(len(slots), maxSlotCount)])
}
