package statemachine

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
)

// logStamp is the leader's time in an entry, and the local time at which that was applied.
type logStamp struct {
	logTime, appliedAt time.Time
	term               uint64
}

// publishRetention follows the execution of entries. The caller holds mutex. It reads no table that a speculation writes.
func (m *Machine) publishRetention(entries []consensus.Entry) {
	m.requestBytes.Store(int64(m.state.EstimateRequestBytes()))
	m.recordedRequestCount.Store(m.state.GetRecordedRequestCount())
	m.attemptExpiry.Store(m.state.GetAttemptExpiry())
	for _, entry := range slices.Backward(entries) {
		if entry.Command != nil {
			m.lastStamp.Store(&logStamp{entry.Time, time.Now(), entry.Term})
			break
		}
	}
	// The first entry of a term has no time, and its leader may have another clock.
	if stamp := m.lastStamp.Load(); stamp != nil && len(entries) > 0 && entries[len(entries)-1].Term > stamp.term {
		m.lastStamp.Store(nil)
	}
}

// GetRequestBytes is intent.State.EstimateRequestBytes. It takes no lock.
func (m *Machine) GetRequestBytes() int64 { return m.requestBytes.Load() }

// GetRecordedRequestCount is intent.State.GetRecordedRequestCount. It takes no lock.
func (m *Machine) GetRecordedRequestCount() uint32 { return m.recordedRequestCount.Load() }

// GetAttemptExpiry is intent.State.GetAttemptExpiry. It takes no lock.
func (m *Machine) GetAttemptExpiry() int64 { return m.attemptExpiry.Load() }

// IsClockConfirmed reports whether the last command shows that the local clock agrees with the leader's. One that is replayed long after its commit does not.
func (m *Machine) IsClockConfirmed() bool {
	const maxOffset = 30 * time.Second
	stamp := m.lastStamp.Load()
	// Round drops the monotonic reading, so that a later step of the wall clock counts.
	return stamp != nil && time.Now().Round(0).Sub(stamp.logTime.Add(time.Since(stamp.appliedAt))).Abs() < maxOffset
}
