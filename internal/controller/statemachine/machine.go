// Package statemachine applies the replicated log to the intent, publishes its
// effect on the views, and gives readers access to the local replica.
package statemachine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/audittrail"
	"github.com/nalora-cloud/holdfast/internal/controller/statecheck"
	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// Machine is the consensus.StateMachine. Its methods are safe for concurrent use, apart from those of that interface.
type Machine struct {
	settings atomic.Pointer[intent.Settings]
	// history is stored before the session server learns of any version that it names.
	history                                                     atomic.Pointer[loghistory.Table]
	transactionCount, speculationHitCount, speculationMissCount atomic.Uint64
	// requestBytes and attemptExpiry are State.EstimateRequestBytes and State.GetAttemptExpiry.
	requestBytes, attemptExpiry atomic.Int64
	recordedRequestCount        atomic.Uint32
	// These sum the durations of the batches of StartApply, and their squares.
	batchMicroseconds, squaredBatchMicroseconds atomic.Int64
	incarnationVersion                          atomic.Uint64
	// savedVersions has the storedDeletions.ConfirmedVersions of the last checkpoint.
	savedVersions atomic.Value
	// raisedAt is when this replica first had its feature version. It is stored before settings.
	raisedAt atomic.Pointer[time.Time]
	// lastStamp is nil until a command of the last term has been applied.
	lastStamp atomic.Pointer[logStamp]
	// uploadCount is the length of uploads.
	uploadCount atomic.Int32
	// Removals tells a wait which switches held a resource before it moved or was deleted.
	Removals view.RemovalLog
	// Switches is not replicated. A checkpoint has its confirmed versions.
	Switches switchstate.Table
	// AuditTrail has the record of each entry when Apply returns.
	AuditTrail audittrail.Trail
	// Feed has been given every version that a reader of state can see.
	Feed *watch.Feed
	// Checker has been given the digest of every version that a reader of state can see.
	Checker *statecheck.Checker
	// Pins has the snapshots of the listings in progress.
	Pins watch.Pins

	upgrade Upgrade

	// A reader holds mutex only for State.ShareSnapshot or a single lookup.
	mutex   sync.Mutex
	state   *intent.State
	uploads []*pendingUpload
	// lastSmallTransaction is when this replica last applied one that needs no upload.
	lastSmallTransaction time.Time
	// incrementVersion is that of the last TakeIncrement or Restore.
	incrementVersion uint64
	// observers is empty until Attach: they need the node, which
	// applies its log as soon as it starts.
	observers Observers

	// directGroup is for a batch whose stages all run on one goroutine. It stays in the CPU cache.
	directGroup entryGroup
	// Each of these has the capacity for all pipelineDepth groups.
	unusedGroups, preparedGroups, executedGroups chan *entryGroup
	// unpublishedBatchCount counts the calls of StartApply that runPublisher has yet to finish.
	unpublishedBatchCount atomic.Int32
	// These belong to the publish stage.
	publications     []session.Publication
	executions       []admission.Execution
	lastBatchEndedAt time.Time
}

// Observers receive the effects of the log. Only SessionServer is required, and the functions must not block.
type Observers struct {
	SessionServer *session.Server
	// OnSettings receives the current settings, and each change before any caller learns of it.
	OnSettings func(*intent.Settings)
	// OnExecutions receives the cost of the entries that have been published.
	OnExecutions func(...admission.Execution)
}

// New returns a machine with an empty intent.
func New() *Machine {
	// A cluster at a later feature version has a checkpoint or a log entry that says so.
	m := &Machine{state: intent.NewStateAt(intent.FeatureVersion1), Feed: watch.NewFeed(watch.DefaultRetainedBytes), Checker: statecheck.New()}
	m.unusedGroups, m.preparedGroups, m.executedGroups = make(chan *entryGroup, pipelineDepth), make(chan *entryGroup, pipelineDepth), make(chan *entryGroup, pipelineDepth)
	for range pipelineDepth {
		m.unusedGroups <- new(entryGroup)
	}
	m.state.SetCommandDecoder(decodeCommand)
	m.attemptExpiry.Store(m.state.GetAttemptExpiry())
	m.publishSettings()
	return m
}

// Attach gives observers the current views and all later changes. Call it once.
func (m *Machine) Attach(observers Observers) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observers = observers
	if m.state.GetVersion() > 0 {
		defer m.state.ReleaseSnapshot()
		m.publishState(view.DeriveState(m.state.ShareSnapshot()))
	}
}

// recordBatch counts time in which batches overlap only once.
func (m *Machine) recordBatch(startedAt time.Time) {
	now := time.Now()
	microseconds := min(now.Sub(startedAt), now.Sub(m.lastBatchEndedAt)).Microseconds()
	m.lastBatchEndedAt = now
	m.batchMicroseconds.Add(microseconds)
	m.squaredBatchMicroseconds.Add(microseconds * microseconds)
}

// TakeBatchSeconds returns admission.Measurements.BatchSeconds and SquaredBatchSeconds since its last call.
func (m *Machine) TakeBatchSeconds() (sum, sumOfSquares float64) {
	return float64(m.batchMicroseconds.Swap(0)) / 1e6, float64(m.squaredBatchMicroseconds.Swap(0)) / 1e12
}

func (m *Machine) publishSettings() {
	settings := m.state.Peek().GetSettings()
	if settings.FeatureVersion != m.settings.Load().GetFeatureVersion() {
		m.raisedAt.Store(new(time.Now()))
	}
	m.settings.Store(settings)
	if m.observers.OnSettings != nil {
		m.observers.OnSettings(settings)
	}
}

// advanceHistory follows the execution of entry. The caller holds mutex.
func (m *Machine) advanceHistory(entry consensus.Entry) {
	named := loghistory.Entry{Index: entry.Index, Term: entry.Term}
	if entry.Command != nil {
		named.Stamp = [...]uint64{entry.Nonce, entry.Sequence, uint64(entry.Time.UnixNano())}
	}
	if history := m.state.AdvanceHistory(named); history != m.history.Load() {
		m.history.Store(history)
	}
}

// publishState takes the views of m.state. The caller holds mutex.
func (m *Machine) publishState(views *view.State) {
	m.history.Store(m.state.Peek().GetHistory())
	m.publishSettings()
	if m.observers.SessionServer != nil {
		m.Removals.Reset(m.state.GetVersion(), m.state.Peek().ScanMasteredHypervisors())
		m.observers.SessionServer.Reset(m.state.GetVersion(), views)
	}
}
