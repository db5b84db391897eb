package intent

import (
	"cmp"
	"slices"
	"time"
)

// This file decides when a request record is evicted. No clock is trusted:
// every eviction adds the record's issued_at to the evicted ranges, and an
// attempt in such a range is rejected. See journal/request-deduplication.md.

const (
	retentionSeconds = int64(RequestRetention / time.Second)
	maxLeadSeconds   = int64(MaxClientClockLead / time.Second)
	// maxStepMs is the most that one log entry adds to the elapsed log time.
	maxStepMs = 5000
	// unknownLogTimeMs is a retentionState.logTimeMs from which every step is backward, and so adds nothing.
	unknownLogTimeMs = 1 << 62
	// futureRetentionSeconds bounds the memory that a client whose clock is far ahead can occupy.
	// From FeatureVersion4 on, a record stays if its issued_at is then at most as far ahead again.
	futureRetentionSeconds = 15 * 60
	// maxFinalLeadSeconds is a lead whose record outlasts its issued_at at every feature version.
	maxFinalLeadSeconds = 10 * 60
	// rangeRetentionSeconds is how long an evicted range outlives its last eviction.
	rangeRetentionSeconds = 24 * 60 * 60
	maxEvictedRanges      = 32

	// maxEvictionsPerEntry is the most records that one log entry examines. The
	// records of a whole second become due together, and this spreads their cost.
	maxEvictionsPerEntry = 16
)

// retentionState is copied by value into each snapshot.
type retentionState struct {
	// logTimeMs is the stamp of the last command. It can jump in both directions.
	logTimeMs int64
	// elapsedMs sums the forward steps of logTimeMs, each limited to maxStepMs.
	elapsedMs int64
	// sequence is the low half of the last requestKey. It wraps around.
	sequence uint32
	// ranges has rangeCount disjoint elements in ascending order, and room to insert one.
	ranges     [maxEvictedRanges + 1]evictedRange
	rangeCount int
}

// evictedRange is the pointer-free form of EvictedRange.
type evictedRange struct{ first, last, updatedAt int64 }

func (r *retentionState) getElapsedSeconds() int64 { return r.elapsedMs / 1000 }

func (r *retentionState) isTooOld(issuedAt int64) bool {
	return issuedAt < r.logTimeMs/1000-retentionSeconds
}

// classifyIssuedAt returns statusApplied if an attempt with issuedAt may be executed.
func (r *retentionState) classifyIssuedAt(issuedAt int64) requestStatus {
	if r.isTooOld(issuedAt) {
		return statusTooOld
	}
	if issuedAt > r.logTimeMs/1000+maxLeadSeconds {
		return statusInFuture
	}
	for _, evicted := range r.ranges[:r.rangeCount] {
		if evicted.first <= issuedAt && issuedAt <= evicted.last {
			return statusInEvictedRange
		}
	}
	return statusApplied
}

// advanceLogTime sets the log time and does a bounded amount of eviction.
func (s *State) advanceLogTime(logTime time.Time) {
	r := &s.current.retention
	r.elapsedMs += min(max(logTime.UnixMilli()-r.logTimeMs, 0), maxStepMs)
	r.logTimeMs = logTime.UnixMilli()
	r.rangeCount = len(slices.DeleteFunc(r.ranges[:r.rangeCount], func(evicted evictedRange) bool {
		return r.getElapsedSeconds()-evicted.updatedAt > rangeRetentionSeconds
	}))

	if key, _, found := s.current.tables[tableRequests].GetFirst(); found && r.isDue(decodeRequestKey(key)) {
		s.evictRequests()
	}
	if s.current.tables[tableUploads].Len() > 0 {
		s.expireUploads()
	}
}

func (r *retentionState) isDue(key requestKey) bool {
	return int64(key.getDueTime()) <= r.getElapsedSeconds()
}

