package intent

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// Increment has the writes that lead from one state to a later one. Merging them into a
// checkpoint is parallel, which the execution of the log is not. See journal/restart-time.md.
//
// Its encoding is a CheckpointHeader, the number of stored tables and the writes of each. A 4-byte length precedes the header and the writes.
type Increment struct {
	header *CheckpointHeader
	tables [storedTableLimit][]byte
}

// TakeIncrement returns the writes since its last call, and records the next ones.
// It returns nil at the first call, and if some writes were not recorded.
func (s *State) TakeIncrement() *Increment {
	increment, isComplete := &Increment{header: s.current.newCheckpointHeader()}, true
	for table := range increment.tables {
		writes, hasAllWrites := s.current.tables[table].TakeWrites()
		increment.tables[table], isComplete = writes, isComplete && hasAllWrites
	}
	if !isComplete {
		return nil
	}
	return increment
}

// WriteTo writes the encoding of i. It may run beside the State.
func (i *Increment) WriteTo(destination io.Writer) (byteCount int64, err error) {
	header, err := i.header.MarshalVT()
	w := blockWriter{destination: destination, err: err}
	writeSection := func(section []byte) {
		w.writeRaw(binary.BigEndian.AppendUint32(nil, uint32(len(section))))
		w.writeRaw(section)
	}
	writeSection(header)
	w.writeRaw(binary.AppendUvarint(nil, uint64(len(i.tables))))
	for _, writes := range i.tables {
		writeSection(writes)
	}
	return w.byteCount, w.err
}

// mergedIncrements is the net effect of consecutive increments.
type mergedIncrements struct {
	// header is the encoded one of the last increment, or nil if there is none.
	header []byte
	tables [storedTableLimit]pagetree.Writes
}

// mergeIncrements refers to the memory of encodings.
func mergeIncrements(encodings [][]byte) (*mergedIncrements, error) {
	merged := new(mergedIncrements)
	var parts [storedTableLimit][][]byte
	for _, encoding := range encodings {
		d := decoder{remaining: encoding}
		merged.header = d.readExactly(int(d.readFixed()))
		// An earlier release has fewer tables.
		for table := range d.readBounded(len(parts)) {
			parts[table] = append(parts[table], d.readExactly(int(d.readFixed())))
		}
		if d.malformed || len(d.remaining) > 0 {
			return nil, fmt.Errorf("%w: an increment is malformed", ErrCorruptCheckpoint)
		}
	}
	var sorters sync.WaitGroup
	var isMalformed atomic.Bool
	for table := range parts {
		if len(parts[table]) > 0 {
			sorters.Go(func() {
				var isValid bool
				if merged.tables[table], isValid = pagetree.SortWrites(parts[table]); !isValid {
					isMalformed.Store(true)
				}
			})
		}
	}
	sorters.Wait()
	if isMalformed.Load() {
		return nil, fmt.Errorf("%w: a write of an increment is malformed", ErrCorruptCheckpoint)
	}
	return merged, nil
}
