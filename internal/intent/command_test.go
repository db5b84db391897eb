package intent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/stretchr/testify/require"
)

func TestAcquireIsACompareAndSwap(t *testing.T) {
	state := intent.NewState()
	apply := func(index uint64, acquires ...*intent.Acquire) []intent.Acquisition {
		return state.Apply(index, time.Time{}, intent.NewAcquireCommand(acquires...)).Acquisitions
	}
	newResult := func(acquire *intent.Acquire, granted bool, epoch uint64) intent.Acquisition {
		return intent.Acquisition{Hypervisor: acquire.Hypervisor, Controller: acquire.Controller, Nonce: acquire.Nonce, Granted: granted, Epoch: epoch}
	}
	first := &intent.Acquire{Hypervisor: "hv", Controller: "a", Nonce: 1}
	abandoned := &intent.Acquire{Hypervisor: "hv", Controller: "b", Nonce: 2}
	second := &intent.Acquire{Hypervisor: "hv", Controller: "c", Nonce: 3, ExpectedEpoch: 5}
	oversized := &intent.Acquire{Hypervisor: strings.Repeat("x", 600), Controller: "a"}

	require.Equal(t,
		[]intent.Acquisition{newResult(first, true, 5), newResult(abandoned, false, 5), newResult(second, false, 5), newResult(oversized, false, 0)},
		apply(5, first, abandoned, second, oversized))
	require.Empty(t, apply(6, first))
	require.Equal(t, []intent.Acquisition{newResult(second, true, 7)}, apply(7, second))
	require.Equal(t, []intent.Acquisition{newResult(first, false, 7)}, apply(8, first))

	expected := intent.Mastership{Controller: "c", Epoch: 7, Nonce: 3}
	snapshot := restoreCopy(t, state).Snapshot()
	require.Equal(t, expected, snapshot.GetMastership("hv"))
}

func TestSettingsChanges(t *testing.T) {
	state := intent.NewState()
	apply := func(change *intent.SettingsChange) intent.Outcome {
		return state.Apply(state.GetVersion()+1, time.Time{}, intent.NewSettingsCommand(change))
	}
	drain := &intent.SettingsChange{
		RequestId:        "drain",
		Controllers:      []*intent.ControllerChange{{Name: "b", Drained: new(true)}, {Name: "a", Weight: new(uint32(0))}},
		RevokeIdentities: []string{"agent/y", "agent/x", "agent/y"},
	}
	require.True(t, apply(drain).SettingsChanged)
	drained := state.Snapshot().GetSettings()
	apply(&intent.SettingsChange{Controllers: []*intent.ControllerChange{{Name: "b", Drained: new(false)}}, ReinstateIdentities: []string{"agent/x"}})
	require.False(t, apply(drain).SettingsChanged, "a delayed duplicate")
	invalid := &intent.SettingsChange{Controllers: []*intent.ControllerChange{{Name: "a", Weight: new(uint32(intent.MaxWeight + 1))}}}
	require.EqualError(t, apply(invalid).Result.Error, `controllers[0].weight "10001": must be at most 10000`)

	require.True(t, drained.GetController("b").Drained && drained.IsRevoked("agent/x"))
	require.EqualValues(t, intent.DefaultWeight, drained.GetController("b").Weight)
	expected := &intent.Settings{Controllers: []*intent.ControllerSettings{{Name: "a"}}, RevokedIdentities: []string{"agent/y"}, FeatureVersion: intent.SupportedFeatureVersion}
	require.True(t, expected.EqualVT(restoreCopy(t, state).Snapshot().GetSettings()))
}

func TestCommandOfALaterReleaseIsFatal(t *testing.T) {
	state := intent.NewState()
	for _, command := range []*intent.Command{{}, intent.NewSettingsCommand(&intent.SettingsChange{FeatureVersion: intent.SupportedFeatureVersion + 1})} {
		require.ErrorIs(t, state.Apply(1, time.Time{}, command).Fatal, intent.ErrUnsupported)
		require.Zero(t, state.GetVersion())
	}
}

func TestResetIncarnationKeepsResourcesAndSettings(t *testing.T) {
	state := newPopulatedState(200)
	before := state.Snapshot()
	require.NotZero(t, before.CountRequests())
	require.NotZero(t, before.GetMastership("hv-0"))
	state.ResetIncarnation()
	after := restoreCopy(t, state).Snapshot()
	require.Zero(t, after.CountRequests())
	require.Zero(t, after.GetMastership("hv-0"))
	require.Equal(t, listAll(t, before, intent.Filter{}, 1000), listAll(t, after, intent.Filter{}, 1000))
	require.True(t, before.GetSettings().EqualVT(after.GetSettings()))
}

func FuzzCommand(f *testing.F) {
	generator, state := intenttest.NewGenerator(1), intent.NewState()
	for index := uint64(1); index < 200; index++ {
		logTime, command := generateCommand(generator, index)
		state.Apply(index, logTime, command)
		encoded, err := command.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded, logTime.Unix())
	}
	snapshot := state.Snapshot()
	f.Fuzz(func(t *testing.T, encoded []byte, logTime int64) {
		var command intent.Command
		if command.UnmarshalVT(encoded) != nil {
			return
		}
		fork := snapshot.Fork()
		_, err := fork.Apply(200, time.Unix(logTime, 0), &command).Result.MarshalVT()
		require.NoError(t, err)
		resources := model{}
		for _, resource := range listAll(t, restoreCopy(t, fork).Snapshot(), intent.Filter{}, 1000) {
			resources[getName(resource)] = resource
		}
		require.True(t, resources.isValid())
	})
}
