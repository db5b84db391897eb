package logbuffer

import (
	"errors"
	"os"
)

// File appends to a file whose size is limited. It tolerates truncation by another program, and is not safe for concurrent use.
type File struct {
	path     string
	maxBytes int64
	file     *os.File
}

// OpenFile returns a File that is renamed to path+".old", replacing an earlier one, before it exceeds maxBytes. 0 means no limit.
func OpenFile(path string, maxBytes int64) (*File, error) {
	f := &File{path: path, maxBytes: maxBytes}
	return f, f.open()
}

func (f *File) open() (err error) {
	f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	return err
}

// Write never divides data between two files.
func (f *File) Write(data []byte) (int, error) {
	if f.file == nil {
		if err := f.open(); err != nil {
			return 0, err
		}
	}
	info, err := f.file.Stat()
	if err == nil && f.maxBytes > 0 && info.Mode().IsRegular() && info.Size() > 0 && info.Size()+int64(len(data)) > f.maxBytes {
		if err := os.Rename(f.path, f.path+".old"); err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, err
		}
		if err := errors.Join(f.file.Close(), f.open()); err != nil {
			return 0, err
		}
	}
	return f.file.Write(data)
}
