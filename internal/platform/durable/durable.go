// Package durable makes the names in a directory survive a power loss. A file's
// fsync covers neither its name nor the names of its ancestors.
package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the names in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory creates directory and its missing ancestors with mode 0700, and syncs the parent of each.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	_, err := fileSystem.Stat(directory)
	// PathDir of a path with a trailing separator is that path.
	parent := fileSystem.PathJoin(directory, "..")
	if !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}
