package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// congestionFixture feeds samples to a congestionControl on a simulated clock.
type congestionFixture struct {
	congestionControl
	now        time.Time
	isLossless bool
}

// runAdjustments simulates a path of baseRoundTrip, on which lateCount of each minSampleCount agents answer late.
func (f *congestionFixture) runAdjustments(count, lateCount int, baseRoundTrip time.Duration) {
	for range count {
		f.now = f.now.Add(adjustmentInterval)
		for index := range minSampleCount {
			roundTrip := baseRoundTrip
			if index < lateCount {
				roundTrip += 5 * maxQueueingDelay
			}
			if !f.isLossless {
				f.addLoss(f.now)
			}
			f.addSample(f.now, roundTrip)
		}
	}
}

func TestSharedQueueWidensRoundsUntilItDrains(t *testing.T) {
	var f congestionFixture
	f.runAdjustments(1, 0, time.Millisecond)
	f.runAdjustments(5, minSampleCount, time.Millisecond)
	require.Greater(t, f.getSlowdown(), 2.0)

	f.runAdjustments(100, minSampleCount, time.Millisecond)
	require.Equal(t, maxSlowdown*time.Millisecond, computeRoundInterval(time.Millisecond, f.getSlowdown()))
	require.Equal(t, maxCongestedRoundInterval, computeRoundInterval(time.Second, f.getSlowdown()))

	f.runAdjustments(100, 0, time.Millisecond)
	require.Equal(t, maxRoundInterval, computeRoundInterval(time.Second, f.getSlowdown()))
}

func TestSlowAgentsAndLongPathsDoNotWidenRounds(t *testing.T) {
	var f congestionFixture
	f.runAdjustments(1, 0, 50*time.Millisecond)
	f.runAdjustments(100, minSampleCount/2, 50*time.Millisecond)
	require.Equal(t, 1.0, f.getSlowdown())
}

func TestLateAnswersWithoutLossDoNotWidenRounds(t *testing.T) {
	f := congestionFixture{isLossless: true}
	f.runAdjustments(1, 0, time.Millisecond)
	f.runAdjustments(100, minSampleCount, time.Millisecond)
	require.Equal(t, 1.0, f.getSlowdown())
}

func TestBaseRoundTripFollowsALongerPath(t *testing.T) {
	var f congestionFixture
	f.runAdjustments(1, 0, time.Millisecond)
	f.runAdjustments(2000, 0, 12*time.Millisecond)
	require.Equal(t, 1.0, f.getSlowdown())
}

func TestWideRoundsKeepTheHeartbeatGap(t *testing.T) {
	for interval := tickInterval; interval <= maxCongestedRoundInterval; interval += time.Millisecond {
		for age := time.Duration(0); age <= maxCongestedRoundInterval; age += time.Millisecond {
			if !isHeartbeatDue(age, interval) {
				require.Less(t, age+interval+150*time.Millisecond, 250*time.Millisecond, "age %s, interval %s", age, interval)
			}
		}
	}
	require.False(t, isHeartbeatDue(30*time.Millisecond, maxRoundInterval))
}
