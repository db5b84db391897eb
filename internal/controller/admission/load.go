package admission

import (
	"math"
	"time"
)

const (
	sampleInterval = 100 * time.Millisecond
	// The heavy tenants have a rate for contentionTimeout after a light transaction, and for shortageTimeout after a shortage.
	contentionTimeout = time.Second
	shortageTimeout   = 3 * time.Second

	// A tenant's allowance, in work per second, is baseAllowance or half of the light tenants' work.
	baseAllowance = 10_000
	// Each tenant adds at most maxSampledWork to a sample of that work, so that floods cannot raise each other's allowance.
	maxSampledWork = 100
	// In a severe shortage the allowance falls to minAllowance, if the light tenants have more than minSevereWork
	// per second. Below that they are not its cause.
	minAllowance  = 2_500
	minSevereWork = 100_000
	// shortAllowanceGrowth, per sample, applies in a shortage that is far from severe.
	shortAllowanceGrowth = 1.06

	// The heavy tenants' rate, in work per second, starts at initialHeavyRate and follows their demand.
	initialHeavyRate = 100_000
	// A shortage of the log lowers it to no less than minLogRate beside busyLightRate transactions per second,
	// and to proportionally more beside fewer. At minLogRate they keep the log busy for 12% of the time.
	minLogRate    = 20_000
	busyLightRate = 1000
	// A shortage multiplies it by at most minRateDecay per sample.
	minRateDecay = 0.95
	// Any other shortage lowers it to minRateFactor of that.
	minRateFactor = 1.0 / 16
	// A few slow switches delay the other tenants' wide changes, but may have another cause. They lower the rate by
	// tailDecay per sample to no less than initialHeavyRate, and keep it from growing above that for tailTimeout.
	tailDecay   = 0.5
	tailTimeout = 10 * time.Second
	// That time passes idleTailSpeed times as fast while the delivery is idle.
	idleTailSpeed = 5
	// The switches report late, so work that is mostly theirs grows by at most maxWideGrowth above
	// initialHeavyRate, unless their delivery is still idle.
	maxWideGrowth = 1.1
	// A shortage that begins while the heavy tenants use under two thirds of their rate probably has another cause, such as
	// a failover. For graceTimeout, which outlasts one report of each switch, the rate stays above their demand.
	graceTimeout = 1200 * time.Millisecond
	// idleGrowth replaces rateGrowths while there is no light tenant.
	idleGrowth = 1.5
	// cautionTimeout is the time without a shortage that cancels one earlier shortage in rateGrowths.
	cautionTimeout = 4 * time.Second

	// The window is the heavy tenants' work in the log: minWindow in its queue, and what their rate keeps in flight
	// for the least latency of a commit. A controller has the part of it that it has recently admitted.
	minLocalPart = 1.0 / 8
	minWindow    = MaxInlineOperationCount
	maxWindow    = 32_000
)

// rateGrowths has the growth of the heavy rate per sample, by the number of recent shortages. The rate recovers
// quickly from a single one, such as a failover, and slowly approaches a capacity that it has exceeded repeatedly.
var rateGrowths = [...]float64{1.25, 1.25, 1.06, 1.02, 1.01}

// meter has the mean rate of count, per second. It rises fast and falls slowly, so
// that a stall of the log does not lower the allowance for the burst that follows it.
type meter struct {
	count int
	// lastRate is that of the last sample alone.
	rate, lastRate float64
}

func (m *meter) addSample(elapsed time.Duration) {
	m.lastRate = float64(m.count) / max(elapsed, sampleInterval).Seconds()
	difference := m.lastRate - m.rate
	m.rate, m.count = m.rate+max(difference/2, difference/16), 0
}

// loadEstimator derives the limits from the log, which has the transactions of all controllers, and from the pressure.
type loadEstimator struct {
	// sampledLightWork is lightWork with at most maxSampledWork per tenant and sample.
	lightWork, sampledLightWork, lightTransactions, heavyWork meter
	// heavyLogWork is the log work in heavyWork, and startedLogWork the part of it that this controller has admitted.
	heavyLogWork, startedLogWork meter
	// These are the remaining parts of contentionTimeout, shortageTimeout, tailTimeout and graceTimeout.
	contendedFor, shortFor, slowTailFor, graceFor time.Duration
	graceRate                                     float64
	// isShort says that a resource was short in the last sample, and isAtMinRate that heavyRate could not fall for it.
	isShort, isAtMinRate bool
	// caution is cautionTimeout for each recent shortage, less the time since.
	caution time.Duration
	// allowanceLimit is infinite unless a shortage was severe recently.
	heavyRate, allowanceLimit float64

	masters       lagLimiter
	commitLatency recentMinimum

	// allowanceClock pays the account of each tenant, and heavyClock the one that heavy tenants share.
	allowanceClock, heavyClock float64
	advancedAt                 time.Time
}

// newLoadEstimator assumes light tenants until the log shows otherwise.
func newLoadEstimator() loadEstimator {
	return loadEstimator{
		contendedFor: contentionTimeout, heavyRate: initialHeavyRate, allowanceLimit: math.Inf(1),
		heavyClock: initialHeavyRate, advancedAt: time.Now(),
	}
}

func (l *loadEstimator) advanceClocks(now time.Time) {
	if elapsed := now.Sub(l.advancedAt).Seconds(); elapsed > 0 {
		l.allowanceClock += elapsed * l.getAllowance()
		l.heavyClock += elapsed * l.heavyRate
		l.advancedAt = now
	}
}

