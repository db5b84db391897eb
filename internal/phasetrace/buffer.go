package phasetrace

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// FileVariable is the environment variable that names the file to which a controller records.
const FileVariable = "HOLDFAST_PHASE_TRACE_FILE"

const (
	eventSize = int(unsafe.Sizeof(Event{}))
	// headerSize keeps the count of events in a cache line of its own.
	headerSize = 64
	// fileSize holds 8 million events, over a minute of the profile nalora. The file is sparse.
	fileSize = 128 << 20
)

// buffer is a memory-mapped file, so that the events of a killed process remain.
type buffer struct {
	// count includes the events that were dropped because events was full.
	count  *atomic.Uint64
	events []Event
}

// Start makes this process record to the file at path, after the events that it holds, until the file is full.
func Start(path string) error {
	opened, err := openBuffer(path, fileSize)
	if err != nil {
		return fmt.Errorf("open the phase trace: %w", err)
	}
	active.Store(opened)
	return nil
}

func openBuffer(path string, size int) (*buffer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	data, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &buffer{
		count:  (*atomic.Uint64)(unsafe.Pointer(&data[0])),
		events: unsafe.Slice((*Event)(unsafe.Pointer(&data[headerSize])), (size-headerSize)/eventSize),
	}, nil
}

func (b *buffer) append(kind Kind, name string, version uint64) {
	if index := b.count.Add(1) - 1; index < uint64(len(b.events)) {
		b.events[index] = NewEvent(kind, readClock(), HashName(name), version)
	}
}
