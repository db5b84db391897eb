package view

import (
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// An image outlasts the changes of its partition until they exceed 1/imageSizePerTail of it, if it has minTailedSize bytes.
// A busy tenant's view enters some switch all the time, and would otherwise be collected, sorted and packed for each.
const (
	imageSizePerTail = 32
	minTailedSize    = 16 << 10
)

// image is the content of a large partition, which subscribers share. A copy of the struct is immutable.
type image struct {
	id entry.PartitionID
	// chunks and the result of getPacked replace the partition.
	chunks    []entry.Chunk
	getPacked func() []entry.Chunk
	// tail has the partition's later changes, of tailSize bytes.
	tail     []entry.Chunk
	tailSize int
}

// listEntries ignores the tail.
func (i *image) listEntries(yield func(entry.Entry) bool) {
	for block := range entry.DecodeBlocks(i.chunks) {
		for index := 0; block.Operation == entry.OperationPut && index < block.Count; index++ {
			if !yield(block.GetEntry(index)) {
				return
			}
		}
	}
}

// getImage returns an image without a tail, unless acceptsTail.
func (s *Store) getImage(index partitionIndex, acceptsTail bool) *image {
	if p := s.partitions.get(index); !p.hasImage || !acceptsTail && s.images[index].tailSize > 0 {
		var encoder entry.Encoder
		encoder.Replace(p.getID(), s.collectEntries(p))
		chunks := encoder.Finish()
		s.images[index] = &image{id: p.getID(), chunks: chunks, getPacked: sync.OnceValue(func() []entry.Chunk { return entry.Compact(chunks, nil) })}
		p.hasImage = true
	}
	return s.images[index]
}

// updateImage adds change, which is empty while the history is disabled, to the image of the partition at index, or drops that.
func (s *Store) updateImage(index partitionIndex, change []entry.Chunk) {
	p, whole := s.partitions.get(index), s.images[index]
	size := whole.tailSize + entry.GetSize(change)
	if len(change) == 0 || p.getSize() < max(minTailedSize, size*imageSizePerTail) {
		p.hasImage = false
		delete(s.images, index)
		return
	}
	for _, chunk := range change {
		whole.tail = append(whole.tail, slices.Clone(chunk))
	}
	whole.tailSize = size
}
