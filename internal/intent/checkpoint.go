package intent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// A checkpoint is checkpointMagic, a 4-byte format version and a sequence of
// blocks. A block is a 4-byte length, a payload, and the CRC-32C of all
// payloads so far. Integers are big-endian. The first payload is a
// CheckpointHeader and the last is empty. Each other one is a tableID and
// length-prefixed keys and values, in ascending order of table and key.
// Equal states have equal checkpoints.
const (
	checkpointMagic         = "holdfast-intent\n"
	checkpointFormatVersion = 1
	targetBlockSize         = 256 << 10
)

// ErrCorruptCheckpoint marks a checkpoint that is truncated or damaged.
var ErrCorruptCheckpoint = errors.New("corrupt intent checkpoint")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// blockWriter keeps the first error.
type blockWriter struct {
	destination io.Writer
	checksum    uint32
	byteCount   int64
	err         error
}

func (w *blockWriter) writeRaw(data []byte) {
	if w.err == nil {
		var count int
		count, w.err = w.destination.Write(data)
		w.byteCount += int64(count)
	}
}

func (w *blockWriter) writeBlock(payload []byte) {
	w.checksum = crc32.Update(w.checksum, checksumTable, payload)
	w.writeRaw(binary.BigEndian.AppendUint32(nil, uint32(len(payload))))
	w.writeRaw(binary.BigEndian.AppendUint32(payload, w.checksum))
}

// WriteTo writes the checkpoint of s.
func (s *Snapshot) WriteTo(destination io.Writer) (byteCount int64, err error) {
	header, err := s.newCheckpointHeader().MarshalVT()
	w := blockWriter{destination: destination, err: err}
	w.writeRaw(binary.BigEndian.AppendUint32([]byte(checkpointMagic), checkpointFormatVersion))
	w.writeBlock(header)
	var e encoder
	for table := range s.tables[:storedTableLimit] {
		for key, value := range s.tables[table].Ascend(nil) {
			if len(e.buffer) == 0 {
				e.writeCount(table)
			}
			e.writeBytes(key)
			e.writeBytes(value)
			if len(e.buffer) >= targetBlockSize {
				w.writeBlock(e.buffer)
				if w.err != nil {
					return w.byteCount, w.err
				}
				e.reset()
			}
		}
		if len(e.buffer) > 0 {
			w.writeBlock(e.buffer)
			e.reset()
		}
	}
	w.writeBlock(nil)
	return w.byteCount, w.err
}

func (s *Snapshot) newCheckpointHeader() *CheckpointHeader {
	header := &CheckpointHeader{
		Version:         s.version,
		Settings:        s.settings,
		LogTimeMs:       s.retention.logTimeMs,
		ElapsedMs:       s.retention.elapsedMs,
		RequestSequence: s.retention.sequence,
		History:         s.history.Encode(),
	}
	for _, evicted := range s.retention.ranges[:s.retention.rangeCount] {
		header.EvictedRanges = append(header.EvictedRanges,
			&EvictedRange{First: evicted.first, Last: evicted.last, UpdatedAt: evicted.updatedAt})
	}
	return header
}

type checkpointReader struct {
	source     io.Reader
	checksum   uint32
	buffer     []byte
	state      *Snapshot
	increments *mergedIncrements
}

// ReadCheckpoint returns the state that Snapshot.WriteTo wrote, and reads
// nothing beyond it. Unless source fails, an error wraps ErrCorruptCheckpoint
// or ErrUnsupported. It advances the state by increments, which are consecutive encodings of an Increment.
func ReadCheckpoint(source io.Reader, increments ...[]byte) (*State, error) {
	state, err := ReadCheckpointWithoutUsage(source, increments...)
	if err == nil {
		state.BuildUsage()
	}
	return state, err
}

// BuildUsage completes the result of ReadCheckpointWithoutUsage. It may run beside readers of an earlier snapshot.
func (s *State) BuildUsage() { s.current.rebuildUsage() }

// ReadCheckpointWithoutUsage is ReadCheckpoint, except that the state executes no command before BuildUsage.
func ReadCheckpointWithoutUsage(source io.Reader, increments ...[]byte) (*State, error) {
	merged, err := mergeIncrements(increments)
	if err != nil {
		return nil, err
	}
	state := &State{}
	r := checkpointReader{source: source, state: &state.current, increments: merged}
	if err := r.readHeader(); err != nil {
		return nil, err
	}
	blocks, err := r.readTableBlocks()
	if err != nil {
		return nil, err
	}
	var runs [storedTableLimit][]*pagetree.Run
	// A block has the writes between its first and last key, and appendWrites those outside all blocks.
	var writeCounts [storedTableLimit]int
	appendWrites := func(table, end int) {
		if writeCounts[table] < end {
			runs[table] = append(runs[table], new(pagetree.Run))
			merged.tables[table].AppendRange(runs[table][len(runs[table])-1], writeCounts[table], end)
		}
	}
	for i, block := range blocks {
		if block.isMalformed || i > 0 && !blocks[i-1].precedes(block) {
			return nil, fmt.Errorf("%w: an item of table %d is malformed or out of order", ErrCorruptCheckpoint, block.table)
		}
		appendWrites(block.table, block.firstWrite)
		runs[block.table], writeCounts[block.table] = append(runs[block.table], &block.run), block.endWrite
	}
	for table := range runs {
		appendWrites(table, merged.tables[table].Len())
		state.current.tables[table] = pagetree.Join(runs[table])
	}
	return state, nil
}

