package pacing

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// A flow without packets is checked again after one of these intervals, because it may get its first.
	revocationCheckInterval, usageCheckInterval = 25 * time.Millisecond, 200 * time.Millisecond
	// The checks occupy the main thread of the switch for at most usageCheckShare of the time, after a burst.
	usageCheckShare, usageCheckBurst = 0.04, 20 * time.Millisecond
)

// usageCheck is the counter that shows whether packets depend on a flow that is about to be deleted or modified.
type usageCheck struct {
	counter vswitch.Counter
	// isRevocation means that the flow admits packets which the intent no longer admits.
	isRevocation bool
	// isSuspended is set for the membership of a deleted port, unless another port gets its address.
	isSuspended bool
	address     flow.PortAddress
	// due is zero before the first check.
	due time.Time
}

// compareChecks puts first checks before repetitions, and among those, revocations first.
func compareChecks(a, b *change) int {
	if order := a.usage.due.Compare(b.usage.due); order != 0 || a.usage.isRevocation == b.usage.isRevocation {
		return order
	} else if a.usage.isRevocation {
		return -1
	}
	return 1
}

func (s *Scheduler) resumeUsageChecks(address flow.PortAddress) {
	for _, current := range s.changes {
		if check := current.usage; check != nil && check.isSuspended && check.address == address {
			check.isSuspended = false
		}
	}
}

// checkUsage performs the checks that are due, in one round trip. It returns when to call it again, or zero.
func (s *Scheduler) checkUsage(now time.Time) (nextCall time.Time) {
	var checked []*change
	for _, current := range s.changes {
		if check := current.usage; check != nil && !check.isSuspended {
			nextCall = now.Add(revocationCheckInterval)
			if !check.due.After(now) {
				checked = append(checked, current)
			}
		}
	}
	slices.SortFunc(checked, compareChecks)
	var counters []vswitch.Counter
	for _, current := range checked {
		burst := usageCheckBurst
		if !current.usage.due.IsZero() {
			burst /= 2 // The rest is for first checks.
		}
		if s.checkBucket.getCreditTime(burst, usageCheckShare).After(now) {
			break
		}
		s.checkBucket.charge(now, s.cache.GetCountCost(current.usage.counter), usageCheckShare)
		counters = append(counters, current.usage.counter)
	}
	if len(counters) == 0 {
		return nextCall
	}
	counts, err := s.cache.CountPackets(counters)
	for index, current := range checked[:len(counters)] {
		switch {
		case err != nil || counts[index] > 0:
			current.isUsed = true
			s.markUrgent(current)
		case current.usage.isRevocation:
			current.usage.due = now.Add(revocationCheckInterval)
		default:
			current.usage.due = now.Add(usageCheckInterval)
		}
	}
	return nextCall
}
