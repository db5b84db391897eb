package backup

import (
	"sort"
	"time"
)

// timelineDuration exceeds every age that a decision depends on.
const timelineDuration = time.Second

// Timeline dates the versions that this controller has reached. The zero value is empty.
type Timeline struct{ samples []timelineSample }

type timelineSample struct {
	version   uint64
	reachedAt time.Time
}

// RecordVersion takes times that do not fall. It ignores a version that is not above the last.
func (t *Timeline) RecordVersion(version uint64, now time.Time) {
	if version <= t.GetLastVersion() {
		return
	}
	for len(t.samples) > 1 && now.Sub(t.samples[1].reachedAt) > timelineDuration {
		t.samples = t.samples[1:]
	}
	t.samples = append(t.samples, timelineSample{version, now})
}

// GetLastVersion returns 0 if t is empty.
func (t *Timeline) GetLastVersion() uint64 {
	if len(t.samples) == 0 {
		return 0
	}
	return t.samples[len(t.samples)-1].version
}

// GetVersionBefore returns the last version that was reached before limit, or 0.
func (t *Timeline) GetVersionBefore(limit time.Time) uint64 {
	count := sort.Search(len(t.samples), func(index int) bool { return !t.samples[index].reachedAt.Before(limit) })
	if count == 0 {
		return 0
	}
	return t.samples[count-1].version
}

// GetLag returns the age of the first version above version, or 0 if there is none.
func (t *Timeline) GetLag(version uint64, now time.Time) time.Duration {
	index := sort.Search(len(t.samples), func(index int) bool { return t.samples[index].version > version })
	if index == len(t.samples) {
		return 0
	}
	return now.Sub(t.samples[index].reachedAt)
}
