package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// refusingSwitch answers fenced writes of the whole table with refusal, until an adoption.
type refusingSwitch struct {
	vswitch.Switch
	vswitch.Host
	refusal error
}

func (s *refusingSwitch) SetViewReader(vswitch.ViewReader)     {}
func (s *refusingSwitch) SetRequirements(vswitch.Requirements) {}

func (s *refusingSwitch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	if mode == vswitch.Adopt {
		s.refusal = nil
	}
	if s.refusal != nil {
		return vswitch.Difference{}, s.refusal
	}
	return s.Switch.Synchronize(fence, desired, mode)
}

// newRefusedTable has received a snapshot, whose write has failed with refusal.
func newRefusedTable(t *testing.T, directory string, refusal error) (*table, *refusingSwitch, *frameSource) {
	source, target := &frameSource{records: map[uint64]entry.Record{}}, &refusingSwitch{Switch: memory.New(), refusal: refusal}
	refused, err := newTable(target, directory, slog.New(slog.DiscardHandler))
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
