package logstore

import (
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileTimes shows whether a log without a sync marker is a copy. Earlier releases write no marker.
// It is the zero value if the file system stores no creation times.
type fileTimes struct {
	// firstCreatedAt is the earliest creation of a file of the log.
	firstCreatedAt time.Time
	// hasKeptTimes is set if some file was copied with its modification time.
	hasKeptTimes bool
	// lastWAL is that of the WAL with the highest number. Each start of a controller writes a new one.
	lastWAL fileMetadata
}

func readFileTimes(fileSystem vfs.FS, directory string) (times fileTimes, err error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return times, ignoreAbsence(err)
	}
	lastWALName := ""
	for _, name := range names {
		metadata, err := readMetadata(fileSystem, fileSystem.PathJoin(directory, name))
		if err != nil || metadata.createdAt.IsZero() {
			return fileTimes{}, err
		}
		if times.firstCreatedAt.IsZero() || metadata.createdAt.Before(times.firstCreatedAt) {
			times.firstCreatedAt = metadata.createdAt
		}
		times.hasKeptTimes = times.hasKeptTimes || metadata.modifiedAt.Before(metadata.createdAt)
		isLater := len(name) > len(lastWALName) || (len(name) == len(lastWALName) && name > lastWALName)
		if filepath.Ext(name) == ".log" && isLater {
			lastWALName, times.lastWAL = name, metadata
		}
	}
	return times, nil
}

// isCopy reports whether the files are younger than their content. lastCommandAt is zero if the log has no command.
// A copy either keeps a modification time from before its creation, or has only files that were created after every command.
func (t fileTimes) isCopy(lastCommandAt time.Time) bool {
	if t.hasKeptTimes {
		return t.lastWAL.modifiedAt.Before(t.lastWAL.createdAt) // Otherwise a controller has run since the copy.
	}
	return !lastCommandAt.IsZero() && t.firstCreatedAt.After(lastCommandAt)
}
