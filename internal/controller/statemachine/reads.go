package statemachine

import (
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// maxLookupsPerLock bounds how long an OwnerReader blocks Apply, to about 0.2 ms.
const maxLookupsPerLock = 64

// GetSettings returns those of the local replica, which must not be modified. It takes no lock.
func (m *Machine) GetSettings() *intent.Settings { return m.settings.Load() }

// GetFeatureVersionAge returns how long the local replica has had its feature version. It takes no lock.
func (m *Machine) GetFeatureVersionAge() time.Duration { return time.Since(*m.raisedAt.Load()) }

// GetHistory returns the history of at least the published versions. It takes no lock.
func (m *Machine) GetHistory() *loghistory.Table { return m.history.Load() }

// Statistics counts since the start of the process.
type Statistics struct {
	// TransactionCount counts the successful transactions.
	TransactionCount uint64
	// Of those that were uploaded, the hits used their speculation and the misses were executed by Apply.
	SpeculationHitCount, SpeculationMissCount uint64
	// UploadCount is the number of complete uploads whose commit is expected.
	UploadCount int
}

// GetStatistics takes no lock.
func (m *Machine) GetStatistics() Statistics {
	return Statistics{m.transactionCount.Load(), m.speculationHitCount.Load(), m.speculationMissCount.Load(), int(m.uploadCount.Load())}
}

// ShareSnapshot returns the local replica, which may lag. Apply copies each page that it writes until release.
func (m *Machine) ShareSnapshot() (snapshot *intent.Snapshot, release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.ShareSnapshot(), m.newRelease(m.state)
}

// newRelease takes m.state, which Restore may replace before the release.
func (m *Machine) newRelease(state *intent.State) func() {
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		state.ReleaseSnapshot()
	}
}

// PinSnapshot is ShareSnapshot for a result that Pins may keep.
func (m *Machine) PinSnapshot() *watch.Pin { return m.Pins.NewPin(m.ShareSnapshot()) }

// GetHypervisorSnapshot returns State.SnapshotHypervisors of the local replica,
// which may lag. It needs no release, and writes of ports copy no pages for it.
func (m *Machine) GetHypervisorSnapshot() *intent.Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.SnapshotHypervisors()
}

// Inspect calls read with the local replica, and blocks Apply meanwhile. Unlike
// ShareSnapshot it makes Apply copy no pages, so frequent short reads must use it.
// read must not retain its argument.
func (m *Machine) Inspect(read func(*intent.Snapshot)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read(m.state.Peek())
}

// TryRequest is intent.State.TryRequest on the local replica, which may lag. It blocks Apply.
func (m *Machine) TryRequest(request *holdfastv1.ApplyRequest, maxWork int) (isViolation bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.TryRequest(request, maxWork)
}

// OwnerReader looks up owners in the local replica. It keeps the state machine's mutex between
// lookups until Release, because Apply usually holds it, and a wait takes far longer than a lookup.
type OwnerReader struct {
	machine *Machine
	// lookupCount is the number of lookups since the mutex was acquired, or 0 if it is not held.
	lookupCount int
}

// NewOwnerReader returns a reader that its caller must release.
func (m *Machine) NewOwnerReader() OwnerReader { return OwnerReader{machine: m} }

// FindOwner is intent.Snapshot.FindOwner.
func (r *OwnerReader) FindOwner(reference intent.OwnerReference) intent.Owner {
	if r.lookupCount == maxLookupsPerLock {
		r.Release()
	}
	if r.lookupCount == 0 {
		r.machine.mutex.Lock()
	}
	r.lookupCount++
	return r.machine.state.Peek().FindOwner(reference)
}

// Release unblocks Apply. The reader remains usable.
func (r *OwnerReader) Release() {
	if r.lookupCount > 0 {
		r.lookupCount = 0
		r.machine.mutex.Unlock()
	}
}
