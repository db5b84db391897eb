package cli

import (
	"sync"
	"time"
)

// uploadWindowDuration is how long the transactions in flight should occupy the link.
// It is far below an attempt's timeout, after which the client would upload them again.
const uploadWindowDuration = 4 * time.Second

// uploadWindow limits the bytes in flight to the rate of the last transaction. It always admits one transaction.
type uploadWindow struct {
	released      *sync.Cond
	limitBytes    int
	inFlightBytes int
}

func newUploadWindow() *uploadWindow { return &uploadWindow{released: sync.NewCond(&sync.Mutex{})} }

// acquire waits until byteCount fits. Call release when the transaction has ended.
func (w *uploadWindow) acquire(byteCount int) (release func()) {
	w.released.L.Lock()
	defer w.released.L.Unlock()
	for w.inFlightBytes > 0 && w.inFlightBytes+byteCount > w.limitBytes {
		w.released.Wait()
	}
	w.inFlightBytes += byteCount
	start := time.Now()
	return func() {
		w.released.L.Lock()
		defer w.released.L.Unlock()
		w.inFlightBytes -= byteCount
		w.limitBytes = byteCount * int(uploadWindowDuration.Milliseconds()) / max(1, int(time.Since(start).Milliseconds()))
		w.released.Broadcast()
	}
}
