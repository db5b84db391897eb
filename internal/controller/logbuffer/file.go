package logbuffer

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/durable"
)

// File appends to a file whose size is limited. It tolerates truncation by another program, and is not safe for concurrent use.
type File struct {
	path       string
	maxBytes   int64
	file       *os.File
	failureLog rate.Sometimes
	// syncRequests is nil unless writes are synced. As a Writer, it stops waiting for a stalled sync, and later writes still reach the file.
	syncRequests *Writer
	syncer       fileSyncer
}

// slowSyncDuration is that of a sync after which writes do not wait for the next, so that a slow disk delays no client.
const slowSyncDuration = 20 * time.Millisecond

// fileSyncer syncs file at each Write, whatever its data.
type fileSyncer struct {
	file   atomic.Pointer[os.File]
	isSlow atomic.Bool
	// namedFile is the last file whose directory entry was synced.
	namedFile  *os.File
	failureLog rate.Sometimes
}

func (s *fileSyncer) Write(data []byte) (int, error) {
	file, startedAt := s.file.Load(), time.Now()
	err := file.Sync()
	s.isSlow.Store(time.Since(startedAt) > slowSyncDuration)
	if s.namedFile != file {
		s.namedFile, err = file, errors.Join(err, durable.SyncDirectory(vfs.Default, filepath.Dir(file.Name())))
	}
	if err != nil {
		s.failureLog.Do(func() {
			slog.Warn("cannot sync the file, so a power cut can lose its end", "path", file.Name(), "error", err)
		})
	}
	return len(data), nil
}

// OpenFile returns a File whose writes are synced, and that is renamed to path+".old", replacing an earlier one, before it exceeds maxBytes. 0 means no limit.
func OpenFile(path string, maxBytes int64) (*File, error) {
	f := NewLazyFile(path, maxBytes)
	f.syncRequests, f.syncer.failureLog.Interval = NewWriter(&f.syncer), time.Minute
	var err error
	f.file, err = openForAppending(path)
	return f, err
}

// NewLazyFile is OpenFile for a file that its first Write creates, and that is not synced.
func NewLazyFile(path string, maxBytes int64) *File {
	return &File{path: path, maxBytes: maxBytes, failureLog: rate.Sometimes{Interval: time.Minute}}
}

func openForAppending(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

// Write never divides data between two files. If the file cannot be replaced, it grows beyond its limit.
func (f *File) Write(data []byte) (count int, err error) {
	if f.file == nil {
		if f.file, err = openForAppending(f.path); err != nil {
			return 0, err
		}
	}
	info, err := f.file.Stat()
	isRegular := err == nil && info.Mode().IsRegular()
	if isRegular && f.maxBytes > 0 && info.Size() > 0 && info.Size()+int64(len(data)) > f.maxBytes {
		if err := f.rotate(); err != nil {
			f.failureLog.Do(func() {
				slog.Warn("cannot rotate the file, so it exceeds its size limit", "path", f.path, "error", err)
			})
		}
	}
	count, err = f.file.Write(data)
	if isRegular && f.syncRequests != nil {
		f.syncer.file.Store(f.file)
		_, _ = f.syncRequests.Write([]byte{0}) // It always succeeds.
		if !f.syncer.isSlow.Load() {
			f.syncRequests.Flush()
		}
	}
	return count, err
}

func (f *File) rotate() error {
	if err := os.Rename(f.path, f.path+".old"); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	replacement, err := openForAppending(f.path)
	if err != nil {
		return err
	}
	_ = f.file.Close() // It buffers nothing.
	f.file = replacement
	return nil
}
