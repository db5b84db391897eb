package egress

import (
	"math"
	"time"
)

const (
	// MaxTenantInterval is the longest time for which a heavy tenant's changes are collected.
	MaxTenantInterval = 40 * time.Millisecond
	// A tenant's interval grows linearly from 0 at its share of the deliveries, to MaxTenantInterval at fullIntervalLoad times that.
	fullIntervalLoad = 3
	// loadTimeConstant is that of the exponential decay of a tenant's load.
	loadTimeConstant = 250 * time.Millisecond
	// A tenant without a change for one to two generations is forgotten.
	generationDuration = 4 * loadTimeConstant
	// minHeldWidth is the number of sessions from which a heavy tenant's change waits for its interval.
	// Narrower changes cost little, and seldom concern the same sessions.
	minHeldWidth = 32
	// maxWidthDelay bounds the time by which narrower changes overtake a wide one.
	maxWidthDelay = MaxQueueTime / 4
)

// TenantTable orders changes: narrow before wide, and a light tenant's before a heavy one's. A delivery is one change
// to one session. It reads no clock, and is not safe for concurrent use. See journal/send-at-once.md.
type TenantTable struct {
	// DeliveryRate is the number of deliveries per second above which a tenant is heavy. With 0, none is.
	DeliveryRate float64

	current, previous map[uint32]tenantLoad
	generationStart   time.Time
}

type tenantLoad struct {
	// deliveryRate is the decaying mean as of lastChange.
	deliveryRate float64
	lastChange   time.Time
	// release is the end of the last interval.
	release time.Time
}

// AddChange records a change of tenant to width sessions, while packetRate packets per second can be sent. The change
// must not be sent before release. Released changes are sent in the order of their deadlines, so none starves.
// interval is the time between the tenant's releases, or 0 if the change does not wait for one.
func (t *TenantTable) AddChange(now time.Time, tenant uint32, width int, packetRate float64) (release, deadline time.Time, interval time.Duration) {
	release = now
	widthDelay := min(time.Duration(float64(width)/packetRate*float64(time.Second)), maxWidthDelay)
	if t.DeliveryRate == 0 {
		return release, now.Add(widthDelay), 0
	}
	load := t.getLoad(now, tenant)
	load.deliveryRate += float64(width) / loadTimeConstant.Seconds()
	// No tenant gets more than half of a slow link without sharing packets.
	excess := load.deliveryRate/min(t.DeliveryRate, max(packetRate, minCPURate)/2) - 1
	interval = time.Duration(min(max(excess/(fullIntervalLoad-1), 0), 1) * float64(MaxTenantInterval))
	deadline = now.Add(interval)
	if width >= minHeldWidth {
		if !load.release.After(now) {
			load.release = now.Add(interval)
		}
		release, deadline = load.release, load.release
	} else {
		interval = 0
	}
	t.current[tenant] = load
	return release, deadline.Add(widthDelay), interval
}

func (t *TenantTable) getLoad(now time.Time, tenant uint32) tenantLoad {
	if now.Sub(t.generationStart) >= generationDuration {
		t.previous, t.current, t.generationStart = t.current, make(map[uint32]tenantLoad, len(t.current)), now
	}
	load, isFound := t.current[tenant]
	if !isFound {
		load = t.previous[tenant]
	}
	load.deliveryRate *= math.Exp(-now.Sub(load.lastChange).Seconds() / loadTimeConstant.Seconds())
	load.lastChange = now
	return load
}
