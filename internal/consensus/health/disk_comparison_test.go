package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskIsSlowerOnlyIfNoCommitWaitsForOneLikeIt(t *testing.T) {
	type durations = [3]time.Duration
	quick, slow, stalledOnce := durations{ms, ms, ms}, durations{100 * ms, 100 * ms, 100 * ms}, durations{ms, 100 * ms, ms}
	for name, test := range map[string]struct {
		voterCount int
		// The first member is the one that compares.
		members    []durations
		isExpected bool
	}{
		"one_of_three":     {3, []durations{slow, quick, quick}, true},
		"two_of_five":      {5, []durations{slow, slow, quick, quick, quick}, true},
		"two_of_three":     {3, []durations{slow, slow, quick}, false},
		"one_of_two":       {2, []durations{slow, quick}, false},
		"single_voter":     {1, []durations{slow, quick, quick}, false},
		"half_as_fast":     {3, []durations{slow, {50 * ms, 50 * ms, 50 * ms}, quick}, false},
		"own_stall":        {3, []durations{stalledOnce, quick, quick}, false},
		"others_just_slow": {3, []durations{slow, stalledOnce, stalledOnce}, false},
		"earlier_release":  {3, []durations{slow, {}, {}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, linkDelay := range []time.Duration{0, 100 * ms} {
				s := newSimulation(1, test.voterCount, len(test.members)-test.voterCount, func(s *simulation) {
					s.forEachPath(func(p *path) { p.delay = linkDelay })
				})
				for index, n := range s.nodes {
					n.progress.SyncDurations = test.members[index]
				}
				s.runFor(time.Second)
				require.Equal(t, test.isExpected, s.nodes[0].detector.HasSlowerDisk(), "link delay %s", linkDelay)
				s.nodes[1].isStopped, s.nodes[len(s.nodes)-1].isStopped = true, true
				s.runFor(2 * connectTimeout)
				require.False(t, s.nodes[0].detector.HasSlowerDisk(), "every commit now needs this disk")
			}
		})
	}
}
