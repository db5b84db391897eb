package checkpoint

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// directAlignment is the largest logical block size of common disks.
	directAlignment = 4096
	directWriteSize = 1 << 20
)

// directWriter writes a file past the page cache, where its file system allows that. On a virtual
// machine, filling the cache took ten times the CPU time of encoding; see journal/checkpoint-latency.md.
type directWriter struct {
	file vfs.File
	// buffer is aligned, and holds less than directWriteSize between calls.
	buffer []byte
}

func newDirectWriter(file vfs.File) *directWriter {
	memory := make([]byte, directWriteSize+directAlignment)
	offset := -uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % directAlignment
	setDirectIO(file, true)
	return &directWriter{file, memory[offset : offset : offset+directWriteSize]}
}

func (w *directWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		count := min(len(data)-writtenCount, directWriteSize-len(w.buffer))
		w.buffer = append(w.buffer, data[writtenCount:writtenCount+count]...)
		writtenCount += count
		if len(w.buffer) == directWriteSize {
			err = w.writeBuffer()
		}
	}
	return writtenCount, err
}

// writeBuffer continues through the cache after a failure, because a file system may accept the flag and still refuse the write.
func (w *directWriter) writeBuffer() error {
	data := w.buffer
	w.buffer = w.buffer[:0]
	count, err := w.file.Write(data)
	if isDirectIORefused(err) {
		setDirectIO(w.file, false)
		_, err = w.file.Write(data[count:])
	}
	return err
}

// finish writes the end of the file, whose length is not aligned.
func (w *directWriter) finish() error {
	setDirectIO(w.file, false)
	return w.writeBuffer()
}
