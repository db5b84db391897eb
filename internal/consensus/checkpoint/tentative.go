package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

// An empty file with tentativeSuffix marks a checkpoint that holds only what the log beside it holds. Any
// other checkpoint above the log's may be the only copy of acknowledged entries that the log has lost.
const tentativeSuffix = ".tentative"

// MarkTentative precedes the Write of a checkpoint that is computed from the log, at an index that Prune would never reach.
func (s *Store) MarkTentative(index uint64) error {
	file, err := s.fileSystem.Create(s.fileSystem.PathJoin(s.directory, fmt.Sprintf("%020d%s", index, tentativeSuffix)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.SyncDirectory(s.fileSystem, s.directory))
}

// ResolveTentative removes each tentative checkpoint except the one at currentIndex, which an intact log names, and then the marks.
func (s *Store) ResolveTentative(currentIndex uint64) error {
	return s.removeFiles(func(name string) bool {
		_, isMark := parseIndex(name, tentativeSuffix)
		return isMark
	}, func(markPath string) error {
		if index, _ := parseIndex(s.fileSystem.PathBase(markPath), tentativeSuffix); index != currentIndex {
			if err := s.fileSystem.Remove(s.getPath(index)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if err := durable.SyncDirectory(s.fileSystem, s.directory); err != nil {
				return err
			}
		}
		return s.fileSystem.Remove(markPath)
	})
}
