package ovs

import (
	"context"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// lateRepairInterval is the least duration of a tick.
	lateRepairInterval = time.Second
	// maxLateRepairAge is in ticks, so that a stall of the host skips no repair.
	maxLateRepairAge = 64
)

// lateRepairs repeats the repair of the kernel's TCP entries after the last pass of a migration's target. The source sends
// until it learns of the end, and the target's datapath commits those packets until ovs-vswitchd has revalidated its cached flows.
type lateRepairs struct {
	mutex sync.Mutex
	// ages has the ticks since the last call of addZones for each zone.
	ages map[uint16]int
}

func (r *lateRepairs) addZones(zones []uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ages == nil {
		r.ages = map[uint16]int{}
	}
	for _, zone := range zones {
		r.ages[zone] = 0
	}
}

// advanceTick returns the zones whose age has become a power of two.
func (r *lateRepairs) advanceTick() (dueZones []uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for zone, age := range r.ages {
		age++
		if r.ages[zone] = age; age&(age-1) == 0 {
			dueZones = append(dueZones, zone)
		}
		if age == maxLateRepairAge {
			delete(r.ages, zone)
		}
	}
	return dueZones
}

// runRepairs calls repairZones until ctx ends, for at most a fifth of the time.
func (r *lateRepairs) runRepairs(ctx context.Context, repairZones func(zones []uint16)) {
	for pause := lateRepairInterval; wait.Sleep(ctx, pause) == nil; {
		start := time.Now()
		if zones := r.advanceTick(); len(zones) > 0 {
			repairZones(zones)
		}
		pause = max(lateRepairInterval, 4*time.Since(start))
	}
}

func (s *Switch) repairLateTransfers(ctx context.Context) {
	var lastWarning time.Time
	s.lateRepairs.runRepairs(ctx, func(zones []uint16) {
		err := control.RunInNamespace(s.config.RunDirectory, func() error { return conntrack.ClearMaxACK(zones) })
		if err != nil && ctx.Err() == nil && time.Since(lastWarning) > time.Minute {
			lastWarning = time.Now()
			s.logger.Warn("cannot repair the transferred TCP connections; their resets may be dropped", "error", err)
		}
	})
}
