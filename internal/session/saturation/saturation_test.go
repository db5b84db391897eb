package saturation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// model is a master whose lag grows while its share exceeds capacity, and falls otherwise.
type model struct {
	Tracker
	now   time.Time
	state *State
	// capacity is in the unit of FullShare.
	capacity    float64
	lag, maxLag time.Duration
	others      []Load
	hasArrivals bool
	// reductionCount counts the samples that have lowered the share.
	reductionCount int
}

func newModel(capacity float64, others ...Load) *model {
	return &model{now: time.Unix(1e9, 0), state: &State{Share: FullShare}, capacity: capacity, others: others}
}

func (m *model) runFor(duration time.Duration) {
	for range duration / SampleInterval {
		share := m.state.Share
		m.now = m.now.Add(SampleInterval)
		m.lag = max(0, m.lag+time.Duration(float64(SampleInterval)*(1-m.capacity/max(float64(share), 0.5))))
		m.maxLag, m.state = max(m.maxLag, m.lag), m.Update(m.now, Sample{Lag: m.lag, LocalLag: m.lag, HasWeight: true, HasArrivals: m.hasArrivals, Others: m.others})
		if m.state.Share < share {
			m.reductionCount++
		}
	}
}

var (
	current   = Load{HasWeight: true}
	saturated = Load{Lag: time.Second, IsSaturated: true, HasWeight: true}
)

func TestSlowMasterKeepsTheShareThatItCanServe(t *testing.T) {
	for _, capacity := range []float64{0.7, 2.5, 4.5, 6.5} {
		m := newModel(capacity, current, current)
		m.runFor(2 * time.Minute)
		require.Less(t, m.maxLag, 3500*time.Millisecond)
		m.reductionCount, m.maxLag = 0, 0
		m.runFor(10 * time.Minute)
		require.InDelta(t, capacity, m.state.Share, 2)
		require.LessOrEqual(t, m.reductionCount, 11, "capacity %v", capacity)
		require.Less(t, m.maxLag, time.Second)
		m.capacity = 2 * FullShare
		m.runFor(FullShare * maxRecoveryInterval)
		require.Equal(t, FullShare, m.state.Share)
	}
}

func TestNoMasterShedsForALagThatMostShare(t *testing.T) {
	m := newModel(2, saturated, saturated, current)
	m.runFor(5 * time.Second)
	require.True(t, m.state.IsShared)
	m.capacity, m.others = 2*FullShare, []Load{current, current, current}
	m.runFor(10 * time.Second)
	require.Zero(t, m.reductionCount)
	require.False(t, m.state.IsSaturated)
}

func TestOnlyMasterWithAWeightDoesNotShed(t *testing.T) {
	m := newModel(2, Load{}, Load{})
	m.runFor(5 * time.Second)
	require.Zero(t, m.reductionCount)
	require.True(t, m.state.IsSaturated)
	require.False(t, m.state.IsShared)
}

func TestStallIsNoSaturation(t *testing.T) {
	m := newModel(10*FullShare, current, current)
	m.lag = time.Second
	for range 20 {
		m.runFor(SampleInterval)
		require.False(t, m.state.IsSaturated)
	}
}

func TestReplicaIsStuckOnlyIfTheOthersAreNot(t *testing.T) {
	for expected, other := range map[bool]Load{true: current, false: saturated} {
		m := newModel(0, other)
		m.runFor(time.Second)
		require.False(t, m.state.IsStuck)
		sample := Sample{LocalLag: 3 * time.Second, StuckDuration: 3 * time.Second, HasWeight: true, Others: m.others}
		require.Equal(t, expected, m.Update(m.now, sample).IsStuck)
	}
}

func TestMedianLagIgnoresOneSlowMasterOfTwo(t *testing.T) {
	m := newModel(FullShare, saturated, Load{Lag: time.Minute})
	m.runFor(SampleInterval)
	require.Zero(t, m.state.MedianLag)
	require.Equal(t, saturated.Lag, m.state.MaxLag)
}

func TestCatchUpAfterAnOutageLowersNoShare(t *testing.T) {
	m := newModel(1, current, current)
	m.lag = 30 * time.Second
	m.runFor(5 * time.Second)
	require.True(t, m.state.IsSaturated)
	require.Zero(t, m.reductionCount)
}

func TestMasterThatHasShedMostAgentsCountsForNoMedian(t *testing.T) {
	m := newModel(1, current, current)
	m.runFor(5 * time.Second)
	require.False(t, m.state.HasWeight)
}

func TestShareRecoversUnderALagThatTheOthersHaveToo(t *testing.T) {
	m := newModel(2, current, current)
	m.runFor(3 * time.Second)
	require.Less(t, m.state.Share, FullShare)
	busy := Load{Lag: 3 * MaxLag / 2, HasWeight: true}
	for range FullShare * 2 * minRecoveryInterval / SampleInterval {
		m.now = m.now.Add(SampleInterval)
		m.state = m.Update(m.now, Sample{Lag: busy.Lag, LocalLag: busy.Lag, HasWeight: true, Others: []Load{busy, busy}})
	}
	require.Equal(t, FullShare, m.state.Share)
}

func TestTransientOrCommonLagLowersNoShare(t *testing.T) {
	transient := newModel(0.5, current, current)
	transient.runFor(time.Second)
	transient.capacity = 2 * FullShare
	arriving := newModel(2, current, current)
	arriving.hasArrivals = true
	for name, m := range map[string]*model{"transient": transient, "arriving": arriving, "common": newModel(2, saturated, saturated, current, current, current, current)} {
		m.runFor(5 * time.Second)
		require.Zero(t, m.reductionCount, name)
	}
}

func TestSaturatedMasterIsAheadOnlyOfSlowerOnes(t *testing.T) {
	for expected, other := range map[bool]Load{true: saturated, false: current} {
		m := newModel(FullShare, other, other)
		m.lag = saturated.Lag / 4
		m.runFor(time.Second)
		require.True(t, m.state.IsSaturated)
		require.Equal(t, expected, m.state.IsAheadOfMedian())
	}
}

func TestControllerThatIsFarBehindSharesNoSaturation(t *testing.T) {
	state := State{IsShared: true, MedianLag: time.Second}
	require.True(t, state.IsSharedAt(5*time.Second))
	require.False(t, state.IsSharedAt(35*time.Second))
	state.MedianLag = 30 * time.Second
	require.True(t, state.IsSharedAt(35*time.Second))
}