// newRequestKey returns a key that is due when record expires if the clock runs steadily.
// A record from the far future is examined every few minutes, in case the clock jumps.
func (r *retentionState) newRequestKey(record *requestRecord) requestKey {
	now := r.getElapsedSeconds()
	dueTime := max(record.recordedAt+retentionSeconds, now) + 1
	if record.hasIssuedAt {
		// The seconds of the log time and of the elapsed time start at different instants, hence 2.
		dueTime = max(dueTime, now+min(record.issuedAt-r.logTimeMs/1000, maxLeadSeconds)+retentionSeconds+2)
	}
	r.sequence++
	return requestKey(dueTime)<<32 | requestKey(r.sequence)
}

// evictRequests removes the first records that are due, and adds those again that have not expired.
func (s *State) evictRequests() {
	r, table, index := &s.current.retention, &s.current.tables[tableRequests], s.getRequestIndex()
	keys, digests := make([]requestKey, 0, maxEvictionsPerEntry), make([]requestDigest, 0, maxEvictionsPerEntry)
	for key, stored := range table.Ascend(nil) {
		if len(keys) == maxEvictionsPerEntry || !r.isDue(decodeRequestKey(key)) {
			break
		}
		d := decoder{remaining: stored}
		keys, digests = append(keys, decodeRequestKey(key)), append(digests, d.readDigest())
	}
	index.prefetch(digests)
	for _, key := range keys {
		stored, _ := table.Delete(key.encode())
		record := decodeRequestRecord(stored)
		s.failureBytes -= len(record.failure)
		if r.expireRecord(record, s.current.GetFeatureVersion()) {
			index.getShard(record.digest).Delete(record.digest)
		} else {
			s.addRequest(&record)
		}
	}
}

// expireRecord reports whether record may be evicted, and if so makes sure that its duplicates stay rejected.
func (r *retentionState) expireRecord(record requestRecord, featureVersion uint32) (expired bool) {
	age := r.getElapsedSeconds() - record.recordedAt
	switch {
	case age <= retentionSeconds:
		return false
	case !record.hasIssuedAt || record.status == statusInEvictedRange:
		return true
	case r.isTooOld(record.issuedAt):
		r.addEvictedTime(record.issuedAt)
		return true
	}
	// issued_at is not yet in the past, so a range would reject other clients'
	// requests later. Only a request that was never executed may be dropped.
	isNear := featureVersion >= FeatureVersion4 && record.issuedAt <= r.logTimeMs/1000+futureRetentionSeconds
	return record.status == statusInFuture && age > futureRetentionSeconds && !isNear
}

// addEvictedTime extends the evicted ranges to contain issuedAt.
func (r *retentionState) addEvictedTime(issuedAt int64) {
	ranges, now := r.ranges[:r.rangeCount], r.getElapsedSeconds()
	index, _ := slices.BinarySearchFunc(ranges, issuedAt, func(evicted evictedRange, issuedAt int64) int {
		return cmp.Compare(evicted.last, issuedAt)
	})
	if index < len(ranges) && ranges[index].first <= issuedAt {
		ranges[index].updatedAt = now
		return
	}
	ranges = slices.Insert(ranges, index, evictedRange{issuedAt, issuedAt, now})
	// Merging across the smallest gap first preserves the gap that a clock jump leaves.
	for len(ranges) > 1 {
		getGap := func(index int) int64 { return ranges[index+1].first - ranges[index].last }
		closest := 0
		for i := range len(ranges) - 1 {
			if getGap(i) < getGap(closest) {
				closest = i
			}
		}
		if getGap(closest) > maxLeadSeconds && len(ranges) <= maxEvictedRanges {
			break
		}
		ranges[closest].last = ranges[closest+1].last
		ranges[closest].updatedAt = max(ranges[closest].updatedAt, ranges[closest+1].updatedAt)
		ranges = slices.Delete(ranges, closest+1, closest+2)
	}
	r.rangeCount = len(ranges)
}
