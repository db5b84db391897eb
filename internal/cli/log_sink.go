package cli

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// divertDelay is the duration of one write after which the sink counts as blocked.
const divertDelay = 250 * time.Millisecond

// logSink writes to standard error. The Go runtime writes a crash report to descriptor 2 before it exits, so while
// the sink is blocked, that descriptor refers to the null device. See journal/failed-log-sink.md.
type logSink struct {
	// file is a duplicate of descriptor 2 after open. null is nil before that.
	file, null *os.File
	mutex      sync.Mutex
	// writeCount identifies the write in progress.
	writeCount uint64
	isDiverted bool
}

// open must precede the first Write, or else the sink is never diverted.
func (s *logSink) open() error {
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return os.NewSyscallError("duplicate standard error", err)
	}
	s.file = os.NewFile(uintptr(descriptor), os.Stderr.Name())
	s.null, err = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0); err == nil && readyCount == 0 {
		s.divertCrashReport(0)
	}
	return errors.Join(err, startCrashWatchdog(descriptor))
}

// Write is not safe for concurrent use.
func (s *logSink) Write(lines []byte) (int, error) {
	writeCount := s.writeCount
	defer time.AfterFunc(divertDelay, func() { s.divertCrashReport(writeCount) }).Stop()
	count, err := s.file.Write(lines)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeCount++
	s.isDiverted = s.isDiverted && replaceStandardError(s.file) != nil
	return count, err
}

// divertCrashReport does nothing if more than writeCount writes have ended.
func (s *logSink) divertCrashReport(writeCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.null != nil && s.writeCount == writeCount && replaceStandardError(s.null) == nil {
		s.isDiverted = true
	}
}

func replaceStandardError(file *os.File) error { return unix.Dup3(int(file.Fd()), unix.Stderr, 0) }
