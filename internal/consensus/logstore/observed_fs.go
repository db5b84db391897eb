package logstore

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// observedFS passes to observe each error of the operations that pebble.Open performs once it has started
// its background jobs. It returns the result of observe, which also receives nil.
type observedFS struct {
	vfs.FS
	observe func(error) error
	// reportFatalError does not return.
	reportFatalError func(error)
	// observeWALError replaces observe for WALs and directories, which a rotation of the WAL uses.
	observeWALError func(error) error
}

// wrapCreatedFile returns no error for a WAL, on which Pebble ends the process without naming it.
func (o observedFS) wrapCreatedFile(name string, file vfs.File, err error) (vfs.File, error) {
	if filepath.Ext(name) != ".log" {
		return wrapFile(file, err, o.observe)
	}
	if err != nil {
		o.reportFatalError(err)
	}
	return wrapFile(file, err, o.observeWALError)
}

func wrapFile(file vfs.File, err error, observe func(error) error) (vfs.File, error) {
	if err != nil {
		return nil, observe(err)
	}
	return observedFile{file, observe}, nil
}

func (o observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := o.FS.Create(name, category)
	return o.wrapCreatedFile(name, file, err)
}

func (o observedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := o.FS.ReuseForWrite(oldName, newName, category)
	return o.wrapCreatedFile(newName, file, err)
}

func (o observedFS) OpenDir(name string) (vfs.File, error) {
	file, err := o.FS.OpenDir(name)
	return wrapFile(file, err, o.observeWALError)
}

func (o observedFS) Rename(oldName, newName string) error {
	return o.observe(o.FS.Rename(oldName, newName))
}

func (o observedFS) List(directory string) ([]string, error) {
	names, err := o.FS.List(directory)
	return names, o.observe(err)
}

func (o observedFS) Unwrap() vfs.FS { return o.FS }

type observedFile struct {
	vfs.File
	observe func(error) error
}

func (o observedFile) Write(data []byte) (int, error) {
	count, err := o.File.Write(data)
	return count, o.observe(err)
}

func (o observedFile) Sync() error     { return o.observe(o.File.Sync()) }
func (o observedFile) SyncData() error { return o.observe(o.File.SyncData()) }
func (o observedFile) Close() error    { return o.observe(o.File.Close()) }
