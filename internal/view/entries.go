package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// entryBuffers is the scratch space of one goroutine that changes entries.
type entryBuffers struct {
	puts, wideDeletes []entry.Entry
	deletes           []uint64
	encoder           entry.Encoder
}

// entryEffect is the net change of one partition's entries.
type entryEffect struct {
	isChanged      bool
	previousDigest uint64
	difference     entry.Summary
	// chunks is empty while the history is disabled.
	chunks []entry.Chunk
}

// applyEntryChange encodes the net change of one partition once, for its subscribers and for the history.
func (s *Store) applyEntryChange(change *entryChange) {
	effect := s.mergeEntries(change, &s.entryBuffers)
	if !effect.isChanged {
		return
	}
	if s.encoder.GetSize() > maxCopiedSize && s.partitions.get(change.partition).views.Len() > 0 {
		s.chunks = s.encoder.Finish()
	} else {
		s.chunks = s.encoder.Flush(s.chunks[:0])
	}
	effect.chunks = s.chunks
	s.publishEffect(change.partition, &effect)
}

// mergeEntries changes one partition, and adds the blocks of the effect to
// buffers.encoder. Beside the partition it writes only its shard of s.duplicates and s.interners.
func (s *Store) mergeEntries(change *entryChange, buffers *entryBuffers) (effect entryEffect) {
	p := s.partitions.get(change.partition)
	wasEmpty := p.entries.Len() == 0
	if wasEmpty {
		s.entries.Reserve(&p.entries, len(change.added))
	}
	buffers.puts, buffers.deletes, buffers.wideDeletes = buffers.puts[:0], buffers.deletes[:0], buffers.wideDeletes[:0]
	for removed, added := change.removed, change.added; len(removed)+len(added) > 0; {
		// The records of a large change are beyond those that prefetchEntryChange covers.
		if len(added) > lookahead {
			s.entries.PrefetchKey(p.entries, added[lookahead].Key)
		}
		var changed entry.Record
		if len(added) == 0 || len(removed) > 0 && removed[0].CompareKey(added[0].Entry) < 0 {
			changed = removed[0]
		} else {
			changed = added[0]
		}
		countDifference := 0
		for ; len(removed) > 0 && removed[0].HasEqualKey(changed.Entry); removed = removed[1:] {
			countDifference--
		}
		for ; len(added) > 0 && added[0].HasEqualKey(changed.Entry); added = added[1:] {
			countDifference++
		}
		s.applyContributions(p, changed, countDifference, &effect.difference, buffers)
	}
	s.interners[getShard(change.id)].Sweep()
	if len(buffers.puts)+len(buffers.deletes)+len(buffers.wideDeletes) == 0 {
		return effect
	}
	effect.isChanged, effect.previousDigest = true, p.digestLow
	p.digestHigh += effect.difference.DigestHigh
	p.digestLow += effect.difference.DigestLow
	switch {
	case s.history.disabled:
	case wasEmpty:
		// The change may follow a snapshot that omits p. A Put would then unmark the agent's stale entries of p.
		buffers.encoder.Replace(p.getID(), buffers.puts)
	default:
		buffers.encoder.Delete(p.getID(), buffers.deletes)
		buffers.encoder.DeleteWide(p.getID(), buffers.wideDeletes)
		buffers.encoder.Put(p.getID(), buffers.puts)
	}
	return effect
}

// applyContributions adds countDifference to the number of contributions to
// changed.Key, and gives any that remain changed.Value. It adds the effect on p's
// entries to difference, and to buffers.puts or buffers.deletes.
func (s *Store) applyContributions(p *partition, changed entry.Record, countDifference int, difference *entry.Summary, buffers *entryBuffers) {
	interner := &s.interners[getShard(changed.Partition)]
	storedKey, storedValue := interner.Intern(changed.Entry)
	value, wasPresent := s.entries.Insert(&p.entries, storedKey)
	duplicates := &s.duplicates[getShard(changed.Partition)]
	duplicateKey, previousCount := [2]uint64{uint64(changed.Partition), storedKey}, 0
	if wasPresent {
		duplicateCount, _ := duplicates.Get(duplicateKey)
		previousCount = 1 + duplicateCount
	}
	count := previousCount + countDifference
	if count > 1 {
		duplicates.Put(duplicateKey, count-1)
	} else if previousCount > 1 {
		duplicates.Delete(duplicateKey)
	}
	if wasPresent && count > 0 && *value == storedValue {
		return
	}
	if wasPresent {
		difference.Subtract(s.seed.Summarize(entry.Record{Partition: changed.Partition, Entry: interner.Resolve(storedKey, *value)}))
		interner.Release(storedKey, *value)
	}
	if count > 0 {
		*value, buffers.puts = storedValue, append(buffers.puts, changed.Entry)
		difference.Add(s.seed.Summarize(changed))
		interner.Retain(storedKey, storedValue)
		return
	}
	s.entries.Delete(&p.entries, storedKey)
	if changed.IsWide() {
		buffers.wideDeletes = append(buffers.wideDeletes, changed.Entry)
	} else {
		buffers.deletes = append(buffers.deletes, changed.Key)
	}
}

// publishEffect passes a change of the partition at index to the history and to
// its subscribers. Chunks above maxCopiedSize must be immutable if it has any.
func (s *Store) publishEffect(index partitionIndex, effect *entryEffect) {
	p := s.partitions.get(index)
	if p.hasImage {
		s.updateImage(index, effect.chunks)
	}
	if p.entries.Len() == 0 {
		s.reduced = append(s.reduced, index)
	}
	isInSharedQueue := s.shareEffect(index, effect)
	sequence := s.history.getNextSequence()
	s.history.appendEntryChange(s.version, p, effect.previousDigest, effect.chunks)
	if isInSharedQueue {
		return
	}
	subscribers := s.changedSubscribers[:0]
	for _, slot := range s.getViewArena(p).GetSlots(p.views) {
		if slot.Key == 0 {
			continue
		}
		if passive := s.deliveryLog.findView(slot.Key); passive != nil {
			passive.summary.Add(effect.difference)
			s.deliveryLog.append(passive, sequence, s.version)
			continue
		}
		subscribers = append(subscribers, s.subscribers.byIndex[slot.Key])
		prefetch.Lines(subscribers[len(subscribers)-1], 1)
		s.subscribers.markChanged(slot.Key)
	}
	isImmutable, prefetchQueue := entry.GetSize(effect.chunks) > maxCopiedSize, func(subscriber **Subscriber) { (*subscriber).queue.PrefetchEnd() }
	prefetchStart(subscribers, prefetchQueue)
	applyWithLookahead(subscribers, prefetchQueue, func(subscriber **Subscriber) {
		(*subscriber).queueChange(p, effect.chunks, isImmutable)
		(*subscriber).summary.Add(effect.difference)
	})
	s.changedSubscribers = resetScratch(subscribers)
}