// readTableBlocks reads up to the last block, and decodes the blocks in parallel.
func (r *checkpointReader) readTableBlocks() (blocks []*tableBlock, err error) {
	var decoders sync.WaitGroup
	defer decoders.Wait()
	// A block holds its buffer until it is decoded, which bounds the goroutines and their memory.
	buffers := make(chan []byte, runtime.GOMAXPROCS(0))
	for range cap(buffers) {
		buffers <- nil
	}
	for {
		r.buffer = <-buffers
		payload, err := r.readBlock()
		if err != nil || len(payload) == 0 {
			return blocks, err
		}
		block := new(tableBlock)
		blocks = append(blocks, block)
		decoders.Go(func() {
			block.decode(payload, r.increments)
			buffers <- payload
		})
	}
}

// readRaw returns length bytes, which are valid until the next call. The buffer
// grows with the bytes that arrive, so a damaged length needs no limit that a written block could exceed.
func (r *checkpointReader) readRaw(length int) ([]byte, error) {
	buffer := bytes.NewBuffer(r.buffer[:0])
	buffer.Grow(min(length, 2*targetBlockSize) + bytes.MinRead)
	_, err := io.CopyN(buffer, r.source, int64(length))
	r.buffer = buffer.Bytes()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: it ends before its last block", ErrCorruptCheckpoint)
	}
	return r.buffer, err
}

func (r *checkpointReader) readBlock() (payload []byte, err error) {
	data, err := r.readRaw(4)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(data)
	data, err = r.readRaw(int(length) + crc32.Size)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, data[:length])
	if stored := binary.BigEndian.Uint32(data[length:]); stored != r.checksum {
		return nil, fmt.Errorf("%w: block checksum is %08x, expected %08x", ErrCorruptCheckpoint, r.checksum, stored)
	}
	return data[:length], nil
}

func (r *checkpointReader) readHeader() error {
	data, err := r.readRaw(len(checkpointMagic) + 4)
	if err != nil {
		return err
	}
	data, found := bytes.CutPrefix(data, []byte(checkpointMagic))
	if !found {
		return fmt.Errorf("%w: it does not start with %q", ErrCorruptCheckpoint, checkpointMagic)
	}
	if version := binary.BigEndian.Uint32(data); version != checkpointFormatVersion {
		return fmt.Errorf("checkpoint format version %d is %w, which reads version %d", version, ErrUnsupported, checkpointFormatVersion)
	}
	data, err = r.readBlock()
	if err != nil {
		return err
	}
	if r.increments.header != nil {
		data = r.increments.header
	}
	var header CheckpointHeader
	if header.UnmarshalVT(data) != nil || header.Settings == nil || len(header.EvictedRanges) > maxEvictedRanges {
		return fmt.Errorf("%w: the header is malformed", ErrCorruptCheckpoint)
	}
	r.state.history, err = loghistory.Decode(header.History)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptCheckpoint, err)
	}
	r.state.version, r.state.settings = header.Version, header.Settings
	retention := &r.state.retention
	retention.logTimeMs, retention.elapsedMs, retention.rangeCount = header.LogTimeMs, header.ElapsedMs, len(header.EvictedRanges)
	retention.sequence = header.RequestSequence
	for i, evicted := range header.EvictedRanges {
		retention.ranges[i] = evictedRange{evicted.First, evicted.Last, evicted.UpdatedAt}
	}
	return checkFeatureVersion(header.Settings.FeatureVersion)
}

// tableBlock is a decoded block of items.
type tableBlock struct {
	table             int
	run               pagetree.Run
	firstKey, lastKey string
	isMalformed       bool
	// run includes the writes of the increments from firstWrite up to endWrite.
	firstWrite, endWrite int
}

func (b *tableBlock) decode(payload []byte, increments *mergedIncrements) {
	d := decoder{remaining: payload}
	b.table = d.readBounded(int(storedTableLimit) - 1)
	var lastKey []byte
	var merger pagetree.Merger
	// The first iteration also runs for a block without items, which is malformed.
	for isFirst := true; isFirst || len(d.remaining) > 0; isFirst = false {
		key, value := d.readBytes(), d.readBytes()
		if isFirst {
			b.firstKey, b.firstWrite = string(key), increments.tables[b.table].Search(key)
			merger = increments.tables[b.table].NewMerger(b.firstWrite)
		}
		if !isFirst && bytes.Compare(lastKey, key) >= 0 || len(key) > pagetree.MaxKeyLength {
			d.setMalformed()
			break
		}
		merger.Append(&b.run, key, value)
		lastKey = key
	}
	b.lastKey, b.endWrite, b.isMalformed = string(lastKey), merger.Next, d.malformed
}

func (b *tableBlock) precedes(next *tableBlock) bool {
	return b.table < next.table || b.table == next.table && b.lastKey < next.firstKey
}
