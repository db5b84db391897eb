package logstore

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HasRing reports whether a Writer has ever been created for the store in directory. Release 4 has none.
func HasRing(fileSystem vfs.FS, directory string) bool {
	info, err := fileSystem.Stat(fileSystem.PathJoin(directory, MarkerFileName))
	return err == nil && info.Size() > markerSize
}

// RecordClock is the resolution of the time in a runtime record.
type RecordClock int

const (
	// RecordClockUnknown is for a record that is absent, damaged or without a time.
	RecordClockUnknown RecordClock = iota
	// RecordClockNanoseconds proves that release 4 or an earlier one has written the record.
	RecordClockNanoseconds
	// RecordClockMicroseconds is that of every record of a later release, and of one in 1,000 of those of release 4.
	RecordClockMicroseconds
)

// ReadRecordClock describes the runtime record in directory.
func ReadRecordClock(directory string) RecordClock {
	data, _ := os.ReadFile(filepath.Join(directory, RecordFileName)) // OpenRecordFile reports an error.
	if !hasChecksum(data, boundRecordSize, bindingTable) {
		return RecordClockUnknown
	}
	if time.Duration(binary.LittleEndian.Uint64(data[recordSize+8:]))%time.Microsecond != 0 {
		return RecordClockNanoseconds
	}
	return RecordClockMicroseconds
}
