package backup

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	// MaxQueueSize bounds the bytes of a Queue, so that they fit one frame.
	MaxQueueSize = 768 << 10
	// maxIdleCapacity bounds the memory that a nearly empty Queue keeps.
	maxIdleCapacity = 8 << 10
)

// Position is a version of one view.
type Position struct {
	Version uint64
	Summary entry.Summary
}

// Queue holds the latest changes of one view. Each block states a key's or a partition's
// whole value, so they lead to the end from any version since the start.
type Queue struct {
	start   Position
	blocks  []byte
	records []record
}

// record ends with blocks[:end].
type record struct {
	Position
	end int
}

// Reset empties q, which then starts at start.
func (q *Queue) Reset(start Position) { *q = Queue{start: start} }

// GetSize returns the number of bytes in q.
func (q *Queue) GetSize() int { return len(q.blocks) }

// GetEnd returns the position after the last change.
func (q *Queue) GetEnd() Position {
	if len(q.records) == 0 {
		return q.start
	}
	return q.records[len(q.records)-1].Position
}

// Append copies chunks, which lead from the end of q to end.
func (q *Queue) Append(chunks []entry.Chunk, end Position) {
	for _, chunk := range chunks {
		q.blocks = append(q.blocks, chunk...)
	}
	q.records = append(q.records, record{end, len(q.blocks)})
}

// countRecords returns the number of the records up to version, and of their bytes.
func (q *Queue) countRecords(version uint64) (count, size int) {
	for ; count < len(q.records) && q.records[count].Version <= version; count++ {
		size = q.records[count].end
	}
	return count, size
}

// Trim discards the records up to version.
func (q *Queue) Trim(version uint64) {
	count, size := q.countRecords(version)
	if count == 0 {
		return
	}
	q.start = q.records[count-1].Position
	q.records = q.records[:copy(q.records, q.records[count:])]
	for index := range q.records {
		q.records[index].end -= size
	}
	rest := q.blocks[size:]
	if cap(q.blocks) > maxIdleCapacity+4*len(rest) {
		q.blocks = nil
	}
	q.blocks = append(q.blocks[:0], rest...)
}

// GetBlocksAfter returns all changes after version that q has, and perhaps some before it. They are valid until q changes.
func (q *Queue) GetBlocksAfter(version uint64) []byte {
	_, size := q.countRecords(version)
	return q.blocks[size:]
}

// Covers reports whether q has every change that a view at version, with digestLow, lacks.
func (q *Queue) Covers(version, digestLow uint64) bool {
	return version >= q.start.Version || digestLow == q.start.Summary.DigestLow
}
