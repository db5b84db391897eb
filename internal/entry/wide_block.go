package entry

import (
	"encoding/binary"
	"fmt"
)

// A block of operationWide exists from feature version 5. After its count it has one byte, OperationPut or
// OperationDelete; the other values are free. Its payload has, for each word of wideWords or only of the key, a
// varint of the first entry's word, and a column as in packed.go of the others' XOR that. Entries need no order.

// DeleteWide adds OperationDelete blocks for the keys of wide entries.
func (e *Encoder) DeleteWide(partition PartitionID, entries []Entry) {
	e.addWideBlocks(OperationDelete, partition, entries)
}

func getWideWordCount(operation Operation) int {
	if operation == OperationDelete {
		return wideKeyWordCount
	}
	return len(wideWords{})
}

func (e *Encoder) addWideBlocks(operation Operation, partition PartitionID, entries []Entry) {
	e.addWordBlocks(operation, partition, len(entries), func(index int) wideWords { return entries[index].getWords() })
}

func (e *Encoder) addWordBlocks(operation Operation, partition PartitionID, totalCount int, getWords func(index int) wideWords) {
	var payload []byte
	for start := 0; start < totalCount; start += maxRunLength {
		var columns [len(wideWords{})][maxRunLength]uint64
		first, count := getWords(start), min(totalCount-start, maxRunLength)
		for index := range count {
			for position, word := range getWords(start + index) {
				columns[position][index] = word ^ first[position]
			}
		}
		payload = append(payload[:0], byte(operation))
		for position := range getWideWordCount(operation) {
			payload = appendColumn(binary.AppendUvarint(payload, first[position]), columns[position][1:count])
		}
		e.beginCountedBlock(operationWide, partition, count, len(payload))
		e.open = append(e.open, payload...)
	}
}

func (d *Decoder) unpackWideBlock(block Block, payload []byte) (Block, Chunk, error) {
	reader := runReader{remaining: payload}
	block.Operation, block.IsWide = Operation(reader.readBytes(1)[0]), true
	if block.Count == 0 || block.Count > maxRunLength || block.Operation != OperationPut && block.Operation != OperationDelete {
		return Block{}, nil, fmt.Errorf("%w: wide operation %d with count %d in partition %#x", ErrMalformed, block.Operation, block.Count, block.Partition)
	}
	start := len(d.unpacked)
	d.unpacked = append(d.unpacked, make([]byte, block.Count*wideEncodedSize)...)
	block.payload = d.unpacked[start:]
	var column [maxRunLength]uint64
	for position := range getWideWordCount(block.Operation) {
		first := reader.readVarint()
		reader.readColumn(column[1:block.Count])
		for index, difference := range column[:block.Count] {
			binary.LittleEndian.PutUint64(block.payload[index*wideEncodedSize+position*keySize:], first^difference)
			reader.isInvalid = reader.isInvalid || position == 0 && first^difference < minWideKey
		}
	}
	if reader.isInvalid {
		return Block{}, nil, fmt.Errorf("%w: invalid columns of %d wide entries in partition %#x", ErrMalformed, block.Count, block.Partition)
	}
	block.Size += len(payload) - len(reader.remaining)
	return block, reader.remaining, nil
}

func (b *Block) getWideEntry(index int) Entry {
	var words wideWords
	for position := range words {
		words[position] = binary.LittleEndian.Uint64(b.payload[index*wideEncodedSize+position*keySize:])
	}
	return words.newEntry()
}
