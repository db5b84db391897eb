package logbuffer

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

// File appends to a file whose size is limited. It tolerates renaming and truncation by another program, and is not safe for concurrent use.
type File struct {
	path       string
	maxBytes   int64
	file       *os.File
	failureLog rate.Sometimes
	// endsWithLine says that the last write to file was complete.
	endsWithLine bool
	// As a Writer, syncRequests stops waiting for a stalled sync, and later writes still reach the file.
	syncRequests *Writer
	syncer       fileSyncer
	// awaitsSlowSyncs is that of SetAwaitsSlowSyncs.
	awaitsSlowSyncs atomic.Bool
	// defersSyncs makes Write leave the sync to syncDeferredWrites. needsSync is set until that begins.
	defersSyncs, needsSync atomic.Bool
	// unsyncedLines has the data of those writes since then. It is guarded by mutex.
	mutex         sync.Mutex
	unsyncedLines []byte
	// takenLines is the last result of syncDeferredWrites, whose memory the next call reuses.
	takenLines []byte
}

// slowSyncDuration is that of a sync after which writes do not wait for the next, so that a slow disk delays no client.
const slowSyncDuration = 20 * time.Millisecond

// errNotSynced says that the file has all of the data, but may lose it at a power cut.
var errNotSynced = errors.New("the data is written, but not synced")

// fileSyncer syncs file at each Write, whatever its data.
type fileSyncer struct {
	file atomic.Pointer[os.File]
	// isSlow and hasFailed describe the last sync.
	isSlow, hasFailed atomic.Bool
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
	s.hasFailed.Store(err != nil)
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
	var err error
	f.file, err = openForAppending(path)
	return f, err
}

// NewLazyFile is OpenFile for a file that its first Write creates.
func NewLazyFile(path string, maxBytes int64) *File {
	f := &File{path: path, maxBytes: maxBytes, failureLog: rate.Sometimes{Interval: time.Minute}}
	f.syncRequests, f.syncer.failureLog.Interval = NewWriter(&f.syncer), time.Minute
	return f
}

// SetAwaitsSlowSyncs selects whether Write waits for slow syncs too. It is safe for concurrent use.
func (f *File) SetAwaitsSlowSyncs(isEnabled bool) { f.awaitsSlowSyncs.Store(isEnabled) }

func openForAppending(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

// Write never divides data between two files. If the file cannot be replaced, it grows beyond its limit.
// It returns errNotSynced if the sync is slow, has stalled or has failed, so that a Writer passes data to its fallback too.
func (f *File) Write(data []byte) (count int, err error) {
	if f.file == nil || f.isReplaced() {
		if err := f.reopen(); err != nil {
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
	if isRegular && !f.endsWithLine && hasPartialLine(f.path) {
		if _, err := f.file.WriteString("\n"); err != nil {
			return 0, err
		}
	}
	count, err = f.file.Write(data)
	f.endsWithLine = err == nil
	if isRegular && f.defersSyncs.Load() {
		f.deferSync(data[:count])
	} else if isRegular && !f.syncFile() && err == nil {
		err = errNotSynced
	}
	return count, err
}

func (f *File) deferSync(written []byte) {
	f.syncer.file.Store(f.file)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.needsSync.Store(true)
	if len(f.unsyncedLines) < capacityBytes { // It is taken far sooner.
		f.unsyncedLines = append(f.unsyncedLines, written[:bytes.LastIndexByte(written, '\n')+1]...)
	}
}

// syncDeferredWrites returns the lines since its last call, which are valid until the next, and whether they are synced.
// It may run concurrently with Write.
func (f *File) syncDeferredWrites() (lines []byte, isSynced bool) {
	f.mutex.Lock()
	lines, needsSync := f.unsyncedLines, f.needsSync.Swap(false)
	f.unsyncedLines, f.takenLines = f.takenLines[:0], lines
	f.mutex.Unlock()
	if !needsSync {
		return nil, true
	}
	_, _ = f.syncRequests.Write([]byte{0}) // It always succeeds.
	return lines, f.syncRequests.waitForSink() && !f.syncer.hasFailed.Load()
}

// isReplaced reports whether path is missing or names another regular file, as after a rotation by logrotate.
func (f *File) isReplaced() bool {
	opened, openedError := f.file.Stat()
	named, err := os.Stat(f.path)
	return openedError == nil && opened.Mode().IsRegular() &&
		(errors.Is(err, os.ErrNotExist) || err == nil && named.Mode().IsRegular() && !os.SameFile(opened, named))
}

// hasPartialLine reports whether the file at path ends within a line, as after a full disk or a power cut.
func hasPartialLine(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lastByte := []byte{'\n'}
	if _, err := file.Seek(-1, io.SeekEnd); err == nil { // It fails for an empty file.
		_, _ = file.Read(lastByte)
	}
	return lastByte[0] != '\n'
}

// syncFile starts a sync, and reports whether that has succeeded by the time it returns.
func (f *File) syncFile() bool {
	isAwaited := !f.syncer.isSlow.Load() || f.awaitsSlowSyncs.Load()
	f.syncer.file.Store(f.file)
	_, _ = f.syncRequests.Write([]byte{0}) // It always succeeds.
	return isAwaited && f.syncRequests.waitForSink() && !f.syncer.hasFailed.Load()
}

func (f *File) rotate() error {
	if err := os.Rename(f.path, f.path+".old"); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return f.reopen()
}

func (f *File) reopen() error {
	replacement, err := openForAppending(f.path)
	if err != nil {
		return err
	}
	if f.file != nil && f.defersSyncs.Load() {
		_ = f.file.Sync() // No later sync reaches it. If it blocks, its lines go to the fallback.
	}
	_ = f.file.Close() // It buffers nothing, and may be nil.
	f.file, f.endsWithLine = replacement, false
	return nil
}
