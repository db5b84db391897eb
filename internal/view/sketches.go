package view

import (
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/sketch"
)

const (
	// minSketchedSize is the packed size in bytes below which a partition is sent whole.
	// An estimator and the smallest table take 200 bytes.
	minSketchedSize = 512
	// maxSketchCount keeps a request well below protocol.MaxControllerFrameSize.
	maxSketchCount = 4096
	// maxAnswerSize bounds the sum of a request's tables, in bytes.
	maxAnswerSize = protocol.MaxAgentFrameSize / 2
)

// Reconciliation computes patches without the history, from an agent's sketches of the partitions
// that a snapshot would otherwise replace. Its methods do not use the Store, so
// call them outside of the Store's lock: they hash every entry of those partitions.
type Reconciliation struct {
	seed       entry.Seed
	version    uint64
	partitions map[entry.PartitionID]*reconciledPartition
}

type reconciledPartition struct {
	image image
	// heldDigest is the agent's, and digest is that of the image with its tail.
	heldDigest, digest uint64
	// The agent has no key above lastKey, so its sketch covers only the entries up to that.
	lastKey uint64
	// patch leads from the one to the other. It is nil until a sketch is decoded.
	patch     []entry.Chunk
	hasSketch bool
}

// listSketchable returns the partitions of subscriber's snapshot that could gain from a sketch.
func (s *Store) listSketchable(subscriber *Subscriber) []partitionIndex {
	return slices.DeleteFunc(s.patchDeferred(subscriber), func(index partitionIndex) bool { return s.partitions.get(index).getSize() <= minSketchedSize })
}

// NeedsSketches reports whether subscriber's snapshot would replace large partitions that the agent has.
func (s *Store) NeedsSketches(subscriber *Subscriber) bool {
	return len(s.listSketchable(subscriber)) > 0
}

// StartReconciliation takes the current content of those partitions. seed, for the fingerprints, should be random.
func (s *Store) StartReconciliation(subscriber *Subscriber, seed entry.Seed) *Reconciliation {
	r, indexes := &Reconciliation{seed, s.version, map[entry.PartitionID]*reconciledPartition{}}, s.listSketchable(subscriber)
	for _, index := range indexes[:min(len(indexes), maxSketchCount)] {
		p := s.partitions.get(index)
		lastKey, isResumed := subscriber.backlog.lastKeys[p.getID()]
		if !isResumed {
			lastKey = math.MaxUint64
		}
		r.partitions[p.getID()] = &reconciledPartition{image: *s.getImage(index), heldDigest: subscriber.trackPartition(p).digest, digest: p.digestLow, lastKey: lastKey}
	}
	return r
}

// FinishReconciliation queues the patches of r in place of whole partitions.
// It must precede subscriber's first TakeChanges.
func (s *Store) FinishReconciliation(subscriber *Subscriber, r *Reconciliation) {
	for id, reconciled := range r.partitions {
		// A partition that has left the view meanwhile has lost its digest.
		deferred := subscriber.backlog.partitions.GetPointer([1]uint64{uint64(id)})
		if reconciled.patch != nil && deferred != nil && deferred.digest == reconciled.heldDigest {
			subscriber.queue.ShareChunks(reconciled.patch)
			deferred.digest, deferred.searchedVersion, deferred.isAbsent = reconciled.digest, r.version, false
		}
	}
	s.patchDeferred(subscriber) // The history has the changes since the images.
}

// listFingerprints appends the fingerprints of the image's entries up to lastKey to buffer.
func (r *Reconciliation) listFingerprints(reconciled *reconciledPartition, buffer []uint64) []uint64 {
	for current := range reconciled.image.listEntries {
		if current.Key <= reconciled.lastKey {
			buffer = append(buffer, r.seed.Fingerprint(current))
		}
	}
	return buffer
}

// NewRequest returns the request for the agent. It may have no partitions.
func (r *Reconciliation) NewRequest() *protocol.SketchRequest {
	request, remainingSize := &protocol.SketchRequest{Seed: uint64(r.seed)}, maxAnswerSize
	var fingerprints []uint64
	for id, reconciled := range r.partitions {
		packedSize := entry.GetSize(reconciled.image.getPacked())
		if packedSize < minSketchedSize {
			continue
		}
		fingerprints = r.listFingerprints(reconciled, fingerprints[:0])
		estimator := sketch.NewEstimator(fingerprints)
		// The patch takes about a third as many bytes as the table, and the two together must be shorter than the partition.
		maxTableSize := min(packedSize*3/4, remainingSize)
		remainingSize -= maxTableSize
		request.Partitions = append(request.Partitions,
			&protocol.RequestedSketch{Partition: uint64(id), Estimator: estimator[:], MaxCellCount: uint32(maxTableSize / sketch.CellSize)})
	}
	return request
}

// ComputePatches decodes the agent's answer, which it overwrites. It ignores a
// sketch that is repeated, that does not decode, or that r cannot have requested.
func (r *Reconciliation) ComputePatches(answer *protocol.Sketches) {
	for _, received := range answer.Sketches {
		reconciled := r.partitions[entry.PartitionID(received.Partition)]
		if reconciled != nil && !reconciled.hasSketch && len(received.Cells)*sketch.CellSize <= entry.GetSize(reconciled.image.getPacked()) {
			reconciled.hasSketch, reconciled.patch = true, r.computePatch(reconciled, received.Cells)
		}
	}
}

// computePatch returns the blocks that turn the entries in table into those of the image with its tail, or nil.
func (r *Reconciliation) computePatch(reconciled *reconciledPartition, table sketch.Table) []entry.Chunk {
	difference, isDecoded := table.DecodeDifference(r.listFingerprints(reconciled, nil))
	if !isDecoded {
		return nil
	}
	// The fingerprints that no entry of the image claims are those of the agent's stale entries.
	var unclaimed hashtable.Table[[1]uint64, struct{}]
	unclaimed.Reserve(4 * len(difference)) // Most lookups miss, which is fast in a sparse table.
	for _, fingerprint := range difference {
		unclaimed.Insert([1]uint64{fingerprint})
	}
	var missing []entry.Entry
	var stale []uint64
	whole := reconciled.image
	for current := range whole.listEntries {
		if current.Key > reconciled.lastKey {
			missing = append(missing, current)
		} else if _, isMissing := unclaimed.Delete([1]uint64{r.seed.Fingerprint(current)}); isMissing {
			missing = append(missing, current)
		}
	}
	for fingerprint := range unclaimed.All() {
		stale = append(stale, fingerprint[0])
	}
	// Equal fingerprints beside different digests mean a collision.
	if len(missing)+len(stale)+len(whole.tail) == 0 {
		return nil
	}
	var encoder entry.Encoder
	encoder.DeleteFingerprints(whole.id, stale)
	encoder.Put(whole.id, missing)
	for _, chunk := range whole.tail {
		encoder.CopyChunk(chunk)
	}
	return encoder.Finish()
}
