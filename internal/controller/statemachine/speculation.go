package statemachine

import (
	"context"
	"slices"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// Nothing in this file affects the outcome of a log entry. It only decides whether
// a CommitUpload finds a valid intent.Speculation, or executes its transaction itself.

const (
	// MaxDirectCommandBytes is about 600 ports, which take 5 ms to apply. A larger transaction is uploaded.
	MaxDirectCommandBytes = 64 << 10
	// MaxEntryBytes bounds a command that is not uploaded. The leader's Raft loop copies an entry, which
	// can take 7 ms per MiB in a virtual machine, and a long stall causes an election. See journal/first-writes-to-memory.md.
	MaxEntryBytes = 4 << 20
	// idleTimeout is the time without a small transaction after which the cluster counts as idle.
	idleTimeout = time.Second
	// maxSpeculationCount is the number of times that one upload is executed before its commit.
	maxSpeculationCount = 3
	// commitTimeout is how long a finished speculation blocks its tenants if no commit follows.
	commitTimeout = 500 * time.Millisecond
)

// pendingUpload is a complete upload whose commit this replica expects.
type pendingUpload struct {
	index uint64
	// footprint is that of the last finished speculation, or nil. Machine.mutex guards it.
	footprint *intent.Footprint
	// ready is closed when the commit should be proposed, after rejection is set.
	ready     chan struct{}
	rejection *intent.Error
	// ended is closed at the commit, or when it is no longer expected.
	ended chan struct{}
}

// startSpeculation requires mutex.
func (m *Machine) startSpeculation(uploadIndex uint64) {
	upload := &pendingUpload{index: uploadIndex, ready: make(chan struct{}), ended: make(chan struct{})}
	m.uploads = append(m.uploads, upload)
	m.uploadCount.Add(1)
	go func(state *intent.State) { // Restore may replace m.state.
		m.runSpeculations(state, upload)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.uploads = slices.DeleteFunc(m.uploads, func(other *pendingUpload) bool { return other == upload })
		m.uploadCount.Add(-1)
		close(upload.ended)
	}(m.state)
}

// runSpeculations executes upload again after each conflict. Conflicts stop
// once FindBlocker holds back the transactions of its tenants.
func (m *Machine) runSpeculations(state *intent.State, upload *pendingUpload) {
	isReady := false
	defer func() {
		if !isReady {
			close(upload.ready)
		}
	}()
	for range maxSpeculationCount {
		m.mutex.Lock()
		speculation := state.BeginSpeculation(upload.index)
		m.mutex.Unlock()
		if speculation == nil {
			return
		}
		startedAt := time.Now()
		speculation.Run(deriveSpeculatively)
		duration := time.Since(startedAt)
		m.mutex.Lock()
		state.FinishSpeculation(speculation)
		upload.footprint = speculation.GetFootprint()
		m.mutex.Unlock()
		if speculation.MayMisleadEarlierRelease() && !isReady {
			upload.rejection, isReady = &intent.Error{Code: intent.Code_ABORTED}, true
			close(upload.ready)
			wait.IsClosedWithin(speculation.Obsolete(), commitTimeout) // The upload stays listed for WaitForSpeculation.
			return
		}
		// The apply loop of a replica whose speculation is still running would wait for it.
		if wait.IsClosedWithin(speculation.Obsolete(), duration/2) {
			continue
		}
		if !isReady {
			upload.rejection, isReady = speculation.GetRejection(), true
			close(upload.ready)
		}
		if !wait.IsClosedWithin(speculation.Obsolete(), commitTimeout) {
			return
		}
	}
}

func deriveSpeculatively(changes []intent.Change) any {
	update := new(view.Update)
	view.DeriveSequentially(changes, update) // Other goroutines would take the cores of the changes that pass meanwhile.
	return update
}

// deriveUpdate is view.DeriveUpdate for the changes of an Outcome with speculated, which may be nil.
func deriveUpdate(changes []intent.Change, speculated *intent.Speculated, update *view.Update) {
	if speculated == nil || speculated.Derived == nil {
		view.DeriveUpdate(changes, update)
		return
	}
	*update = *speculated.Derived.(*view.Update)
	view.ReviseUpdate(speculated.Outdated, speculated.Revised, update)
}

// WaitForSpeculation returns when the upload, whose slices this replica has applied,
// should be committed. rejection is the error of its transaction, if that is known.
// With intent.Code_ABORTED, the transaction must be proposed as one entry instead.
func (m *Machine) WaitForSpeculation(ctx context.Context, uploadIndex uint64) (rejection *intent.Error) {
	m.mutex.Lock()
	position := slices.IndexFunc(m.uploads, func(upload *pendingUpload) bool { return upload.index == uploadIndex })
	if position < 0 {
		m.mutex.Unlock()
		return nil
	}
	upload := m.uploads[position]
	m.mutex.Unlock()
	select {
	case <-upload.ready:
		return upload.rejection
	case <-ctx.Done():
		return nil
	}
}

// FindBlocker returns the end of an upload whose speculation request would invalidate, or nil.
func (m *Machine) FindBlocker(request *holdfastv1.ApplyRequest) <-chan struct{} {
	if m.uploadCount.Load() == 0 {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, upload := range m.uploads {
		if upload.footprint != nil && m.state.Peek().PredictConflict(request, upload.footprint) {
			return upload.ended
		}
	}
	return nil
}

// NeedsUpload is for a large transaction. An upload takes twice as long, so an import
// into an idle cluster does without, and so does a retry that has an outcome.
// If isRateLimited, that time is free, and the slices tell the other controllers to wait.
func (m *Machine) NeedsUpload(requestID string, byteCount int, isRateLimited bool) bool {
	if m.settings.Load().FeatureVersion < intent.FeatureVersion2 {
		return false
	}
	if byteCount > MaxEntryBytes {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return (isRateLimited || time.Since(m.lastSmallTransaction) < idleTimeout) && !m.state.HasOutcome(requestID)
}
