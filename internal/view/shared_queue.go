package view

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// overlapDivisor bounds the changes that a reader gets again, as a part of those that it lacks.
const overlapDivisor = 8

// maxCachedRangeCount bounds sharedQueue.sealedRanges.
const maxCachedRangeCount = 128

// sharedQueue holds the recent changes of one busy partition that is in many views. A change costs nothing for a subscriber
// that has yet to read an earlier one, and a range of changes is packed once for all that lack it. See journal/region.md.
type sharedQueue struct {
	partition *partition
	limits    *sharingLimits
	// summary is the partition's, as of lastVersion.
	summary     entry.Summary
	lastVersion uint64
	// readerCount counts the subscribers with the partition that are not passive.
	readerCount int
	// currentReaders is a bit set of those without unread changes, by Subscriber.index.
	currentReaders []uint64

	log entry.ChangeLog
	// starts has the position in log of each change.
	starts []changeStart
	// droppedVersion is that of the last change that log no longer has.
	droppedVersion uint64

	// openRanges end at the end of log, and sealedRanges at a rounded position.
	openRanges, sealedRanges []packedRange
	// lastChunks is the last result of packChangesAfter, for lastBaseVersion, or is empty.
	lastChunks      []entry.Chunk
	lastBaseVersion uint64
	// packedCount is the sum of the lengths of all ranges that were packed.
	packedCount int
}

type changeStart struct {
	// previousDigest is the low half of the partition's digest before the change.
	version, previousDigest uint64
	position                int
}

type packedRange struct {
	start, end int
	chunks     []entry.Chunk
}

// appendChange adds effect, which is from version and neither creates nor empties the partition.
func (q *sharedQueue) appendChange(version uint64, effect *entryEffect) {
	// A reader that lacks more changes than the partition has entries gets the partition.
	if length := max(q.limits.minLogLength, q.partition.entries.Len()); q.log.GetEnd()-q.log.GetStart() > 2*length {
		count := sort.Search(len(q.starts)-1, func(index int) bool { return q.starts[index].position >= q.log.GetEnd()-length })
		if count > 0 {
			q.log.DropBefore(q.starts[count].position)
			q.droppedVersion = q.starts[count-1].version
			q.starts = slices.Delete(q.starts, 0, count)
		}
	}
	q.starts, q.lastVersion = append(q.starts, changeStart{version, effect.previousDigest, q.log.GetEnd()}), version
	q.log.Append(effect.chunks)
	q.summary.Add(effect.difference)
	clear(q.openRanges)
	q.openRanges, q.lastChunks = q.openRanges[:0], q.lastChunks[:0]
}

// packChangesAfter returns immutable blocks that lead to the partition's content from that at any version since baseVersion, which
// must precede lastVersion. The slice is valid until the next call. It fails if some of those changes have been dropped.
//
// Each block states a whole value, so the range may start early. It starts at a position that is rounded in proportion to its length,
// and a long one is split at another. Readers therefore share a few ranges, and a longer lag is packed less often.
func (q *sharedQueue) packChangesAfter(baseVersion uint64) (chunks []entry.Chunk, isComplete bool) {
	if baseVersion < q.droppedVersion {
		return nil, false
	}
	if len(q.lastChunks) > 0 && q.lastBaseVersion == baseVersion {
		return q.lastChunks, true
	}
	q.lastChunks, q.lastBaseVersion = q.lastChunks[:0], baseVersion
	for start, end := q.listChangesAfter(baseVersion)[0].position, q.log.GetEnd(); start < end; {
		step := 1 << bits.Len(uint((end-start)/(2*overlapDivisor)))
		ranges, rangeEnd := &q.openRanges, end
		if end-start > q.limits.maxRangeLength {
			ranges, rangeEnd = &q.sealedRanges, end&-step
		}
		q.lastChunks = append(q.lastChunks, q.packRange(ranges, max(start&-step, q.log.GetStart()), rangeEnd)...)
		start = rangeEnd
	}
	return q.lastChunks, true
}

// canPatch reports whether the partition had digest at version or later, and the changes since are known and fewer than its entries. It only reads q.
func (q *sharedQueue) canPatch(digest, version uint64) bool {
	if version < q.droppedVersion || version >= q.lastVersion {
		return false
	}
	changes := q.listChangesAfter(version)
	return q.log.GetEnd()-changes[0].position <= q.partition.entries.Len() &&
		slices.ContainsFunc(changes, func(change changeStart) bool { return change.previousDigest == digest })
}

// listChangesAfter returns the changes after baseVersion, which must precede lastVersion. Most readers lack only a few.
func (q *sharedQueue) listChangesAfter(baseVersion uint64) []changeStart {
	count := 1
	for count < len(q.starts) && q.starts[len(q.starts)-count].version > baseVersion {
		count *= 2
	}
	recent := q.starts[max(0, len(q.starts)-count):]
	return recent[sort.Search(len(recent), func(index int) bool { return recent[index].version > baseVersion }):]
}

func (q *sharedQueue) packRange(cache *[]packedRange, start, end int) []entry.Chunk {
	for _, cached := range slices.Backward(*cache) {
		if cached.start == start && cached.end == end {
			return cached.chunks
		}
	}
	if len(*cache) == maxCachedRangeCount {
		*cache = slices.Delete(*cache, 0, maxCachedRangeCount/2)
	}
	chunks := q.log.Pack(q.partition.getID(), start, end)
	*cache, q.packedCount = append(*cache, packedRange{start, end, chunks}), q.packedCount+end-start
	return chunks
}

// addReader counts subscriber, which is not passive.
func (q *sharedQueue) addReader(subscriber *Subscriber, hasUnreadChanges bool) {
	q.readerCount++
	for len(q.currentReaders) <= int(subscriber.index/64) {
		q.currentReaders = append(q.currentReaders, 0)
	}
	if !hasUnreadChanges {
		q.markCurrent(subscriber)
	}
}

func (q *sharedQueue) removeReader(subscriber *Subscriber) {
	q.readerCount--
	q.currentReaders[subscriber.index/64] &^= 1 << (subscriber.index % 64)
}

func (q *sharedQueue) markCurrent(subscriber *Subscriber) {
	q.currentReaders[subscriber.index/64] |= 1 << (subscriber.index % 64)
}
