package intent_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestDigestChangesExactlyWithTheIntentAndSurvivesACheckpoint(t *testing.T) {
	generator, state := intenttest.NewGenerator(1), intent.NewState()
	for step := range 1500 {
		before := state.GetDigest()
		outcome := intenttest.Apply(state, generator.GenerateRequest())
		require.Equal(t, len(outcome.Changes) > 0, state.GetDigest() != before, "step %d", step)
		if step%100 == 0 {
			restored, err := intent.ReadCheckpoint(bytes.NewReader(writeCheckpoint(t, state.Snapshot())))
			require.NoError(t, err)
			require.Equal(t, state.GetDigest(), restored.GetDigest(), "step %d", step)
		}
	}
	before := state.GetDigest()
	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewSettingsCommand(&intent.SettingsChange{RevokeIdentities: []string{"agent/hv-9"}}))
	require.NotEqual(t, before, state.GetDigest())
}

func TestDigestOmitsWhatHealthyReplicasMayDifferIn(t *testing.T) {
	state := newGoldenState(t)
	expected := state.GetDigest()
	state.Apply(state.GetVersion()+1, time.Now(), intent.NewUploadSliceCommand(intent.SplitUpload([]byte("upload"))[0]))
	require.Equal(t, expected, state.GetDigest())
	state.ResetIncarnation()
	require.Equal(t, expected, state.GetDigest())
}

func TestMissingWriteIsFoundOnlyOnTheSideThatAppliedIt(t *testing.T) {
	newNetwork := func(id string, mtu uint32) *holdfastv1.ApplyRequest {
		return intenttest.NewRequest(intenttest.Put(&holdfastv1.Network{Id: id, Tenant: "acme", Cidrs: []string{"10.0.0.0/24"}, Mtu: mtu}))
	}
	for _, id := range []string{"updated", "created"} {
		rejecting := intent.NewState()
		intenttest.Apply(rejecting, newNetwork("updated", 1400))
		applying := rejecting.Snapshot().Fork()
		require.Len(t, intenttest.Apply(applying, newNetwork(id, 1300)).Changes, 1)
		rejecting.Apply(applying.GetVersion(), time.Time{}, nil)
		require.Equal(t, id, applying.Peek().FindWriteMissingFrom(rejecting.Peek()).GetMetadata().ID)
		intenttest.Apply(rejecting, newNetwork("later", 1400))
		require.Nil(t, rejecting.Peek().FindWriteMissingFrom(applying.Peek()))
	}
}
