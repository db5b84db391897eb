package view

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// Store holds all partitions of a cluster and the dependencies between them,
// and queues each change for the subscribers whose view it alters. It is not
// safe for concurrent use.
type Store struct {
	seed       entry.Seed
	version    uint64
	partitions hashtable.Table[key, *partition]
	roots      map[string]*partition
	// hypervisors is the inverse of roots.
	hypervisors map[entry.PartitionID]string
	subscribers map[string]*Subscriber
	history     history

	// Scratch space of Apply.
	modified  []*partition
	originals []original
	puts      []entry.Entry
	deletes   []uint64
}

// key is an entry key or a partition ID.
type key = [1]uint64

func newKey(id entry.PartitionID) key { return key{uint64(id)} }

// partition exists while it has entries, dependencies or a hypervisor.
type partition struct {
	id          entry.PartitionID
	summary     entry.Summary
	subscribers []*Subscriber
	children    hashtable.Table[key, dependency]
	entries     hashtable.Table[key, contribution]
	parents     hashtable.Table[key, struct{}]
	// encoded caches the blocks that replace the whole partition.
	encoded []entry.Chunk
	// lastRecord is the history sequence number of the last change of entries.
	lastRecord uint64
	// lastOriginal is 1 + the index of the partition's last element of Store.originals.
	lastOriginal int
}

type dependency struct {
	child *partition
	count int
}

type contribution struct {
	value    uint64
	count    uint32
	modified bool
}

// original is an entry as it was before the update in progress.
type original struct {
	entry.Entry
	present bool
	// previous continues the list that starts at partition.lastOriginal.
	previous int
}

// NewStore returns a store at version with the content of the whole-state update, which may be nil.
func NewStore(seed entry.Seed, version uint64, update *Update) *Store {
	store := &Store{
		seed:        seed,
		roots:       map[string]*partition{},
		hypervisors: map[entry.PartitionID]string{},
		subscribers: map[string]*Subscriber{},
		history:     history{disabled: true},
	}
	store.Apply(version, update, time.Time{})
	store.history = history{firstSequence: 1, horizon: version}
	return store
}

// GetVersion returns the version of the last Apply.
func (s *Store) GetVersion() uint64 { return s.version }

// Apply advances the store to version. The update may be nil.
func (s *Store) Apply(version uint64, update *Update, now time.Time) {
	s.version = version
	s.history.advance(now)
	if update == nil {
		return
	}
	s.applyEntries(update)
	// Additions come first, so that a dependency in both lists never reaches a count of zero.
	for _, added := range update.AddedDependencies {
		s.addDependency(added)
	}
	s.applyRoots(update)
	for _, removed := range update.RemovedDependencies {
		s.removeDependency(removed)
	}
	for _, modified := range s.modified {
		s.releaseIfUnused(modified)
	}
	s.modified, s.originals = resetScratch(s.modified), resetScratch(s.originals)
}

// resetScratch empties scratch, and frees it after a large update.
func resetScratch[T any](scratch []T) []T {
	if cap(scratch) > 1<<12 {
		return nil
	}
	clear(scratch)
	return scratch[:0]
}

func (s *Store) getPartition(id entry.PartitionID) *partition {
	found, exists := s.partitions.Insert(newKey(id))
	if !exists {
		*found = &partition{id: id}
	}
	return *found
}

func (s *Store) releaseIfUnused(p *partition) {
	if p.entries.Len()+p.children.Len()+p.parents.Len() == 0 && s.hypervisors[p.id] == "" {
		s.partitions.Delete(newKey(p.id))
	}
}

func (s *Store) applyEntries(update *Update) {
	for _, record := range update.Removed {
		s.modifyEntry(record).count--
	}
	for _, record := range update.Added {
		added := s.modifyEntry(record)
		added.value = record.Value
		added.count++
	}
	for _, modified := range s.modified {
		s.publishEntries(modified)
	}
}

// modifyEntry returns the contribution to record's key, after saving its original.
func (s *Store) modifyEntry(record entry.Record) *contribution {
	p := s.getPartition(record.Partition)
	current, present := p.entries.Insert(key{record.Key})
	if !current.modified {
		current.modified = true
		if p.lastOriginal == 0 {
			s.modified = append(s.modified, p)
		}
		s.originals = append(s.originals, original{entry.Entry{Key: record.Key, Value: current.value}, present, p.lastOriginal})
		p.lastOriginal = len(s.originals)
	}
	return current
}

