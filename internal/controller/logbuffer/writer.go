// Package logbuffer decouples log statements from the speed of their sink. A
// full pipe or a stalled disk then costs log records, and never blocks the
// Raft loop.
package logbuffer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// capacityBytes holds about two seconds of audit records at 20,000 writes/s.
	capacityBytes = 8 << 20
	// flushInterval is the least time between two writes to the sink, unless Flush is called.
	flushInterval = 20 * time.Millisecond
	// stallTimeout is the duration of one write to the sink after which Flush no longer waits for it.
	stallTimeout = 250 * time.Millisecond
	// closeTimeout bounds the wait for a blocked sink in Close.
	closeTimeout = 2 * time.Second
)

// Writer is an io.Writer that never blocks. Each Write is one line, which is
// either passed on whole and in order, or dropped and counted.
type Writer struct {
	sink         io.Writer
	droppedCount atomic.Uint64

	mutex  sync.Mutex
	buffer []byte
	// fallback is that of SetFallback, or nil.
	fallback *Writer
	// inFlight has the lines of the write in progress.
	inFlight []byte
	// isDiverting says that fallback has inFlight and buffer, and gets each line until that write ends.
	isDiverting bool
	flushing    chan struct{} // Nil while idle; closed when the flush goroutine exits.
	// bufferWritten is closed when the sink has received buffer. It is nil unless Flush waits for that.
	bufferWritten chan struct{}
	// writeStart is zero unless a write to the sink is in progress.
	writeStart  time.Time
	flushSignal chan struct{}
}

// NewWriter returns a Writer that copies to sink in the background.
func NewWriter(sink io.Writer) *Writer {
	return &Writer{sink: sink, flushSignal: make(chan struct{}, 1)}
}

// SetFallback makes fallback receive the lines that the sink fails to take or to sync, or that Flush stops waiting for.
// The sink may still get the latter. Flush and Close then cover fallback too.
func (w *Writer) SetFallback(fallback *Writer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.fallback = fallback
}

func (w *Writer) getFallback() *Writer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.fallback
}

// divertLines requires mutex.
func (w *Writer) divertLines(lines []byte) {
	if w.fallback != nil && len(lines) > 0 {
		_, _ = w.fallback.Write(lines) // It always succeeds.
	}
}

// Write queues line, or drops it if the buffer is full. It always succeeds.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isFull := len(w.buffer)+len(line) > capacityBytes
	if isFull || w.isDiverting {
		w.divertLines(line)
	}
	if isFull {
		w.droppedCount.Add(1)
		return len(line), nil
	}
	w.buffer = append(w.buffer, line...)
	if w.flushing == nil {
		w.flushing = make(chan struct{})
		go w.flushUntilEmpty()
	}
	return len(line), nil
}

// Flush waits until the sink has received the lines queued so far, which then
// survive the end of the process. Concurrent calls share one write. A stalled
// sink delays callers once, until its write has lasted stallTimeout.
func (w *Writer) Flush() {
	isStalled := !w.waitForSink()
	w.mutex.Lock()
	if isStalled && !w.isDiverting {
		w.isDiverting = true
		w.divertLines(w.inFlight)
		w.divertLines(w.buffer)
	}
	fallback := w.fallback
	w.mutex.Unlock()
	if fallback != nil {
		fallback.Flush()
	}
}

// waitForSink returns false if the sink has stalled.
func (w *Writer) waitForSink() bool {
	w.mutex.Lock()
	isWriting := !w.writeStart.IsZero()
	if len(w.buffer) == 0 && !isWriting || isWriting && time.Since(w.writeStart) > stallTimeout {
		w.mutex.Unlock()
		return !isWriting
	}
	if w.bufferWritten == nil {
		w.bufferWritten = make(chan struct{})
	}
	written := w.bufferWritten
	w.mutex.Unlock()
	wait.Signal(w.flushSignal)
	for remaining := w.getTimeUntilStall(); remaining > 0; remaining = w.getTimeUntilStall() {
		select {
		case <-written:
			return true
		case <-time.After(remaining):
		}
	}
	return false
}

// getTimeUntilStall returns what is left of stallTimeout for the write in progress, or for the next one.
func (w *Writer) getTimeUntilStall() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.writeStart.IsZero() {
		return stallTimeout
	}
	return stallTimeout - time.Since(w.writeStart)
}

func (w *Writer) flushUntilEmpty() {
	var lines []byte
	for {
		w.mutex.Lock()
		written := w.bufferWritten
		if len(w.buffer) == 0 && written == nil {
			close(w.flushing)
			w.flushing = nil
			w.mutex.Unlock()
			return
		}
		lines, w.buffer, w.bufferWritten, w.writeStart = w.buffer, lines[:0], nil, time.Now()
		w.inFlight = lines
		w.mutex.Unlock()
		w.writeLines(lines)
		if written != nil {
			close(written)
		}
		wait.SleepUntilSignal(context.Background(), flushInterval, w.flushSignal)
	}
}

func (w *Writer) writeLines(lines []byte) {
	var failedLines []byte
	if len(lines) > 0 {
		if count, err := w.sink.Write(lines); errors.Is(err, errNotSynced) {
			failedLines = lines
		} else if err != nil {
			failedLines = getUnwrittenLines(lines, count)
			w.droppedCount.Add(uint64(bytes.Count(failedLines, []byte{'\n'})))
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isDiverting {
		w.divertLines(failedLines)
	}
	w.writeStart, w.inFlight, w.isDiverting = time.Time{}, nil, false
}

func getUnwrittenLines(lines []byte, writtenCount int) []byte {
	return lines[bytes.LastIndexByte(lines[:writtenCount], '\n')+1:]
}

// GetDroppedCount returns the number of lines that the sink did not receive.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

// Close waits until the queued lines are written, for at most closeTimeout. It
// does not close the sink.
func (w *Writer) Close() {
	if w.getFallback() != nil {
		defer w.Flush()
	}
	w.mutex.Lock()
	flushing := w.flushing
	w.mutex.Unlock()
	if flushing != nil {
		select {
		case <-flushing:
		case <-time.After(closeTimeout):
		}
	}
}
