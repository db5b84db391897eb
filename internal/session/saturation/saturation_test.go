package saturation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	current   = Load{HasWeight: true}
	saturated = Load{Lag: time.Second, IsSaturated: true, HasWeight: true}
)

// model is a master beside others.
type model struct {
	Tracker
	now    time.Time
	others []Load
}

func newModel(others ...Load) *model { return &model{now: time.Unix(1e9, 0), others: others} }

// runFor returns the state after lag has lasted for duration.
func (m *model) runFor(duration, lag time.Duration) (state *State) {
	for range duration / SampleInterval {
		m.now = m.now.Add(SampleInterval)
		state = m.Update(m.now, Sample{Lag: lag, LocalLag: lag, HasWeight: true, Others: m.others})
	}
	return state
}

func TestSaturationIsSharedOnlyAmongMostMastersWithAWeight(t *testing.T) {
	require.True(t, newModel(saturated, saturated, current).runFor(time.Second, time.Second).IsShared)
	require.False(t, newModel(saturated, current, current).runFor(time.Second, time.Second).IsShared)
	state := newModel(Load{}, Load{}).runFor(time.Second, time.Second)
	require.True(t, state.IsSaturated)
	require.False(t, state.IsShared)
}

func TestStallIsNoSaturation(t *testing.T) {
	m := newModel(current, current)
	for lag := time.Second; lag > -time.Second; lag -= 9 * SampleInterval {
		require.False(t, m.runFor(SampleInterval, max(0, lag)).IsSaturated)
	}
}

func TestSaturationEndsWithItsCauseHoweverOftenItHasRecurred(t *testing.T) {
	m := newModel(current, current)
	first := m.runFor(time.Second, 0)
	for range 10 {
		require.True(t, m.runFor(4*time.Second, 2*time.Second).IsSaturated)
		require.Equal(t, first, m.runFor(holdDuration, 0))
	}
}

func TestMedianLagIgnoresOneSlowMasterOfTwo(t *testing.T) {
	state := newModel(saturated, Load{Lag: time.Minute}).runFor(SampleInterval, 0)
	require.Zero(t, state.MedianLag)
	require.Equal(t, saturated.Lag, state.MaxLag)
}

func TestSaturatedMasterIsAheadOnlyOfSlowerOnes(t *testing.T) {
	for expected, other := range map[bool]Load{true: saturated, false: current} {
		state := newModel(other, other).runFor(time.Second, saturated.Lag/4)
		require.True(t, state.IsSaturated)
		require.Equal(t, expected, state.IsAheadOfMedian())
	}
}

func TestControllerThatIsFarBehindSharesNoSaturation(t *testing.T) {
	state := State{IsShared: true, MedianLag: time.Second}
	require.True(t, state.IsSharedAt(5*time.Second))
	require.False(t, state.IsSharedAt(35*time.Second))
	state.MedianLag = 30 * time.Second
	require.True(t, state.IsSharedAt(35*time.Second))
}
