package intent_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestTargetsOfAnyAgeDoNotChangeTheOutcome(t *testing.T) {
	for _, refreshInterval := range []uint64{1, 3, 50} {
		state, reference, generator := intent.NewState(), intent.NewState(), intenttest.NewGenerator(refreshInterval)
		var prepared [1]intent.Prepared
		var resolver intent.Resolver
		targets := state.GetTargets()
		for index := uint64(1); index <= 3000; index++ {
			if index%refreshInterval == 0 {
				targets = state.GetTargets()
			}
			command := intent.NewTransactionCommand(generator.GenerateRequest())
			prepared[0].Prepare(command)
			resolver.Resolve(prepared[:], targets)
			state.Prefetch(prepared[:])
			actual, expected := state.ApplyPrepared(index, time.Time{}, &prepared[0]), reference.Apply(index, time.Time{}, command)
			require.True(t, expected.Result.EqualVT(actual.Result), "index %d: result %v, expected %v", index, actual.Result, expected.Result)
			require.ElementsMatch(t, expected.Changes, actual.Changes, "index %d", index)
		}
		var actual, expected bytes.Buffer
		_, err := state.Snapshot().WriteTo(&actual)
		require.NoError(t, err)
		_, err = reference.Snapshot().WriteTo(&expected)
		require.NoError(t, err)
		require.Equal(t, expected.Bytes(), actual.Bytes())
	}
}
