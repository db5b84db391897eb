package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

// rebuiltSuffix names the copy of a store. The copy is complete if the store itself is absent.
const rebuiltSuffix = ".rebuilt"

// rebuild replaces damaged, whose live content is intact and equals content, with
// a copy of that content, and closes it. Starting empty instead would lose the
// cluster's only copy if this member is its only voter.
func rebuild(damaged *Store, content storeContent, directory string, options Options, damage error) error {
	fileSystem := options.FileSystem
	err := errors.Join(copyContent(damaged, content.disk, directory+rebuiltSuffix, options), damaged.Close())
	if err == nil {
		err = copyMarker(content, directory, options)
	}
	if err != nil {
		return fmt.Errorf("rebuild the log, which has %v: %w", damage, err) //nolint:errorlint // The live content is not corrupt.
	}
	target, err := Quarantine(fileSystem, fileSystem.PathDir(directory), fileSystem.PathBase(directory))
	if err != nil {
		return err
	}
	options.Logger.Error("deleted log entries are corrupt; continuing with a copy of the intact log", "moved_to", target, "error", damage)
	return finishRebuild(fileSystem, directory)
}

// copyMarker gives the copy of the store in directory its evidence of a loss or a copy, which a crash before the end of Open must not erase.
func copyMarker(content storeContent, directory string, options Options) error {
	marker, err := content.readEffectiveMarker(options.FileSystem, directory)
	if err != nil || marker.sequence == 0 {
		return err
	}
	return storeMarker(directory+rebuiltSuffix, options, marker)
}

func copyContent(source *Store, disk replica.Disk, directory string, options Options) (err error) {
	destination, err := openForWriting(directory, options, true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, destination.Close()) }()
	if err := destination.Write(&replica.Write{State: disk.State, Membership: disk.Membership}); err != nil {
		return fmt.Errorf("%w: %w", ErrOpenAbandoned, err)
	}
	for index := disk.State.CompactedIndex + 1; index <= disk.State.LastIndex; {
		entries, err := source.readEntriesByKey(index, disk.State.LastIndex+1, loadBytes)
		if err != nil {
			return err
		}
		if err := destination.Write(&replica.Write{State: disk.State, Entries: entries}); err != nil {
			return fmt.Errorf("%w: %w", ErrOpenAbandoned, err)
		}
		index += uint64(len(entries))
	}
	return nil
}

// finishRebuild gives a complete copy the name of the store, and removes an incomplete one.
func finishRebuild(fileSystem vfs.FS, directory string) error {
	_, err := fileSystem.Stat(directory)
	if err == nil {
		return fileSystem.RemoveAll(directory + rebuiltSuffix)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = fileSystem.Rename(directory+rebuiltSuffix, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, fileSystem.PathDir(directory))
}

// Quarantine moves those of names that exist in parent into a new subdirectory
// of parent, and returns its path. The operator may have no other copy of them.
func Quarantine(fileSystem vfs.FS, parent string, names ...string) (target string, err error) {
	target = fileSystem.PathJoin(parent, "corrupt-"+time.Now().UTC().Format("20060102T150405.000000"))
	if err := durable.CreateDirectory(fileSystem, target); err != nil {
		return "", err
	}
	for _, name := range names {
		err := fileSystem.Rename(fileSystem.PathJoin(parent, name), fileSystem.PathJoin(target, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return target, errors.Join(durable.SyncDirectory(fileSystem, target), durable.SyncDirectory(fileSystem, parent))
}
