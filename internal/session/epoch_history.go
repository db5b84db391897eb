package session

import "time"

const (
	// An epochHistory reaches back at least 7 s, unless the hypervisor's first epoch is more recent.
	maxEpochSampleCount = 8
	epochSampleInterval = time.Second
)

// epochHistory has the latest epochs that any controller has acquired for one hypervisor, oldest first.
// A working session takes its switch to its epoch, so they date a lag that outlasts sessions.
type epochHistory []versionSample

func (h epochHistory) recordEpoch(epoch uint64, now time.Time) epochHistory {
	switch count := len(h); {
	case count > 0 && now.Sub(h[count-1].sampledAt) < epochSampleInterval:
		return h
	case count == maxEpochSampleCount:
		h = h[:copy(h, h[1:])]
	}
	return append(h, versionSample{epoch, now})
}

// recordVersion is recordEpoch for the versions of the log. It dates each at most versionSampleInterval early, and reaches back over 6 s.
func (h epochHistory) recordVersion(version uint64, now time.Time) epochHistory {
	const maxVersionSampleCount, versionSampleInterval = 64, 100 * time.Millisecond
	switch count := len(h); {
	case count > 0 && now.Sub(h[count-1].sampledAt) < versionSampleInterval:
		h[count-1].version = version
		return h
	case count == maxVersionSampleCount:
		h = h[:copy(h, h[1:])]
	}
	return append(h, versionSample{version, now})
}

// getUnreachedAge returns the time since the oldest epoch above switchVersion was acquired, or 0.
func (h epochHistory) getUnreachedAge(switchVersion uint64, now time.Time) time.Duration {
	for _, sample := range h {
		if sample.version > switchVersion {
			return now.Sub(sample.sampledAt)
		}
	}
	return 0
}
