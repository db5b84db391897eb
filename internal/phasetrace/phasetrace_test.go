package phasetrace

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventsSurviveARestartUntilTheFileIsFull(t *testing.T) {
	t.Cleanup(func() { active.Store(nil) })
	server := httptest.NewServer(http.HandlerFunc(ServeHTTP))
	defer server.Close()
	RecordLog(Proposed, 1)
	_, err := Fetch(t.Context(), server.Client(), server.URL, 10)
	require.ErrorIs(t, err, ErrNotRecording)

	path := filepath.Join(t.TempDir(), "phases")
	require.NoError(t, CreateFile(path, headerSize+3*EventSize))
	require.NoError(t, Start(path))
	start := readClock()
	RecordRequest(RequestReceived, "request")
	require.NoError(t, Start(path))
	RecordSwitch(Encoded, "hv-1", 7)
	runtime.GC()
	trace, err := Fetch(t.Context(), server.Client(), server.URL, 10)
	require.NoError(t, err)
	require.False(t, trace.IsTruncated)
	require.Len(t, trace.Events, 2)
	first, second := trace.Events[0].GetUnixMicroseconds(), trace.Events[1].GetUnixMicroseconds()
	require.Equal(t, []Event{NewEvent(RequestReceived, first, HashName("request"), 0), NewEvent(Encoded, second, HashName("hv-1"), 7)}, trace.Events)
	require.IsNonDecreasing(t, []int64{start, first, second, trace.UnixMicroseconds})

	require.NotEmpty(t, trace.CollectionEnds)
	require.InDelta(t, trace.UnixMicroseconds, trace.CollectionEnds[0], 60e6)

	RecordLog(Committed, 8)
	RecordLog(Committed, 9)
	for limit, expectedCount := range map[int]int{0: 0, 1: 1, 10: 3} {
		trace, err = Fetch(t.Context(), server.Client(), server.URL, limit)
		require.NoError(t, err)
		require.True(t, trace.IsTruncated)
		require.Len(t, trace.Events, expectedCount)
	}
}

func TestStartRefusesAnEmptyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "phases")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.ErrorContains(t, Start(path), "has 0 bytes")
}

func BenchmarkRecordSwitch(b *testing.B) {
	b.Run("stopped", func(b *testing.B) {
		for b.Loop() {
			RecordSwitch(Encoded, "hv-1234", 7)
		}
	})
	b.Run("started", func(b *testing.B) {
		path := filepath.Join(b.TempDir(), "phases")
		require.NoError(b, CreateFile(path, 1<<20))
		require.NoError(b, Start(path))
		target := active.Load()
		defer active.Store(nil)
		for b.Loop() {
			target.count.CompareAndSwap(uint64(len(target.events)), 0)
			RecordSwitch(Encoded, "hv-1234", 7)
		}
	})
}
