package backup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/session/saturation"
)

func newHistory(stamp uint64) (table *loghistory.Table) {
	return table.Advance(loghistory.Entry{Index: 1, Term: 1, Stamp: [3]uint64{stamp}})
}

func TestOnlyAControllerOfTheClusterCanReport(t *testing.T) {
	history, expected := newHistory(1), Report{Master: "controller-1", SentVersion: 7, IsOverflowing: true, Load: saturation.Load{Lag: 3 * time.Second, IsSaturated: true, HasWeight: true}}
	packet := expected.Encode(history, "cluster")
	decoded, isValid := DecodeReport(packet, history, "cluster")
	require.True(t, isValid)
	require.Equal(t, expected, decoded)

	requireRejected := func(packet []byte, history *loghistory.Table, clusterID string) {
		_, isValid := DecodeReport(packet, history, clusterID)
		require.False(t, isValid, "packet %x", packet)
	}
	requireRejected(packet, history, "another")
	requireRejected(packet, newHistory(2), "cluster")
	requireRejected(packet, nil, "cluster")
	requireRejected(history.IssueReceipt("cluster", 7), history, "cluster")
	for index := range packet {
		damaged := slices.Clone(packet)
		damaged[index] ^= 1
		requireRejected(damaged, history, "cluster")
		requireRejected(packet[:index], history, "cluster")
	}
	require.Nil(t, expected.Encode(nil, "cluster"))
}

// measureLateShares publishes a version each 2 ms for 20 s. A report of the master with index has the version of getLag ago.
// It returns the share of the last 10 s in which each of four masters was late.
func measureLateShares(getLag func(index int, elapsed time.Duration) time.Duration) (shares [4]float64) {
	const interval, stepCount = 2 * time.Millisecond, 10_000
	var timeline Timeline
	start, masters := time.Unix(0, 0), []*Master{{}, {}, {}, {}}
	for step := range stepCount {
		elapsed := time.Duration(step) * interval
		now := start.Add(elapsed)
		timeline.RecordVersion(uint64(step+1), now)
		threshold := ComputeThreshold(masters, now)
		for index, m := range masters {
			m.RecordReport(timeline.GetVersionBefore(now.Add(-getLag(index, elapsed))), now)
			if m.Update(&timeline, threshold, now); m.IsLate && step >= stepCount/2 {
				shares[index] += 2.0 / stepCount
			}
		}
	}
	return shares
}

func TestThresholdFollowsTheUsualLagButNotASlowMasterOrAStall(t *testing.T) {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(1, 0))
	shares := measureLateShares(func(index int, elapsed time.Duration) time.Duration {
		switch phase := elapsed % time.Second; {
		case index == 0:
			return 40 * ms
		case index == 1 && phase < 100*ms:
			return 10*ms + phase
		}
		return 8*ms + time.Duration(random.Int64N(int64(8*ms)))
	})
	require.InDelta(t, 1, shares[0], 0.001)
	require.InDelta(t, 0.1, shares[1], 0.025)
	require.Less(t, max(shares[2], shares[3]), 0.01)
}

func TestMasterWithoutReportsIsNotLate(t *testing.T) {
	var timeline Timeline
	var m Master
	start := time.Unix(0, 0)
	m.RecordReport(1, start)
	timeline.RecordVersion(2, start)
	require.True(t, m.Update(&timeline, MinThreshold, start.Add(reportTimeout-1)))
	require.True(t, m.IsLate)
	require.False(t, m.Update(&timeline, MinThreshold, start.Add(reportTimeout)))
	require.False(t, m.IsLate)
}

func TestBudgetCoversStallsButNotConstantLateness(t *testing.T) {
	// measureShare returns the share of 60 s in which the backup sends, if the master is late for lateDuration of each second.
	measureShare := func(lateDuration time.Duration) (share float64) {
		const interval, stepCount = 2 * time.Millisecond, 30_000
		var budget Budget
		for step := range stepCount {
			elapsed := time.Duration(step) * interval
			if budget.Admit(elapsed%time.Second < lateDuration, time.Unix(0, 0).Add(elapsed)) {
				share += 1.0 / stepCount
			}
		}
		return share
	}
	require.InDelta(t, 0.07, measureShare(70*time.Millisecond), 0.001)
	require.InDelta(t, 1.0/budgetDivisor, measureShare(500*time.Millisecond), 0.01)
	require.InDelta(t, 1.0/budgetDivisor, measureShare(time.Second), 0.01)
}

// All four masters pause for 12 ms in each 100 ms, and one of them for 100 ms once a second.
func TestThresholdOutlastsFrequentPausesButNotAStall(t *testing.T) {
	const interval, stepCount = 2 * time.Millisecond, 10_000
	var timeline Timeline
	var shares [4]float64
	masters := []*Master{{}, {}, {}, {}}
	for step := range stepCount {
		elapsed := time.Duration(step) * interval
		now := time.Unix(0, 0).Add(elapsed)
		timeline.RecordVersion(uint64(step+1), now)
		threshold := ComputeThreshold(masters, now)
		for index, m := range masters {
			if elapsed%(100*time.Millisecond) >= 12*time.Millisecond && (index > 0 || elapsed%time.Second >= 100*time.Millisecond) {
				m.RecordReport(uint64(step+1), now)
			}
			if m.Update(&timeline, threshold, now); m.IsLate && step >= stepCount/2 {
				shares[index] += 2.0 / stepCount
			}
		}
	}
	require.InDelta(t, 0.095, shares[0], 0.01)
	require.Zero(t, max(shares[1], shares[2], shares[3]))
}
