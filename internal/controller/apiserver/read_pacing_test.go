package apiserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/pki"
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

func TestOpenWatchDoesNotCountTowardsAFlood(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "controller-0"})
	require.NoError(t, err)
	pacer, roles := newReadPacer(readSchedulerMetrics), []pki.Role{pki.RoleReader}
	origin := &connection{transport: &pacedConn{pacer: pacer}, getCaller: func() (*Caller, error) {
		return &Caller{Identity: pki.Identity{Role: pki.RoleReader, Name: "test"}}, nil
	}}
	callCounts, pool := map[string]int64{}, &Pool{MaxCalls: 1, MaxBytes: 1 << 20}
	server := New(Config{
		Credentials: credentials, Logger: slog.Default(), CheckAvailable: func() error { return nil },
		Policies: map[string]Policy{
			api.IntentServiceGetProcedure:   {Roles: roles, Pool: pool},
			api.IntentServiceWatchProcedure: {Roles: roles, Pool: pool, IsWatch: true},
		},
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			callCounts[request.URL.Path] = pacer.callCount.Load()
		}),
	})
	for procedure := range server.routes {
		ctx := context.WithValue(t.Context(), connectionKey{}, origin)
		server.serveCall(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, nil))
		require.Zero(t, pacer.callCount.Load(), "%s has ended", procedure)
	}
	require.Equal(t, map[string]int64{api.IntentServiceGetProcedure: 1, api.IntentServiceWatchProcedure: 0}, callCounts)
}
