// Package watch keeps the recent changes of the intent, with the old and the new
// form of each resource. Read forward they serve Watch, and read backward they give
// List an earlier version. Every replica derives the same ones from the log, so a
// caller can continue on any controller. See journal/watch.md.
package watch

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// DefaultRetainedBytes holds a minute of 2,000 updates per second of ports that have UUIDs and two labels.
	DefaultRetainedBytes = 96 << 20
	// flushInterval is the time for which changes are collected before the watchers are woken. A message costs far more than its bytes.
	flushInterval = 25 * time.Millisecond
	// maxSegmentsPerRead bounds the time of a Read whose filter matches little.
	maxSegmentsPerRead = 64
	// maxQueuedChanges bounds the memory of the queue. Above it, Append flushes it.
	maxQueuedChanges = 500_000
)

// CompactedError means that the changes after Version are no longer all retained.
type CompactedError struct{ Version, OldestVersion uint64 }

func (e *CompactedError) Error() string {
	return fmt.Sprintf("version %d is compacted: this controller has only the changes after version %d", e.Version, e.OldestVersion)
}

// queuedEntry is a log entry with changes or, if names is set, a state that replaces all earlier ones.
type queuedEntry struct {
	version uint64
	changes []intent.Change
	names   *intent.Names
	// oldestVersion is the lowest version whose intent equals that of names.
	oldestVersion uint64
}

// Feed is safe for concurrent use. No watcher can block Append.
type Feed struct {
	maxRetainedBytes int

	queueMutex        sync.Mutex
	queue             []queuedEntry
	queuedChangeCount int
	appliedVersion    uint64
	isFlushScheduled  bool

	// mutex precedes queueMutex, and guards the following fields.
	mutex   sync.Mutex
	history history
	// version is that of the last Flush.
	version uint64
	// changed is closed when history has further segments, or is replaced.
	changed chan struct{}
}

// window is exported changes, without a gap up to version.
type window struct {
	version  uint64
	segments []*segment
	// changed is closed once there may be later ones.
	changed <-chan struct{}
}

// NewFeed returns the feed of an empty state.
func NewFeed(maxRetainedBytes int) *Feed {
	return &Feed{maxRetainedBytes: maxRetainedBytes, history: history{oldestNames: intent.NewState().Peek().CopyNames()}, changed: make(chan struct{})}
}

// Append follows every log entry. It only queues changes, which must not be modified afterwards.
func (f *Feed) Append(version uint64, changes []intent.Change) {
	f.enqueue(queuedEntry{version: version, changes: changes})
}

// Reset continues the feed at a state that it has not seen the changes to, such as that of a checkpoint.
func (f *Feed) Reset(state *intent.Snapshot) {
	entry := queuedEntry{version: state.GetVersion(), names: state.CopyNames()}
	// The log that a restore has discarded may have had resources, even if the backup had none.
	if state.HasHadResources() || len(state.GetSettings().GetSkippedVersions()) > 0 {
		entry.oldestVersion = entry.version
	}
	f.enqueue(entry)
}

func (f *Feed) enqueue(entry queuedEntry) {
	f.queueMutex.Lock()
	if len(entry.changes) > 0 || entry.names != nil {
		f.queue = append(f.queue, entry)
	}
	f.appliedVersion = entry.version
	f.queuedChangeCount += len(entry.changes)
	if !f.isFlushScheduled {
		f.isFlushScheduled = true
		time.AfterFunc(flushInterval, func() { f.Flush() })
	}
	isFull := f.queuedChangeCount > maxQueuedChanges
	f.queueMutex.Unlock()
	if isFull {
		f.Flush()
	}
}

// Flush makes all that has been appended readable, and returns its version.
func (f *Feed) Flush() (version uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queueMutex.Lock()
	queue := f.queue
	f.version, f.queue, f.queuedChangeCount, f.isFlushScheduled = f.appliedVersion, make([]queuedEntry, 0, min(len(queue), 1024)), 0, false
	f.queueMutex.Unlock()

	var next storedSegment
	for index, entry := range queue {
		if entry.names != nil {
			f.history, next = history{oldestVersion: entry.oldestVersion, oldestNames: entry.names}, storedSegment{}
		}
		next.addTransaction(entry)
		if len(next.data) > 0 && (index == len(queue)-1 || len(next.data) >= targetStoredBytes) {
			added := next
			added.data, next = slices.Clone(next.data), storedSegment{data: next.data[:0]}
			f.history.addSegment(&added)
		}
	}
	if len(queue) > 0 {
		f.history.compact(f.maxRetainedBytes)
		close(f.changed)
		f.changed = make(chan struct{})
	}
	return f.version
}

// readWindow starts with the first segment that has a record after version. It ends early after
// maxSegmentsPerRead of them or the export of about targetStoredBytes, so that no reader delays the others.
func (f *Feed) readWindow(version uint64) (window, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	h := &f.history
	if version < h.oldestVersion {
		return window{}, &CompactedError{version, h.oldestVersion}
	}
	w, exportedBytes := window{version: f.version, changed: f.changed}, 0
	for index := h.findSegment(version); index < len(h.segments); index++ {
		if len(w.segments) == maxSegmentsPerRead || exportedBytes >= targetStoredBytes {
			w.version, w.changed = h.segments[index-1].lastVersion, ClosedChannel
			break
		}
		if h.segments[index].exported == nil {
			exportedBytes += len(h.segments[index].data)
			h.exportSegment(index)
		}
		w.segments = append(w.segments, h.segments[index].exported)
	}
	h.compact(f.maxRetainedBytes)
	return w, nil
}

// measureHistoryAfter returns the part of the retained bytes that the changes after version take, or infinity if it is compacted.
func (f *Feed) measureHistoryAfter(version uint64) float64 {
	f.Flush()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if version < f.history.oldestVersion {
		return math.Inf(1)
	}
	byteCount := 0
	for _, later := range f.history.segments[f.history.findSegment(version):] {
		byteCount += later.byteCount
	}
	return float64(byteCount) / float64(f.maxRetainedBytes)
}

// visitRecords passes the records after version to visit, up to at least the last Append.
func (f *Feed) visitRecords(version uint64, visit func(*segment, *record)) error {
	for lastVersion := f.Flush(); ; {
		w, err := f.readWindow(version)
		if err != nil {
			return err
		}
		for s, r := range w.scanRecords(version) {
			visit(s, r)
		}
		version = w.version
		if version >= lastVersion {
			return nil
		}
	}
}

// ClosedChannel is the signal of a watcher that has more to read.
var ClosedChannel = func() <-chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// scanRecords iterates over the records of w after version.
func (w window) scanRecords(version uint64) func(yield func(*segment, *record) bool) {
	return func(yield func(*segment, *record) bool) {
		for _, s := range w.segments {
			first, _ := slices.BinarySearchFunc(s.records, version+1, func(r record, version uint64) int { return cmp.Compare(r.version, version) })
			for index := first; index < len(s.records); index++ {
				if !yield(s, &s.records[index]) {
					return
				}
			}
		}
	}
}
