package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
)

// DiskOptions changes how the controllers' disks behave.
type DiskOptions struct {
	// LosesUnsyncedWrites makes PowerOff truncate each data file to the length that was last synced,
	// and restore the content of the sync marker.
	LosesUnsyncedWrites bool
	// IgnoresSync, if set, selects the files whose syncs have no effect on that length.
	IgnoresSync func(path string) bool
}

// simulatedDisk models the content of files that are written sequentially, as all of a controller's
// are except the file of the sync marker and the ring, which is rewritten in place. Changes to directories count as durable at once.
type simulatedDisk struct {
	DiskOptions
	mutex sync.Mutex
	// durableLengths is keyed by inode, which a rename keeps.
	durableLengths map[uint64]int64
	// durableMarkers has the content of each sync marker, by inode.
	durableMarkers map[uint64][]byte
	spareBuffer    []byte
}

// isSyncMarker also holds for a marker under its temporary name, and for the ring's mirror.
func isSyncMarker(path string) bool {
	return strings.HasPrefix(filepath.Base(path), logstore.MarkerFileName)
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// configureDisk must precede the first Start. interceptsSyncs is Options.InterceptSyncs.
func (c *Controller) configureDisk(options DiskOptions, interceptsSyncs bool) {
	c.disk.DiskOptions = options
	if options.LosesUnsyncedWrites {
		c.syncDelay.OnSync = c.disk.observeSync
	}
	if interceptsSyncs || options.LosesUnsyncedWrites {
		c.preparations = append(c.preparations, c.syncDelay.Install)
	}
}

// beginObservation takes the files in directory for durable.
func (d *simulatedDisk) beginObservation(directory string) error {
	if !d.LosesUnsyncedWrites {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.durableLengths, d.durableMarkers = map[uint64]int64{}, map[uint64][]byte{}
	return visitFiles(directory, func(path string, info fs.FileInfo) (err error) {
		d.durableLengths[getInode(info)] = info.Size()
		if isSyncMarker(path) {
			d.durableMarkers[getInode(info)], err = os.ReadFile(path)
		}
		return err
	})
}

// observeSync ignores a call whose process has been killed meanwhile: that sync never returned.
func (d *simulatedDisk) observeSync(call process.SyncCall) {
	link := fmt.Sprintf("/proc/%d/fd/%d", call.ThreadID, call.Descriptor)
	path, linkError := os.Readlink(link)
	info, statError := os.Stat(link)
	description, readError := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", call.ThreadID, call.Descriptor))
	// Pebble overwrites a recycled log from its start, so the offset counts and not the size.
	var offset int64
	_, scanError := fmt.Sscanf(string(description), "pos: %d", &offset)
	if errors.Join(linkError, statError, readError, scanError) != nil || d.IgnoresSync != nil && d.IgnoresSync(path) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !isSyncMarker(path) {
		d.durableLengths[getInode(info)] = offset
	} else if content, err := d.readMarker(link, d.durableMarkers[getInode(info)]); err == nil {
		d.durableMarkers[getInode(info)], d.spareBuffer = content, d.durableMarkers[getInode(info)]
	}
}

// readMarker returns the content of the file at path in spareBuffer. Other threads may be writing to the file, and a
// disk never stores half of a sector, so each block that differs from previous is read until it is stable.
func (d *simulatedDisk) readMarker(path string, previous []byte) ([]byte, error) {
	const blockSize = 4096
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	content, repeated := slices.Grow(d.spareBuffer[:0], int(size))[:size], make([]byte, blockSize)
	if err == nil {
		_, err = file.ReadAt(content, 0)
	}
	for offset := 0; offset < len(content) && err == nil; offset += blockSize {
		block := content[offset:min(offset+blockSize, len(content))]
		for isStable := bytes.HasPrefix(previous[min(offset, len(previous)):], block); !isStable && err == nil; {
			_, _ = file.Seek(0, unix.SEEK_DATA) // Unlike a read, it waits for a write in progress.
			_, err = file.ReadAt(repeated[:len(block)], int64(offset))
			isStable = bytes.Equal(block, repeated[:len(block)])
			copy(block, repeated)
		}
	}
	return content, err
}

// dropUnsyncedWrites needs the process to have exited.
func (d *simulatedDisk) dropUnsyncedWrites(directory string) error {
	if !d.LosesUnsyncedWrites {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return visitFiles(directory, func(path string, info fs.FileInfo) error {
		if isSyncMarker(path) {
			return os.WriteFile(path, d.durableMarkers[getInode(info)], 0o600)
		}
		if length := d.durableLengths[getInode(info)]; length < info.Size() {
			return os.Truncate(path, length)
		}
		return nil
	})
}

func visitFiles(directory string, visit func(path string, info fs.FileInfo) error) error {
	paths, err := listFiles(directory)
	for _, path := range paths {
		info, visitError := os.Stat(path)
		if visitError == nil {
			visitError = visit(path, info)
		}
		err = errors.Join(err, visitError)
	}
	return err
}
