package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// refusingSwitch answers fenced writes of the whole table with refusal, until an adoption.
type refusingSwitch struct {
	vswitch.Switch
	vswitch.Host
	refusal error
	// lateFailure follows an accepted write.
	lateFailure error
	// installedCount counts the calls of SetInstalledBindings.
	installedCount int
}

func (s *refusingSwitch) GetForeignOrigin() string                               { return "it had a flow" }
func (s *refusingSwitch) SetViewReader(vswitch.ViewReader, *vswitch.ViewChanges) {}
func (s *refusingSwitch) SetInstalledBindings(vswitch.Bindings)                  { s.installedCount++ }
func (s *refusingSwitch) SetRequirements(vswitch.Requirements)                   {}

func (s *refusingSwitch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	if mode == vswitch.Adopt {
		s.refusal = nil
	}
	if s.refusal != nil {
		return vswitch.Difference{}, s.refusal
	}
	difference, err := s.Switch.Synchronize(fence, desired, mode)
	return difference, errors.Join(err, s.lateFailure)
}

// newRefusedTable has received a snapshot, whose write has failed with refusal.
func newRefusedTable(t *testing.T, directory string, refusal error) (*table, *refusingSwitch, *frameSource) {
	source, target := &frameSource{records: map[uint64]entry.Record{}}, &refusingSwitch{Switch: memory.New(), refusal: refusal}
	refused, err := newTable(target, directory, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(refused.retained.close)
	require.NoError(t, receiveFrames(refused, source.encodeSnapshot()))
	refused.flush(true)
	return refused, target, source
}

func requireAdoption(t *testing.T, adopted *table, version uint64) {
	t.Helper()
	require.Empty(t, adopted.answerQuery(&protocol.Query{Kind: protocol.Query_KIND_ADOPT}).Error)
	holdReason, switchError := adopted.getAlarms()
	require.Empty(t, holdReason+switchError)
	require.Equal(t, version, adopted.target.GetState().Fence.Version)
}

func TestSwitchThatProvesForeignAtTheFirstWriteIsHeld(t *testing.T) {
	directory := t.TempDir()
	held, target, source := newRefusedTable(t, directory, vswitch.ErrForeign)
	require.True(t, held.isHeld())
	require.False(t, openTestTable(t, directory).input.GetFence().IsPinned())

	target.refusal = nil
	require.NoError(t, receiveFrames(held, source.encodeDelta()))
	held.repair()
	require.Zero(t, target.GetState().FlowCount)
	requireAdoption(t, held, source.version)
}

func TestAdoptionTakesTheSwitchBackFromAnotherWriter(t *testing.T) {
	fenced, _, source := newRefusedTable(t, t.TempDir(), vswitch.ErrFenced)
	requireAdoption(t, fenced, source.version)
}

func TestFencedAgentRetainsNoInputUntilItsMasterConfirmsIt(t *testing.T) {
	directory := t.TempDir()
	fenced, target, source := newRefusedTable(t, directory, vswitch.ErrFenced)
	target.refusal = nil // The switch has restarted, and has forgotten the later agent.
	fenced.repair()
	require.Zero(t, target.GetState().FlowCount)
	require.False(t, openTestTable(t, directory).input.GetFence().IsPinned())

	fenced.confirmedTime.Store(new(time.Now().Add(time.Millisecond)))
	fenced.flush(true)
	require.Equal(t, source.version, target.GetState().Fence.Version)
	require.Equal(t, source.version, openTestTable(t, directory).input.GetFence().Version)
}

func TestAdoptionDuringADeltaRetainsTheInput(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}}, t.TempDir()
	held := openTestTable(t, directory)
	held.preview = &reconcile.Input{}
	require.NoError(t, receiveFrames(held, source.encodeSnapshot()))
	blocks, summary := source.encodeChange()
	require.NoError(t, receiveFrames(held, blocks))
	requireAdoption(t, held, source.version-1)
	require.NoError(t, receiveFrames(held, protocol.AppendDelta(nil, source.version-1, source.version, 0, summary)))
	require.Equal(t, source.version, openTestTable(t, directory).input.GetFence().Version)
}

func TestRemovedRuntimeDirectoryIsCreatedAgain(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}}, filepath.Join(t.TempDir(), "runtime")
	saving := openTestTable(t, directory)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
	require.Equal(t, source.version, openTestTable(t, directory).input.GetFence().Version)
}

func TestBindingsCountAsInstalledOnlyAfterTheirWrite(t *testing.T) {
	failed, target, _ := newRefusedTable(t, "", os.ErrClosed)
	require.Zero(t, target.installedCount)
	target.refusal = nil
	failed.repair()
	require.Equal(t, 1, target.installedCount)
}

func TestFailureAfterTheCommitCompletesAnAdoption(t *testing.T) {
	held, target, _ := newRefusedTable(t, "", vswitch.ErrForeign)
	target.lateFailure = errors.New("a foreign flow has returned")
	reply := held.answerQuery(&protocol.Query{Kind: protocol.Query_KIND_ADOPT})
	require.Empty(t, reply.Error+reply.HoldReason)
	require.Equal(t, target.GetState().FlowCount, reply.Writes.Adds)
	_, switchError := held.getAlarms()
	require.Equal(t, target.lateFailure.Error(), switchError)
}
