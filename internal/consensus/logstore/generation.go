package logstore

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

// A copy that overwrites the existing files keeps the marker's identity. An empty generation file is therefore named after
// its own identity, and is replaced at each start, after each membership, and periodically. An earlier copy has to create its
// generation file again, which gives that another identity. See journal/copy-over-existing-files.md.
const generationPrefix = "generation-"

// generationInterval is how long a copy may pass for the original after a later write.
const generationInterval = time.Minute

// formatGenerationPrefix includes the marker's identity. Releases 4 and 5 bind a moved marker anew, and leave the generation file.
func formatGenerationPrefix(markerIdentity uint64) string {
	return fmt.Sprintf("%s%x-", generationPrefix, markerIdentity)
}

func formatGenerationName(markerIdentity, fileIdentity uint64) string {
	return fmt.Sprintf("%s%x", formatGenerationPrefix(markerIdentity), fileIdentity)
}

// hasCopiedGeneration reports whether a generation file of the marker with markerIdentity is a copy.
func hasCopiedGeneration(fileSystem vfs.FS, directory string, markerIdentity uint64) (bool, error) {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, formatGenerationPrefix(markerIdentity)) {
			identity, err := readFileIdentity(fileSystem, fileSystem.PathJoin(directory, name))
			if err != nil || name != formatGenerationName(markerIdentity, identity) {
				return err == nil, err
			}
		}
	}
	return false, ignoreAbsence(err)
}

// replaceGeneration erases the evidence of hasCopiedGeneration, so m must have stored it. It may run concurrently with m's other methods.
func (m *syncMarker) replaceGeneration(fileSystem vfs.FS) error {
	if m.fileIdentity == 0 {
		return nil
	}
	directory := fileSystem.PathDir(m.path)
	temporaryPath := fileSystem.PathJoin(directory, "generation.new")
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	identity, err := readFileIdentity(fileSystem, temporaryPath)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	currentName := formatGenerationName(m.fileIdentity, identity)
	if err := fileSystem.Rename(temporaryPath, fileSystem.PathJoin(directory, currentName)); err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, generationPrefix) && name != currentName {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(fileSystem, directory))
}
