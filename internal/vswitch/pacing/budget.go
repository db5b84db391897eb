package pacing

import (
	"maps"
	"time"
)

// An urgent change is written at once while its account and the switch have credit. The shares are
// parts of one core, and the bursts are CPU time. One account cannot use up the switch's credit.
const (
	accountShare, accountBurst = 0.4, 8 * time.Second
	switchShare, switchBurst   = 0.5, 10 * time.Second
	// An account whose changes come faster than revalidations can follow gains nothing from its burst. It
	// loses its credit after maxChangeBurst changes that are less than minChangeInterval apart.
	minChangeInterval, maxChangeBurst = 125 * time.Millisecond, 6
)

// bucket is a token bucket of CPU time. Its value is the time at which it is full again.
type bucket time.Time

// getCreditTime returns the time from which less than burst is spent.
func (b *bucket) getCreditTime(burst time.Duration, share float64) time.Time {
	return time.Time(*b).Add(-time.Duration(float64(burst) / share))
}

func (b *bucket) charge(now time.Time, cost time.Duration, share float64) {
	*b = bucket(getLater(time.Time(*b), now).Add(time.Duration(float64(cost) / share)))
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// account pays for urgent changes. The zero value stands for the flows that name no tenant.
type account struct {
	kind   accountKind
	number uint32
	// isForWaits separates a tenant's waits from its changes, because a wait can be attributed to the wrong tenant.
	isForWaits bool
}

type accountKind uint8

const (
	accountTenant accountKind = iota + 1
	// accountNetwork is for a network without a local port, whose tenant a view does not state.
	accountNetwork
	accountLargeWrites
)

type credit struct{ cost, changes bucket }

// budget bounds the rate of immediate writes.
type budget struct {
	total    bucket
	accounts map[account]credit
}

// charge reports whether an urgent change of payer is written at once. With isPaid, another account pays for that write.
func (b *budget) charge(now time.Time, payer account, cost time.Duration, isPaid bool) (isGranted bool) {
	if b.accounts == nil {
		b.accounts = map[account]credit{}
	}
	maps.DeleteFunc(b.accounts, func(_ account, full credit) bool {
		return time.Time(full.cost).Before(now) && time.Time(full.changes).Before(now)
	})
	own := b.accounts[payer]
	isSlow := own.changes.getCreditTime(maxChangeBurst*minChangeInterval, 1).Before(now)
	// Refused changes count too, up to twice the burst, so that the account stays without credit while they continue.
	if own.changes.getCreditTime(2*maxChangeBurst*minChangeInterval, 1).Before(now) {
		own.changes.charge(now, minChangeInterval, 1)
	}
	isGranted = isSlow && !isPaid && own.cost.getCreditTime(accountBurst, accountShare).Before(now) && b.total.getCreditTime(switchBurst, switchShare).Before(now)
	if isGranted {
		own.cost.charge(now, cost, accountShare)
		b.total.charge(now, cost, switchShare)
	}
	b.accounts[payer] = own
	return isGranted
}
