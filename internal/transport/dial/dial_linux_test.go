package dial

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDialStartsAnotherAttemptAfterALostSYN(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var once sync.Once
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		once.Do(func() { // The first socket receives nothing.
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			_ = socket.Control(func(descriptor uintptr) {
				err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
			})
		})
		return err
	}, Timeout: 10 * time.Second}
	conn, err := Connect(t.Context(), dialer, listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

// silentDialer counts its attempts, none of which is answered.
type silentDialer struct{ startedCount, openCount atomic.Int32 }

func (d *silentDialer) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	d.startedCount.Add(1)
	d.openCount.Add(1)
	defer d.openCount.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestDialKeepsTryingWithTwoSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialer silentDialer
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = Connect(ctx, &dialer, "192.0.2.1:7402") }()
		for range 20 {
			before := dialer.startedCount.Load()
			time.Sleep(maxRedialDelay)
			synctest.Wait()
			require.Greater(t, dialer.startedCount.Load(), before)
			require.EqualValues(t, 2, dialer.openCount.Load())
		}
		cancel()
		synctest.Wait()
		require.Zero(t, dialer.openCount.Load())
	})
}
