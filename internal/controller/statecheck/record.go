package statecheck

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// RecordFileName is in the data directory. Earlier releases ignore it.
const RecordFileName = "state-digest"

// Record is a state that a controller has had, and that its replay of the log must reproduce.
type Record struct {
	Version, HistoryID uint64
	// Digest is 0 if the state was refuted.
	Digest uint64
	// IsSoleCopy is the result of Checker.IsSoleCopy.
	IsSoleCopy bool
}

// encode appends a checksum that also covers clusterID, so a record of another incarnation counts as absent.
func (r Record) encode(clusterID string) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, r) // Record has a fixed size.
	return binary.BigEndian.AppendUint64(data, xxh3.HashSeed(data, xxh3.HashString(clusterID)))
}

// ReadRecord returns nil if dataDirectory has no intact record of clusterID.
func ReadRecord(fileSystem vfs.FS, dataDirectory, clusterID string) (*Record, error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(dataDirectory, RecordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	var record Record
	if _, decodeErr := binary.Decode(data, binary.BigEndian, &record); decodeErr != nil || !bytes.HasPrefix(data, record.encode(clusterID)) {
		return nil, err
	}
	return &record, nil
}

// WriteRecord overwrites the record in place, within one sector. Unless isSynced, a power cut may leave an earlier one.
func WriteRecord(fileSystem vfs.FS, dataDirectory, clusterID string, record Record, isSynced bool) error {
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(dataDirectory, RecordFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(record.encode(clusterID), 0); err == nil && isSynced {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
