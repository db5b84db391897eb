package agent

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// mappedWindowSize is what each agent keeps resident. It holds about 250 deltas.
	mappedWindowSize = 64 << 10
	// maxMappedAppendSize is the size above which a system call costs less than the window that the frames would use up.
	maxMappedAppendSize = mappedWindowSize / 4
)

// terminator is the header of a frame that exceeds the window. A reader therefore takes the rest of the file for a torn append.
var terminator = binary.BigEndian.AppendUint32([]byte{byte(protocol.TypeBlocks)}, 2*mappedWindowSize)

// mappedTail appends frames through a shared mapping of a file's end. Like a write, that survives a kill of the
// process, but it needs no system call, whose cache misses were a seventh of a fleet's time. See journal/tail-latency.md.
type mappedTail struct {
	// window is nil, or maps the file from windowOffset. free is the part of it that starts with the terminator.
	window, free []byte
	windowOffset int64
}

// appendFrames takes whole frames, and a file that is open for reading and writing.
func (m *mappedTail) appendFrames(file *os.File, frames []byte) error {
	if len(frames)+len(terminator) > len(m.free) {
		if err := m.release(file); err != nil {
			return err
		}
		if len(frames) > maxMappedAppendSize {
			_, err := file.Write(frames)
			return err
		}
		if err := m.mapWindow(file); err != nil {
			return err
		}
	}
	// The first header replaces the terminator last, and its size in one store, so a kill leaves all of the frames or none.
	copy(m.free[len(frames):], terminator)
	copy(m.free[len(terminator):], frames[len(terminator):])
	m.free[0] = frames[0]
	binary.BigEndian.PutUint32(m.free[1:], binary.BigEndian.Uint32(frames[1:]))
	m.free = m.free[len(frames):]
	return nil
}

func (m *mappedTail) mapWindow(file *os.File) error {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if _, err := file.Write(terminator); err != nil {
		return err
	}
	// A store to a sparse file on a full file system would end the process with SIGBUS.
	offset := end - end%int64(os.Getpagesize())
	size := int(end-offset) + mappedWindowSize
	if err := unix.Fallocate(int(file.Fd()), 0, offset, int64(size)); err != nil {
		return os.NewSyscallError("fallocate", err)
	}
	window, err := unix.Mmap(int(file.Fd()), offset, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	m.window, m.free, m.windowOffset = window, window[end-offset:], offset
	return nil
}

// release leaves file as writes would have: it ends with the last frame, and its offset is there.
func (m *mappedTail) release(file *os.File) error {
	if m.window == nil {
		return nil
	}
	end, unmapErr := m.windowOffset+int64(len(m.window)-len(m.free)), unix.Munmap(m.window)
	*m = mappedTail{}
	_, seekErr := file.Seek(end, io.SeekStart)
	return errors.Join(unmapErr, seekErr, file.Truncate(end))
}
