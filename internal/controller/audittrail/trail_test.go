package audittrail

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listIndexes(records []*Record) (indexes []uint64) {
	for _, record := range records {
		indexes = append(indexes, record.Index)
	}
	return indexes
}

func TestTrailForgetsOnlyWhatItsControllerHasSynced(t *testing.T) {
	var trail, restored Trail
	trail.Append("a", 0, &Record{Index: 1})
	trail.Append("b", 0, &Record{Index: 2})
	trail.Append("a", 0, &Record{Index: 3})
	exported := trail.Export()
	trail.Append("a", 2, &Record{Index: 4})
	require.Equal(t, []uint64{3, 4}, listIndexes(trail.ListAfter("a", 0)))
	require.Equal(t, []uint64{4}, listIndexes(trail.ListAfter("a", 3)))
	require.Equal(t, []uint64{2}, listIndexes(trail.ListAfter("b", 0)))
	restored.Import(exported)
	require.Equal(t, []uint64{1, 3}, listIndexes(restored.ListAfter("a", 0)))
}

func TestRecordsBeyondTheLimitAreHandedOver(t *testing.T) {
	var evicted []*Record
	trail := Trail{OnEviction: func(_ string, record *Record) { evicted = append(evicted, record) }}
	operations := strings.Repeat("x", maxQueueBytes/3)
	for index := range uint64(4) {
		trail.Append("a", 0, &Record{Index: index + 1, Operations: operations})
	}
	trail.Append("a", 3, &Record{Index: 5, Operations: operations})
	require.Equal(t, []uint64{1, 2}, listIndexes(evicted))
	require.Equal(t, []uint64{4, 5}, listIndexes(trail.ListAfter("a", 0)))
}

func TestFollowerWritesEachRecordOnceAndLimitsTheUnsyncedOnes(t *testing.T) {
	var trail Trail
	var output bytes.Buffer
	follower := NewFollower(&trail, "a", slog.NewJSONHandler(&output, nil), filepath.Join(t.TempDir(), "position"))
	for index := range uint64(3) {
		trail.Append("a", 0, &Record{Index: index + 1, Operations: strings.Repeat("x", maxUnsyncedBytes/2)})
	}
	for _, step := range []struct {
		isSynced               bool
		lineCount, syncedIndex int
	}{{false, 2, 0}, {false, 2, 0}, {true, 2, 2}, {true, 3, 3}} {
		follower.SyncRecords(func() (bool, uint64) { return step.isSynced, 0 })
		require.Equal(t, step.lineCount, strings.Count(output.String(), "\n"))
		require.EqualValues(t, step.syncedIndex, follower.GetSyncedIndex())
	}
}

func TestPositionOfAnotherHistorySkipsNoRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "position")
	countWrittenRecords := func(record *Record) int {
		var trail Trail
		var output bytes.Buffer
		trail.Append("a", 0, record)
		NewFollower(&trail, "a", slog.NewJSONHandler(&output, nil), path).SyncRecords(func() (bool, uint64) { return true, 0 })
		return strings.Count(output.String(), "\n")
	}
	require.Equal(t, 1, countWrittenRecords(&Record{Index: 9, Time: time.Unix(100, 0)}))
	require.Equal(t, 0, countWrittenRecords(&Record{Index: 9, Time: time.Unix(100, 0)}))
	require.Equal(t, 1, countWrittenRecords(&Record{Index: 5, Time: time.Unix(200, 0)}))
}

func TestFollowerWritesAgainWhatTheLogMayHaveLost(t *testing.T) {
	var trail Trail
	var output bytes.Buffer
	follower := NewFollower(&trail, "a", slog.NewJSONHandler(&output, nil), filepath.Join(t.TempDir(), "position"))
	trail.Append("a", 0, &Record{Index: 1, RequestID: "synced"})
	follower.SyncRecords(func() (bool, uint64) { return true, 0 })
	trail.Append("a", 0, &Record{Index: 2, RequestID: "dropped"})
	follower.SyncRecords(func() (bool, uint64) { return true, 7 })
	require.EqualValues(t, 1, follower.GetSyncedIndex())
	output.Reset()
	follower.SyncRecords(func() (bool, uint64) { return true, 7 })
	require.EqualValues(t, 2, follower.GetSyncedIndex())
	require.Contains(t, output.String(), "dropped")
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
}
