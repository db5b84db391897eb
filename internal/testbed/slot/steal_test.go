package slot

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestStealTimeCountsAgainstTheDemandOfTheInterval(t *testing.T) {
	before := procfs.CPUStat{User: 100, Idle: 100, Steal: 500}
	require.False(t, exceedsStealLimit(before, procfs.CPUStat{User: 109, Idle: 100, Steal: 501}), "earlier steal time does not count")
	require.True(t, exceedsStealLimit(before, procfs.CPUStat{User: 107, Idle: 900, Steal: 503}), "idle time does not count")
	require.False(t, exceedsStealLimit(before, before))
}
