// Package logbuffer decouples log statements from the speed of their sink. A
// full pipe or a stalled disk then costs log records, and never blocks a
// request or the Raft loop.
package logbuffer

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// capacityBytes holds about two seconds of audit records at 20,000 writes/s.
	capacityBytes = 8 << 20
	// flushInterval is the least time between two writes to the sink.
	flushInterval = 20 * time.Millisecond
	// closeTimeout bounds the wait for a blocked sink in Close.
	closeTimeout = 2 * time.Second
)

// Writer is an io.Writer that never blocks. Each Write is one line, which is
// either passed on whole and in order, or dropped and counted.
type Writer struct {
	sink         io.Writer
	droppedCount atomic.Uint64

	mutex    sync.Mutex
	buffer   []byte
	flushing chan struct{} // Nil while idle; closed when the flush goroutine exits.
}

// NewWriter returns a Writer that copies to sink in the background.
func NewWriter(sink io.Writer) *Writer { return &Writer{sink: sink} }

// Write queues line, or drops it if the buffer is full. It always succeeds.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.buffer)+len(line) > capacityBytes {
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

func (w *Writer) flushUntilEmpty() {
	var lines []byte
	for {
		w.mutex.Lock()
		if len(w.buffer) == 0 {
			close(w.flushing)
			w.flushing = nil
			w.mutex.Unlock()
			return
		}
		lines, w.buffer = w.buffer, lines[:0]
		w.mutex.Unlock()
		if written, err := w.sink.Write(lines); err != nil {
			w.droppedCount.Add(uint64(bytes.Count(lines[written:], []byte{'\n'})))
		}
		time.Sleep(flushInterval)
	}
}

// GetDroppedCount returns the number of lines that the sink did not receive.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

// Close waits until the queued lines are written, for at most closeTimeout. It
// does not close the sink.
func (w *Writer) Close() {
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
