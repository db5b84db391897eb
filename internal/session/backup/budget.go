package backup

import "time"

const (
	// A backup replaces one master for at most 1/budgetDivisor of the time, and for maxCredit at once.
	budgetDivisor = 12
	maxCredit     = 400 * time.Millisecond
	// SlowLag is the lag from which a single master is replaced without a budget.
	SlowLag = 25 * time.Millisecond
	// minCredit is needed to start, so that an exhausted budget does not start and stop at each check.
	minCredit = 50 * time.Millisecond
)

// Budget bounds the duplicates for one master. Without it, a master that is late because the links
// are full would fill them further, until all masters are late. The zero value is full.
type Budget struct {
	spent      time.Duration
	checkedAt  time.Time
	isAdmitted bool
}

// Admit reports whether the backup sends until the next call.
func (b *Budget) Admit(isLate bool, now time.Time) bool {
	elapsed := now.Sub(b.checkedAt)
	if b.isAdmitted {
		b.spent += elapsed
	}
	b.spent, b.checkedAt = min(max(b.spent-elapsed/budgetDivisor, 0), maxCredit), now
	b.isAdmitted = isLate && (b.spent <= maxCredit-minCredit || b.isAdmitted && b.spent < maxCredit)
	return b.isAdmitted
}
