package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/monitor"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

// regionRoundTrip is the distance between the zones of the profile region.
const regionRoundTrip = 2 * time.Millisecond

// waitForZones returns when every controller has committed its zone, so that the agents' ranking is that of assignWeights.
func (r *run) waitForZones(ctx context.Context) error {
	if r.topology.CountZones() == 0 {
		return nil
	}
	return waitUntil(ctx, setupTimeout, "the controllers to publish their zones", func(ctx context.Context) error {
		status, err := r.api.Cluster().GetStatus(ctx, connect.NewRequest(&holdfastv1.GetStatusRequest{}))
		if err != nil {
			return err
		}
		zones := map[string]string{}
		for _, controller := range status.Msg.Controllers {
			zones[controller.GetMember().GetName()] = controller.GetMember().GetZone()
		}
		for _, controller := range r.topology.Controllers {
			if zones[controller.Name] != controller.Zone {
				return fmt.Errorf("%s has zone %q, expected %q", controller.Name, zones[controller.Name], controller.Zone)
			}
		}
		return nil
	})
}

// moveLeaderToFirstZone drains the voters of the other zones until one of topology.FirstZone leads.
func (r *run) moveLeaderToFirstZone(ctx context.Context) error {
	if !r.Scenario.LosesZone {
		return nil
	}
	var drained []string
	err := waitUntil(ctx, setupTimeout, "a leader in "+topology.FirstZone, func(ctx context.Context) error {
		index := slices.IndexFunc(r.monitor.GetSamples(), monitor.Sample.IsLeader)
		if index < 0 {
			return fmt.Errorf("none of %d controllers leads", len(r.topology.Controllers))
		}
		leader := r.topology.Controllers[index]
		if leader.Zone == topology.FirstZone {
			return nil
		}
		drained = append(drained, leader.Name)
		if _, err := r.api.Cluster().Drain(ctx, connect.NewRequest(&holdfastv1.DrainRequest{Controller: leader.Name})); err != nil {
			return err
		}
		return fmt.Errorf("%s of %s leads", leader.Name, leader.Zone)
	})
	for _, name := range slices.Compact(drained) {
		if err == nil {
			_, err = r.api.Cluster().Drain(ctx, connect.NewRequest(&holdfastv1.DrainRequest{Controller: name, Undo: true}))
		}
	}
	return err
}

// markZoneLoss sets InZoneLoss in the events of the lost zone, and warns if the fault was milder than the scenario defines it.
func (r *run) markZoneLoss() {
	if !r.Scenario.LosesZone {
		return
	}
	// A controller's clock and its operator's reaction may each add to the planned time.
	const tolerance = 2 * time.Second
	planned := r.loadInterval.Start.Add(r.Scenario.GetZoneLoss().Start)
	voterCount, hasLeader := 0, false
	for index := range r.events {
		if event := &r.events[index]; (fault.Interval{Start: planned.Add(-tolerance), End: planned.Add(tolerance)}).Contains(event.Start) && event.Action != fault.Kill {
			event.InZoneLoss, hasLeader = true, hasLeader || event.WasLeader
			if event.Voter {
				voterCount++
			}
		}
	}
	if expectedCount := (r.topology.GetVoterCount() + 2) / 3; voterCount < expectedCount || !hasLeader {
		r.addWarning(fmt.Sprintf("the lost zone had %d voters (leader included: %v), expected %d with the leader", voterCount, hasLeader, expectedCount))
	}
}
