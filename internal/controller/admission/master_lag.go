package admission

import "time"

const (
	// maxMasterLag starts the limit of lagLimiter, which steers the lag toward targetMasterLag within about drainDuration.
	// On shared hosts, healthy masters lag by up to 60 ms.
	maxMasterLag    = 250 * time.Millisecond
	targetMasterLag = 150 * time.Millisecond
	drainDuration   = time.Second
	// The lag shows a change of the limit only several samples later, so one sample corrects lagGain of the error, within these factors.
	lagGain                    = 0.3
	minLagFactor, maxLagFactor = 0.85, 1.15
	// The allowance is baseAllowance meanwhile, which ordinary tenants stay within. The tenants above it take turns, so those with
	// the most work wait. If the lag passes severeMasterLag nevertheless, it is severeAllowance until the lag is below half of that.
	severeMasterLag = time.Second
	severeAllowance = 1000
)

// lagLimiter limits the work of all tenants while the masters fall behind the log. Light tenants can cause that as well as
// heavy ones, and nothing else stops them: the leader commits without the masters. See journal/master-lag.md.
type lagLimiter struct {
	// workLimit, per second, applies for activeFor.
	workLimit   float64
	activeFor   time.Duration
	previousLag time.Duration
	isSevere    bool
}

func (l *lagLimiter) getAllowance() float64 {
	if l.isSevere {
		return severeAllowance
	}
	return baseAllowance
}

func (l *lagLimiter) isActive() bool { return l.activeFor > 0 }

// addSample takes the masters' lag, and the work per second in the last elapsed.
func (l *lagLimiter) addSample(elapsed, lag time.Duration, workRate float64, mayGrow bool) {
	// The lag grows by the part of the load that exceeds the capacity.
	excess := (lag-l.previousLag).Seconds()/elapsed.Seconds() + (lag-targetMasterLag).Seconds()/drainDuration.Seconds()
	if min(lag, l.previousLag) > maxMasterLag {
		if !l.isActive() {
			l.workLimit = workRate
		}
		l.activeFor = shortageTimeout
	} else {
		l.activeFor = max(0, l.activeFor-elapsed)
	}
	l.isSevere = min(lag, l.previousLag) > severeMasterLag || l.isSevere && lag > severeMasterLag/2
	factor := min(max(1-lagGain*excess, minLagFactor), maxLagFactor)
	if lag < targetMasterLag/2 {
		factor = maxWideGrowth
	}
	if !mayGrow {
		factor = min(factor, 1)
	}
	l.workLimit, l.previousLag = min(l.workLimit*factor, 2*workRate), lag
}

// getHeavyRate returns what lightRate leaves of the limit. A heavy tenant gets at least half of the
// allowance, and all get minLogRate, because the lag may have another cause.
func (l *lagLimiter) getHeavyRate(lightRate float64, heavyTenantCount int) float64 {
	l.workLimit = max(l.workLimit, lightRate+max(l.getAllowance()/2*float64(heavyTenantCount), minLogRate))
	return l.workLimit - lightRate
}
