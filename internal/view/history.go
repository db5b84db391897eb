package view

import (
	"maps"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	// minHistorySize covers about 50 s at 2,000 changes/s, and any time without changes. Beyond it a
	// patch saves little over sketches, and its search holds the lock longer: see journal/snapshots.md.
	minHistorySize = 32 << 20
	// historySizePerHypervisor keeps that time in a larger fleet, which has more changes.
	historySizePerHypervisor = 12 << 10
	recordSize               = int(unsafe.Sizeof(record{}))
	// segmentLength is the number of records in one allocation. Growing a single
	// slice would copy 20 MB under the session server's lock at peak load.
	segmentLength = 512
	// maxReusedPayloadSize limits the buffer that a new segment takes from an expired one.
	maxReusedPayloadSize    = 64 * segmentLength
	maxPredictedPayloadSize = 512 * segmentLength
)

type recordKind uint8

const (
	// recordEdgeAddition gave the partition a child.
	recordEdgeAddition recordKind = iota
	// recordEdgeRemoval removed the partition's child with the ID previous.
	recordEdgeRemoval
	// recordRegistration added or removed the hypervisor whose ID is the payload.
	recordRegistration
	// recordCrossing makes passive subscribers that lack the version previous get the whole partition, or
	// its drop. The partition has entered or left their views, or has lost its sharedQueue.
	recordCrossing
	// recordFirstChunk has the first chunk of a change of entries as its payload.
	// previous is the low half of the partition's digest before the change.
	recordFirstChunk
	// recordNextChunk has a further chunk of the change.
	recordNextChunk
)

// record is one recent change, or a part of one. It has no pointers.
type record struct {
	version   uint64
	partition entry.PartitionID
	previous  uint64
	// previousChunk is the sequence number of the partition's previous record with a chunk.
	previousChunk uint64
	// payloadOffset and payloadSize are a range of segment.payloads.
	payloadOffset uint32
	payloadSize   uint16
	kind          recordKind
}

type segment struct {
	records  []record
	payloads []byte
}

// history holds the recent changes, in order of their sequence numbers.
type history struct {
	disabled bool
	// getMaxSize returns the bound of size, for a number of hypervisors.
	getMaxSize func(hypervisorCount int) int
	// segments[0] contains the record with firstSequence.
	segments      []segment
	expired       segment
	firstSequence uint64
	recordCount   int
	size          int
	// horizon is the last version that the records do not cover.
	horizon uint64
}

func getMaxHistorySize(hypervisorCount int) int {
	return max(minHistorySize, hypervisorCount*historySizePerHypervisor)
}

// dropOldest drops the records beyond the bound for hypervisorCount.
func (h *history) dropOldest(hypervisorCount int) {
	for !h.disabled && h.size > h.getMaxSize(hypervisorCount) {
		oldest := h.getRecord(0)
		h.size -= recordSize + int(oldest.payloadSize)
		h.horizon = oldest.version
		h.firstSequence++
		h.recordCount--
		if h.firstSequence%segmentLength == 0 {
			h.expired, h.segments[0] = h.segments[0], segment{}
			h.segments = h.segments[1:]
		}
	}
}

// locateRecord returns the position of the record with the sequence number firstSequence + index.
func (h *history) locateRecord(index int) (segmentIndex, offset uint64) {
	position := uint64(index) + h.firstSequence%segmentLength
	return position / segmentLength, position % segmentLength
}

func (h *history) getRecord(index int) *record {
	segmentIndex, offset := h.locateRecord(index)
	return &h.segments[segmentIndex].records[offset]
}

func (h *history) getPayload(index int) []byte {
	segmentIndex, _ := h.locateRecord(index)
	found := h.getRecord(index)
	return h.segments[segmentIndex].payloads[found.payloadOffset:][:found.payloadSize]
}

func (h *history) getNextSequence() uint64 { return h.firstSequence + uint64(h.recordCount) }