// publishEntries encodes the net change of p once, for its subscribers and for the history.
func (s *Store) publishEntries(p *partition) {
	var difference entry.Summary
	s.puts, s.deletes = s.puts[:0], s.deletes[:0]
	for ; p.lastOriginal != 0; p.lastOriginal = s.originals[p.lastOriginal-1].previous {
		before := s.originals[p.lastOriginal-1]
		current := p.entries.GetPointer(key{before.Key})
		current.modified = false
		after, present := entry.Entry{Key: before.Key, Value: current.value}, current.count > 0
		if !present {
			p.entries.Delete(key{before.Key})
		}
		if present == before.present && (!present || after == before.Entry) {
			continue
		}
		if before.present {
			difference.Subtract(s.seed.Summarize(entry.Record{Partition: p.id, Entry: before.Entry}))
		}
		if present {
			difference.Add(s.seed.Summarize(entry.Record{Partition: p.id, Entry: after}))
			s.puts = append(s.puts, after)
		} else {
			s.deletes = append(s.deletes, after.Key)
		}
	}
	if len(s.puts)+len(s.deletes) == 0 {
		return
	}
	previousDigest := p.summary.DigestLow
	p.summary.Add(difference)
	p.encoded = nil
	if s.history.disabled {
		return
	}
	var encoder entry.Encoder
	encoder.Delete(p.id, s.deletes)
	encoder.Put(p.id, s.puts)
	chunks := encoder.Finish()
	size := entry.GetSize(chunks)
	p.lastRecord = s.history.append(record{
		version: s.version, partition: p.id, chunks: chunks, previousDigest: previousDigest, previousRecord: p.lastRecord,
	})
	for _, subscriber := range p.subscribers {
		subscriber.enqueue(chunks, size, difference)
	}
}

// encode returns the blocks that replace the whole partition.
func (s *Store) encode(p *partition) []entry.Chunk {
	if p.encoded == nil {
		s.puts = s.puts[:0]
		for entryKey, current := range p.entries.All() {
			s.puts = append(s.puts, entry.Entry{Key: entryKey[0], Value: current.value})
		}
		var encoder entry.Encoder
		encoder.Replace(p.id, s.puts)
		p.encoded = encoder.Finish()
	}
	return p.encoded
}

func (s *Store) addDependency(added Dependency) {
	parent, child := s.getPartition(added.Parent), s.getPartition(added.Child)
	edge, exists := parent.children.Insert(newKey(child.id))
	*edge = dependency{child, edge.count + 1}
	if exists {
		return
	}
	child.parents.Insert(newKey(parent.id))
	s.history.append(record{version: s.version, partition: parent.id})
	for _, subscriber := range parent.subscribers {
		s.extendView(subscriber, child)
	}
}

func (s *Store) removeDependency(removed Dependency) {
	parent := s.getPartition(removed.Parent)
	edge := parent.children.GetPointer(newKey(removed.Child))
	if edge.count--; edge.count > 0 {
		return
	}
	child := edge.child
	parent.children.Delete(newKey(child.id))
	child.parents.Delete(newKey(parent.id))
	s.history.append(record{version: s.version, partition: parent.id, removedChild: child.id})
	for _, subscriber := range parent.subscribers {
		s.reduceView(subscriber, child)
	}
	s.modified = append(s.modified, parent, child)
}

func (s *Store) applyRoots(update *Update) {
	if len(update.AddedRoots)+len(update.RemovedRoots) == 0 {
		return
	}
	final := map[string]*partition{}
	for _, removed := range update.RemovedRoots {
		final[removed.Hypervisor] = nil
		delete(s.hypervisors, removed.Partition)
	}
	for _, added := range update.AddedRoots {
		final[added.Hypervisor] = s.getPartition(added.Partition)
		s.hypervisors[added.Partition] = added.Hypervisor
	}
	for hypervisor, root := range final {
		previous, subscriber := s.roots[hypervisor], s.subscribers[hypervisor]
		if root == previous {
			continue
		}
		s.history.append(record{version: s.version, hypervisor: hypervisor})
		delete(s.roots, hypervisor)
		if root != nil {
			s.roots[hypervisor] = root
		}
		if root != nil && subscriber != nil {
			s.extendView(subscriber, root)
		}
		if previous != nil && subscriber != nil {
			s.reduceView(subscriber, previous)
		}
		if previous != nil {
			s.modified = append(s.modified, previous)
		}
	}
}

// GetRecords returns the view of hypervisor, in no particular order.
func (s *Store) GetRecords(hypervisor string) []entry.Record {
	var records []entry.Record
	var visited hashtable.Table[key, struct{}]
	var visit func(p *partition)
	visit = func(p *partition) {
		if _, found := visited.Insert(newKey(p.id)); found {
			return
		}
		for entryKey, current := range p.entries.All() {
			records = append(records, entry.Record{Partition: p.id, Entry: entry.Entry{Key: entryKey[0], Value: current.value}})
		}
		for _, edge := range p.children.All() {
			visit(edge.child)
		}
	}
	if root := s.roots[hypervisor]; root != nil {
		visit(root)
	}
	return records
}
