package entry

import "slices"

// ChangeLog holds the puts and deletions of one partition in order, decoded, so that
// any range of them can be packed. Each has a position, from 0. The zero value is empty.
type ChangeLog struct {
	changes []keyedChange
	// start is the position of changes[0].
	start int
}

// GetStart returns the first position that has not been dropped.
func (l *ChangeLog) GetStart() int { return l.start }

// GetEnd returns the position of the next put or deletion.
func (l *ChangeLog) GetEnd() int { return l.start + len(l.changes) }

// Append adds the blocks of chunks, which must come from an Encoder's Put, Delete and DeleteWide.
func (l *ChangeLog) Append(chunks []Chunk) {
	for block := range DecodeBlocks(chunks) {
		l.changes = appendChanges(l.changes, &block)
	}
}

// DropBefore drops the positions below start.
func (l *ChangeLog) DropBefore(start int) {
	l.changes, l.start = slices.Delete(l.changes, 0, start-l.start), start
}

// Pack returns immutable blocks of partition with the net effect of the positions from start to end, exclusive.
func (l *ChangeLog) Pack(partition PartitionID, start, end int) []Chunk {
	c := compactorPool.Get().(*compactor)
	defer compactorPool.Put(c)
	c.changes = append(c.changes[:0], l.changes[start-l.start:end-l.start]...)
	c.selectLastChanges()
	c.encodeSorted(OperationDelete, partition, c.deletions, &c.encoder)
	c.encodeSorted(OperationPut, partition, c.puts, &c.encoder)
	return c.encoder.Finish()
}
