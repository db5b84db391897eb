package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// RecordFileName is the name of the record in its directory.
	RecordFileName = "disk-record"
	// A record is a version byte, three numbers and a checksum. The previous release reads and writes only that.
	recordSize = 1 + 3*8 + 4
	// Its binding follows: the file's identity, the time of the write, and a checksum of everything.
	boundRecordSize = recordSize + 2*8 + 4
	// changeTimeTolerance covers the kernel's coarse file times and a preemption before the write.
	changeTimeTolerance = 100 * time.Millisecond
)

// RecordFile holds the runtime record. It is never synced: it has to outlive
// the process, but not the kernel.
//
// A record that was restored together with an old disk would prove that disk. It
// is therefore bound to the boot and to its inode, which exposes a copy, and to
// the inode's change time, which no tool can set and which exposes an overwrite.
type RecordFile struct {
	file     *os.File
	identity uint64
	// RejectionReason says why an intact record in the file was ignored.
	RejectionReason string
}

// fileMetadata is what the kernel knows about a record file.
type fileMetadata struct {
	bootID string
	inode  uint64
	// createdAt is zero if the file system does not store it.
	bootedAt, createdAt, modifiedAt, changedAt time.Time
}

func (m fileMetadata) computeIdentity() uint64 {
	hash := fnv.New64a()
	fmt.Fprintln(hash, m.bootID, m.inode, m.createdAt.Unix(), m.createdAt.Nanosecond())
	return hash.Sum64()
}

// OpenRecordFile opens the record in directory. The returned record is nil
// unless a controller wrote it to this file since the last boot.
func OpenRecordFile(directory string) (*RecordFile, *replica.Record, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, fmt.Errorf("create the runtime directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, RecordFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	data, readErr := io.ReadAll(io.LimitReader(file, boundRecordSize))
	metadata, err := readFileMetadata(file)
	if err := errors.Join(readErr, err); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	recordFile := &RecordFile{file: file, identity: metadata.computeIdentity()}
	if !hasChecksum(data, recordSize, recordTable) || data[0] != formatVersion {
		return recordFile, nil, nil
	}
	recordFile.RejectionReason = checkBinding(data, metadata)
	if recordFile.RejectionReason != "" {
		return recordFile, nil, nil
	}
	return recordFile, &replica.Record{
		ClusterHash: binary.LittleEndian.Uint64(data[1:]),
		Lineage:     binary.LittleEndian.Uint64(data[9:]),
		Sequence:    binary.LittleEndian.Uint64(data[17:]),
	}, nil
}

// The binding's checksum has another polynomial. With the same one it would not
// depend on the record, which ends with its own checksum.
var recordTable, bindingTable = crc32.IEEETable, crc32.MakeTable(crc32.Castagnoli)

// hasChecksum reports whether the first size bytes of data end with their checksum.
func hasChecksum(data []byte, size int, table *crc32.Table) bool {
	return len(data) >= size && crc32.Checksum(data[:size-4], table) == binary.LittleEndian.Uint32(data[size-4:])
}

func appendChecksum(data []byte, table *crc32.Table) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, table))
}

// checkBinding returns why the record in data cannot be trusted, or "".
func checkBinding(data []byte, metadata fileMetadata) string {
	if !hasChecksum(data, boundRecordSize, bindingTable) {
		// The previous release rewrites one file in place. A copy is a new file, or has an earlier modification time.
		isRewritten := metadata.changedAt.Sub(metadata.createdAt) > changeTimeTolerance && metadata.modifiedAt.Equal(metadata.changedAt)
		if metadata.createdAt.Before(metadata.bootedAt) || !isRewritten {
			return "it has the previous release's format, and may be a copy or from another boot"
		}
		return ""
	}
	if binary.LittleEndian.Uint64(data[recordSize:]) != metadata.computeIdentity() {
		return "it is a copy or from another boot"
	}
	writtenAt := time.Unix(0, int64(binary.LittleEndian.Uint64(data[recordSize+8:])))
	if metadata.changedAt.Sub(writtenAt).Abs() > changeTimeTolerance {
		return "the file was changed after the controller wrote it"
	}
	return ""
}

// Update records that state is durable.
func (f *RecordFile) Update(state *schema.DiskState) error {
	record, isRecorded := replica.NewRecord(state)
	if !isRecorded {
		return nil
	}
	data := append(make([]byte, 0, boundRecordSize), formatVersion)
	for _, number := range []uint64{record.ClusterHash, record.Lineage, record.Sequence} {
		data = binary.LittleEndian.AppendUint64(data, number)
	}
	data = binary.LittleEndian.AppendUint64(appendChecksum(data, recordTable), f.identity)
	var now unix.Timeval // The file's change time is from the kernel's clock, also in a test in virtual time.
	if err := unix.Gettimeofday(&now); err != nil {
		return err
	}
	data = binary.LittleEndian.AppendUint64(data, uint64(now.Nano()))
	_, err := f.file.WriteAt(appendChecksum(data, bindingTable), 0)
	return err
}

// Close closes the file and leaves the record in place.
func (f *RecordFile) Close() error { return f.file.Close() }
