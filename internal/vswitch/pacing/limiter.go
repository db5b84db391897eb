package pacing

import "time"

// Limiter bounds the rate of writes that are all urgent, such as those which guests cause with ARP. The zero value is ready.
type Limiter struct {
	budget    budget
	lastWrite time.Time
}

// AddChange returns when a change in network is due, together with all earlier ones. cost is that of one revalidation.
func (l *Limiter) AddChange(now time.Time, network uint32, cost time.Duration) (due time.Time) {
	if l.budget.charge(now, account{kind: accountNetwork, number: network}, cost, false) {
		return now
	}
	return getNextSlot(l.lastWrite, cost, throttledShare)
}

// RecordWrite follows each write.
func (l *Limiter) RecordWrite(now time.Time) { l.lastWrite = now }
