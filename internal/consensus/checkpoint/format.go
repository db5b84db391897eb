// Package checkpoint stores checksummed copies of the state machine.
//
// A file is a header (magic, version, flags, index, term), the payload, and the
// XXH3 checksum of both. It has its final name only once it is complete and synced.
package checkpoint

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	magic         = "holdfast"
	formatVersion = 1
	headerSize    = 32
	checksumSize  = 8
	bufferSize    = 256 << 10

	flagInitial = 1
)

// Header describes a checkpoint.
type Header struct {
	Index, Term uint64
	// IsInitial marks the state of a new cluster, which has no payload to restore.
	IsInitial bool
}

// encode writes a whole file. payload may be nil.
func encode(output io.Writer, header Header, payload io.WriterTo) error {
	flags := uint32(0)
	if header.IsInitial {
		flags = flagInitial
	}
	data := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	data = binary.LittleEndian.AppendUint32(data, flags)
	data = binary.LittleEndian.AppendUint64(data, header.Index)
	data = binary.LittleEndian.AppendUint64(data, header.Term)

	hash := xxh3.New()
	writer := bufio.NewWriterSize(io.MultiWriter(hash, output), bufferSize)
	if _, err := writer.Write(data); err != nil {
		return err
	}
	if payload != nil {
		if _, err := payload.WriteTo(writer); err != nil {
			return err
		}
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	_, err := output.Write(binary.LittleEndian.AppendUint64(nil, hash.Sum64()))
	return err
}

// decode returns the header and the payload of a whole file of size bytes. It reads all of it if verifiesChecksum is set.
func decode(file io.ReaderAt, size int64, verifiesChecksum bool) (Header, *io.SectionReader, error) {
	if size < headerSize+checksumSize {
		return Header{}, nil, fmt.Errorf("%w: checkpoint has only %d bytes", schema.ErrCorrupt, size)
	}
	hash := xxh3.New()
	if verifiesChecksum {
		if _, err := io.CopyBuffer(hash, io.NewSectionReader(file, 0, size-checksumSize), make([]byte, min(size, bufferSize))); err != nil {
			return Header{}, nil, err
		}
	}
	var data [headerSize + checksumSize]byte
	parts := io.MultiReader(io.NewSectionReader(file, 0, headerSize), io.NewSectionReader(file, size-checksumSize, checksumSize))
	if _, err := io.ReadFull(parts, data[:]); err != nil {
		return Header{}, nil, err
	}
	if string(data[:len(magic)]) != magic || verifiesChecksum && binary.LittleEndian.Uint64(data[headerSize:]) != hash.Sum64() {
		return Header{}, nil, fmt.Errorf("%w: checkpoint does not match its checksum", schema.ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != formatVersion {
		return Header{}, nil, fmt.Errorf("checkpoint has format version %d, expected %d", version, formatVersion)
	}
	return Header{
		IsInitial: binary.LittleEndian.Uint32(data[12:])&flagInitial != 0,
		Index:     binary.LittleEndian.Uint64(data[16:]),
		Term:      binary.LittleEndian.Uint64(data[24:]),
	}, io.NewSectionReader(file, headerSize, size-headerSize-checksumSize), nil
}
