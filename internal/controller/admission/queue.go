package admission

import (
	"container/heap"
	"time"
)

// isFull leaves each tenant an equal part of the total limits, so the total stays
// within a logarithmic factor of them, and no tenant can exclude another.
func (s *Scheduler[Item]) isFull(owner *tenant[Item]) bool {
	tenantCount := max(1, len(s.waiting))
	return len(owner.queue) >= max(1, s.config.MaxQueuedCalls/tenantCount) ||
		owner.queuedBytes >= min(maxTenantBytes, max(1, maxTotalBytes/tenantCount)) ||
		s.load.contendedFor > 0 && float64(owner.queuedWork) >= max(s.load.heavyRate, minLogRate)*maxTenantSeconds && len(owner.queue) >= minTenantCallCount
}

func (s *Scheduler[Item]) changeQueueSize(owner *tenant[Item], request *Request[Item], sign int) {
	owner.queuedBytes += sign * request.ByteCount
	owner.queuedWork += sign * request.Cost.getWork()
	s.queuedCount += sign
}

// takeDueRequests returns the requests that the window and the rate admit, and when to call it again.
func (s *Scheduler[Item]) takeDueRequests(now time.Time) (due []*Request[Item], delay time.Duration) {
	if !s.load.isRateLimited() {
		s.heavyAccount = account{}
	}
	window, rate := s.load.getWindow(), s.load.heavyRate
	for len(s.waiting) > 0 && s.startedWork < window && s.startedCount < max(1, s.config.MaxQueuedCalls) {
		owner := s.waiting[0]
		request := owner.queue[0]
		debt := max(s.heavyAccount.estimated, s.heavyAccount.executed+request.jitter) - s.load.heavyClock
		work := request.Cost.getWork()
		// One large step can overload the switches. The next one waits until that would show, and if it does, pays in advance.
		if work >= minWindow && s.load.isRateLimited() {
			if now.Before(s.feedbackEnd) {
				s.feedbackClock = s.load.heavyClock
				return due, s.feedbackEnd.Sub(now)
			} else if s.load.isShort {
				debt = max(debt, s.feedbackClock-s.load.heavyClock+min(float64(work), minLogRate*maxDebtSeconds))
			}
		}
		// A batch starts without a debt. It ends at a debt of pacingInterval, or of the deltas that it shares.
		batchWork := max(rate*pacingInterval.Seconds(), float64(request.Cost.getFanOutWork()))
		if s.load.isRateLimited() && (debt > batchWork || debt >= 1 && len(due) == 0) {
			return due, convertToDuration(debt, rate)
		}
		owner.queue[0], owner.queue = nil, owner.queue[1:]
		s.changeQueueSize(owner, request, -1)
		s.virtualTime, owner.virtualTime = owner.virtualTime, owner.virtualTime+int64(work)
		if len(owner.queue) == 0 {
			heap.Pop(&s.waiting)
		} else {
			heap.Fix(&s.waiting, 0)
		}
		s.startedCount, s.startedWork = s.startedCount+1, s.startedWork+request.Cost.getLogWork()
		s.chargeHeavyTenants(&s.heavyAccount.estimated, work, pacingInterval) // The credit covers the timer's delay.
		s.load.startedLogWork.count += request.Cost.getLogWork()
		request.startedAt, due = now, append(due, request)
	}
	return due, sampleInterval
}

// sweepTenants forgets the tenants without a debt, and returns the requests that must not wait any longer.
func (s *Scheduler[Item]) sweepTenants(now time.Time) (expired []*Request[Item]) {
	clock := s.load.allowanceClock
	s.waiting, s.heavyTenantCount = s.waiting[:0], 0
	for key, owner := range s.tenants {
		owner.sampledWork = 0
		// A tenant saves no allowance while it waits, or it would burst whenever its queue empties.
		if len(owner.queue) > 0 {
			owner.account.estimated = max(owner.account.estimated, clock+s.load.getAllowance()*(burstSeconds+sampleInterval.Seconds()))
		}
		if owner.account.getDebt(clock) > s.load.getAllowance()*burstSeconds {
			s.heavyTenantCount++
		}
		remaining := owner.queue[:0]
		for _, request := range owner.queue {
			if s.isStopped || !now.Before(request.deadline) || isClosed(request.Done) {
				s.changeQueueSize(owner, request, -1)
				expired = append(expired, request)
			} else {
				remaining = append(remaining, request)
			}
		}
		clear(owner.queue[len(remaining):])
		owner.queue = remaining
		if len(remaining) > 0 {
			s.waiting = append(s.waiting, owner)
		} else if owner.account.getDebt(clock) == 0 {
			delete(s.tenants, key)
		}
	}
	heap.Init(&s.waiting)
	return expired
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func convertToDuration(work, rate float64) time.Duration {
	return time.Duration(work / rate * float64(time.Second))
}

// tenantHeap implements heap.Interface, by virtualTime.
type tenantHeap[Item any] []*tenant[Item]

func (h tenantHeap[Item]) Len() int           { return len(h) }
func (h tenantHeap[Item]) Less(i, j int) bool { return h[i].virtualTime < h[j].virtualTime }
func (h tenantHeap[Item]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *tenantHeap[Item]) Push(added any)    { *h = append(*h, added.(*tenant[Item])) }

func (h *tenantHeap[Item]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