// sampleMeters precedes adjustLimits.
func (l *loadEstimator) sampleMeters(elapsed time.Duration) {
	for _, remaining := range [...]*time.Duration{&l.contendedFor, &l.shortFor, &l.slowTailFor, &l.graceFor} {
		*remaining = max(0, *remaining-elapsed)
	}
	if l.lightTransactions.count > 0 {
		l.contendedFor = contentionTimeout
	}
	for _, sampled := range [...]*meter{&l.lightWork, &l.sampledLightWork, &l.lightTransactions, &l.heavyWork, &l.heavyLogWork, &l.startedLogWork} {
		sampled.addSample(elapsed)
	}
}

// limitByMasterLag is called once per sample. While it returns true, it replaces adjustLimits.
func (l *loadEstimator) limitByMasterLag(elapsed, lag time.Duration, others pressure, heavyTenantCount int) bool {
	wasActive, workRate := l.masters.isActive(), l.lightWork.rate+l.heavyWork.rate
	l.masters.addSample(max(elapsed, sampleInterval), lag, workRate, others.getMax() <= severePressure)
	if !l.masters.isActive() {
		return false
	}
	l.isShort, l.isAtMinRate, l.shortFor = lag > maxMasterLag, false, l.masters.activeFor
	lightRate := l.lightWork.lastRate
	if !wasActive { // Much of it is about to become heavy.
		lightRate = l.sampledLightWork.lastRate
	}
	l.heavyRate = l.masters.getHeavyRate(lightRate, heavyTenantCount)
	return true
}

// adjustLimits is called once per sample.
func (l *loadEstimator) adjustLimits(gauge *pressureGauge) {
	current := gauge.getSustained()
	wasShort, previousRate := l.isShort, l.heavyRate
	l.isShort = current.getMax() > 1
	l.adjustAllowance(current)
	isWide := l.heavyWork.rate > 2*l.heavyLogWork.rate
	if gauge.hasSlowTail && isWide {
		l.slowTailFor, l.heavyRate = tailTimeout, max(l.heavyRate*tailDecay, min(l.heavyRate, initialHeavyRate))
	}
	if gauge.hasIdleDelivery {
		l.slowTailFor = max(0, l.slowTailFor-(idleTailSpeed-1)*sampleInterval)
	}
	if !l.isShort {
		l.caution = max(0, l.caution-sampleInterval)
		growth := min(l.getGrowth(), gauge.maxGrowth, max(1, 1/gauge.latest.getMax()))
		limit := 2 * l.heavyWork.rate
		if l.slowTailFor > 0 {
			limit = min(limit, l.heavyRate)
		} else if isWide && l.contendedFor > 0 && !gauge.hasIdleDelivery {
			limit = min(limit, l.heavyRate*maxWideGrowth)
		}
		l.heavyRate = min(l.heavyRate*growth, max(limit, initialHeavyRate))
	} else {
		if l.shortFor == 0 && 3*l.heavyWork.rate < 2*l.heavyRate {
			l.graceFor, l.graceRate = graceTimeout, 1.25*l.heavyWork.rate
		}
		l.shortFor = shortageTimeout
		if !wasShort && 4*l.heavyWork.rate > l.heavyRate {
			l.caution = min(l.caution+cautionTimeout, cautionTimeout*time.Duration(len(rateGrowths)-1))
		}
		minRate := min(l.heavyRate, l.getMinLogRate())
		if max(current.delivery, current.outcomes) > 1 {
			minRate = l.getMinLogRate() * minRateFactor
		}
		if l.graceFor > 0 {
			minRate = max(minRate, l.graceRate)
		}
		l.heavyRate = max(l.heavyRate*min(max(math.Pow(current.getMax(), -0.25), 0.5), minRateDecay), minRate)
	}
	// Otherwise an ordinary tenant that one burst has made heavy could never empty its queue.
	l.heavyRate = max(l.heavyRate, l.sampledLightWork.rate/2)
	l.isAtMinRate = l.isShort && l.graceFor == 0 && l.heavyRate > previousRate*minRateDecay
}

// adjustAllowance makes the largest of many light tenants heavy if together they overload the cluster.
func (l *loadEstimator) adjustAllowance(current pressure) {
	switch {
	case current.getMax() > severePressure && l.lightWork.rate > minSevereWork:
		l.allowanceLimit = max(l.getAllowance()*0.7, minAllowance)
	case l.allowanceLimit > l.getAllowance():
		l.allowanceLimit = math.Inf(1)
	case !l.isShort:
		l.allowanceLimit *= l.getGrowth()
	// A cluster near its capacity is always short, and would keep the limit of one stall forever.
	case current.getMax() < severePressure/2:
		l.allowanceLimit *= shortAllowanceGrowth
	}
}

func (l *loadEstimator) getGrowth() float64 {
	if l.contendedFor == 0 {
		return idleGrowth
	}
	return rateGrowths[(l.caution+cautionTimeout-1)/cautionTimeout]
}

func (l *loadEstimator) getAllowance() float64 {
	if l.masters.isActive() {
		return l.masters.getAllowance()
	}
	return min(max(baseAllowance, l.sampledLightWork.rate/2), l.allowanceLimit)
}

func (l *loadEstimator) getMinLogRate() float64 {
	return min(max(minLogRate*busyLightRate/max(l.lightTransactions.rate, 1), minLogRate), initialHeavyRate)
}

func (l *loadEstimator) getWindow() int {
	if l.contendedFor == 0 {
		return maxWindow
	}
	localPart := min(max((l.startedLogWork.rate+1)/(l.heavyLogWork.rate+1), minLocalPart), 1)
	return int(min((minWindow+l.heavyRate*l.commitLatency.getMinimum().Seconds())*localPart, maxWindow))
}

// isRateLimited is false while heavy tenants have the cluster to themselves, and no resource is short.
func (l *loadEstimator) isRateLimited() bool { return l.contendedFor > 0 || l.shortFor > 0 }
