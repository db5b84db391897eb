package view

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The history is bounded by time, because a bound on the number of changes
// would cover only milliseconds at peak load, and by size.
const (
	historyDuration = 15 * time.Second
	historySize     = 32 << 20
	recordOverhead  = 160
	// segmentLength is the number of records in one allocation. Growing a single
	// slice would copy 20 MB under the hub's lock at peak load.
	segmentLength = 512
)

// record is one recent change: of a partition's entries (chunks), of its
// dependencies, or of a hypervisor's registration.
type record struct {
	version   uint64
	time      int64
	partition entry.PartitionID

	chunks []entry.Chunk
	// previousDigest is the low half of the partition's digest before the change.
	previousDigest uint64
	// previousRecord is the sequence number of the partition's previous change of entries.
	previousRecord uint64

	removedChild entry.PartitionID
	hypervisor   string
}

// history holds the recent changes, in order of their sequence numbers.
type history struct {
	disabled bool
	// segments[0] contains the record with firstSequence.
	segments      []*[segmentLength]record
	firstSequence uint64
	recordCount   int
	size          int
	// horizon is the last version that the records do not cover.
	horizon uint64
	start   time.Time
	now     int64
}

// advance sets the time of the following records and drops those that have expired.
func (h *history) advance(now time.Time) {
	if h.start.IsZero() {
		h.start = now
	}
	h.now = int64(now.Sub(h.start))
	for h.recordCount > 0 {
		oldest := h.getRecord(0)
		if h.size <= historySize && h.now-oldest.time <= int64(historyDuration) {
			return
		}
		h.size -= recordOverhead + entry.GetSize(oldest.chunks)
		h.horizon = oldest.version
		*oldest = record{}
		h.firstSequence++
		h.recordCount--
		if h.firstSequence%segmentLength == 0 {
			h.segments = slices.Delete(h.segments, 0, 1)
		}
	}
}

// getRecord returns the record with the sequence number firstSequence + index.
func (h *history) getRecord(index int) *record {
	index += int(h.firstSequence % segmentLength)
	return &h.segments[index/segmentLength][index%segmentLength]
}

func (h *history) append(added record) (sequence uint64) {
	if h.disabled {
		return 0
	}
	added.time = h.now
	if int(h.firstSequence%segmentLength)+h.recordCount >= len(h.segments)*segmentLength {
		h.segments = append(h.segments, new([segmentLength]record))
	}
	*h.getRecord(h.recordCount) = added
	h.recordCount++
	h.size += recordOverhead + entry.GetSize(added.chunks)
	return h.firstSequence + uint64(h.recordCount) - 1
}

// findPatch returns the changes of p since it last had digest, unless they are
// larger than p. Matching by digest instead of by version makes a patch apply
// to exactly the content that the agent has.
func (h *history) findPatch(p *partition, digest uint64) (patch []entry.Chunk, found bool) {
	remainingSize := int(p.summary.Count) * entry.EncodedSize
	for sequence := p.lastRecord; sequence >= h.firstSequence; {
		change := h.getRecord(int(sequence - h.firstSequence))
		if remainingSize -= entry.GetSize(change.chunks); remainingSize < 0 {
			break
		}
		// One change's blocks concern distinct keys, so their order is irrelevant.
		patch = append(patch, change.chunks...)
		if change.previousDigest == digest {
			slices.Reverse(patch)
			return patch, true
		}
		sequence = change.previousRecord
	}
	return nil, false
}

// GetAffectedHypervisors returns, sorted, the hypervisors whose view the
// transaction at version changed, and those that have received one of its
// partitions since. If the history does not cover version, known is false.
func (s *Store) GetAffectedHypervisors(version uint64) (hypervisors []string, known bool) {
	if version <= s.history.horizon || version > s.version {
		return nil, false
	}
	firstIndex := sort.Search(s.history.recordCount, func(index int) bool { return s.history.getRecord(index).version >= version })

	affected := map[string]bool{}
	var pending []entry.PartitionID
	formerParents := map[entry.PartitionID][]entry.PartitionID{}
	for index := firstIndex; index < s.history.recordCount; index++ {
		change := s.history.getRecord(index)
		if change.removedChild != 0 {
			formerParents[change.removedChild] = append(formerParents[change.removedChild], change.partition)
		}
		switch {
		case change.version != version:
		case change.hypervisor != "":
			affected[change.hypervisor] = true
		default:
			pending = append(pending, change.partition)
		}
	}
	visited := map[entry.PartitionID]bool{}
	for len(pending) > 0 {
		id := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if visited[id] {
			continue
		}
		visited[id] = true
		if hypervisor, found := s.hypervisors[id]; found {
			affected[hypervisor] = true
		}
		pending = append(pending, formerParents[id]...)
		if p, found := s.partitions.Get(newKey(id)); found {
			for parent := range p.parents.All() {
				pending = append(pending, entry.PartitionID(parent[0]))
			}
		}
	}
	return slices.Sorted(maps.Keys(affected)), true
}
