// Package reconcile keeps an agent's input equal to its master's view, by mark
// and sweep. It performs no I/O and has no clock: only a verified end marker
// changes the input.
package reconcile

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Errors of Receive. Each one discards all that is staged and leaves the input as it was.
var (
	// ErrIncomplete means that the entry count or the digest differs from the master's.
	ErrIncomplete = errors.New("view does not match its digest")
	// ErrNotCurrent means that a snapshot is older than its epoch or than the input.
	ErrNotCurrent = errors.New("snapshot is not current")
	// ErrSequence means that a frame is out of order, or that a delta leaves a gap.
	ErrSequence = errors.New("frame out of sequence")
)

// key is an entry key, as an entry.Interner stores it, or a partition ID.
type key = [1]uint64

type entryTable = hashtable.Table[key, uint64]

type partition struct {
	entries   entryTable
	digestLow uint64
	// generation is the input's generation when a snapshot last accounted for the partition.
	generation uint64
}

type phase uint8

const (
	phaseDetached phase = iota
	phaseSnapshot
	phaseStreaming
)

// Input is an agent's copy of its view, always complete at one version. The
// zero value is empty. It is not safe for concurrent use.
type Input struct {
	partitions hashtable.Table[key, partition]
	summary    entry.Summary
	seed       entry.Seed
	phase      phase
	stage      *stage
	fence      vswitch.Fence
	generation uint64
	// next is the fence of the snapshot in progress, without its version.
	next       vswitch.Fence
	wastedSize uint64
	// fingerprintSeed is from the last SketchRequest.
	fingerprintSeed entry.Seed
	// masterVersion is that of the master's last snapshot or delta. A backup may have taken fence beyond it.
	masterVersion uint64
	// isContinuation means that the snapshot in progress marks no partition.
	isContinuation bool
	// interner has the operands of the wide entries of the partitions and of the stage.
	interner entry.Interner
}

// Change is the net effect of a verified snapshot or delta. An entry whose
// value changed is in both lists.
type Change struct {
	Removed, Added []entry.Record
	// BaseVersion is the input's version before the change.
	BaseVersion uint64
	IsSnapshot  bool
	// IsFirst means that the input had no snapshot before.
	IsFirst bool
	// IsReplayable means that the frames since the last Change or Detach alone give this one, to an
	// equal input. Those of a snapshot that continues a stage or answers a sketch do not.
	IsReplayable bool
}

// A stage lasts as long as a transfer, but its change only during one call.
var changePool = sync.Pool{New: func() any { return new(Change) }}

// GetFence returns the origin of the input. It is not pinned before the first snapshot.
func (in *Input) GetFence() vswitch.Fence { return in.fence }

// GetSummary returns the count and digest of all entries.
func (in *Input) GetSummary() entry.Summary { return in.summary }

// IsStreaming reports whether the current session's snapshot has been swept.
func (in *Input) IsStreaming() bool { return in.phase == phaseStreaming }

// HasStage reports whether a snapshot or a delta has arrived in part.
func (in *Input) HasStage() bool { return in.stage != nil }

// All iterates over the entries, partition by partition.
func (in *Input) All() iter.Seq[entry.Record] {
	return in.Select(func(entry.PartitionID) bool { return true })
}

// Select is All for the partitions that satisfy isSelected. It reads no entry of the others.
func (in *Input) Select(isSelected func(entry.PartitionID) bool) iter.Seq[entry.Record] {
	return func(yield func(entry.Record) bool) {
		for id, p := range in.partitions.All() {
			if !isSelected(entry.PartitionID(id[0])) {
				continue
			}
			for entryKey, value := range p.entries.All() {
				if !yield(entry.Record{Partition: entry.PartitionID(id[0]), Entry: in.interner.Resolve(entryKey[0], value)}) {
					return
				}
			}
		}
	}
}

// Encode returns the blocks of a full snapshot of the input.
func (in *Input) Encode() []entry.Chunk {
	var encoder entry.Encoder
	var entries []entry.Entry
	for id, p := range in.partitions.All() {
		entries = entries[:0]
		for entryKey, value := range p.entries.All() {
			entries = append(entries, in.interner.Resolve(entryKey[0], value))
		}
		encoder.Replace(entry.PartitionID(id[0]), entries)
	}
	return encoder.Finish()
}

func (in *Input) acquireStage() {
	if in.stage == nil {
		in.stage = stagePool.Get().(*stage)
	}
}

func (in *Input) releaseStage() {
	if in.stage != nil {
		in.stage.release()
		in.stage = nil
		in.interner.Sweep()
	}
}

