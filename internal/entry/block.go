package entry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// Operation is what a block does to its partition.
type Operation uint8

// The operations. The values are part of the wire format.
const (
	// operationWide precedes OperationPut or OperationDelete, in one byte, for wide entries. See wide_block.go.
	operationWide Operation = 0
	// OperationKeep unmarks all entries of the partition.
	OperationKeep Operation = 1
	// OperationReplace marks all entries of the partition stale. The block's
	// count announces how many entries follow; 0 drops the partition.
	OperationReplace Operation = 2
	// OperationPut carries entries, and unmarks their keys.
	OperationPut Operation = 3
	// OperationDelete carries keys.
	OperationDelete Operation = 4
	// OperationPackedPut and OperationPackedDelete are shorter forms of the two
	// above. A Decoder returns the plain ones.
	OperationPackedPut    Operation = 5
	OperationPackedDelete Operation = 6
	// OperationDeleteFingerprints deletes the entries with some fingerprints,
	// which it carries like the keys of an OperationPackedDelete. It answers a sketch.
	OperationDeleteFingerprints Operation = 7
)

// getItemSize returns the number of payload bytes per count of a plain block.
func (o Operation) getItemSize() int {
	switch o {
	case OperationPut:
		return EncodedSize
	case OperationDelete, OperationDeleteFingerprints:
		return keySize
	}
	return 0
}

const (
	// EncodedSize is the size of an entry in a plain block.
	EncodedSize = 16
	keySize     = 8
	// maxBlockCount keeps a chunk at about 16 KiB, the size of a TLS record.
	maxBlockCount = 1000
	// operationBits is the width of the Operation in a block's first varint.
	operationBits = 3
)

// A Chunk is a sequence of whole blocks. Snapshots and deltas are sequences of
// chunks. A chunk from Encoder.Finish is immutable, so sessions can share it.
//
// A block is a varint of its partition and operation, a varint count (except
// for OperationKeep), and count little-endian entries or keys. packed.go
// defines the payload of the packed operations.
type Chunk = []byte

// Encoder builds chunks of bounded size. The zero value is empty.
type Encoder struct {
	open Chunk
	// closedSize is the number of bytes in chunks.
	closedSize int
	chunks     []Chunk
	// flushed is the chunk that was open at the last Flush. The next one reuses its memory.
	flushed Chunk
}

const (
	maxChunkSize = maxBlockCount*EncodedSize + 64
	// maxReusedSize bounds each of the two buffers that an Encoder keeps after Flush.
	maxReusedSize = 4 << 10
)

func (e *Encoder) beginBlock(operation Operation, partition PartitionID, payloadSize int) {
	if len(e.open)+payloadSize > maxChunkSize {
		e.closeChunk()
	}
	const typicalHeaderSize = 8
	e.open = slices.Grow(e.open, typicalHeaderSize+payloadSize)
	e.open = binary.AppendUvarint(e.open, uint64(partition)<<operationBits|uint64(operation))
}

func (e *Encoder) beginCountedBlock(operation Operation, partition PartitionID, count, payloadSize int) {
	e.beginBlock(operation, partition, payloadSize)
	e.open = binary.AppendUvarint(e.open, uint64(count))
}

func (e *Encoder) closeChunk() {
	if size := len(e.open); size > 0 {
		e.chunks, e.open, e.closedSize = append(e.chunks, e.open[:size:size]), e.open[size:], e.closedSize+size
	}
}

// GetSize returns the number of bytes added since the last Finish or Flush.
func (e *Encoder) GetSize() int { return e.closedSize + len(e.open) }

// PrefetchEnd starts loading the memory of the next block.
func (e *Encoder) PrefetchEnd() {
	prefetch.Slice(e.open[len(e.open):min(len(e.open)+EncodedSize, cap(e.open))])
}

// CopyChunk adds a copy of the blocks of chunk.
func (e *Encoder) CopyChunk(chunk Chunk) {
	if len(e.open)+len(chunk) > maxChunkSize {
		e.closeChunk()
	}
	e.open = append(e.open, chunk...)
}

