package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	recordFileName = "disk-record"
	// A record is a version byte, three numbers and a checksum.
	recordSize = 1 + 3*8 + 4
)

// RecordFile holds the runtime record. It is never synced: it has to outlive
// the process, but not the kernel.
type RecordFile struct{ file *os.File }

// OpenRecordFile opens the record in runtimeDirectory. The returned record is
// nil if there is no valid one.
func OpenRecordFile(runtimeDirectory string) (*RecordFile, *replica.Record, error) {
	if err := os.MkdirAll(runtimeDirectory, 0o700); err != nil {
		return nil, nil, fmt.Errorf("create the runtime directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(runtimeDirectory, recordFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, recordSize))
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &RecordFile{file}, decodeRecord(data), nil
}

func decodeRecord(data []byte) *replica.Record {
	if len(data) != recordSize || data[0] != formatVersion ||
		crc32.ChecksumIEEE(data[:recordSize-4]) != binary.LittleEndian.Uint32(data[recordSize-4:]) {
		return nil
	}
	return &replica.Record{
		ClusterHash: binary.LittleEndian.Uint64(data[1:]),
		Lineage:     binary.LittleEndian.Uint64(data[9:]),
		Sequence:    binary.LittleEndian.Uint64(data[17:]),
	}
}

// Update records that state is durable.
func (f *RecordFile) Update(state *schema.DiskState) error {
	record, isRecorded := replica.NewRecord(state)
	if !isRecorded {
		return nil
	}
	data := append(make([]byte, 0, recordSize), formatVersion)
	for _, number := range []uint64{record.ClusterHash, record.Lineage, record.Sequence} {
		data = binary.LittleEndian.AppendUint64(data, number)
	}
	_, err := f.file.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0)
	return err
}

// Close closes the file and leaves the record in place.
func (f *RecordFile) Close() error { return f.file.Close() }
