package backup

import (
	"sort"
	"time"
)

// timelineDuration exceeds every age that a decision depends on.
const timelineDuration = time.Second

// Timeline dates the versions that this controller has published. The zero value is empty.
type Timeline struct{ samples []timelineSample }

type timelineSample struct {
	version     uint64
	publishedAt time.Time
}

// RecordVersion takes versions and times that do not fall.
func (t *Timeline) RecordVersion(version uint64, now time.Time) {
	for len(t.samples) > 1 && now.Sub(t.samples[1].publishedAt) > timelineDuration {
		t.samples = t.samples[1:]
	}
	t.samples = append(t.samples, timelineSample{version, now})
}

// GetVersionBefore returns the last version that was published before limit, or 0.
func (t *Timeline) GetVersionBefore(limit time.Time) uint64 {
	count := sort.Search(len(t.samples), func(index int) bool { return !t.samples[index].publishedAt.Before(limit) })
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
	return now.Sub(t.samples[index].publishedAt)
}
