package view_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestRevisedUpdateOfASpeculationEqualsTheDerivedOne(t *testing.T) {
	state := intent.NewState()
	apply := func(command *intent.Command) intent.Outcome {
		return state.Apply(state.GetVersion()+1, time.Time{}, command)
	}
	uploader := intenttest.Tenant{Name: "x", HypervisorCount: 12, GroupCount: 2, IPsPerPort: 2}
	other := intenttest.Tenant{Name: "y", HypervisorCount: 12, GroupCount: 1}
	intenttest.Apply(state, intenttest.NewRequest(slices.Concat(intenttest.PutHypervisors(12), uploader.PutTargets(), other.PutTargets(), uploader.PutPorts(0, 100))...))
	for round := range 8 {
		// Most ports move, some stay, some are new, and one is deleted.
		uploader.HypervisorCount--
		operations := append(uploader.PutPorts(0, 110+10*round), intenttest.Delete(intent.KindPort, "x-port-3"))
		encoded, err := intent.NewTransactionCommand(intenttest.NewRequest(operations...)).MarshalVT()
		require.NoError(t, err)
		uploadIndex := apply(intent.NewUploadSliceCommand(intent.SplitUpload(encoded)[0])).CompletedUpload
		speculation, revised := state.BeginSpeculation(uploadIndex), new(view.Update)
		speculation.Run(func(changes []intent.Change) any {
			view.DeriveUpdate(changes, revised)
			return revised
		})
		state.FinishSpeculation(speculation)
		intenttest.Apply(state, intenttest.NewRequest(other.PutPorts(12*round, round)...))

		outcome, expected := apply(intent.NewCommitUploadCommand(uploadIndex, nil)), new(view.Update)
		view.DeriveUpdate(outcome.Changes, expected)
		require.Same(t, revised, outcome.Speculated.Derived)
		require.NotEqual(t, expected, revised)
		view.ReviseUpdate(outcome.Speculated.Outdated, outcome.Speculated.Revised, revised)
		require.Equal(t, expected, revised)
	}
}
