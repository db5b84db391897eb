package logstore

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

const (
	// MarkerFileName names the file with the sync marker and the ring, in the directory of the log. It sorts before Pebble's
	// files, so that in a copy of a running store that was made in order, the log is the newer part.
	MarkerFileName = "00-sync-marker"
	// MarkerFlagFileName is the name of an empty file that is created after the marker.
	// It tells a log that has lost its marker from one of an earlier release.
	MarkerFlagFileName = "requires-marker"
	// A marker is a sequence, a file identity and a checksum, all within one sector.
	markerSize = 2*8 + 4
)

// markerContent is the zero value if the log has never had a marker.
type markerContent struct {
	// sequence is that of a DiskState that has been synced, or replica.UnknownSequence.
	sequence uint64
	// identity is that of the marker's file when the disk was last proven.
	identity uint64
	// isCopy is set if the file or a generation file had another identity when it was read, or by fileTimes if there is no marker.
	isCopy bool
}

var damagedMarker = markerContent{sequence: replica.UnknownSequence, isCopy: true}

// syncMarker records how far Pebble has been synced. Pebble cannot tell damage in the last
// block of its WAL from a write that a power cut has torn, and drops the rest of the block.
type syncMarker struct {
	markerContent
	path         string
	file         vfs.File
	fileIdentity uint64
}

// readMetadata returns the zero value if fileSystem is not the operating system's.
func readMetadata(fileSystem vfs.FS, path string) (fileMetadata, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return fileMetadata{}, err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return fileMetadata{}, nil
	}
	native, err := os.Open(path)
	if err != nil {
		return fileMetadata{}, err
	}
	defer native.Close()
	return readFileMetadata(native)
}

// readFileIdentity returns a number that differs for a copy of the file at path, or 0 if the file system provides none.
func readFileIdentity(fileSystem vfs.FS, path string) (uint64, error) {
	metadata, err := readMetadata(fileSystem, path)
	if metadata.createdAt.IsZero() {
		return metadata.inode, err
	}
	// Some file systems number their inodes anew when they are mounted.
	return uint64(metadata.createdAt.UnixNano()), err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func readMarker(fileSystem vfs.FS, directory string) (content markerContent, err error) {
	path := fileSystem.PathJoin(directory, MarkerFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = fileSystem.Stat(fileSystem.PathJoin(directory, MarkerFlagFileName)); err == nil {
			return damagedMarker, nil
		}
	}
	if err != nil {
		return content, ignoreAbsence(err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, markerSize))
	if err != nil {
		return content, err
	}
	// No power cut leaves such a file: it gets its name after its content, and is rewritten within one sector.
	if !hasChecksum(data, markerSize, recordTable) {
		return damagedMarker, nil
	}
	identity, err := readFileIdentity(fileSystem, path)
	content.sequence, content.identity = binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])
	content.isCopy = content.identity != identity
	if err == nil && !content.isCopy {
		if content.isCopy, err = hasCopiedGeneration(fileSystem, directory, identity); content.isCopy {
			content.identity = 0 // The marker keeps the verdict once it is written.
		}
	}
	return content, err
}

// openMarker continues content, which readMarker has returned for the same directory.
func openMarker(directory string, options Options, content markerContent) (*syncMarker, error) {
	path := options.FileSystem.PathJoin(directory, MarkerFileName)
	openedPath := path
	if _, err := options.FileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		openedPath += ".new"
	} else if err != nil {
		return nil, err
	}
	file, err := options.FileSystem.OpenReadWrite(openedPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m := &syncMarker{markerContent: content, path: path, file: file}
	m.fileIdentity, err = readFileIdentity(options.FileSystem, openedPath)
	if err == nil && (openedPath != path || content.sequence == 0 || content.isCopy) {
		err = errors.Join(m.write(), file.Sync())
	}
	if err == nil && openedPath != path {
		err = options.FileSystem.Rename(openedPath, path)
	}
	if err == nil {
		err = durable.SyncDirectory(options.FileSystem, directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return m, nil
}

func storeMarker(directory string, options Options, content markerContent) error {
	marker, err := openMarker(directory, options, content)
	if err != nil {
		return err
	}
	return marker.file.Close()
}

// createFlag first syncs the content of m, which may replace a provisional marker.
func (m *syncMarker) createFlag(fileSystem vfs.FS) error {
	directory := fileSystem.PathDir(m.path)
	path := fileSystem.PathJoin(directory, MarkerFlagFileName)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := m.store(m.sequence); err != nil {
		return err
	}
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.SyncDirectory(fileSystem, directory))
}

func (m *syncMarker) write() error {
	if !m.isCopy {
		m.identity = m.fileIdentity
	}
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, markerSize), m.sequence), m.identity)
	_, err := m.file.WriteAt(appendChecksum(data, recordTable), 0)
	return err
}

// isEndOfCopy reports whether state proves a disk that was a copy.
func (m *syncMarker) isEndOfCopy(state *schema.DiskState) bool {
	return m.isCopy && state.Condition == schema.Condition_CONDITION_PROVEN && len(state.PreviousIds) == 0
}

// update records that Pebble has synced state.
func (m *syncMarker) update(state *schema.DiskState) error {
	if m.isEndOfCopy(state) {
		m.isCopy = false
	}
	return m.store(state.Sequence)
}

// store writes and syncs the marker with sequence.
func (m *syncMarker) store(sequence uint64) error {
	m.sequence = sequence
	if err := m.write(); err != nil {
		return err
	}
	return m.file.SyncData()
}
