package logstore

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HasRing reports whether a Writer has ever been created for the store in directory. Release 4 has none.
func HasRing(fileSystem vfs.FS, directory string) bool {
	info, err := fileSystem.Stat(fileSystem.PathJoin(directory, MarkerFileName))
	return err == nil && info.Size() > markerSize
}

// HasUnmirroredRing reports whether the ring in directory was formatted without its mirror: by release 5, or by an
// interrupted start. Each format changes every sector, whereas a crash leaves only the last records different.
func HasUnmirroredRing(fileSystem vfs.FS, directory string) bool {
	readSamples := func(name string) (samples [16][sectorSize]byte) {
		if file, err := fileSystem.Open(fileSystem.PathJoin(directory, name)); err == nil {
			defer file.Close()
			for index := range samples {
				_, _ = file.ReadAt(samples[index][:], int64(ringOffset+index*ringSize/len(samples))) // An unreadable sample differs.
			}
		}
		return samples
	}
	ring, mirror := readSamples(MarkerFileName), readSamples(MirrorFileName)
	for index := range ring {
		if ring[index] == mirror[index] {
			return false
		}
	}
	return true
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

// IsRecordOfEarlierStart reports whether the store in directory was opened after the last write of the runtime record.
// Releases 4 and 5 write that record only with the log, and Pebble writes its options at each start.
func IsRecordOfEarlierStart(fileSystem vfs.FS, directory, runtimeDirectory string) bool {
	record, err := os.Stat(filepath.Join(runtimeDirectory, RecordFileName))
	names, _ := fileSystem.List(directory) // Open reports an error.
	return err == nil && slices.ContainsFunc(names, func(name string) bool {
		options, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
		return err == nil && strings.HasPrefix(name, "OPTIONS-") && options.ModTime().After(record.ModTime())
	})
}