// ShareChunks adds the blocks of immutable chunks by reference.
func (e *Encoder) ShareChunks(chunks []Chunk) {
	e.closeChunk()
	e.chunks, e.closedSize = append(e.chunks, chunks...), e.closedSize+GetSize(chunks)
}

// Keep adds an OperationKeep block.
func (e *Encoder) Keep(partition PartitionID) { e.beginBlock(OperationKeep, partition, 0) }

// Replace adds the blocks that make entries the whole content of partition.
func (e *Encoder) Replace(partition PartitionID, entries []Entry) {
	e.beginCountedBlock(OperationReplace, partition, len(entries), 0)
	e.Put(partition, entries)
}

// Put adds OperationPut blocks. The wide entries follow the others.
func (e *Encoder) Put(partition PartitionID, entries []Entry) {
	if slices.ContainsFunc(entries, Entry.IsWide) {
		e.Put(partition, slices.DeleteFunc(slices.Clone(entries), Entry.IsWide))
		e.addWideBlocks(OperationPut, partition, slices.DeleteFunc(slices.Clone(entries), func(current Entry) bool { return !current.IsWide() }))
		return
	}
	for block := range slices.Chunk(entries, maxBlockCount) {
		e.beginCountedBlock(OperationPut, partition, len(block), len(block)*EncodedSize)
		for _, entry := range block {
			e.open = binary.LittleEndian.AppendUint64(e.open, entry.Key)
			e.open = binary.LittleEndian.AppendUint64(e.open, entry.Value)
		}
	}
}

// Delete adds OperationDelete blocks for the keys of entries that are not wide.
func (e *Encoder) Delete(partition PartitionID, keys []uint64) {
	for block := range slices.Chunk(keys, maxBlockCount) {
		e.beginCountedBlock(OperationDelete, partition, len(block), len(block)*keySize)
		for _, key := range block {
			e.open = binary.LittleEndian.AppendUint64(e.open, key)
		}
	}
}

// DeleteFingerprints adds OperationDeleteFingerprints blocks, which must be the first blocks of
// their partition. fingerprints are distinct.
func (e *Encoder) DeleteFingerprints(partition PartitionID, fingerprints []uint64) {
	var entries []Entry
	for _, fingerprint := range slices.Sorted(slices.Values(fingerprints)) {
		entries = append(entries, Entry{Key: fingerprint})
	}
	for block := range slices.Chunk(entries, maxBlockCount) {
		payload := appendRuns(nil, block, false)
		e.beginCountedBlock(OperationDeleteFingerprints, partition, len(block), len(payload))
		e.open = append(e.open, payload...)
	}
}

// Finish returns the chunks and empties the encoder.
func (e *Encoder) Finish() []Chunk {
	e.closeChunk()
	chunks := e.chunks
	e.chunks, e.closedSize = nil, 0
	return chunks
}

// Flush appends the chunks to buffer and empties the encoder. It reuses memory,
// so the chunks are valid only until the next Flush.
func (e *Encoder) Flush(buffer []Chunk) []Chunk {
	if len(e.chunks) > 0 {
		buffer = append(buffer, e.chunks...)
		e.chunks, e.closedSize = nil, 0
	}
	if len(e.open) > 0 {
		buffer = append(buffer, e.open)
	}
	e.open, e.flushed = e.flushed[:0], e.open
	if cap(e.flushed) > maxReusedSize {
		e.flushed = nil
	}
	return buffer
}

// GetSize returns the number of bytes in chunks.
func GetSize(chunks []Chunk) int {
	size := 0
	for _, chunk := range chunks {
		size += len(chunk)
	}
	return size
}

// Block is one decoded block. It refers to the bytes that it was decoded from, or to its Decoder's.
type Block struct {
	Operation Operation
	Partition PartitionID
	Count     int
	// Size is the number of bytes that the block takes in its chunk.
	Size int
	// IsWide says that all entries or keys of the block are wide.
	IsWide  bool
	payload []byte
}

