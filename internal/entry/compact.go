package entry

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

// keyedChange is a put or a deletion of one key. position orders those of equal keys.
type keyedChange struct {
	Entry
	position   int32
	isDeletion bool
}

// compactor is the scratch space of Compact and of ChangeLog.Pack.
type compactor struct {
	blocks          []Block
	changes         []keyedChange
	puts, deletions []Entry
	payload         []byte
	encoder         Encoder
}

var compactorPool = sync.Pool{New: func() any { return new(compactor) }}

// Compact returns blocks with the same effect as chunks, in which each key
// occurs once and each partition is contiguous. chunks must come from an
// Encoder. The result may have packed blocks. It omits the
// partitions for which isOmitted, which may be nil, is true.
func Compact(chunks []Chunk, isOmitted func(PartitionID) bool) []Chunk {
	c := compactorPool.Get().(*compactor)
	defer compactorPool.Put(c)
	c.blocks = slices.AppendSeq(c.blocks[:0], DecodeBlocks(chunks))
	defer clear(c.blocks)
	slices.SortStableFunc(c.blocks, func(a, b Block) int { return cmp.Compare(a.Partition, b.Partition) })
	var encoder Encoder
	for start, end := 0, 1; start < len(c.blocks); start, end = end, end+1 {
		for ; end < len(c.blocks) && c.blocks[end].Partition == c.blocks[start].Partition; end++ {
			if c.blocks[end].Operation == OperationReplace {
				start = end
			}
		}
		if isOmitted == nil || !isOmitted(c.blocks[start].Partition) {
			c.encodePartition(c.blocks[start:end], &encoder)
		}
	}
	return encoder.Finish()
}

// encodePartition adds the net effect of one partition's blocks, of which only the first may be a Replace.
func (c *compactor) encodePartition(blocks []Block, encoder *Encoder) {
	c.changes = c.changes[:0]
	var fingerprints []uint64
	for position := range blocks {
		block := &blocks[position]
		c.changes = appendChanges(c.changes, block)
		for index := 0; block.Operation == OperationDeleteFingerprints && index < block.Count; index++ {
			fingerprints = append(fingerprints, block.GetKey(index))
		}
	}
	c.selectLastChanges()
	partition := blocks[0].Partition
	switch {
	case blocks[0].Operation == OperationReplace:
		encoder.beginCountedBlock(OperationReplace, partition, len(c.puts), 0)
		c.deletions = c.deletions[:0]
	case len(fingerprints) > 0:
		encoder.DeleteFingerprints(partition, fingerprints)
	case len(c.changes) == 0: // Any other block unmarks the partition too.
		encoder.Keep(partition)
	}
	c.encodeSorted(OperationDelete, partition, c.deletions, encoder)
	c.encodeSorted(OperationPut, partition, c.puts, encoder)
}

// appendChanges appends the puts or deletions of block, if it has any.
func appendChanges(changes []keyedChange, block *Block) []keyedChange {
	for index := range block.Count {
		switch block.Operation {
		case OperationPut:
			changes = append(changes, keyedChange{Entry: block.GetEntry(index)})
		case OperationDelete:
			changes = append(changes, keyedChange{Entry: block.GetDeleted(index), isDeletion: true})
		}
	}
	return changes
}

// selectLastChanges sets c.puts and c.deletions, in ascending order, to the last of c.changes for each key.
func (c *compactor) selectLastChanges() {
	for index := range c.changes {
		c.changes[index].position = int32(index)
	}
	slices.SortFunc(c.changes, func(a, b keyedChange) int {
		if a.Key != b.Key {
			return cmp.Compare(a.Key, b.Key)
		}
		return cmp.Or(a.CompareKey(b.Entry), cmp.Compare(a.position, b.position))
	})
	c.puts, c.deletions = c.puts[:0], c.deletions[:0]
	for index, change := range c.changes {
		switch {
		case index+1 < len(c.changes) && c.changes[index+1].HasEqualKey(change.Entry):
		case change.isDeletion:
			c.deletions = append(c.deletions, change.Entry)
		default:
			c.puts = append(c.puts, change.Entry)
		}
	}
}

// encodeSorted adds blocks of OperationPut or OperationDelete for entries, whose keys
// ascend strictly. Each block takes the shorter of the two forms.
func (c *compactor) encodeSorted(operation Operation, partition PartitionID, entries []Entry, encoder *Encoder) {
	hasValues := operation == OperationPut
	narrowCount := sort.Search(len(entries), func(index int) bool { return entries[index].IsWide() })
	for block := range slices.Chunk(entries[:narrowCount], maxBlockCount) {
		form := operation + OperationPackedPut - OperationPut
		c.payload = appendRuns(c.payload[:0], block, hasValues)
		if len(c.payload) >= len(block)*operation.getItemSize() {
			form, c.payload = operation, c.payload[:0]
			for _, entry := range block {
				c.payload = binary.LittleEndian.AppendUint64(c.payload, entry.Key)
				if hasValues {
					c.payload = binary.LittleEndian.AppendUint64(c.payload, entry.Value)
				}
			}
		}
		encoder.beginCountedBlock(form, partition, len(block), len(c.payload))
		encoder.open = append(encoder.open, c.payload...)
	}
	encoder.addWideBlocks(operation, partition, entries[narrowCount:])
}
