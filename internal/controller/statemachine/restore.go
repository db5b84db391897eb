package statemachine

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// Checkpoint is ShareSnapshot, with a checkpointTrailer.
func (m *Machine) Checkpoint() (payload io.WriterTo, release func()) {
	snapshot, release := m.ShareSnapshot()
	trailer := m.newTrailer(false)
	m.savedVersions.Store(trailer.Deletions.ConfirmedVersions)
	return &checkpointPayload{snapshot, trailer}, release
}

// ExportCheckpoint is Checkpoint for another controller. It may be called from any goroutine.
func (m *Machine) ExportCheckpoint() (payload io.WriterTo, release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &checkpointPayload{m.state.ShareSnapshot(), m.newTrailer(false)}, m.newRelease(m.state)
}

// Restore replaces the intent with the checkpoint at index, and ends all sessions.
func (m *Machine) Restore(index uint64, reader io.Reader) error {
	install, err := m.PrepareRestore(index, reader, nil)
	if err == nil {
		install()
	}
	return err
}

// PrepareRestore implements consensus.IncrementalMachine.
func (m *Machine) PrepareRestore(index uint64, reader io.Reader, payloads [][]byte) (install func(), err error) {
	increments, writes := make([]storedIncrement, len(payloads)), make([][]byte, len(payloads))
	for position, payload := range payloads {
		if increments[position], err = splitIncrement(payload); err != nil {
			return nil, err
		}
		writes[position] = increments[position].writes
	}
	state, err := intent.ReadCheckpointWithoutUsage(reader, writes...)
	if err != nil {
		return nil, err
	}
	if state.GetVersion() > index {
		return nil, fmt.Errorf("the checkpoint at index %d holds intent version %d", index, state.GetVersion())
	}
	state.SetCommandDecoder(decodeCommand)
	state.Apply(index, time.Time{}, nil) // A new incarnation may start above the version of its checkpoint.
	state.TakeIncrement()                // The next increment starts from the stored tables, so it has the writes of readTrailer.
	trailer, err := readTrailer(reader, increments, state)
	if err != nil {
		return nil, err
	}
	var builder sync.WaitGroup
	defer state.ReleaseSnapshot()
	defer builder.Wait()
	shared := state.ShareSnapshot()
	builder.Go(state.BuildUsage)
	views := view.DeriveState(shared)
	return func() { m.installState(index, state, trailer, views) }, nil
}

func (m *Machine) installState(index uint64, state *intent.State, trailer checkpointTrailer, views *view.State) {
	defer m.Pins.Clear() // It follows the unlock.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.incrementVersion = state, index
	m.Checker.Reset(index, state.GetDigest(), state.Peek().GetHistory())
	m.Removals.ImportDeletions(view.DeletionHistory{Horizon: trailer.Deletions.Horizon, Keys: trailer.Deletions.Keys, Versions: trailer.Deletions.Versions})
	for hypervisor, version := range trailer.Deletions.ConfirmedVersions {
		m.Switches.ConfirmVersion(version, hypervisor)
	}
	m.AuditTrail.Import(trailer.AuditRecords)
	m.savedVersions.Store(trailer.Deletions.ConfirmedVersions)
	m.incarnationVersion.Store(trailer.IncarnationVersion)
	m.attemptExpiry.Store(state.GetAttemptExpiry())
	// Each has a part that takes only one core.
	var builders sync.WaitGroup
	defer state.ReleaseSnapshot()
	defer builders.Wait()
	shared := state.ShareSnapshot()
	builders.Go(func() { m.Feed.Reset(shared) })
	builders.Go(state.BuildRequestIndex)
	m.publishState(views)
}
