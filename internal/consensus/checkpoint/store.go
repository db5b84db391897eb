package checkpoint

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

const (
	finalSuffix     = ".checkpoint"
	temporarySuffix = ".tmp"
	// bytesPerSync keeps dirty pages few, so that a checkpoint does not delay the log's syncs.
	bytesPerSync = 1 << 20
)

// Store is a directory of checkpoints. It is safe for concurrent use.
type Store struct {
	fileSystem     vfs.FS
	directory      string
	temporaryCount atomic.Uint64

	mutex sync.Mutex
	// readerCounts has the number of open files for each path.
	readerCounts map[string]int
}

// Open opens or creates directory, and removes unfinished files.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	s := &Store{fileSystem: fileSystem, directory: directory, readerCounts: map[string]int{}}
	return s, s.removeFiles(func(name string) bool { return strings.HasSuffix(name, temporarySuffix) }, fileSystem.Remove)
}

func (s *Store) getPath(index uint64) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf("%020d%s", index, finalSuffix))
}

// Write stores a checkpoint and returns the size of its file. payload may be nil.
func (s *Store) Write(ctx context.Context, header Header, payload io.WriterTo) (int64, error) {
	return s.createFile(ctx, s.getPath(header.Index), func(output io.Writer) error { return encode(output, header, payload) }, nil)
}

// Receive stores a file that a peer sends, if it is intact and has the expected index and term.
func (s *Store) Receive(ctx context.Context, index, term uint64, content io.Reader) error {
	copyContent := func(output io.Writer) error {
		_, err := io.Copy(output, content)
		return err
	}
	_, err := s.createFile(ctx, s.getPath(index), copyContent, func(path string) error {
		return s.readFile(path, index, true, func(header Header, _ *io.SectionReader) error {
			if header.Term != term {
				return fmt.Errorf("checkpoint %d has term %d, expected %d", index, header.Term, term)
			}
			return nil
		})
	})
	return err
}

func (s *Store) createFile(ctx context.Context, finalPath string, writeContent func(io.Writer) error, verify func(path string) error) (int64, error) {
	path := s.fileSystem.PathJoin(s.directory, strconv.FormatUint(s.temporaryCount.Add(1), 10)+temporarySuffix)
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	direct := newDirectWriter(file)
	output := &cancelableWriter{ctx: ctx, writer: direct}
	if err = writeContent(output); err == nil {
		err = direct.finish()
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil && verify != nil {
		err = verify(path)
	}
	if err == nil {
		err = s.fileSystem.Rename(path, finalPath)
	}
	if err != nil {
		return 0, errors.Join(err, s.fileSystem.Remove(path))
	}
	return output.byteCount, durable.SyncDirectory(s.fileSystem, s.directory)
}

type cancelableWriter struct {
	ctx       context.Context
	writer    io.Writer
	byteCount int64
}

func (w *cancelableWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	w.byteCount += int64(len(data))
	return w.writer.Write(data)
}

// Read verifies the checkpoint at index, then passes its payload to restore,
// unless restore is nil or the checkpoint is initial. It returns the payload's size.
func (s *Store) Read(index uint64, restore func(io.Reader) error) (size int64, err error) {
	return s.readPayload(index, true, restore)
}

// ReadUnverified is Read for a checkpoint that has just been verified.
func (s *Store) ReadUnverified(index uint64, restore func(io.Reader) error) (size int64, err error) {
	return s.readPayload(index, false, restore)
}

// FindLatest returns the highest index of any checkpoint, or 0 if there is none.
func (s *Store) FindLatest() (latestIndex uint64) {
	names, _ := s.fileSystem.List(s.directory) // The caller's Read reports what is wrong.
	for _, name := range names {
		if index, isCheckpoint := parseIndex(name, finalSuffix); isCheckpoint {
			latestIndex = max(latestIndex, index)
		}
	}
	return latestIndex
}

func (s *Store) readPayload(index uint64, verifiesChecksum bool, restore func(io.Reader) error) (size int64, err error) {
	err = s.readFile(s.getPath(index), index, verifiesChecksum, func(header Header, payload *io.SectionReader) error {
		size = payload.Size()
		if header.IsInitial || restore == nil {
			return nil
		}
		return restore(bufio.NewReaderSize(payload, bufferSize))
	})
	return size, err
}

func (s *Store) readFile(path string, index uint64, verifiesChecksum bool, consume func(Header, *io.SectionReader) error) error {
	file, size, err := s.openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header, payload, err := decode(file, size, verifiesChecksum)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if header.Index != index {
		return fmt.Errorf("%w: %s holds index %d, expected %d", schema.ErrCorrupt, path, header.Index, index)
	}
	return consume(header, payload)
}

// OpenFile returns the file of the checkpoint at index and its size, for a peer's Receive.
func (s *Store) OpenFile(index uint64) (io.ReadCloser, int64, error) {
	return s.openFile(s.getPath(index))
}

func (s *Store) openFile(path string) (vfs.File, int64, error) {
	file, err := s.openCounted(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
	} else if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (s *Store) removeFiles(isObsolete func(name string) bool, remove func(path string) error) error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if !isObsolete(name) {
			continue
		}
		if removeErr := remove(s.fileSystem.PathJoin(s.directory, name)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
