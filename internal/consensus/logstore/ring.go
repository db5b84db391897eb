package logstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// The ring is the part of the marker's file after its first block. A write is durable once its record there and in
// the mirror is synced, and Pebble and the marker follow in the background. See journal/one-sync-per-commit.md.
//
// A disk writes a sector entirely or not at all, and every sector of the ring has a checksum from the start. A write
// that a power cut has torn therefore leaves valid sectors of an earlier record, and only damage leaves an invalid one.
const (
	sectorSize = 512
	// A record occupies whole blocks, so that no write touches the physical sector of an earlier record.
	blockSize      = 4096
	ringBlockCount = 512
	ringOffset     = blockSize
	ringSize       = ringBlockCount * blockSize
	// A sector is a recordHeader, a part of the payload, and a checksum.
	recordHeaderSize  = 4*8 + 4
	sectorPayloadSize = sectorSize - recordHeaderSize - 4
	blockPayloadSize  = blockSize / sectorSize * sectorPayloadSize
)

// ringCursor is stored with each state in Pebble while the ring is in use. It says where the next record starts.
type ringCursor struct {
	// epoch is drawn whenever the ring is formatted, and is part of each checksum.
	epoch uint64
	// position counts blocks, and does not wrap around. Formatted sectors have position 0, which no record has.
	position uint64
}

// recordHeader is repeated in each sector of a record.
type recordHeader struct {
	// position is that of the record's first block.
	position uint64
	// The record turns the state with previousSequence into the one with sequence.
	previousSequence, sequence uint64
	// syncedSequence was durable before the record was written.
	syncedSequence uint64
	payloadSize    uint32
}

func (h recordHeader) countBlocks() uint64 {
	return (uint64(h.payloadSize) + blockPayloadSize - 1) / blockPayloadSize
}

// computeSectorChecksum includes the sector's offset in the ring, which exposes a misdirected write.
func computeSectorChecksum(sector []byte, epoch, offset uint64) uint32 {
	return crc32.Update(uint32(epoch>>32)^uint32(offset), bindingTable, sector[:sectorSize-4]) ^ uint32(epoch)
}

// encodeRecord fills blocks, which will be written from header.position on.
func encodeRecord(blocks []byte, epoch uint64, header recordHeader, payload []byte) {
	for offset := 0; offset < len(blocks); offset += sectorSize {
		sector := blocks[offset : offset+sectorSize]
		for i, number := range [...]uint64{header.position, header.previousSequence, header.sequence, header.syncedSequence} {
			binary.LittleEndian.PutUint64(sector[8*i:], number)
		}
		binary.LittleEndian.PutUint32(sector[recordHeaderSize-4:], header.payloadSize)
		count := copy(sector[recordHeaderSize:sectorSize-4], payload)
		clear(sector[recordHeaderSize+count:])
		payload = payload[count:]
		checksum := computeSectorChecksum(sector, epoch, (header.position*blockSize+uint64(offset))%ringSize)
		binary.LittleEndian.PutUint32(sector[sectorSize-4:], checksum)
	}
}

// ringImage is the content of a ring. It is shorter than ringSize if the file was truncated.
type ringImage struct {
	data  []byte
	epoch uint64
}

// decodeSector returns false if the sector at offset is damaged. offset may exceed ringSize.
func (r ringImage) decodeSector(offset uint64) (header recordHeader, payload []byte, isValid bool) {
	offset %= ringSize
	if offset+sectorSize > uint64(len(r.data)) {
		return header, nil, false
	}
	sector := r.data[offset : offset+sectorSize]
	if computeSectorChecksum(sector, r.epoch, offset) != binary.LittleEndian.Uint32(sector[sectorSize-4:]) {
		return header, nil, false
	}
	return recordHeader{
		position:         binary.LittleEndian.Uint64(sector),
		previousSequence: binary.LittleEndian.Uint64(sector[8:]),
		sequence:         binary.LittleEndian.Uint64(sector[16:]),
		syncedSequence:   binary.LittleEndian.Uint64(sector[24:]),
		payloadSize:      binary.LittleEndian.Uint32(sector[32:]),
	}, sector[recordHeaderSize : sectorSize-4], true
}

var (
	// errNoRecord reports a record that was never written entirely, and so was never acknowledged, or that was overwritten.
	errNoRecord = errors.New("no record starts at this position")
	// errDamagedRecord reports a record that may have been acknowledged.
	errDamagedRecord = errors.New("the record is damaged")
)

// decodeRecord returns the record at position. With errDamagedRecord, header is the zero value if no sector shows it.
func (r ringImage) decodeRecord(position uint64) (header recordHeader, payload []byte, err error) {
	for offset := uint64(0); offset < max(1, header.countBlocks())*blockSize; offset += sectorSize {
		sectorHeader, part, isValid := r.decodeSector(position*blockSize + offset)
		switch {
		case !isValid:
			err = errDamagedRecord
		case sectorHeader.position != position:
			return recordHeader{}, nil, errNoRecord
		default:
			header, payload = sectorHeader, append(payload, part...)
		}
	}
	if err != nil {
		return header, nil, err
	}
	return header, payload[:header.payloadSize], nil
}

// findSyncedSequence returns the highest sequence that any sector shows to have been durable.
func (r ringImage) findSyncedSequence() (sequence uint64) {
	for offset := uint64(0); offset < ringSize; offset += sectorSize {
		header, _, _ := r.decodeSector(offset)
		sequence = max(sequence, header.syncedSequence)
	}
	return sequence
}
