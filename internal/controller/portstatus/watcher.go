package portstatus

import (
	"context"
	"errors"
	"time"
	"unsafe"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxStatusesPerResponse keeps a typical response at about 64 KiB.
const maxStatusesPerResponse = 1024

// ErrWatcherTooSlow ends a watcher whose next events are no longer retained.
var ErrWatcherTooSlow = errors.New("the watcher has fallen too far behind: resume from its last version")

// Watcher is a position in a table.
type Watcher struct {
	table  *table
	filter intent.Terms
	// batch is the unread rest of the batch that leads to version. The table's events continue at eventIndex.
	batch      []event
	version    uint64
	eventIndex int
	// batchCapacity is that of the first batch until it has been read. A later one shares the table's array.
	batchCapacity int
}

func (w *Watcher) readFirstBatch(ctx context.Context, filter intent.Filter, fromVersion *uint64) error {
	t := w.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for lastRound := t.roundCount + 2; t.roundCount < lastRound && ctx.Err() == nil; {
		roundEnded := t.roundEnded
		t.mutex.Unlock()
		select {
		case <-roundEnded:
		case <-ctx.Done():
		}
		t.mutex.Lock()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	changed := map[string]bool{}
	if fromVersion != nil {
		// The table lacks the later changes, which follow as its events.
		ids, err := t.source.Feed.ListChangedIDsThrough(filter, *fromVersion, t.version)
		if err != nil {
			return err
		}
		for _, id := range ids {
			changed[id] = true
		}
	}
	scanSelected := func(yield func(string, *record) bool) {
		for _, h := range t.hosts {
			for id, port := range h.ports {
				if (fromVersion == nil || port.own.state != StateActive || port.Target != "" || changed[id]) && w.filter.Matches(port.terms) && !yield(id, port) {
					return
				}
			}
		}
	}
	w.batchCapacity = len(changed)
	for range scanSelected {
		w.batchCapacity++
	}
	if reserve := t.source.ReserveMemory; reserve != nil {
		if err := reserve(ctx, w.GetRetainedBytes()); err != nil {
			return err
		}
	}
	w.batch = make([]event, 0, w.batchCapacity)
	for id, port := range scanSelected {
		w.batch = append(w.batch, event{id: id, after: port})
		delete(changed, id)
	}
	for id := range changed {
		w.batch = append(w.batch, event{id: id, before: w.filter})
	}
	w.version, w.eventIndex = t.version, t.droppedEventCount+len(t.events)
	return nil
}

// GetRetainedBytes returns the memory that only this watcher holds.
func (w *Watcher) GetRetainedBytes() int { return w.batchCapacity * int(unsafe.Sizeof(event{})) }

// holdsDroppedEvents reports whether a later batch keeps an array alive that the table no longer needs.
func (w *Watcher) holdsDroppedEvents() bool {
	if w.batchCapacity > 0 || len(w.batch) == 0 {
		return false
	}
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	return w.eventIndex-len(w.batch) < w.table.droppedEventCount
}

// Read returns the next response, without a history ID, and a channel that is closed once there may be more.
// The first batch ends with the first response that is not incomplete. The error is ErrWatcherTooSlow.
func (w *Watcher) Read() (response *holdfastv1.WatchPortStatusResponse, more <-chan struct{}, err error) {
	if w.holdsDroppedEvents() {
		return nil, nil, ErrWatcherTooSlow
	}
	response = new(holdfastv1.WatchPortStatusResponse)
	for ; len(w.batch) > 0; w.batch = w.batch[1:] {
		if len(response.Statuses) == maxStatusesPerResponse {
			response.IsIncomplete = true
			return response, watch.ClosedChannel, nil
		}
		next := &w.batch[0]
		switch matchedBefore, matchesAfter := w.filter.Matches(next.before), next.after != nil && w.filter.Matches(next.after.terms); {
		case matchedBefore && matchesAfter && next.isSameStatus:
		case matchesAfter:
			response.Statuses = append(response.Statuses, next.after.exportStatus(next.after.outcomes))
		case matchedBefore:
			response.Statuses = append(response.Statuses, &holdfastv1.PortStatus{Id: next.id, State: StateRemoved})
		}
	}
	response.Version = w.version

	t := w.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w.eventIndex < t.droppedEventCount {
		return nil, nil, ErrWatcherTooSlow
	}
	w.batch, w.version, w.eventIndex = t.events[w.eventIndex-t.droppedEventCount:], t.version, t.droppedEventCount+len(t.events)
	w.batchCapacity = 0
	if len(w.batch) > 0 {
		return response, watch.ClosedChannel, nil
	}
	return response, t.roundEnded, nil
}

// Close must be called once.
func (w *Watcher) Close() {
	w.batch = nil // Its reservation may have ended, and the mutex can take long.
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	w.table.watcherCount, w.table.lastUse = w.table.watcherCount-1, time.Now()
}
