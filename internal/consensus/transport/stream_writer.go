package transport

import (
	"io"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

// stallPollInterval is how often a stream with held frames checks whether its stall has ended.
const stallPollInterval = time.Millisecond

// lossRepairer is the part of a lossrepair.Conn that a streamWriter uses.
type lossRepairer interface {
	ScheduleTailLossProbe(minDelay time.Duration)
	IsStalled() bool
}

// streamWriter encodes the messages of one stream. During a stall it holds up to maxMirroredBytes:
// the socket's buffer is small after losses, and a blocked write would stop the mirror's copies too.
type streamWriter struct {
	conn          io.Writer
	repair        lossRepairer
	lane          uint32
	detectsStalls bool
	compresses    bool
	scratch       []byte
	// buffer has the held frames between calls. The caller must then call writeMessages again.
	buffer    []byte
	isStalled bool
}

func (w *streamWriter) writeMessages(messages ...schema.Message) (err error) {
	w.isStalled = w.isStalled && w.repair.IsStalled()
	flushSize := bufferSize
	if w.isStalled {
		flushSize = maxMirroredBytes
	}
	for _, message := range messages {
		start := len(w.buffer)
		w.buffer, err = appendFrame(w.buffer, message)
		if err != nil {
			return err
		}
		if w.compresses {
			w.buffer = compressFrame(w.buffer, start, &w.scratch)
		}
		if len(w.buffer) < flushSize {
			continue
		}
		if err := w.flushBuffer(); err != nil {
			return err
		}
	}
	if w.isStalled {
		return nil
	}
	if err := w.flushBuffer(); err != nil {
		return err
	}
	if w.lane == bulkLane { // On the other lanes, the next probe reveals a loss.
		w.repair.ScheduleTailLossProbe(lossrepair.MinTailLossProbeDelay)
	}
	w.isStalled = w.detectsStalls && w.repair.IsStalled()
	if cap(w.buffer) > 16*bufferSize {
		w.buffer = nil
	}
	if cap(w.scratch) > bufferSize {
		w.scratch = nil
	}
	return nil
}

func (w *streamWriter) flushBuffer() (err error) {
	if len(w.buffer) > 0 {
		_, err = w.conn.Write(w.buffer)
		w.buffer = w.buffer[:0]
	}
	return err
}