// GetEntry returns an entry of an OperationPut block.
func (b *Block) GetEntry(index int) Entry {
	if b.IsWide {
		return b.getWideEntry(index)
	}
	bytes := b.payload[index*EncodedSize:][:EncodedSize]
	return Entry{Key: binary.LittleEndian.Uint64(bytes), Value: binary.LittleEndian.Uint64(bytes[keySize:])}
}

// GetDeleted returns an entry with a key of an OperationDelete block, and no value.
func (b *Block) GetDeleted(index int) Entry {
	if b.IsWide {
		return b.getWideEntry(index)
	}
	return Entry{Key: b.GetKey(index)}
}

// GetKey returns a key of an OperationDelete block that is not wide, or a fingerprint.
func (b *Block) GetKey(index int) uint64 {
	return binary.LittleEndian.Uint64(b.payload[index*keySize:])
}

// ErrMalformed reports bytes that are not a sequence of valid blocks.
var ErrMalformed = errors.New("malformed block")

// Decoder decodes blocks. The zero value is ready to use.
type Decoder struct {
	// unpacked holds the payloads of the packed blocks since the last Reset.
	unpacked []byte
}

// Reset invalidates the decoded blocks, to reuse their memory.
func (d *Decoder) Reset() { d.unpacked = d.unpacked[:0] }

// DecodeBlocks iterates over the blocks of chunks, which must come from an Encoder.
func DecodeBlocks(chunks []Chunk) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		var decoder Decoder
		for _, chunk := range chunks {
			for len(chunk) > 0 {
				block, remaining, err := decoder.DecodeBlock(chunk)
				if err != nil {
					panic(err)
				}
				if !yield(block) {
					return
				}
				chunk = remaining
			}
		}
	}
}

// DecodeBlock decodes the first block of chunk and returns the remaining bytes.
func (d *Decoder) DecodeBlock(chunk Chunk) (Block, Chunk, error) {
	chunkSize := len(chunk)
	header, size := binary.Uvarint(chunk)
	block := Block{Operation: Operation(header & (1<<operationBits - 1)), Partition: PartitionID(header >> operationBits)}
	if size <= 0 || block.Partition == 0 {
		return Block{}, nil, fmt.Errorf("%w: header %#x", ErrMalformed, header)
	}
	chunk = chunk[size:]
	if block.Operation == OperationKeep {
		block.Size = size
		return block, chunk, nil
	}
	count, size := binary.Uvarint(chunk)
	if size <= 0 || count > 1<<26 {
		return Block{}, nil, fmt.Errorf("%w: count %d in partition %#x", ErrMalformed, count, block.Partition)
	}
	chunk = chunk[size:]
	block.Count, block.Size = int(count), chunkSize-len(chunk)
	if block.Operation == operationWide {
		return d.unpackWideBlock(block, chunk)
	}
	if block.Operation >= OperationPackedPut {
		return d.unpackBlock(block, chunk)
	}
	payloadSize := block.Count * block.Operation.getItemSize()
	if payloadSize > len(chunk) {
		return Block{}, nil, fmt.Errorf("%w: %d bytes of %d in partition %#x", ErrMalformed, len(chunk), payloadSize, block.Partition)
	}
	block.payload, block.Size = chunk[:payloadSize], block.Size+payloadSize
	return block, chunk[payloadSize:], nil
}

func (d *Decoder) unpackBlock(block Block, payload []byte) (Block, Chunk, error) {
	if block.Operation != OperationDeleteFingerprints {
		block.Operation -= OperationPackedPut - OperationPut
	}
	reader, start := runReader{remaining: payload, isInvalid: block.Count > maxBlockCount}, len(d.unpacked)
	if !reader.isInvalid {
		d.unpacked = reader.appendUnpacked(d.unpacked, block.Count, block.Operation == OperationPut)
	}
	if reader.isInvalid {
		return Block{}, nil, fmt.Errorf("%w: invalid runs of %d entries in partition %#x", ErrMalformed, block.Count, block.Partition)
	}
	block.payload, block.Size = d.unpacked[start:], block.Size+len(payload)-len(reader.remaining)
	return block, reader.remaining, nil
}
