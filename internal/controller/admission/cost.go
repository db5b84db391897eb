package admission

import "time"

const (
	// The unit of work is the execution of one ordinary operation, about 6 µs.
	// A transaction adds its call and its log entry, a switch its delta, and an entry its bytes and its flow write.
	transactionWork = 8
	switchesPerWork = 32
	entriesPerWork  = 128
	// Switches write in parallel, so a transaction pays for the entries of at most maxChargedSwitchCount.
	maxChargedSwitchCount = 4000
	// BytesPerOperation is the size of an ordinary operation in the log.
	BytesPerOperation = 128
	// MaxInlineOperationCount is the work that delays the transactions behind it in the log by about 12 ms.
	MaxInlineOperationCount = 2_000

	// fanOutInterval is the time within which the changes of a heavy tenant share one delta to each switch.
	fanOutInterval = 40 * time.Millisecond
)

// Cost describes a transaction, as estimated before it enters the log or as executed.
type Cost struct {
	// OperationCount is the number of ordinary operations that take as long to execute.
	OperationCount int
	// SwitchCount is the number of switches that it changes, and EntryCount the sum of the entries that they get.
	SwitchCount, EntryCount int
}

// getLogWork returns the part of getWork that occupies the log.
func (c Cost) getLogWork() int { return transactionWork + c.OperationCount }

// getWork excludes the deltas, which fanOutMeter charges.
func (c Cost) getWork() int { return c.getLogWork() + c.getEntryWork() }

func (c Cost) getEntryWork() int {
	return c.EntryCount * maxChargedSwitchCount / max(c.SwitchCount, maxChargedSwitchCount) / entriesPerWork
}

func (c Cost) getFanOutWork() int { return c.SwitchCount / switchesPerWork }

// fanOutMeter charges a tenant for the largest fan-out of each fanOutInterval.
type fanOutMeter struct {
	intervalStart time.Time
	chargedWork   int
}

// addExecution returns the work of the deltas that cost adds to the current interval.
func (f *fanOutMeter) addExecution(now time.Time, cost Cost) int {
	if now.Sub(f.intervalStart) >= fanOutInterval {
		*f = fanOutMeter{intervalStart: now}
	}
	addedWork := max(0, cost.getFanOutWork()-f.chargedWork)
	f.chargedWork += addedWork
	return addedWork
}

// account is a debt of work, which a clock pays off. A clock counts the work that its rate has allowed so far.
//
// A transaction is charged twice, and the larger debt counts. Its estimate takes effect at once, but only on
// the controller that admits it. Its executed cost is exact, and every controller finds it in the log.
type account struct {
	// These are the values of the clock at which each debt is paid.
	estimated, executed float64
}

func (a account) getDebt(clock float64) float64 { return max(a.estimated, a.executed, clock) - clock }
