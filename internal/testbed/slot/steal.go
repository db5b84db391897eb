package slot

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	stealInterval = 5 * time.Second
	// maxStealFraction is the share of the demanded CPU time that a host may withhold. See journal/test-schedule.md.
	maxStealFraction = 0.2
)

var steal struct {
	sync.Mutex
	sampledAt   time.Time
	last        procfs.CPUStat
	isContended bool
}

// isHostContended reports whether the steal time of the last complete interval exceeded maxStealFraction.
func isHostContended() bool {
	steal.Lock()
	defer steal.Unlock()
	if time.Since(steal.sampledAt) < stealInterval {
		return steal.isContended
	}
	statistics, err := procfs.NewStat() //nolint:staticcheck // It is the default mount point's Stat.
	if err != nil {
		return false
	}
	steal.isContended = !steal.sampledAt.IsZero() && exceedsStealLimit(steal.last, statistics.CPUTotal)
	steal.sampledAt, steal.last = time.Now(), statistics.CPUTotal
	return steal.isContended
}

func exceedsStealLimit(before, after procfs.CPUStat) bool {
	sumDemand := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	return after.Steal-before.Steal > maxStealFraction*(sumDemand(after)-sumDemand(before))
}