// Receive processes one frame of a snapshot or a delta. If the frame completes
// one, Receive verifies it, updates the input and calls commit, which must not
// keep the change. It returns the number of entries and keys in the frame.
func (in *Input) Receive(frame protocol.Frame, commit func(*Change)) (entryCount int, err error) {
	switch {
	case frame.Type == protocol.TypeSnapshotBegin && in.phase == phaseDetached:
		err = in.beginSnapshot(frame.Payload)
	case frame.Type == protocol.TypeBlocks && in.phase != phaseDetached:
		entryCount, err = in.stageBlocks(frame.Payload)
	case frame.Type == protocol.TypeSnapshotEnd && in.phase == phaseSnapshot:
		err = in.endSnapshot(frame.Payload, commit)
	case frame.Type == protocol.TypeDelta && in.phase == phaseStreaming:
		err = in.endDelta(frame.Payload, commit)
	default:
		err = fmt.Errorf("%w: type %d in phase %d", ErrSequence, frame.Type, in.phase)
	}
	if err != nil {
		in.DiscardStage()
	}
	return entryCount, err
}

// beginSnapshot marks every partition stale, also the staged ones.
func (in *Input) beginSnapshot(payload []byte) error {
	var begin protocol.SnapshotBegin
	if err := begin.UnmarshalVT(payload); err != nil {
		return err
	}
	if begin.Cluster != in.next.Cluster {
		in.DiscardStage()
	}
	in.next = vswitch.Fence{Cluster: begin.Cluster, Hypervisor: begin.Hypervisor, Epoch: begin.Epoch, Version: in.fence.Version}
	if !in.next.IsPinned() {
		return fmt.Errorf("%w: snapshot without a cluster", ErrSequence)
	}
	if err := in.fence.Admit(in.next); err != nil {
		return err
	}
	in.seed = entry.NewSeed(begin.Cluster)
	in.generation++
	in.phase, in.isContinuation = phaseSnapshot, begin.IsContinuation
	return nil
}

// stageBlocks works on groups of blocks, to overlap their cache misses: those of
// the partitions, then those of the entries. In a fleet, every table is cold.
func (in *Input) stageBlocks(chunk entry.Chunk) (entryCount int, err error) {
	in.acquireStage()
	for len(chunk) > 0 {
		blocks := in.stage.blocks[:0]
		in.stage.decoder.Reset()
		for len(chunk) > 0 && len(blocks) < cap(blocks) {
			blocks = blocks[:len(blocks)+1]
			block := &blocks[len(blocks)-1]
			*block, chunk, err = in.stage.decoder.DecodeBlock(chunk)
			if err != nil {
				return entryCount, err
			}
			in.partitions.Prefetch(key{uint64(block.Partition)})
		}
		for index := range blocks {
			block := &blocks[index]
			if block.Operation == entry.OperationKeep {
				continue
			}
			if p := in.partitions.GetPointer(key{uint64(block.Partition)}); p != nil {
				for position := range min(block.Count, prefetchDistance) {
					prefetchEntry(&p.entries, block, position)
				}
			}
		}
		for index := range blocks {
			count, err := in.stageBlock(&blocks[index])
			entryCount += count
			if err != nil {
				return entryCount, err
			}
		}
	}
	return entryCount, nil
}

func (in *Input) stageBlock(block *entry.Block) (entryCount int, err error) {
	if block.Operation == entry.OperationKeep {
		in.unmarkPartition(block.Partition)
		return 0, nil
	}
	staged := in.stagePartition(block.Partition)
	switch block.Operation {
	case entry.OperationReplace:
		in.replacePartition(staged, block.Count)
	case entry.OperationPut:
		entryCount, err = block.Count, staged.put(block, &in.interner)
	case entry.OperationDelete:
		entryCount = block.Count
		staged.delete(block, &in.interner)
	case entry.OperationDeleteFingerprints:
		entryCount, in.stage.needsContext = block.Count, true
		staged.deleteFingerprints(in.fingerprintSeed, block, &in.interner)
	}
	if in.phase == phaseSnapshot {
		staged.receivedSize += block.Size
	}
	return entryCount, err
}

// unmarkPartition records that the snapshot accounts for the partition. It
// returns the input's entries, and the staged partition if there is one.
func (in *Input) unmarkPartition(id entry.PartitionID) (current entryTable, staged *stagedPartition) {
	if p := in.partitions.GetPointer(key{uint64(id)}); p != nil {
		p.generation, current = in.generation, p.entries
	}
	staged = in.findStaged(id)
	if staged != nil {
		staged.generation = in.generation
	}
	return current, staged
}

func (in *Input) stagePartition(id entry.PartitionID) *stagedPartition {
	current, staged := in.unmarkPartition(id)
	if staged == nil {
		staged = in.stage.addPartition(id, current, in.generation)
	}
	return staged
}

