package reconcile

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// stage collects how a snapshot or a delta differs from the input, without
// modifying the input.
type stage struct {
	indexes    hashtable.Table[key, int]
	partitions []stagedPartition
	// needsContext is the opposite of Change.IsReplayable.
	needsContext bool
	// decoder and blocks are the scratch space of Input.stageBlocks.
	decoder entry.Decoder
	blocks  [32]entry.Block
}

// prefetchDistance is the number of a block's entries whose cache misses overlap.
const prefetchDistance = 8

// prefetchEntry prepares the lookup of block's entry or key at position, if it has one.
func prefetchEntry(entries *entryTable, block *entry.Block, position int) {
	switch {
	case position >= block.Count || block.IsWide:
	case block.Operation == entry.OperationPut:
		entries.Prefetch(key{block.GetEntry(position).Key})
	case block.Operation == entry.OperationDelete:
		entries.Prefetch(key{block.GetKey(position)})
	}
}

// Stages are pooled because an agent needs one for microseconds at a time.
var stagePool = sync.Pool{New: func() any { return new(stage) }}

type stagedPartition struct {
	id entry.PartitionID
	// current shares its slots with the input's table and is only read.
	current entryTable
	// puts holds the entries that are new or have another value.
	puts entryTable
	// marked means that each entry of current is stale unless its slot's bit in unmarked is set.
	marked   bool
	unmarked []uint64
	// deletes holds the keys to remove from a partition that is not marked.
	deletes hashtable.Table[key, struct{}]
	// generation is the input's generation when a session last accounted for the partition.
	generation uint64
	// missingCount is the number of entries that the last Replace announced and that have not arrived.
	missingCount int
	// lastKey is that of the last of those entries that has arrived, and isUnsorted is set if one was below its predecessor's.
	lastKey    uint64
	isUnsorted bool
	// receivedSize is the number of bytes of the snapshots' blocks since the last Replace.
	receivedSize int
	// difference is the partition's new summary minus its current one, as of collectChange.
	difference entry.Summary
	// removedStart and removedEnd delimit the partition's part of the change's Removed records.
	removedStart, removedEnd int
}

func (s *stage) release() {
	for index := range s.partitions {
		s.partitions[index].current = entryTable{}
		s.partitions[index].reset()
	}
	s.partitions = s.partitions[:0]
	s.indexes.Clear()
	s.needsContext = false
	stagePool.Put(s)
}

func (s *stage) addPartition(id entry.PartitionID, current entryTable, generation uint64) *stagedPartition {
	s.indexes.Reserve(len(s.blocks))
	s.indexes.Put(key{uint64(id)}, len(s.partitions))
	s.partitions = slices.Grow(s.partitions, 1)[:len(s.partitions)+1]
	staged := &s.partitions[len(s.partitions)-1]
	staged.id, staged.current, staged.generation = id, current, generation
	return staged
}

func (p *stagedPartition) reset() {
	p.marked, p.missingCount, p.receivedSize, p.lastKey, p.isUnsorted = false, 0, 0, 0, false
	p.puts.Clear()
	p.deletes.Clear()
}

// mark makes every entry stale. expectedCount entries are about to follow.
func (p *stagedPartition) mark(expectedCount int) {
	p.reset()
	p.marked, p.missingCount = true, expectedCount
	wordCount := (p.current.SlotCount() + 63) / 64
	p.unmarked = slices.Grow(p.unmarked[:0], wordCount)[:wordCount]
	clear(p.unmarked)
	if p.current.Len() == 0 {
		// The table will become the partition's, so it gets exactly the needed size.
		const maxReservedCount = 1 << 18
		p.puts = entryTable{}
		p.puts.Reserve(min(expectedCount, maxReservedCount))
	}
}

func (p *stagedPartition) put(block *entry.Block, interner *entry.Interner) error {
	p.missingCount = max(0, p.missingCount-block.Count)
	if !p.marked {
		// In a delta, nearly every entry differs.
		p.puts.Reserve(p.puts.Len() + block.Count)
	}
	for index := range block.Count {
		prefetchEntry(&p.current, block, index+prefetchDistance)
		received := block.GetEntry(index)
		if !received.IsValid() {
			return fmt.Errorf("%w: entry of unknown kind %d", entry.ErrMalformed, received.Kind())
		}
		p.lastKey, p.isUnsorted = received.Key, p.isUnsorted || received.Key < p.lastKey
		storedKey, value := interner.Intern(received)
		entryKey := key{storedKey}
		slot, found := p.current.Find(entryKey)
		if found && p.marked {
			p.unmarked[slot/64] |= 1 << (slot % 64)
		}
		if p.deletes.Len() > 0 {
			p.deletes.Delete(entryKey)
		}
		if !found || p.getValue(slot) != value {
			p.puts.Put(entryKey, value)
		} else if p.puts.Len() > 0 {
			p.puts.Delete(entryKey)
		}
	}
	return nil
}

