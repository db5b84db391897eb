package checkpoint

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

// An obsolete checkpoint is freed at 200 MB/s. On a file system that discards
// freed blocks, all of them at once would be one long request to the disk.
const (
	truncationBytes    = 4 << 20
	truncationInterval = 20 * time.Millisecond
)

// countedFile keeps Prune from truncating a file that is being read.
type countedFile struct {
	vfs.File
	store *Store
	path  string
}

func (s *Store) openCounted(path string) (vfs.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	s.readerCounts[path]++
	return countedFile{file, s, path}, nil
}

func (f countedFile) Close() error {
	f.store.mutex.Lock()
	f.store.readerCounts[f.path]--
	if f.store.readerCounts[f.path] == 0 {
		delete(f.store.readerCounts, f.path)
	}
	f.store.mutex.Unlock()
	return f.File.Close()
}

// Prune removes the checkpoints before index, and the increments that start there. An open file stays readable.
func (s *Store) Prune(ctx context.Context, index uint64) error {
	return s.removeFiles(func(name string) bool {
		fileIndex, isCheckpoint := parseIndex(name, finalSuffix)
		previousIndex, isIncrement := parseIndex(name, incrementSuffix)
		return isCheckpoint && fileIndex < index || isIncrement && previousIndex < index
	}, func(path string) error {
		file, err := s.unlinkFile(path)
		if file == nil {
			return err
		}
		size := getUnlinkedSize(file) - truncationBytes
		for err == nil && size > 0 && truncateFile(file, size) && wait.Sleep(ctx, truncationInterval) == nil {
			size -= truncationBytes
		}
		return errors.Join(err, file.Close())
	})
}

// unlinkFile returns the file, open for writing, if nothing reads it.
func (s *Store) unlinkFile(path string) (file vfs.File, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// OpenReadWrite would create a file that another call has removed.
	info, err := s.fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	if s.readerCounts[path] == 0 && info.Size() > truncationBytes {
		file, _ = s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // Without it, the file is freed at once.
	}
	return file, s.fileSystem.Remove(path)
}
