// Package wait provides interruptible sleeps, and signals between goroutines.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the cause of ctx's end before that.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// SleepUntilSignal waits for duration, or for signal, which may be nil. It returns false if ctx has ended.
func SleepUntilSignal(ctx context.Context, duration time.Duration, signal <-chan struct{}) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-signal:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Signal wakes the receiver of signal, whose capacity is 1, without blocking.
// Signals that it has not received yet are merged into one.
func Signal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// IsClosedWithin reports whether channel is closed before timeout.
func IsClosedWithin(channel <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-channel:
		return true
	case <-time.After(timeout):
		return false
	}
}
