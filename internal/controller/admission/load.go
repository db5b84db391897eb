package admission

import (
	"sync/atomic"
	"time"
)

const (
	// The unit of work is the execution of one ordinary operation, about 6 µs.
	// A transaction adds its call and its log entry, and a switch its delta.
	transactionWork    = 8
	switchesPerWork    = 32
	operationsPerDelta = 32

	// A transaction with more than maxLightChangeCount changes is no evidence of a light tenant.
	maxLightChangeCount = 64
	sampleInterval      = 100 * time.Millisecond
	// contentionTimeout is how long after a light transaction the heavy tenants stay limited.
	contentionTimeout = time.Second

	// The windows bound the work of heavy tenants that is ahead of a light transaction in the log.
	idleWindow      = 32_000
	contendedWindow = 2_000
	// The heavy tenants' rate, in work per second, falls from maxHeavyRate to minHeavyRate
	// as the light tenants approach busyLightRate, in transactions per second.
	maxHeavyRate  = 100_000
	minHeavyRate  = 20_000
	busyLightRate = 1000
	// minControllerShare is the part of that rate that a controller keeps while others use all of it.
	minControllerShare = 1.0 / 8
)

// Cost describes a transaction.
type Cost struct {
	// OperationCount counts a large resource as several ordinary operations.
	OperationCount int
	// FanOut estimates the number of switches that it changes.
	FanOut    int
	ByteCount int
}

// getWork charges a switch once per operationsPerDelta operations, because they share one delta.
func (c Cost) getWork() int {
	return transactionWork + c.OperationCount + c.FanOut*(1+c.OperationCount/operationsPerDelta)/switchesPerWork
}

// Traffic counts the applied transactions of the whole cluster. Without it, a
// controller that only a heavy tenant calls would take the cluster for idle.
type Traffic struct {
	heavyTenants           atomic.Pointer[map[uint32]bool]
	lightCount, heavyCount atomic.Int64
}

// CountTransaction does not block.
func (t *Traffic) CountTransaction(tenant uint32, changeCount int) {
	if heavyTenants := t.heavyTenants.Load(); changeCount > maxLightChangeCount || heavyTenants != nil && (*heavyTenants)[tenant] {
		t.heavyCount.Add(1)
	} else {
		t.lightCount.Add(1)
	}
}

// meter has the mean rate of count, per second, in which each sample weighs half.
type meter struct {
	count int
	rate  float64
}

func (m *meter) addSample(elapsed time.Duration) {
	m.rate, m.count = (m.rate+float64(m.count)/max(elapsed, sampleInterval).Seconds())/2, 0
}

// loadEstimator derives the limits from the recent load.
type loadEstimator struct {
	// lightWork and ownHeavy are of this controller, and light and heavy count the cluster's transactions.
	lightWork, ownHeavy, light, heavy meter
	// contendedFor is the remaining part of contentionTimeout.
	contendedFor time.Duration
}

func (l *loadEstimator) countOwnHeavy(key Key, cost Cost) {
	l.ownHeavy.count++
	// Traffic knows heavy tenants only by number, and has counted this transaction as light.
	if key.Tenant == 0 && cost.OperationCount <= maxLightChangeCount {
		l.light.count--
		l.heavy.count++
	}
}

func (l *loadEstimator) addSample(traffic *Traffic, elapsed time.Duration) {
	l.light.count += int(traffic.lightCount.Swap(0))
	l.heavy.count += int(traffic.heavyCount.Swap(0))
	if l.contendedFor = max(0, l.contendedFor-elapsed); l.light.count > 0 {
		l.contendedFor = contentionTimeout
	}
	for _, sampled := range []*meter{&l.lightWork, &l.ownHeavy, &l.light, &l.heavy} {
		sampled.addSample(elapsed)
	}
}

func (l *loadEstimator) getAllowance() float64 {
	return max(minAllowance, l.lightWork.rate/allowanceDivisor)
}

// getHeavyLimits returns a rate of 0 if there is no limit.
func (l *loadEstimator) getHeavyLimits() (window int, rate float64) {
	if l.contendedFor == 0 {
		return idleWindow, 0
	}
	rate = min(max(minHeavyRate*busyLightRate/max(l.light.rate, 1), minHeavyRate), maxHeavyRate)
	// The controllers' shares add up to 1, so a tenant gains nothing by calling all of them.
	share := 1.0
	if l.heavy.rate > max(l.ownHeavy.rate, 1) {
		share = max(l.ownHeavy.rate/l.heavy.rate, minControllerShare)
	}
	// A tenant that has just passed its allowance is never slower than one within it.
	return contendedWindow, max(rate*share, l.lightWork.rate/allowanceDivisor)
}
