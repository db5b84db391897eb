package apiserver

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// endlessConn always has bytes to read.
type endlessConn struct{ net.Conn }

func (endlessConn) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestOnlyBusyConnectionsOfASaturatedProcessTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runnableCount := int64(floodBacklogPerThread)
		pacer := newReadPacer(func() (int64, int64) { return runnableCount, 1 })
		busy, light := &pacedConn{Conn: endlessConn{}, pacer: pacer}, &pacedConn{Conn: endlessConn{}, pacer: pacer}
		measureReads := func(connection *pacedConn) time.Duration {
			startedAt := time.Now()
			var readers sync.WaitGroup
			for range 3 {
				readers.Go(func() { _, _ = connection.Read(make([]byte, 1)) })
			}
			readers.Wait()
			return time.Since(startedAt)
		}
		light.addCalls(minPacedCallCount - 1)
		busy.addCalls(minFloodCallCount - minPacedCallCount)
		require.Zero(t, measureReads(busy), "the calls are no flood")
		busy.addCalls(1)
		require.True(t, busy.isPaced())
		require.Equal(t, 3*maxPollCount*pollInterval, measureReads(busy))
		require.Zero(t, measureReads(light))
		runnableCount = maxRunnablePerThread - 1
		require.Zero(t, measureReads(busy))
		runnableCount = floodBacklogPerThread / 2
		time.Sleep(floodHoldDuration)
		require.Zero(t, measureReads(busy), "the process is only busy")
	})
}

func TestPacedConnectionReachesAPingBeforeItsClientClosesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newReadPacer(func() (int64, int64) { return floodBacklogPerThread, 1 })
		busy := &pacedConn{Conn: endlessConn{}, pacer: pacer}
		busy.addCalls(minFloodCallCount)
		var calls sync.WaitGroup
		for range 500 {
			calls.Go(busy.waitIfPaced)
		}
		synctest.Wait()
		startedAt, buffer := time.Now(), make([]byte, 16<<10)
		for remainingBytes := 4 << 20; remainingBytes > 0; {
			count, _ := busy.Read(buffer)
			remainingBytes -= count
		}
		elapsed := time.Since(startedAt)
		calls.Wait()
		require.Less(t, elapsed, time.Second)
	})
}