// replacePartition discards what is staged for a partition, and marks all of its entries stale.
func (in *Input) replacePartition(staged *stagedPartition, expectedCount int) {
	in.wastedSize += uint64(staged.receivedSize)
	staged.mark(expectedCount)
}

// endSnapshot verifies the snapshot and sweeps whatever is still marked.
func (in *Input) endSnapshot(payload []byte, commit func(*Change)) error {
	var end protocol.SnapshotEnd
	if err := end.UnmarshalVT(payload); err != nil {
		return err
	}
	if end.Cluster != in.next.Cluster || end.Epoch != in.next.Epoch {
		return fmt.Errorf("%w: snapshot of cluster %q, epoch %d ends as cluster %q, epoch %d",
			ErrSequence, in.next.Cluster, in.next.Epoch, end.Cluster, end.Epoch)
	}
	if end.Version < end.Epoch || end.Version < in.fence.Version {
		return fmt.Errorf("%w: version %d, epoch %d, input version %d", ErrNotCurrent, end.Version, end.Epoch, in.fence.Version)
	}
	in.acquireStage()
	for index := range in.stage.partitions {
		if staged := &in.stage.partitions[index]; staged.generation != in.generation {
			in.replacePartition(staged, 0)
		}
	}
	if !in.isContinuation {
		for id, p := range in.partitions.All() {
			if p.generation != in.generation {
				in.replacePartition(in.stagePartition(entry.PartitionID(id[0])), 0)
			}
		}
	}
	in.next.Version, in.next.History, in.masterVersion = end.Version, loghistory.ID(end.History), end.Version
	return in.commitStage(in.next, entry.Summary{Count: end.EntryCount, DigestHigh: end.DigestHigh, DigestLow: end.DigestLow}, commit)
}

func (in *Input) endDelta(payload []byte, commit func(*Change)) error {
	var delta protocol.Delta
	if err := delta.UnmarshalVT(payload); err != nil {
		return err
	}
	if delta.BaseVersion != in.masterVersion || delta.Version < delta.BaseVersion {
		return fmt.Errorf("%w: delta from version %d to %d, input version %d", ErrSequence, delta.BaseVersion, delta.Version, in.masterVersion)
	}
	in.masterVersion = delta.Version
	if delta.BaseVersion != in.fence.Version {
		return in.endOvertakenDelta(&delta, commit)
	}
	return in.commitDelta(&delta, commit)
}

// commitStage applies the staged changes if they lead to the expected summary.
func (in *Input) commitStage(fence vswitch.Fence, expected entry.Summary, commit func(*Change)) error {
	in.acquireStage()
	staged, change, summary := in.stage.partitions, changePool.Get().(*Change), in.summary
	defer changePool.Put(change)
	putCount := 0
	for index := range staged {
		putCount += staged[index].puts.Len()
	}
	// This is exact if the change is verified.
	removedCount := putCount + int(summary.Count) - int(min(expected.Count, summary.Count+uint64(putCount)))
	*change = Change{
		Removed: slices.Grow(change.Removed[:0], removedCount), Added: slices.Grow(change.Added[:0], putCount),
		BaseVersion: in.fence.Version, IsSnapshot: in.phase == phaseSnapshot, IsFirst: !in.fence.IsPinned(), IsReplayable: !in.stage.needsContext,
	}
	for index := range staged {
		staged[index].collectChange(in.seed, change, &in.interner)
		summary.Add(staged[index].difference)
	}
	if summary != expected {
		return fmt.Errorf("%w: %+v at version %d, expected %+v", ErrIncomplete, summary, fence.Version, expected)
	}
	for index := range staged {
		in.applyPartition(&staged[index], change.Removed[staged[index].removedStart:staged[index].removedEnd])
	}
	in.interner.CountReferences(change.Removed, change.Added)
	in.summary, in.fence, in.phase = summary, fence, phaseStreaming
	commit(change)
	in.releaseStage()
	return nil
}

func (in *Input) applyPartition(staged *stagedPartition, removed []entry.Record) {
	id := key{uint64(staged.id)}
	if staged.getCount() == 0 {
		in.partitions.Delete(id)
		return
	}
	p, exists := in.partitions.Insert(id)
	p.generation = in.generation
	p.digestLow += staged.difference.DigestLow
	if !exists && staged.marked {
		p.entries, staged.puts = staged.puts, entryTable{}
		return
	}
	for _, record := range removed {
		storedKey := key{in.interner.InternKey(record.Entry)}
		if _, isReplaced := staged.puts.Find(storedKey); !isReplaced {
			p.entries.Delete(storedKey)
		}
	}
	if staged.puts.Len() == 0 {
		return
	}
	p.entries.Reserve(staged.getCount())
	for entryKey, value := range staged.puts.All() {
		p.entries.Put(entryKey, value)
	}
}