func (p *stagedPartition) getValue(slot int) uint64 {
	_, value := p.current.GetSlot(slot)
	return value
}

func (p *stagedPartition) delete(block *entry.Block, interner *entry.Interner) {
	if !p.marked {
		p.deletes.Reserve(p.deletes.Len() + block.Count)
	}
	for index := range block.Count {
		prefetchEntry(&p.current, block, index+prefetchDistance)
		p.deleteKey(key{interner.InternKey(block.GetDeleted(index))})
	}
}

func (p *stagedPartition) deleteKey(entryKey key) {
	p.puts.Delete(entryKey)
	switch slot, found := p.current.Find(entryKey); {
	case !found:
	case p.marked:
		p.unmarked[slot/64] &^= 1 << (slot % 64)
	default:
		p.deletes.Insert(entryKey)
	}
}

func (p *stagedPartition) deleteFingerprints(seed entry.Seed, block *entry.Block, interner *entry.Interner) {
	var fingerprints hashtable.Table[key, struct{}]
	fingerprints.Reserve(4 * block.Count) // Most lookups miss, which is fast in a sparse table.
	for index := range block.Count {
		fingerprints.Insert(key{block.GetKey(index)})
	}
	stale := make([]key, 0, block.Count)
	for held := range p.listEntries(interner) {
		if _, isStale := fingerprints.Find(key{seed.Fingerprint(held)}); isStale {
			stale = append(stale, key{interner.InternKey(held)})
		}
	}
	for _, entryKey := range stale {
		p.deleteKey(entryKey)
	}
}

func (p *stagedPartition) isMarked(slot int) bool {
	return p.marked && p.unmarked[slot/64]>>(slot%64)&1 == 0
}

// listEntries iterates over the partition's content with the staged changes.
func (p *stagedPartition) listEntries(interner *entry.Interner) iter.Seq[entry.Entry] {
	return func(yield func(entry.Entry) bool) { p.visitEntries(interner, yield) }
}

func (p *stagedPartition) visitEntries(interner *entry.Interner, yield func(entry.Entry) bool) {
	for slot := range p.current.SlotCount() {
		entryKey, value := p.current.GetSlot(slot)
		if entryKey == (key{}) || p.isMarked(slot) {
			continue
		}
		if p.puts.Len()+p.deletes.Len() > 0 && (p.puts.GetPointer(entryKey) != nil || p.deletes.GetPointer(entryKey) != nil) {
			continue
		}
		if !yield(interner.Resolve(entryKey[0], value)) {
			return
		}
	}
	for entryKey, value := range p.puts.All() {
		if !yield(interner.Resolve(entryKey[0], value)) {
			return
		}
	}
}

// collectChange appends the partition's net change to change, and sets p.difference.
func (p *stagedPartition) collectChange(seed entry.Seed, change *Change, interner *entry.Interner) {
	p.removedStart, p.difference = len(change.Removed), entry.Summary{}
	defer func() { p.removedEnd = len(change.Removed) }()
	remove := func(entryKey key, value uint64) {
		record := entry.Record{Partition: p.id, Entry: interner.Resolve(entryKey[0], value)}
		change.Removed = append(change.Removed, record)
		p.difference.Subtract(seed.Summarize(record))
	}
	if p.marked && p.countUnmarked() < p.current.Len() {
		for slot := range p.current.SlotCount() {
			if entryKey, value := p.current.GetSlot(slot); entryKey != (key{}) && p.isMarked(slot) {
				remove(entryKey, value)
			}
		}
	}
	if p.deletes.Len() > 0 {
		for entryKey := range p.deletes.All() {
			value, _ := p.current.Get(entryKey)
			remove(entryKey, value)
		}
	}
	if p.puts.Len() == 0 {
		return
	}
	for entryKey, value := range p.puts.All() {
		if previous, found := p.current.Get(entryKey); found {
			remove(entryKey, previous)
		}
		record := entry.Record{Partition: p.id, Entry: interner.Resolve(entryKey[0], value)}
		change.Added = append(change.Added, record)
		p.difference.Add(seed.Summarize(record))
	}
}

// getCount returns the partition's new number of entries, as of collectChange.
func (p *stagedPartition) getCount() int { return p.current.Len() + int(p.difference.Count) }

func (p *stagedPartition) countUnmarked() int {
	count := 0
	for _, word := range p.unmarked {
		count += bits.OnesCount64(word)
	}
	return count
}
