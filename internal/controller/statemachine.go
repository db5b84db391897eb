package controller

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// stateMachine is the consensus.StateMachine: it applies each log entry to the
// intent and publishes its effect on the views.
type stateMachine struct {
	settings atomic.Pointer[intent.Settings]
	// transactionCount counts the successful transactions that this process has applied.
	transactionCount atomic.Uint64

	// A reader holds mutex only for the constant time of State.Snapshot.
	mutex    sync.Mutex
	state    *intent.State
	snapshot *intent.Snapshot // Of state, or nil if no reader has asked since the last entry.
	// hub and onSettings are nil until attach: they need the node, which
	// applies its log as soon as it starts.
	hub        *session.Hub
	onSettings func(*intent.Settings)

	// publications holds the entries that are applied but not yet published.
	publications []session.Publication
	updates      [maxPublicationCount]view.Update
}

// maxPublicationCount bounds how long Apply holds its own lock and the hub's.
const maxPublicationCount = 32

func newStateMachine() *stateMachine {
	m := &stateMachine{state: intent.NewState()}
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

// Apply returns an encoded intent.Result for each entry, or nil for an entry
// that succeeded at its own index.
func (m *stateMachine) Apply(entries []consensus.Entry) [][]byte {
	results := make([][]byte, 0, len(entries))
	for group := range slices.Chunk(entries, maxPublicationCount) {
		m.mutex.Lock()
		for _, entry := range group {
			var encoded []byte
			if result := m.applyEntry(entry); result.GetError() != nil || result.GetDuplicate() {
				encoded, _ = result.MarshalVT() // It has no field that can fail to marshal.
			}
			results = append(results, encoded)
		}
		if m.hub != nil {
			m.hub.Publish(m.publications...)
		}
		m.publications = m.publications[:0]
		m.mutex.Unlock()
	}
	return results
}

// applyEntry panics on an entry that this release cannot execute. Skipping it
// would make the replica diverge, and nothing may be served or checkpointed after it.
func (m *stateMachine) applyEntry(entry consensus.Entry) *intent.Result {
	var command *intent.Command
	if entry.Command != nil {
		command = new(intent.Command)
		if err := command.UnmarshalVT(entry.Command); err != nil {
			panic(fmt.Errorf("decode log entry %d: %w", entry.Index, err))
		}
	}
	outcome := m.state.Apply(entry.Index, entry.Time, command)
	if outcome.Fatal != nil {
		panic(fmt.Errorf("%w: upgrade this controller", outcome.Fatal))
	}
	m.snapshot = nil
	if command.GetTransaction() != nil && outcome.Result.Error == nil && !outcome.Result.Duplicate {
		m.transactionCount.Add(1)
	}
	if outcome.SettingsChanged {
		m.publishSettings()
	}
	if m.hub != nil {
		m.addPublication(entry.Index, &outcome)
	}
	return outcome.Result
}

func (m *stateMachine) addPublication(index uint64, outcome *intent.Outcome) {
	publication := session.Publication{Version: index}
	if len(outcome.Changes) > 0 {
		publication.Update = &m.updates[len(m.publications)]
		publication.Update.Reset()
		view.DeriveUpdate(outcome.Changes, publication.Update)
	}
	for _, acquisition := range outcome.Acquisitions {
		publication.Acquisitions = append(publication.Acquisitions, session.Acquisition(acquisition))
	}
	m.publications = append(m.publications, publication)
}

func (m *stateMachine) publishSettings() {
	settings := m.state.Snapshot().GetSettings()
	m.settings.Store(settings)
	if m.onSettings != nil {
		m.onSettings(settings)
	}
}

func (m *stateMachine) publishState() {
	m.publishSettings()
	if m.hub != nil {
		m.hub.Reset(m.state.GetVersion(), view.DeriveState(m.state.Snapshot()))
	}
}

func (m *stateMachine) Checkpoint() io.WriterTo { return m.getSnapshot() }

func (m *stateMachine) Restore(index uint64, reader io.Reader) error {
	state, err := intent.ReadCheckpoint(reader)
	if err != nil {
		return err
	}
	if state.GetVersion() > index {
		return fmt.Errorf("the checkpoint at index %d holds intent version %d", index, state.GetVersion())
	}
	state.Apply(index, time.Time{}, nil) // A new incarnation may start above the version of its checkpoint.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.snapshot = state, nil
	m.publishState()
	return nil
}

// getSnapshot returns the local replica, which may lag.
func (m *stateMachine) getSnapshot() *intent.Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.snapshot == nil {
		m.snapshot = m.state.Snapshot()
	}
	return m.snapshot
}
