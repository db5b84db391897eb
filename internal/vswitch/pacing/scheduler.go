// Package pacing decides when an agent writes its pending changes to a switch on which every write
// causes a revalidation of the whole datapath cache. It has no clock and no goroutine.
//
// Most changes concern remote ports and rules that no packet on this switch uses. They wait for a batch.
// A change is urgent once a packet depends on it, and so is a wait and any other kind of change. A write
// always takes all that is pending, so the table is exact at an earlier version. See journal/paced-writes.md.
package pacing

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// MaxDelay bounds the time for which any change or wait is held.
	MaxDelay = 2 * time.Second
	// MaxExaminedCount is the number of pending entries above which a write is urgent, whatever they are.
	MaxExaminedCount = 2500

	// batchShare is the part of one core for the revalidations after batches, and
	// throttledShare for those after the urgent changes of accounts without credit.
	batchShare, throttledShare = 0.125, 0.4
)

// Scheduler is the state between two writes. It is not safe for concurrent use.
type Scheduler struct {
	cache     vswitch.Cache
	ports     localPorts
	budget    budget
	misses    missMatcher
	waits     waitScores
	lastWrite time.Time
	// checkBucket limits the time that the switch spends on usage checks.
	checkBucket bucket
	slices      sliceBudget

	// changes has the examined part of the pending write, and generation counts the calls of SetPending.
	changes    map[flow.Key]*change
	generation uint64
	isLarge    bool
	// urgentAccounts are those with a change or a wait that became urgent since the last GetDueTime.
	urgentAccounts map[account]bool
	// isThrottled and isImmediate mean that the pending write has an urgent part without credit, or with it.
	isThrottled, isImmediate bool
}

// New returns a Scheduler for the switch that has cache.
func New(cache vswitch.Cache) *Scheduler {
	return &Scheduler{cache: cache, changes: map[flow.Key]*change{}, urgentAccounts: map[account]bool{}}
}

// SetPending replaces the pending write by batch. previous has the flows that batch deletes or replaces, and may have others.
// arrival is when the agent received the first of the changes since the last call.
func (s *Scheduler) SetPending(arrival time.Time, batch *vswitch.Batch, previous []flow.Flow) {
	s.generation++
	previousByKey := make(map[flow.Key]flow.Flow, len(previous))
	for _, replaced := range previous {
		previousByKey[replaced.Key] = replaced
	}
	var fresh []*change
	visit := func(key flow.Key, put flow.Flow) {
		current := s.changes[key]
		if current == nil || current.put != put {
			current = newChange(arrival, put, previousByKey[key])
			s.changes[key], fresh = current, append(fresh, current)
		}
		current.generation = s.generation
	}
	for _, key := range batch.Deletes {
		if _, found := previousByKey[key]; !found { // No entry produces a static flow.
			previousByKey[key] = flow.Flow{Key: key}
		}
		visit(key, flow.Flow{})
	}
	for _, put := range batch.Puts {
		visit(put.Key, put)
	}
	for key, current := range s.changes {
		if current.generation != s.generation {
			delete(s.changes, key)
		}
	}
	s.classifyChanges(fresh)
}

// SetLargePending replaces SetPending for a write of more than MaxExaminedCount entries.
func (s *Scheduler) SetLargePending() {
	if !s.isLarge {
		s.isLarge, s.urgentAccounts[account{kind: accountLargeWrites}] = true, true
	}
}

// IsLarge reports whether SetLargePending was called since the last write.
func (s *Scheduler) IsLarge() bool { return s.isLarge }

// HasPending reports whether the pending write changes a flow.
func (s *Scheduler) HasPending() bool { return len(s.changes) > 0 || s.isLarge }

func (s *Scheduler) markUrgent(urgent *change) {
	urgent.usage = nil
	if !urgent.isUrgent {
		urgent.isUrgent, s.urgentAccounts[s.ports.findAccount(urgent.rule)] = true, true
	}
}

// getNextSlot returns the time of the write after lastWrite, if revalidations of cost may take share of one core.
func getNextSlot(lastWrite time.Time, cost time.Duration, share float64) time.Time {
	return lastWrite.Add(min(MaxDelay, time.Duration(float64(cost)/share)))
}

// GetDueTime returns when the pending write is due. If that is after now, the
// caller must call it again by nextCall, and after each call of another method.
func (s *Scheduler) GetDueTime(now time.Time) (due, nextCall time.Time) {
	cost := s.cache.GetRevalidationCost()
	due = getNextSlot(s.lastWrite, cost, batchShare)
	if !s.HasPending() || cost == 0 {
		return now, now
	}
	nextCheck := s.checkUsage(now) // A write that is due anyway also refreshes the connections of its used flows.
	if !due.After(now) {
		return now, now
	}
	if len(s.urgentAccounts) > 1 {
		delete(s.urgentAccounts, account{}) // Those flows belong to the change of a known account.
	}
	for payer := range s.urgentAccounts {
		s.isThrottled = true
		s.isImmediate = s.budget.charge(now, payer, cost, s.isImmediate) || s.isImmediate
	}
	clear(s.urgentAccounts)
	switch {
	case s.isImmediate:
		due = now
	case s.isThrottled:
		due = getNextSlot(s.lastWrite, cost, throttledShare)
	}
	if !nextCheck.IsZero() && nextCheck.Before(due) {
		return due, nextCheck
	}
	return due, due
}

// RecordWrite follows every write of the pending changes, whether it was due or not. batch is nil if the
// write has failed or was that of a whole table. It returns the packets that the caller should replay.
func (s *Scheduler) RecordWrite(now time.Time, batch *vswitch.Batch) (replays []*vswitch.Miss) {
	if batch == nil || len(batch.Puts)+len(batch.Deletes) > 0 {
		s.lastWrite = now
	}
	if selectors := s.collectSelectors(); batch != nil && len(selectors) > 0 && s.cache.GetRevalidationCost() > 0 {
		s.cache.RefreshConnections(selectors)
	}
	replays = s.releaseMisses(now, batch)
	clear(s.changes)
	clear(s.urgentAccounts)
	s.isLarge, s.isThrottled, s.isImmediate = false, false, false
	return replays
}
