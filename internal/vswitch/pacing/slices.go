package pacing

import "time"

// The revalidators work without pause while a large view is written in slices. After sliceBurst of
// that, slices get sliceShare of the time, in runs that are slicePause apart, so that few rounds are partly wasted.
const sliceShare, sliceBurst, slicePause = 0.3, 5 * time.Second, time.Second

type sliceBudget struct {
	bucket     bucket
	resumeTime time.Time
}

// GetSliceDelay returns how long the next slice of a large view must wait.
func (s *Scheduler) GetSliceDelay(now time.Time) time.Duration { return s.slices.resumeTime.Sub(now) }

// RecordSlice follows the write of a slice, which has taken duration.
func (s *Scheduler) RecordSlice(now time.Time, duration time.Duration) {
	s.slices.bucket.charge(now, duration, sliceShare)
	if creditTime := s.slices.bucket.getCreditTime(sliceBurst, sliceShare); creditTime.After(now) {
		s.slices.resumeTime = creditTime.Add(slicePause)
	}
}
