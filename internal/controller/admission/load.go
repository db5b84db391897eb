package admission

import "time"

const (
	// The unit of work is the execution of one ordinary operation, about 6 µs.
	// A transaction adds its call and its log entry, a switch its delta, and an entry its bytes and its flow write.
	transactionWork = 8
	switchesPerWork = 32
	entriesPerWork  = 512
	// BytesPerOperation is the size of an ordinary operation in the log.
	BytesPerOperation = 128

	sampleInterval = 100 * time.Millisecond
	// contentionTimeout is how long after a light transaction the heavy tenants stay limited.
	contentionTimeout = time.Second

	// A tenant's allowance, in work per second, is minAllowance or half of the light tenants' work.
	minAllowance = 10_000
	// Each tenant adds at most maxSampledWork to a sample of that work, so that floods cannot raise each other's allowance.
	maxSampledWork = 100
	// The heavy tenants' rate, in work per second, falls from maxHeavyRate to minHeavyRate as the light
	// tenants approach busyLightRate, in transactions per second. At minHeavyRate they keep the log
	// busy for at most 12% of the time, and 4,000 switches of 80,000 writes a second for at most 3%.
	maxHeavyRate  = 100_000
	minHeavyRate  = 20_000
	busyLightRate = 1000
	// While the sessions have a backlog, each sample halves that rate, down to minRateFactor.
	// Without one, each sample restores rateFactorStep of it.
	minRateFactor  = 1.0 / 16
	rateFactorStep = 1.0 / 32

	// MaxInlineOperationCount is the work that delays the transactions behind it in the log by about 12 ms.
	MaxInlineOperationCount = 2_000
)

// heavyLimits bounds all heavy tenants together.
type heavyLimits struct {
	// window is their work that one controller may have ahead of a light transaction in the log.
	window int
	// maxBacklog is the age of the sessions' backlog above which their rate falls.
	maxBacklog time.Duration
}

var (
	contendedLimits = heavyLimits{window: MaxInlineOperationCount, maxBacklog: 50 * time.Millisecond}
	idleLimits      = heavyLimits{window: 32_000, maxBacklog: 250 * time.Millisecond}
)

// Cost describes a transaction, as estimated before it enters the log or as executed.
type Cost struct {
	// OperationCount is the number of ordinary operations that take as long to execute.
	OperationCount int
	// SwitchCount is the number of switches that it changes, and EntryCount the sum of the entries that they get.
	SwitchCount, EntryCount int
}

func (c Cost) getWork() int {
	return transactionWork + c.OperationCount + c.SwitchCount/switchesPerWork + c.EntryCount/entriesPerWork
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

// meter has the mean rate of count, per second. It rises fast and falls slowly, so
// that a stall of the log does not lower the allowance for the burst that follows it.
type meter struct {
	count int
	rate  float64
}

func (m *meter) addSample(elapsed time.Duration) {
	difference := float64(m.count)/max(elapsed, sampleInterval).Seconds() - m.rate
	m.rate, m.count = m.rate+max(difference/2, difference/16), 0
}

// loadEstimator derives the limits from the log, which has the transactions of all controllers, and from the backlog.
type loadEstimator struct {
	lightWork, lightTransactions meter
	// contendedFor is the remaining part of contentionTimeout.
	contendedFor time.Duration
	rateFactor   float64
	// hasBacklog says that the last sample exceeded maxBacklog.
	hasBacklog bool

	// allowanceClock pays the account of each tenant, and heavyClock the one that heavy tenants share.
	allowanceClock, heavyClock float64
	advancedAt                 time.Time
}

func (l *loadEstimator) advanceClocks(now time.Time) {
	if elapsed := now.Sub(l.advancedAt).Seconds(); elapsed > 0 {
		l.allowanceClock += elapsed * l.getAllowance()
		l.heavyClock += elapsed * l.getPacedRate()
		l.advancedAt = now
	}
}

func (l *loadEstimator) addSample(elapsed, backlog time.Duration) {
	l.contendedFor = max(0, l.contendedFor-elapsed)
	if l.lightTransactions.count > 0 {
		l.contendedFor = contentionTimeout
	}
	l.lightWork.addSample(elapsed)
	l.lightTransactions.addSample(elapsed)
	l.hasBacklog = backlog > l.getHeavyLimits().maxBacklog
	if l.hasBacklog {
		l.rateFactor = max(l.rateFactor/2, minRateFactor)
	} else {
		l.rateFactor = min(l.rateFactor+rateFactorStep, 1)
	}
}

func (l *loadEstimator) getAllowance() float64 { return max(minAllowance, l.lightWork.rate/2) }

func (l *loadEstimator) getHeavyLimits() heavyLimits {
	if l.contendedFor > 0 {
		return contendedLimits
	}
	return idleLimits
}

// isRateLimited is false while heavy tenants have the cluster to themselves, and the switches keep up.
func (l *loadEstimator) isRateLimited() bool { return l.contendedFor > 0 || l.rateFactor < 1 }

// getPacedRate is the rate at which heavy tenants start. A backlog does not lower it below their part
// of the light work: an ordinary tenant that one burst has made heavy could never empty its queue.
func (l *loadEstimator) getPacedRate() float64 {
	return max(l.getHeavyRate()*l.rateFactor, l.lightWork.rate/2)
}

// getHeavyRate is getPacedRate without a backlog.
func (l *loadEstimator) getHeavyRate() float64 {
	rate := minHeavyRate * busyLightRate / max(l.lightTransactions.rate, 1)
	return max(min(rate, maxHeavyRate), minHeavyRate, l.getAllowance())
}
