package logstore

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minRewriteDelay exceeds the time from the creation of an empty file to its last modification by the program that copies it.
const minRewriteDelay = time.Second

// fileTimes shows whether a log without a sync marker is a copy. Earlier releases write no marker.
// It is the zero value if the file system stores no creation times.
type fileTimes struct {
	// firstCreatedAt is the earliest creation of a file of the log.
	firstCreatedAt time.Time
	// hasKeptTimes is set if some file was copied with its modification time.
	hasKeptTimes bool
	// lastWAL is that of the WAL with the highest number. Each start of a controller writes a new one.
	lastWAL fileMetadata
	// These are Pebble's empty files. It truncates LOCK at each start, and never writes to its format marker.
	lock, formatMarker fileMetadata
	// optionsFileCount exceeds 1 in a copy that was updated. Each start replaces Pebble's OPTIONS file by one with another name.
	optionsFileCount int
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
		if name == "LOCK" {
			times.lock = metadata
		} else if strings.HasPrefix(name, "marker.format-version.") {
			times.formatMarker = metadata
		} else if strings.HasPrefix(name, "OPTIONS-") {
			times.optionsFileCount++
		}
	}
	return times, nil
}

// isCopy reports whether the files are younger than their content. lastCommandAt is zero if the log has no command.
// A copy either keeps a modification time from before its creation, or has only files that were created after every command.
func (t fileTimes) isCopy(lastCommandAt time.Time) bool {
	if t.optionsFileCount > 1 {
		return true // Its older files hide the times of the update.
	}
	if t.hasKeptTimes {
		return t.lastWAL.modifiedAt.Before(t.lastWAL.createdAt) // Otherwise a controller has run since the copy.
	}
	return !lastCommandAt.IsZero() && t.firstCreatedAt.After(lastCommandAt) && !t.hasStartedSinceCopy()
}

// hasStartedSinceCopy reports whether a controller has locked these files and then created a WAL.
// A second copy over the first one also truncates LOCK, but the format marker too.
func (t fileTimes) hasStartedSinceCopy() bool {
	isRewritten := func(file fileMetadata) bool { return file.modifiedAt.Sub(file.createdAt) > minRewriteDelay }
	return isRewritten(t.lock) && !isRewritten(t.formatMarker) && !t.lastWAL.createdAt.Before(t.lock.modifiedAt) && t.optionsFileCount == 1
}