// append copies payload, which must be shorter than 64 KiB.
func (h *history) append(added record, payload []byte) (sequence uint64) {
	if h.disabled {
		return 0
	}
	segmentIndex, offset := h.locateRecord(h.recordCount)
	if int(segmentIndex) == len(h.segments) {
		if h.expired.records == nil || cap(h.expired.payloads) > maxReusedPayloadSize {
			h.expired = segment{records: make([]record, segmentLength)}
			if segmentIndex > 0 {
				// The segments of a large transaction have similar sizes, and append would copy each of them five times.
				h.expired.payloads = make([]byte, 0, min(len(h.segments[segmentIndex-1].payloads)*9/8, maxPredictedPayloadSize))
			}
		}
		h.segments, h.expired = append(h.segments, segment{h.expired.records, h.expired.payloads[:0]}), segment{}
	}
	last := &h.segments[segmentIndex]
	added.payloadOffset, added.payloadSize = uint32(len(last.payloads)), uint16(len(payload))
	last.records[offset], last.payloads = added, append(last.payloads, payload...)
	h.recordCount++
	h.size += recordSize + len(payload)
	return h.firstSequence + uint64(h.recordCount) - 1
}

// appendEntryChange records that chunks changed p, which had previousDigest before.
func (h *history) appendEntryChange(version uint64, p *partition, previousDigest uint64, chunks []entry.Chunk) {
	added := record{version: version, partition: p.getID(), kind: recordFirstChunk, previous: previousDigest}
	for _, chunk := range chunks {
		added.previousChunk = p.lastRecord
		p.lastRecord, added.kind = h.append(added, chunk), recordNextChunk
	}
}

type patchOutcome uint8

const (
	patchEncoded patchOutcome = iota
	// patchUnsuitable means that the changes are larger than the partition, or begin with its creation.
	patchUnsuitable
	// patchNotFound means that the history does not reach back to the digest.
	patchNotFound
)

// encodePatch adds to encoder the changes of p since it last had digest, unless
// they are larger than p. Matching by digest instead of by version makes a
// patch apply to exactly the content that the agent has. version, at which the
// agent got that content, only tells the two failures apart. The search
// ends at searchedVersion, up to which the caller has ruled the digest out.
func (h *history) encodePatch(p *partition, digest, version, searchedVersion uint64, encoder *entry.Encoder) patchOutcome {
	outcome := patchNotFound
	remainingSize, patch := p.getSize(), make([]entry.Chunk, 0, 16)
	// isOverdue is set at a change that the agent has, before which the digest should have matched.
	isOverdue := false
	for sequence := p.lastRecord; sequence >= h.firstSequence && outcome != patchEncoded; {
		index := int(sequence - h.firstSequence)
		change := h.getRecord(index)
		if change.version <= searchedVersion {
			break
		}
		isOverdue = isOverdue || change.version <= version
		remainingSize -= int(change.payloadSize)
		if remainingSize < 0 {
			outcome = patchUnsuitable
			break
		}
		patch = append(patch, h.getPayload(index))
		sequence = change.previousChunk
		switch {
		case change.kind != recordFirstChunk:
		case change.previous == digest:
			outcome = patchEncoded
		case change.previous == 0 && sequence == 0:
			outcome = patchUnsuitable
		}
	}
	if isOverdue && outcome == patchUnsuitable {
		outcome = patchNotFound
	}
	if outcome == patchEncoded {
		encoder.Keep(p.getID())
		for _, chunk := range slices.Backward(patch) {
			encoder.CopyChunk(chunk)
		}
	}
	return outcome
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
		if child := entry.PartitionID(change.previous); change.kind == recordEdgeRemoval {
			formerParents[child] = append(formerParents[child], change.partition)
		}
		switch {
		case change.version != version, change.kind == recordCrossing:
		case change.kind == recordRegistration:
			affected[string(s.history.getPayload(index))] = true
		default:
			pending = append(pending, change.partition)
		}
	}
	s.AdvanceSearch(&HolderSearch{Pending: pending, Holders: affected, formerParents: formerParents}, math.MaxInt)
	return slices.Sorted(maps.Keys(affected)), true
}
