package audittrail

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// maxUnsyncedBytes is half of the buffer of a logbuffer.Writer, which therefore drops no record while its sink is stalled, unless other lines fill it.
const maxUnsyncedBytes = 4 << 20

// Follower writes one controller's records to its audit log. It is safe for concurrent use.
type Follower struct {
	trail      *Trail
	controller string
	handler    slog.Handler
	// positionPath names a file with the last synced record. It only avoids duplicates after a restart, so it is not synced.
	positionPath string
	// An earlier process has synced the records up to both of these. The time guards against the file of another history.
	earlierIndex    uint64
	earlierUnixNano int64
	syncedIndex     atomic.Uint64

	mutex sync.Mutex
	// written is the last record that was passed to handler or skipped.
	written       *Record
	unsyncedBytes int
	// lostCount is the last one that SyncRecords has seen.
	lostCount uint64
}

// NewFollower returns a Follower that passes the records of controller to handler, which must not block.
func NewFollower(trail *Trail, controller string, handler slog.Handler, positionPath string) *Follower {
	f := &Follower{trail: trail, controller: controller, handler: handler, positionPath: positionPath, written: &Record{}}
	if content, err := os.ReadFile(positionPath); err == nil {
		_, _ = fmt.Sscan(string(content), &f.earlierIndex, &f.earlierUnixNano) // Zero skips no record.
	}
	return f
}

// GetSyncedIndex returns the log index up to which the audit log has synced all records.
func (f *Follower) GetSyncedIndex() uint64 { return f.syncedIndex.Load() }

// WriteRecords passes the new records to the handler. It returns the last one so far, and the size of those that are not synced.
func (f *Follower) WriteRecords() (last *Record, unsyncedBytes int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, record := range f.trail.ListAfter(f.controller, f.written.Index) {
		if f.unsyncedBytes >= maxUnsyncedBytes {
			break
		}
		if record.Index > f.earlierIndex || record.Time.UnixNano() > f.earlierUnixNano {
			WriteRecord(f.handler, record)
			f.unsyncedBytes += record.GetSize()
		}
		f.written = record
	}
	return f.written, f.unsyncedBytes
}

// SyncRecords writes the new records, and calls syncLog if any is not synced. That reports whether everything that the handler has
// kept is durable, and how many lines it has lost so far. After a loss the records are written again. Calls of SyncRecords must not overlap.
func (f *Follower) SyncRecords(syncLog func() (isSynced bool, lostCount uint64)) {
	last, unsyncedBytes := f.WriteRecords()
	if last.Index == f.syncedIndex.Load() {
		return
	}
	isSynced, lostCount := syncLog()
	if !isSynced {
		return
	}
	f.mutex.Lock()
	if lostCount != f.lostCount {
		f.lostCount, f.written, f.unsyncedBytes = lostCount, &Record{Index: f.syncedIndex.Load()}, 0
		f.mutex.Unlock()
		return
	}
	f.unsyncedBytes -= unsyncedBytes
	f.mutex.Unlock()
	f.syncedIndex.Store(last.Index)
	// The content has a fixed length, because a truncation would make ext4 flush the file. A failure only causes duplicates.
	if file, err := os.OpenFile(f.positionPath, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = fmt.Fprintf(file, "%20d %20d\n", last.Index, last.Time.UnixNano())
		_ = file.Close()
	}
}

// WriteRecord passes record and then extra to handler.
func WriteRecord(handler slog.Handler, record *Record, extra ...slog.Attr) {
	method, details := "Apply", []slog.Attr{slog.String("request_id", record.RequestID), slog.Uint64("version", record.Version), slog.String("operations", record.Operations)}
	if record.Method != "" {
		method, details = record.Method, decodeDetails(record.Details)
	}
	line := slog.NewRecord(record.Time, slog.LevelInfo, "audit", 0)
	line.AddAttrs(slog.String("method", method), slog.String("caller", record.Caller), slog.String("address", record.Address), slog.String("outcome", "ok"))
	line.AddAttrs(details...)
	line.AddAttrs(extra...)
	_ = handler.Handle(context.Background(), line) // The log writer counts what it drops.
}

// EncodeDetails returns the value for Record.Details.
func EncodeDetails(details []slog.Attr) string {
	values := map[string]any{}
	for _, detail := range details {
		values[detail.Key] = detail.Value.Any()
	}
	encoded, _ := json.Marshal(values) // The details are strings, numbers and lists of strings.
	return string(encoded)
}

func decodeDetails(encoded string) (details []slog.Attr) {
	var values map[string]json.RawMessage
	_ = json.Unmarshal([]byte(encoded), &values) // EncodeDetails has written it.
	for _, key := range slices.Sorted(maps.Keys(values)) {
		details = append(details, slog.Any(key, values[key]))
	}
	return details
}
