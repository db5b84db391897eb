package view

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// A busy tenant's view enters some switch all the time, and would otherwise be collected, sorted and packed for each. An image
// of at least minTailedSize bytes therefore outlasts the changes of its partition, until they exceed 1/imageSizePerTail of it.
const (
	imageSizePerTail = 32
	minTailedSize    = 16 << 10
)

// image is the content of a large partition, which subscribers share. A copy of the struct is immutable.
type image struct {
	id entry.PartitionID
	// chunks and the result of getPacked replace the partition. Only the latter has no deletions.
	chunks    []entry.Chunk
	getPacked func() []entry.Chunk
	// isPacked means that getPacked has been called, and takes no more time.
	isPacked *atomic.Bool
	// tail has the partition's later changes, of tailSize bytes.
	tail     []entry.Chunk
	tailSize int
}

func newImage(id entry.PartitionID, chunks []entry.Chunk) *image {
	isPacked := new(atomic.Bool)
	return &image{id: id, chunks: chunks, isPacked: isPacked, getPacked: sync.OnceValue(func() []entry.Chunk {
		defer isPacked.Store(true)
		return entry.Compact(chunks, nil)
	})}
}

// listEntries ignores the tail.
func (i *image) listEntries(yield func(entry.Entry) bool) {
	for block := range entry.DecodeBlocks(i.getPacked()) {
		for index := 0; block.Operation == entry.OperationPut && index < block.Count; index++ {
			if !yield(block.GetEntry(index)) {
				return
			}
		}
	}
}

func (s *Store) getImage(index partitionIndex) *image {
	if p := s.partitions.get(index); !p.hasImage {
		var encoder entry.Encoder
		encoder.ReplaceContent(p.getID(), s.collectContent(p))
		s.images[index], p.hasImage = newImage(p.getID(), encoder.Finish()), true
	}
	return s.images[index]
}

// updateImage adds change, which is empty while the history is disabled, to the image of the partition at index, or drops that.
// An image that is in use merges its tail when it is next packed, which is outside of the Store's lock.
func (s *Store) updateImage(index partitionIndex, change []entry.Chunk) {
	p, whole, size := s.partitions.get(index), s.images[index], entry.GetSize(change)
	hasLongTail := p.getSize() < (whole.tailSize+size)*imageSizePerTail
	if size == 0 || p.getSize() < max(minTailedSize, size*imageSizePerTail) || hasLongTail && !whole.isPacked.Load() {
		p.hasImage = false
		delete(s.images, index)
		return
	}
	if hasLongTail {
		whole = newImage(whole.id, slices.Concat(whole.getPacked(), whole.tail))
		s.images[index] = whole
	}
	for _, chunk := range change {
		whole.tail = append(whole.tail, slices.Clone(chunk))
	}
	whole.tailSize += size
}
