package statemachine

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"github.com/nalora-cloud/holdfast/internal/controller/audittrail"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// checkpointTrailer follows the intent in a checkpoint, with what one controller knows about the switches and the audit logs.
// No command depends on it, so it may differ between replicas. Earlier releases do not read it.
type checkpointTrailer struct {
	Deletions          storedDeletions
	IncarnationVersion uint64
	AuditRecords       map[string][]*audittrail.Record
}

// storedDeletions is a view.DeletionHistory, and a version that each hypervisor's switch is known to have reached.
type storedDeletions struct {
	Horizon           uint64
	Keys              []view.ResourceKey
	Versions          []uint64
	ConfirmedVersions map[string]uint64
}

// checkpointPayload is the content of a checkpoint.
type checkpointPayload struct {
	snapshot *intent.Snapshot
	trailer  checkpointTrailer
}

func (p *checkpointPayload) WriteTo(destination io.Writer) (int64, error) {
	intentBytes, err := p.snapshot.WriteTo(destination)
	if err != nil {
		return intentBytes, err
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(&p.trailer); err != nil {
		return intentBytes, err
	}
	trailerBytes, err := encoded.WriteTo(destination)
	return intentBytes + trailerBytes, err
}

func (m *Machine) newTrailer(isIncrement bool) checkpointTrailer {
	history := m.Removals.ExportDeletions()
	return checkpointTrailer{storedDeletions{history.Horizon, history.Keys, history.Versions, m.Switches.ExportConfirmed(isIncrement)}, m.GetIncarnationVersion(), m.AuditTrail.Export()}
}

// readTrailer reads what follows state, and advances it by increments. A founding checkpoint, a restored backup and a checkpoint
// of an earlier release have no trailer, so their switches may hold any deleted resource.
// For those it also calls state.AssumeEarlierAgents.
func readTrailer(source io.Reader, increments []storedIncrement, state *intent.State) (trailer checkpointTrailer, err error) {
	switch err := gob.NewDecoder(source).Decode(&trailer); {
	case err != nil && !errors.Is(err, io.EOF):
		return trailer, fmt.Errorf("read the trailer of the checkpoint: %w", err)
	case len(increments) > 0:
		return advanceTrailer(trailer, increments)
	case err != nil:
		state.AssumeEarlierAgents()
		for range state.Peek().ScanMasteredHypervisors() {
			trailer.Deletions.Horizon = state.GetVersion()
		}
	}
	return trailer, nil
}

// GetIncarnationVersion returns the version of the last forced quorum that the local replica knows, or 0. It takes no lock.
func (m *Machine) GetIncarnationVersion() uint64 { return m.incarnationVersion.Load() }

// NeedsCheckpoint reports whether a restart from the last checkpoint would make first creations await a switch again.
func (m *Machine) NeedsCheckpoint() bool {
	saved, _ := m.savedVersions.Load().(map[string]uint64)
	horizon := m.Removals.ExportDeletions().Horizon
	for hypervisor, version := range m.Switches.ExportConfirmed(false) {
		if saved[hypervisor] < horizon && version >= horizon {
			return true
		}
	}
	return false
}
