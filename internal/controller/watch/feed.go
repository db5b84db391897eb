// Package watch keeps the recent changes of the intent, with the old and the new
// form of each resource. Read forward they serve Watch, and read backward they give
// List an earlier version. Every replica derives the same ones from the log, so a
// caller can continue on any controller. See journal/watch.md.
package watch

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// DefaultRetainedBytes holds about 200,000 changes of ports.
	DefaultRetainedBytes = 64 << 20
	// flushInterval is the time for which changes are collected before the watchers are woken. A message costs far more than its bytes.
	flushInterval = 25 * time.Millisecond
	// maxQueuedChanges bounds the memory of the queue. Above it, Append encodes the queue itself.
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

	// flushMutex serializes Flush, and guards the next three fields.
	flushMutex    sync.Mutex
	builder       segmentBuilder
	names         *intent.Names
	retainedBytes int

	windowMutex sync.RWMutex
	window      window
	// changed is window.changed.
	changed chan struct{}
}

// window is the retained changes: all that lie after oldestVersion, up to version.
type window struct {
	oldestVersion, version uint64
	segments               []*segment
	// changed is closed when a later window has other segments.
	changed <-chan struct{}
}

// NewFeed returns the feed of an empty state.
func NewFeed(maxRetainedBytes int) *Feed {
	changed := make(chan struct{})
	return &Feed{
		maxRetainedBytes: maxRetainedBytes,
		names:            intent.NewState().Peek().CopyNames(), window: window{changed: changed}, changed: changed,
	}
}

// Append follows every log entry. It only queues changes, which must not be modified afterwards.
func (f *Feed) Append(version uint64, changes []intent.Change) {
	f.enqueue(queuedEntry{version: version, changes: changes})
}

// Reset continues the feed at a state that it has not seen the changes to, such as that of a checkpoint.
func (f *Feed) Reset(state *intent.Snapshot) {
	entry := queuedEntry{version: state.GetVersion(), names: state.CopyNames()}
	if state.HasHadResources() {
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
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	f.queueMutex.Lock()
	queue, version := f.queue, f.appliedVersion
	f.queue, f.queuedChangeCount, f.isFlushScheduled = nil, 0, false
	f.queueMutex.Unlock()

	var added []*segment
	builder := &f.builder
	isReset, resetVersion := false, uint64(0)
	for index, entry := range queue {
		if entry.names != nil {
			f.names, added, *builder = entry.names, nil, segmentBuilder{}
			isReset, resetVersion = true, entry.oldestVersion
		}
		builder.addTransaction(entry.version, entry.changes, f.names)
		if len(builder.records) > 0 && (index == len(queue)-1 || len(builder.data) >= targetSegmentBytes) {
			added = append(added, builder.takeSegment())
		}
	}

	f.windowMutex.Lock()
	defer f.windowMutex.Unlock()
	w := &f.window
	if isReset {
		w.oldestVersion, w.segments, f.retainedBytes = resetVersion, nil, 0
	}
	w.version, w.segments = version, append(w.segments, added...)
	for _, segment := range added {
		f.retainedBytes += segment.countBytes()
	}
	for f.retainedBytes > f.maxRetainedBytes && len(w.segments) > 1 {
		f.retainedBytes -= w.segments[0].countBytes()
		w.oldestVersion, w.segments[0], w.segments = w.segments[0].getLastVersion(), nil, w.segments[1:]
	}
	if isReset || len(added) > 0 {
		close(f.changed)
		f.changed = make(chan struct{})
		w.changed = f.changed
	}
	return version
}

// readWindow returns a copy of the window that starts with the first segment that has a record after version.
// The copy has at most maxSegmentCount segments, and then ends at the version of the last.
func (f *Feed) readWindow(version uint64, maxSegmentCount int) (window, error) {
	f.windowMutex.RLock()
	defer f.windowMutex.RUnlock()
	w := f.window
	if version < w.oldestVersion {
		return w, &CompactedError{version, w.oldestVersion}
	}
	w.segments = w.segments[sort.Search(len(w.segments), func(index int) bool { return w.segments[index].getLastVersion() > version }):]
	if len(w.segments) > maxSegmentCount {
		w.segments = w.segments[:maxSegmentCount]
		w.version, w.changed = w.segments[maxSegmentCount-1].getLastVersion(), ClosedChannel
	}
	w.segments = slices.Clone(w.segments)
	return w, nil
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
