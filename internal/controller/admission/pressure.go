package admission

import (
	"cmp"
	"math"
	"time"
)

// A resource is short above these limits. Without light tenants, only maxIdleDelay applies.
const (
	maxApplyUtilization = 0.95
	maxApplyWait        = 5 * time.Millisecond
	maxReplicaBacklog   = 100 * time.Millisecond
	// maxDeliveryDelay is above the least delay of the last minute, which is the distance to the switches.
	maxDeliveryDelay = 20 * time.Millisecond
	maxBaseDelay     = 30 * time.Millisecond
	maxIdleDelay     = 250 * time.Millisecond
	// maxClusterBacklog is for the reports of the other controllers. Each holds for ten samples, so it must be beyond their noise.
	maxClusterBacklog = 100 * time.Millisecond

	// maxSenderPressure leaves a margin, because a sender that lowers its rate delays the wide changes of all tenants.
	maxSenderPressure = 0.5

	// The heavy rate grows by only busyGrowth while the apply loop is above busyApplyUtilization. It would otherwise pass the
	// loop's capacity before a delay shows. Without any growth, tenants that a stall has queued could never catch up.
	busyApplyUtilization, busyGrowth = 0.75, 1.01
	// idlePressure leaves room for the growth of four samples, which is about as late as the switches report.
	idlePressure = 0.4

	// severePressure is the pressure above which the allowance falls too.
	severePressure = 10
	minimumPeriod  = 30 * time.Second
)

// Measurements describe the queues behind the admission.
type Measurements struct {
	// BatchSeconds sums the durations of the apply loop's batches since the last sample, and SquaredBatchSeconds
	// their squares. Divided by that time, the latter is the mean duration of the batch that an arriving entry finds.
	BatchSeconds, SquaredBatchSeconds float64
	// ReplicaBacklog is how far this replica's apply loop is behind the commit.
	ReplicaBacklog time.Duration
	// DeliveryDelay is how far the senders and the switches are behind this replica, at the 90th
	// percentile of the switches, and TailDeliveryDelay at the 99th.
	DeliveryDelay, TailDeliveryDelay time.Duration
	// clusterBacklog is the median DeliveryDelay of the controllers with sessions.
	clusterBacklog time.Duration
	// MasterLag is how far the median master's apply loop and sender are behind the commit.
	MasterLag time.Duration
	// SenderPressure is above 1 while the sender lowers its packet rate to leave CPU time to the apply loop.
	SenderPressure float64
	// OutcomePressure is above 1 while the recorded outcomes grow faster than their memory allows.
	OutcomePressure float64
}

// pressure is the ratio of a resource's measurement to its limit. The resource is short above 1.
type pressure struct{ log, delivery, outcomes float64 }

func (p pressure) getMax() float64 { return max(p.log, p.delivery, p.outcomes) }

// recentMinimum has the least sample of the last one to two minimumPeriods that had samples.
type recentMinimum struct {
	current, previous time.Duration
	periodStart       time.Time
}

func (m *recentMinimum) addSample(now time.Time, sample time.Duration) {
	sample = max(sample, 1)
	if now.Sub(m.periodStart) >= minimumPeriod {
		*m = recentMinimum{current: sample, previous: cmp.Or(m.current, sample), periodStart: now}
	}
	m.current = min(m.current, sample)
}

func (m *recentMinimum) getMinimum() time.Duration { return min(m.current, m.previous) }

// pressureGauge turns Measurements into a pressure.
type pressureGauge struct {
	latest, previous pressure
	// hasSlowTail says that light tenants have found TailDeliveryDelay above maxDeliveryDelay,
	// or SenderPressure above maxSenderPressure, in the last two samples.
	hasSlowTail bool
	// maxGrowth keeps the next sample of the heavy rate within the limits.
	maxGrowth float64
	// hasIdleDelivery says that both are below idlePressure of those limits, and that the other controllers
	// are below maxDeliveryDelay. tailPressure is the higher of the two ratios.
	hasIdleDelivery bool
	tailPressure    float64
	baseDelay       recentMinimum
	residual        residualDelay
}

func (g *pressureGauge) addSample(now time.Time, elapsed time.Duration, measured Measurements, hasLightTenants, isAtMinRate bool) {
	g.baseDelay.addSample(now, min(measured.DeliveryDelay, maxBaseDelay))
	g.previous, g.latest = g.latest, pressure{
		log:      measured.ReplicaBacklog.Seconds() / maxIdleDelay.Seconds(),
		delivery: max(measured.DeliveryDelay, measured.clusterBacklog).Seconds() / maxIdleDelay.Seconds(),
		outcomes: measured.OutcomePressure,
	}
	g.maxGrowth = math.Inf(1)
	tailPressure := max((measured.TailDeliveryDelay-g.baseDelay.getMinimum()).Seconds()/maxDeliveryDelay.Seconds(), measured.SenderPressure/maxSenderPressure)
	g.hasSlowTail = hasLightTenants && min(tailPressure, g.tailPressure) > 1
	g.hasIdleDelivery = tailPressure < idlePressure && max(measured.clusterBacklog, measured.MasterLag)-g.baseDelay.getMinimum() < maxDeliveryDelay
	g.tailPressure = tailPressure
	if hasLightTenants {
		seconds := max(elapsed, sampleInterval).Seconds()
		g.latest.log = max(measured.BatchSeconds/seconds/maxApplyUtilization, measured.SquaredBatchSeconds/seconds/maxApplyWait.Seconds(),
			measured.ReplicaBacklog.Seconds()/maxReplicaBacklog.Seconds())
		g.maxGrowth = max(busyGrowth, busyApplyUtilization*seconds/max(measured.BatchSeconds, math.SmallestNonzeroFloat32))
		excessDelay := g.residual.subtractFrom(measured.DeliveryDelay-g.baseDelay.getMinimum(), isAtMinRate)
		g.latest.delivery = max(excessDelay.Seconds()/maxDeliveryDelay.Seconds(), measured.clusterBacklog.Seconds()/maxClusterBacklog.Seconds())
	}
}

// getSustained returns the lower pressure of the last two samples, so that a single stall is no shortage.
func (g *pressureGauge) getSustained() pressure {
	return pressure{min(g.latest.log, g.previous.log), min(g.latest.delivery, g.previous.delivery), min(g.latest.outcomes, g.previous.outcomes)}
}
