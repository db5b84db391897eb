package reconcile

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// The stage outlives its session. The next Hello lists the input as the stage
// would change it, so any controller continues an interrupted transfer without
// knowing of it. A digest identifies content, whichever version it came from, and
// the end marker verifies all of it. See journal/staging.md.

// maxInheritedCount is the number of staged entries above which the stage drops the
// partitions that the last snapshot did not mention. Without it, the partitions
// that leave the view would accumulate while no snapshot completes.
const maxInheritedCount = 1 << 20

// minResumedCount is the number of entries from which a partition's transfer continues after its last key.
const minResumedCount = 1024

// FillHello lists the partitions that the agent has received, and the low halves of their digests.
func (in *Input) FillHello(hello *protocol.Hello) {
	hello.Partitions, hello.Digests = make([]uint64, 0, in.partitions.Len()), make([]uint64, 0, in.partitions.Len())
	add := func(id, digest uint64) {
		hello.Partitions, hello.Digests = append(hello.Partitions, id), append(hello.Digests, digest)
	}
	for id, p := range in.partitions.All() {
		if in.findStaged(entry.PartitionID(id[0])) == nil {
			add(id[0], p.digestLow)
		}
	}
	hello.IsResumed = in.stage != nil
	if !hello.IsResumed {
		return
	}
	for index := range in.stage.partitions {
		if staged := &in.stage.partitions[index]; staged.getCount() > 0 {
			p, _ := in.partitions.Get(key{uint64(staged.id)})
			add(uint64(staged.id), p.digestLow+staged.difference.DigestLow)
			if staged.getCount() >= minResumedCount {
				var lastKey uint64
				for held := range staged.listEntries(&in.interner) {
					lastKey = max(lastKey, held.Key)
				}
				hello.ResumedPartitions, hello.LastKeys = append(hello.ResumedPartitions, uint64(staged.id)), append(hello.LastKeys, lastKey)
			}
		}
	}
}

// Detach ends the session. The input then accepts nothing but a new snapshot.
// It keeps what is staged, apart from an incomplete replacement that is short or not sorted by key.
func (in *Input) Detach() {
	in.phase = phaseDetached
	if in.stage == nil {
		return
	}
	s, stagedCount, change := in.stage, 0, changePool.Get().(*Change)
	defer changePool.Put(change)
	s.needsContext = true
	for index := range s.partitions {
		staged := &s.partitions[index]
		change.Removed, change.Added = change.Removed[:0], change.Added[:0]
		staged.collectChange(in.seed, change, &in.interner)
		stagedCount += 1 + staged.puts.Len() + staged.deletes.Len()
	}
	s.partitions = slices.DeleteFunc(s.partitions, func(staged stagedPartition) bool {
		isResumable := !staged.isUnsorted && staged.getCount() >= minResumedCount
		isDropped := staged.missingCount > 0 && !isResumable || stagedCount > maxInheritedCount && staged.generation != in.generation
		if isDropped {
			in.wastedSize += uint64(staged.receivedSize)
		}
		return isDropped
	})
	s.indexes.Clear()
	for index := range s.partitions {
		s.partitions[index].missingCount = 0
		s.indexes.Put(key{uint64(s.partitions[index].id)}, index)
	}
	if len(s.partitions) == 0 {
		in.releaseStage()
	}
}

// DiscardStage is Detach that keeps nothing of an incomplete snapshot or delta.
func (in *Input) DiscardStage() {
	in.phase = phaseDetached
	if in.stage == nil {
		return
	}
	for index := range in.stage.partitions {
		in.wastedSize += uint64(in.stage.partitions[index].receivedSize)
	}
	in.releaseStage()
}

// TakeWastedSize returns the number of bytes of snapshots that were discarded or
// superseded before any sweep, since its last call.
func (in *Input) TakeWastedSize() (size uint64) {
	size, in.wastedSize = in.wastedSize, 0
	return size
}

// findStaged returns nil unless the stage has the partition.
func (in *Input) findStaged(id entry.PartitionID) *stagedPartition {
	if in.stage == nil {
		return nil
	}
	if index, found := in.stage.indexes.Get(key{uint64(id)}); found {
		return &in.stage.partitions[index]
	}
	return nil
}
