package apiserver

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func reserveCall(pool *Pool, caller string, byteCount int64) (*Reservation, string) {
	share := &Reservation{pool: pool, caller: caller}
	return share, GetOutcome(share.reserve(usage{1, byteCount}))
}

func requireReserved(t *testing.T, pool *Pool, caller string, byteCount int64) *Reservation {
	t.Helper()
	share, outcome := reserveCall(pool, caller, byteCount)
	require.Equal(t, "ok", outcome)
	return share
}

func requireRefused(t *testing.T, pool *Pool, caller string, byteCount int64) {
	t.Helper()
	_, outcome := reserveCall(pool, caller, byteCount)
	require.Equal(t, ReasonOverloaded, outcome)
}

func TestPoolBoundsBytesAndKeepsHeadroom(t *testing.T) {
	pool := &Pool{MaxCalls: 32, MaxBytes: 64 << 20}
	first := requireReserved(t, pool, "heavy", 40<<20)
	requireRefused(t, pool, "heavy", 25<<20)
	requireReserved(t, pool, "heavy", 24<<20)
	requireRefused(t, pool, "heavy", smallReservationBytes+1)
	requireReserved(t, pool, "heavy", smallReservationBytes)
	requireReserved(t, pool, "light", 4<<20)
	requireRefused(t, pool, "light", 1<<20)
	first.Release()
	first.Release()
	requireRefused(t, pool, "heavy", 40<<20)
	requireReserved(t, pool, "heavy", 35<<20)
}

func TestPoolAdmitsALightCallerWhenAnotherHoldsEveryCall(t *testing.T) {
	pool := &Pool{MaxCalls: 16, MaxBytes: 1 << 20}
	for range 16 {
		requireReserved(t, pool, "heavy", 0)
	}
	requireRefused(t, pool, "heavy", 0)
	for _, caller := range []string{"a", "b", "c", "d"} {
		requireReserved(t, pool, caller, 0)
	}
	requireRefused(t, pool, "e", 0)
}

func TestIdlePoolAdmitsOneOversizedCall(t *testing.T) {
	pool := &Pool{MaxCalls: 16, MaxBytes: 1 << 20}
	requireReserved(t, pool, "a", 1<<30)
	requireRefused(t, pool, "b", 1<<30)
}

func TestFullPoolEvictsOnlyStalledTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &Pool{MaxCalls: 2, MaxBytes: 1 << 20}
		moving, stalled := requireReserved(t, pool, "a", 0), requireReserved(t, pool, "a", 0)
		aborted := make(chan struct{})
		moving.startTransfer(func() { t.Error("a transfer at minTransferRate was aborted") })
		stalled.startTransfer(func() { close(aborted) })
		requireRefused(t, pool, "a", 0)

		time.Sleep(time.Second)
		moving.transferredBytes.Add(minTransferRate)
		requireReserved(t, pool, "a", 0)
		<-aborted
		requireRefused(t, pool, "a", 0)
		require.NoError(t, moving.endTransfer())
		require.Equal(t, ReasonOverloaded, GetOutcome(stalled.endTransfer()))
	})
}

func TestPoolsShrinkWhileTheyHoldTooMuchTogether(t *testing.T) {
	var sharedBytes atomic.Int64
	newPool := func(maxBytes int64) *Pool { return &Pool{MaxCalls: 64, MaxBytes: maxBytes, sharedBytes: &sharedBytes} }
	flooded, other, exempt := newPool(2*maxSharedBytes), newPool(64<<20), newPool(64<<20)
	exempt.IgnoresPressure = true
	flood := requireReserved(t, flooded, "a", maxSharedBytes)
	requireReserved(t, other, "a", 16<<20)
	requireRefused(t, other, "a", 1<<20)
	requireReserved(t, exempt, "a", 40<<20)
	flood.Release()
	requireReserved(t, other, "a", 40<<20)
}

// A body is counted as it arrives, so one without a Content-Length cannot pass the limit.
func TestPoolBoundsABodyOfUnknownLength(t *testing.T) {
	pool := &Pool{MaxCalls: 10, MaxBytes: 1 << 20}
	readBody := func(byteCount int) string {
		share := requireReserved(t, pool, "a", 0)
		defer share.Release()
		body := requestBody{ReadCloser: io.NopCloser(bytes.NewReader(make([]byte, byteCount))), call: &call{}}
		if _, err := body.receiveBytes(share, nil, MaxRequestBytes); !errors.Is(err, io.EOF) {
			return GetOutcome(err)
		}
		return "ok"
	}
	first := requireReserved(t, pool, "a", 600<<10)
	require.Equal(t, "ok", readBody(200<<10))
	require.Equal(t, ReasonOverloaded, readBody(425<<10))
	first.Release()
	require.Equal(t, "ok", readBody(425<<10))
	require.Zero(t, pool.total)
}
