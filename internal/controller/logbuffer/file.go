package logbuffer

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"
)

// File appends to a file whose size is limited. It tolerates truncation by another program, and is not safe for concurrent use.
type File struct {
	path       string
	maxBytes   int64
	file       *os.File
	failureLog rate.Sometimes
}

// OpenFile returns a File that is renamed to path+".old", replacing an earlier one, before it exceeds maxBytes. 0 means no limit.
func OpenFile(path string, maxBytes int64) (*File, error) {
	file, err := openForAppending(path)
	if err != nil {
		return nil, err
	}
	return &File{path: path, maxBytes: maxBytes, file: file, failureLog: rate.Sometimes{Interval: time.Minute}}, nil
}

func openForAppending(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

// Write never divides data between two files. If the file cannot be replaced, it grows beyond its limit.
func (f *File) Write(data []byte) (int, error) {
	info, err := f.file.Stat()
	if err == nil && f.maxBytes > 0 && info.Mode().IsRegular() && info.Size() > 0 && info.Size()+int64(len(data)) > f.maxBytes {
		if err := f.rotate(); err != nil {
			f.failureLog.Do(func() {
				slog.Warn("cannot rotate the file, so it exceeds its size limit", "path", f.path, "error", err)
			})
		}
	}
	return f.file.Write(data)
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
