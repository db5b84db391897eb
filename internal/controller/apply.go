package controller

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	// maxGroupSize bounds how long Apply holds its own lock and the hub's.
	maxGroupSize = 8
	// pipelineDepth is the number of groups that are between decoding and publication.
	pipelineDepth = 16
)

// entryGroup carries consecutive entries through three stages: decode, execute and publish.
type entryGroup struct {
	entries  []consensus.Entry
	commands [maxGroupSize]*intent.Command
	// hub is nil if the entries were executed before attach.
	hub          *session.Hub
	publications [maxGroupSize]session.Publication
	updates      [maxGroupSize]view.Update
}

// Apply returns an encoded intent.Result for each entry, or nil for an entry
// that succeeded at its own index. All entries are published when it returns.
//
// Every controller executes every entry on one goroutine, which limits the
// cluster's write rate. A second goroutine therefore decodes and publishes if
// there are several groups. See journal/scaling.md.
func (m *stateMachine) Apply(entries []consensus.Entry) [][]byte {
	results := make([][]byte, 0, len(entries))
	first := &m.groups[0]
	if len(entries) <= maxGroupSize {
		results = m.executeGroup(first.decodeEntries(entries), results)
		first.publishEntries()
		return results
	}
	decoded, executed, done := make(chan *entryGroup, pipelineDepth), make(chan *entryGroup, pipelineDepth), make(chan struct{})
	go func() {
		defer close(done)
		decodeAndPublish(entries[maxGroupSize:], m.groups[1:], decoded, executed)
	}()
	for group := first.decodeEntries(entries[:maxGroupSize]); group != nil; group = <-decoded {
		results = m.executeGroup(group, results)
		executed <- group
	}
	close(executed)
	<-done
	return results
}

// decodeAndPublish decodes entries into the unused groups, and then into each
// executed group once it is published. It returns when executed is closed.
func decodeAndPublish(entries []consensus.Entry, unused []entryGroup, decoded chan<- *entryGroup, executed <-chan *entryGroup) {
	for chunk := range slices.Chunk(entries, maxGroupSize) {
		var group *entryGroup
		if len(unused) > 0 {
			group, unused = &unused[0], unused[1:]
		} else {
			group = <-executed
			group.publishEntries()
		}
		decoded <- group.decodeEntries(chunk)
	}
	close(decoded)
	for group := range executed {
		group.publishEntries()
	}
}

// decodeEntries returns g. It panics on an entry that it cannot decode.
func (g *entryGroup) decodeEntries(entries []consensus.Entry) *entryGroup {
	g.entries = entries
	for position, entry := range entries {
		if entry.Command == nil {
			continue
		}
		g.commands[position] = new(intent.Command)
		if err := g.commands[position].UnmarshalVT(entry.Command); err != nil {
			panic(fmt.Errorf("decode log entry %d: %w", entry.Index, err))
		}
	}
	return g
}

// publishEntries leaves g ready for decodeEntries.
func (g *entryGroup) publishEntries() {
	if g.hub != nil {
		g.hub.Publish(g.publications[:len(g.entries)]...)
	}
	for position := range g.entries {
		g.commands[position], g.publications[position] = nil, session.Publication{}
		g.updates[position].Reset()
	}
}

// executeGroup applies the group's commands to the intent, and appends their results.
func (m *stateMachine) executeGroup(group *entryGroup, results [][]byte) [][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group.hub = m.hub
	for position, entry := range group.entries {
		outcome := m.executeCommand(entry, group.commands[position])
		if group.hub != nil {
			group.publications[position] = newPublication(entry.Index, &outcome, &group.updates[position])
		}
		var encoded []byte
		if outcome.Result.GetError() != nil || outcome.Result.GetDuplicate() {
			encoded, _ = outcome.Result.MarshalVT() // It has no field that can fail to marshal.
		}
		results = append(results, encoded)
	}
	return results
}

// executeCommand panics on a command that this release cannot execute. Skipping it
// would make the replica diverge, and nothing may be served or checkpointed after it.
func (m *stateMachine) executeCommand(entry consensus.Entry, command *intent.Command) intent.Outcome {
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
	return outcome
}

// newPublication returns the effect of outcome on the views. It may fill update, which must be empty.
func newPublication(index uint64, outcome *intent.Outcome, update *view.Update) session.Publication {
	publication := session.Publication{Version: index}
	if len(outcome.Changes) > 0 {
		publication.Update = update
		view.DeriveUpdate(outcome.Changes, update)
	}
	for _, acquisition := range outcome.Acquisitions {
		publication.Acquisitions = append(publication.Acquisitions, session.Acquisition(acquisition))
	}
	return publication
}
