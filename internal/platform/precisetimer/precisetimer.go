// Package precisetimer sleeps with an error of tens of microseconds. The Go runtime
// waits in whole milliseconds when it is idle, so its timers are up to 1 ms late.
package precisetimer

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// RuntimeTimerError is above the error of the runtime's timers. A wait that must be
// interruptible can use one of those until this long before its end.
const RuntimeTimerError = 2 * time.Millisecond

// idleTimers needs no Close, because the finalizer of an os.File closes it.
var idleTimers sync.Pool

// Sleep is Timer.Sleep for any goroutine. It is time.Sleep if the process has no free descriptor.
func Sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	timer, isIdle := idleTimers.Get().(*Timer)
	if !isIdle {
		var err error
		if timer, err = New(); err != nil {
			time.Sleep(duration)
			return
		}
	}
	timer.Sleep(duration)
	idleTimers.Put(timer)
}

// Timer is a timerfd, which wakes a goroutine through the network poller. One goroutine may sleep on it at a time.
type Timer struct {
	file *os.File
	// descriptor is that of file. File.Fd could make it blocking.
	descriptor int
}

// New returns a timer, which the caller must close after its last Sleep.
func New() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	return &Timer{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}, nil
}

// Sleep returns after duration, or at once if that is not positive.
func (t *Timer) Sleep(duration time.Duration) {
	if duration <= 0 || isVirtualTime {
		time.Sleep(duration)
		return
	}
	// Both calls fail only after Close.
	if unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil) == nil {
		var expirationCount [8]byte
		_, _ = t.file.Read(expirationCount[:])
	}
}

// Close releases the descriptor.
func (t *Timer) Close() error { return t.file.Close() }
