package phasetrace

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FileVariable is the environment variable that names the file to which a daemon records.
const FileVariable = "HOLDFAST_PHASE_TRACE_FILE"

const (
	// EventSize is the number of bytes of an Event, in a file and in a response.
	EventSize = int(unsafe.Sizeof(Event{}))
	// headerSize keeps the count of events in a cache line of its own.
	headerSize = 64
	// stepSize is the unit in which the mapping becomes resident, and is released.
	stepSize = 256 << 10
	// MaxFileSize holds 8 million events, over a minute of the profile nalora.
	MaxFileSize = 128 << 20
)

// buffer is a memory-mapped file, so that the events of a killed process remain.
type buffer struct {
	// count includes the events that were dropped because events was full.
	count  *atomic.Uint64
	events []Event
	// data is the whole mapping.
	data []byte
}

// CreateFile creates an empty trace of size bytes. It writes every block, because
// a store to a sparse file on a full file system would end the process with SIGBUS.
func CreateFile(path string, size int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	zeros := make([]byte, 1<<20)
	for remaining := size; remaining > 0 && err == nil; remaining -= len(zeros) {
		_, err = file.Write(zeros[:min(remaining, len(zeros))])
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// Start makes this process record to path, a file from CreateFile, after the events that it holds, until it is full.
func Start(path string) error {
	opened, err := openBuffer(path)
	if err != nil {
		return fmt.Errorf("open the phase trace %s: %w", path, err)
	}
	active.Store(opened)
	return nil
}

// StartFromEnvironment calls Start if FileVariable is set.
func StartFromEnvironment() error {
	if path := os.Getenv(FileVariable); path != "" {
		return Start(path)
	}
	return nil
}

func openBuffer(path string) (*buffer, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	if size <= headerSize {
		return nil, fmt.Errorf("the file has %d bytes, expected more than %d", size, headerSize)
	}
	data, err := syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &buffer{
		data:   data,
		count:  (*atomic.Uint64)(unsafe.Pointer(&data[0])),
		events: unsafe.Slice((*Event)(unsafe.Pointer(&data[headerSize])), (len(data)-headerSize)/EventSize),
	}, nil
}

func (b *buffer) append(kind Kind, name string, version uint64) {
	if events := b.reserveEvents(1); len(events) > 0 {
		events[0] = NewEvent(kind, readClock(), HashName(name), version)
	}
}

// reserveEvents returns fewer than count events once the file is full.
func (b *buffer) reserveEvents(count int) []Event {
	end := b.count.Add(uint64(count))
	start, limit := end-uint64(count), uint64(len(b.events))
	if step := int(end) * EventSize / stepSize; step != int(start)*EventSize/stepSize && start < limit {
		go b.moveResidentSteps(step)
	}
	return b.events[min(start, limit):min(end, limit)]
}

// moveResidentSteps takes the page faults of the next step off the recorded paths, and keeps
// the earlier steps out of the resident memory that the benchmark reports. The file retains them.
func (b *buffer) moveResidentSteps(currentStep int) {
	b.advise((currentStep+1)*stepSize, unix.MADV_POPULATE_WRITE)
	b.advise((currentStep-2)*stepSize, unix.MADV_DONTNEED)
}

func (b *buffer) advise(offset, advice int) {
	if offset >= 0 && offset < len(b.data) {
		_ = unix.Madvise(b.data[offset:min(offset+stepSize, len(b.data))], advice) // It changes no content.
	}
}
