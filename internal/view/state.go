package view

import (
	"iter"
	"runtime"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// A bucket has the partitions of bucketNumberCount resource numbers of one shard, so that its tables fit the CPU cache.
	bucketNumberCount = 256
	kindCount         = 16
	bucketLength      = bucketNumberCount * kindCount
	maxBlockLength    = 1024
)

// locatePartition returns the bucket of id, whose remainder by shardCount is getShard, and the position of id within it.
func locatePartition(id entry.PartitionID) (bucketIndex, position int) {
	numberInShard := int(id.Number() / shardCount)
	return numberInShard/bucketNumberCount*shardCount + getShard(id), numberInShard%bucketNumberCount*kindCount + int(id.Kind())
}

// getPartitionID is the inverse of locatePartition.
func getPartitionID(bucketIndex, position int) entry.PartitionID {
	numberInShard := bucketIndex/shardCount*bucketNumberCount + position/kindCount
	return entry.NewPartitionID(entry.PartitionKind(position%kindCount), uint32(numberInShard*shardCount+bucketIndex%shardCount))
}

// blockList is a list that grows without copying.
type blockList[T any] struct {
	fullBlocks [][]T
	last       []T
}

func (l *blockList[T]) add(item T) {
	if len(l.last) == cap(l.last) {
		if l.last != nil {
			l.fullBlocks = append(l.fullBlocks, l.last)
		}
		l.last = make([]T, 0, min(max(16, 2*cap(l.last)), maxBlockLength))
	}
	l.last = append(l.last, item)
}

func (l *blockList[T]) appendBlocks(blocks [][]T) [][]T {
	return append(append(blocks, l.fullBlocks...), l.last)
}

// link is one end of a Dependency, with the partition at the other end.
type link struct{ partition, other entry.PartitionID }

// bucket is what some resources add to the partitions of one bucket.
type bucket struct {
	records           blockList[entry.Record]
	children, parents blockList[link]
	// positions has a bit for each partition that the lists name.
	positions [bucketLength / 64]uint64
}

// derivedPart is what some resources add to the views.
type derivedPart struct {
	// An element of buckets is nil if they add nothing to it.
	buckets []*bucket
	roots   []Root
}

func (p *derivedPart) markPartition(id entry.PartitionID) *bucket {
	index, position := locatePartition(id)
	if index >= len(p.buckets) {
		p.buckets = append(p.buckets, make([]*bucket, index+1-len(p.buckets))...)
	}
	if p.buckets[index] == nil {
		p.buckets[index] = new(bucket)
	}
	p.buckets[index].positions[position/64] |= 1 << (position % 64)
	return p.buckets[index]
}

func (p *derivedPart) addResources(resources iter.Seq[intent.Resource], featureVersion uint32) {
	added := derivation{featureVersion: featureVersion, roots: p.roots}
	for resource := range resources {
		added.records, added.dependencies = added.records[:0], added.dependencies[:0]
		added.addResource(resource)
		for _, record := range added.records {
			p.markPartition(record.Partition).records.add(record)
		}
		for _, dependency := range added.dependencies {
			p.markPartition(dependency.Parent).children.add(link{dependency.Parent, dependency.Child})
			p.markPartition(dependency.Child).parents.add(link{dependency.Child, dependency.Parent})
		}
	}
	p.roots = added.roots
}

// State is the content of all views, for one call of NewStore.
type State struct{ parts []derivedPart }

// DeriveState derives the views of snapshot on all cores. The result does not refer to snapshot.
func DeriveState(snapshot *intent.Snapshot) *State {
	const scansPerPart = 4
	state := &State{make([]derivedPart, runtime.GOMAXPROCS(0))}
	scans := make(chan iter.Seq[intent.Resource])
	var workers sync.WaitGroup
	for index := range state.parts {
		workers.Go(func() {
			var part derivedPart
			for resources := range scans {
				part.addResources(resources, snapshot.GetFeatureVersion())
			}
			state.parts[index] = part
		})
	}
	for _, kind := range intent.ListKinds() {
		for _, resources := range snapshot.ScanResourceParts(kind, scansPerPart*len(state.parts)) {
			scans <- resources
		}
	}
	close(scans)
	workers.Wait()
	return state
}

func (s *State) countBuckets() (count int) {
	for _, part := range s.parts {
		count = max(count, len(part.buckets))
	}
	return count
}

// scanBuckets iterates over each part's bucket at index.
func (s *State) scanBuckets(index int) iter.Seq[*bucket] {
	return func(yield func(*bucket) bool) {
		for _, part := range s.parts {
			if index < len(part.buckets) && part.buckets[index] != nil && !yield(part.buckets[index]) {
				return
			}
		}
	}
}
