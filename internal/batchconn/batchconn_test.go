package batchconn

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingConn records each write, and fails them with err.
type recordingConn struct {
	net.Conn
	mutex  sync.Mutex
	writes [][]byte
	err    error
}

func (r *recordingConn) Write(data []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writes = append(r.writes, bytes.Clone(data))
	return len(data), r.err
}

func (r *recordingConn) getWrites() [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writes
}

func (r *recordingConn) SetWriteDeadline(time.Time) error { return nil }
func (r *recordingConn) Close() error                     { return nil }

// writeBytes writes count single bytes, one per interval, and returns them.
func writeBytes(t *testing.T, output io.Writer, count int, interval time.Duration) (written []byte) {
	for index := range count {
		time.Sleep(interval)
		_, err := output.Write([]byte{byte(index)})
		require.NoError(t, err)
		written = append(written, byte(index))
	}
	return written
}

func TestIdleConnectionWritesThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := new(recordingConn)
		writeBytes(t, wrapConnection(inner), 200, time.Millisecond)
		require.Len(t, inner.getWrites(), 200)
	})
}

func TestBusyConnectionMergesWritesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := new(recordingConn)
		wrapped := wrapConnection(inner)
		expected := writeBytes(t, wrapped, 1005, 100*time.Microsecond)
		large := bytes.Repeat([]byte{1}, maxHeldBytes)
		_, err := wrapped.Write(large)
		require.NoError(t, err)
		expected = append(append(expected, large...), writeBytes(t, wrapped, 3, 0)...)

		time.Sleep(flushDelay)
		synctest.Wait()
		require.Equal(t, expected, bytes.Join(inner.getWrites(), nil))
		require.Less(t, len(inner.getWrites()), 200)
	})
}

func TestCloseFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := new(recordingConn)
		wrapped := wrapConnection(inner)
		expected := writeBytes(t, wrapped, 2*busyWriteCount, 0)
		require.NoError(t, wrapped.Close())
		require.Equal(t, expected, bytes.Join(inner.getWrites(), nil))
	})
}

func TestFailedFlushFailsLaterWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := new(recordingConn)
		wrapped := wrapConnection(inner)
		writeBytes(t, wrapped, 2*busyWriteCount, 0)
		inner.mutex.Lock()
		inner.err = io.ErrClosedPipe
		inner.mutex.Unlock()
		time.Sleep(2 * flushDelay)
		_, err := wrapped.Write([]byte{1})
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}

func TestCloseEndsABlockedWrite(t *testing.T) {
	inner, _ := net.Pipe()
	wrapped := wrapConnection(inner)
	result := make(chan error)
	go func() {
		_, err := wrapped.Write([]byte{1})
		result <- err
	}()
	time.Sleep(10 * time.Millisecond)
	_ = wrapped.Close()
	require.ErrorIs(t, <-result, io.ErrClosedPipe)
}
