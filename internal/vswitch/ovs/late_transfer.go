package ovs

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"slices"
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
	// path, unless it is "", has the keys of ages for the next agent.
	path string
}

// loadZones starts the schedule again for the zones that an earlier agent has left in the file at path.
func (r *lateRepairs) loadZones(path string) {
	var zones []uint16
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &zones) == nil {
		r.addZones(zones)
	}
	r.path = path
}

// saveZones requires mutex. After a failure, only a restart of the agent within maxLateRepairAge loses repairs.
func (r *lateRepairs) saveZones() {
	if r.path != "" {
		_ = writeRuntimeFile(r.path, slices.Sorted(maps.Keys(r.ages)))
	}
}

func (r *lateRepairs) addZones(zones []uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ages == nil {
		r.ages = map[uint16]int{}
	}
	previousCount := len(r.ages)
	for _, zone := range zones {
		r.ages[zone] = 0
	}
	if len(r.ages) > previousCount {
		r.saveZones()
	}
}

// advanceTick returns the zones whose age has become a power of two.
func (r *lateRepairs) advanceTick() (dueZones []uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousCount := len(r.ages)
	for zone, age := range r.ages {
		age++
		if r.ages[zone] = age; age&(age-1) == 0 {
			dueZones = append(dueZones, zone)
		}
		if age == maxLateRepairAge {
			delete(r.ages, zone)
		}
	}
	if len(r.ages) < previousCount {
		r.saveZones()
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
