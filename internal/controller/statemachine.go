package controller

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// stateMachine is the consensus.StateMachine: it applies each log entry to the
// intent and publishes its effect on the views.
type stateMachine struct {
	settings atomic.Pointer[intent.Settings]
	// history is stored before the hub learns of any version that it names.
	history atomic.Pointer[loghistory.Table]
	// transactionCount counts the successful transactions that this process has applied.
	transactionCount atomic.Uint64
	// Of those that were uploaded, the hits used their speculation and the misses were executed by Apply.
	speculationHitCount, speculationMissCount atomic.Uint64
	// uploadCount is the length of uploads.
	uploadCount atomic.Int32
	// scheduler, unless it is nil, is charged for every transaction that is published.
	scheduler atomic.Pointer[admission.Scheduler[*commit]]
	// servingControllerCount and clusterBacklog are of the controllers that have sessions, according to their last reports.
	servingControllerCount atomic.Int32
	clusterBacklog         atomic.Int64
	// withdrawals tells a wait which switches held a resource before it moved or was deleted.
	withdrawals view.WithdrawalLog
	// feed has been given every version that a reader of state can see.
	feed *watch.Feed

	// A reader holds mutex only for State.ShareSnapshot or a single lookup.
	mutex   sync.Mutex
	state   *intent.State
	uploads []*pendingUpload
	// lastSmallTransaction is when this replica last applied one that needs no upload.
	lastSmallTransaction time.Time
	// hub and onSettings are nil until attach: they need the node, which
	// applies its log as soon as it starts.
	hub        *session.Hub
	onSettings func(*intent.Settings)

	// The buffers of Apply.
	groups       [pipelineDepth]entryGroup
	publications []session.Publication
	executions   []admission.Execution
}

func newStateMachine() *stateMachine {
	// A cluster at a later feature version has a checkpoint or a log entry that says so.
	m := &stateMachine{state: intent.NewStateAt(intent.FeatureVersion1), feed: watch.NewFeed(watch.DefaultRetainedBytes)}
	m.state.SetCommandDecoder(decodeCommand)
	m.publishSettings()
	return m
}

// attach gives hub the current views and all later changes. onSettings receives
// the current settings and each change before any caller learns of that change.
func (m *stateMachine) attach(hub *session.Hub, onSettings func(*intent.Settings)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hub, m.onSettings = hub, onSettings
	if m.state.GetVersion() > 0 {
		m.publishState()
	}
}

func (m *stateMachine) publishSettings() {
	settings := m.state.Peek().GetSettings()
	m.settings.Store(settings)
	if m.onSettings != nil {
		m.onSettings(settings)
	}
}

// advanceHistory follows the execution of entry. The caller holds mutex.
func (m *stateMachine) advanceHistory(entry consensus.Entry) {
	named := loghistory.Entry{Index: entry.Index, Term: entry.Term}
	if entry.Command != nil {
		named.Stamp = [...]uint64{entry.Nonce, entry.Sequence, uint64(entry.Time.UnixNano())}
	}
	if history := m.state.AdvanceHistory(named); history != m.history.Load() {
		m.history.Store(history)
	}
}

func (m *stateMachine) publishState() {
	m.history.Store(m.state.Peek().GetHistory())
	m.publishSettings()
	if m.hub != nil {
		defer m.state.ReleaseSnapshot()
		m.hub.Reset(m.state.GetVersion(), view.DeriveState(m.state.ShareSnapshot()))
	}
}

func (m *stateMachine) Checkpoint() (payload io.WriterTo, release func()) { return m.shareSnapshot() }

// shareSnapshot returns the local replica, which may lag. Apply copies each page that it writes until release.
func (m *stateMachine) shareSnapshot() (snapshot *intent.Snapshot, release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.state // Restore may replace it before the release.
	return state.ShareSnapshot(), func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		state.ReleaseSnapshot()
	}
}

func (m *stateMachine) Restore(index uint64, reader io.Reader) error {
	state, err := intent.ReadCheckpoint(reader)
	if err != nil {
		return err
	}
	if state.GetVersion() > index {
		return fmt.Errorf("the checkpoint at index %d holds intent version %d", index, state.GetVersion())
	}
	state.SetCommandDecoder(decodeCommand)
	state.Apply(index, time.Time{}, nil) // A new incarnation may start above the version of its checkpoint.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
	m.feed.Reset(state.Peek())
	m.publishState()
	return nil
}

// getHypervisorSnapshot returns State.SnapshotHypervisors of the local replica,
// which may lag. It needs no release, and writes of ports copy no pages for it.
func (m *stateMachine) getHypervisorSnapshot() *intent.Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.SnapshotHypervisors()
}

// inspect calls read with the local replica, and blocks Apply meanwhile. Unlike
// shareSnapshot it makes Apply copy no pages, so frequent short reads must use it.
// read must not retain its argument.
func (m *stateMachine) inspect(read func(*intent.Snapshot)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read(m.state.Peek())
}
