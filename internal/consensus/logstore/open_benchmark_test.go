package logstore

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

// BenchmarkOpen opens a log of a million entries, as at ten times Nalora. After a crash, the last 100 are only in the ring.
func BenchmarkOpen(b *testing.B) {
	const writeCount, entriesPerWrite = 10_000, 100
	options := Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { b.Error(err) }}
	stopped, crashed := b.TempDir(), b.TempDir()
	store, _, err := Open(stopped, options)
	require.NoError(b, err)
	writer, err := store.NewWriter(WriterConfig{IsRingAllowed: func() bool { return true }})
	require.NoError(b, err)
	for index := range uint64(writeCount) {
		if index == writeCount-1 {
			require.NoError(b, writer.flushRecords())
		}
		_, err := writer.submitWrites([]*replica.Write{buildWrite(0, index*entriesPerWrite+1, (index+1)*entriesPerWrite, 1)}, writer.files[0])
		require.NoError(b, err)
	}
	for metrics := store.db.Metrics(); metrics.Flush.NumInProgress+metrics.Compact.NumInProgress > 0; metrics = store.db.Metrics() {
		time.Sleep(100 * time.Millisecond)
	}
	store.db.TestOnlyWaitForCleaning()
	require.NoError(b, os.CopyFS(crashed, os.DirFS(stopped)))
	require.NoError(b, store.Close())
	for name, original := range map[string]string{"stopped": stopped, "crashed": crashed} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				directory := b.TempDir()
				require.NoError(b, os.CopyFS(directory, os.DirFS(original)))
				b.StartTimer()
				store, disk, err := Open(directory, options)
				b.StopTimer()
				require.NoError(b, err)
				require.EqualValues(b, writeCount*entriesPerWrite, disk.State.LastIndex)
				require.NoError(b, store.Close())
				b.StartTimer()
			}
		})
	}
}
