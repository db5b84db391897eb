package scenario

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

// leaderCrashDelay is the time from the zone's return to the crash of the leader.
const leaderCrashDelay = time.Second

func newZoneLoss() Scenario {
	return Scenario{
		Name:          "zone-loss",
		Description:   "One of three zones, with the leader and a third of the agents, is silent for 35 s, or --outage. The leader crashes 1 s after its return.",
		MinVoterCount: 5, Outage: 35 * time.Second, LosesZone: true, Remote: true, SelectPartitionable: selectLostHypervisors,
		runScript: runZoneLoss, faultDuration: leaderCrashDelay + crashDuration + ConvergenceTimeout + recoveryAllowance,
	}
}

func selectLostHypervisors(hypervisors []string) (selected []string) {
	for index, hypervisor := range hypervisors {
		if workload.IsInLostZone(index) {
			selected = append(selected, hypervisor)
		}
	}
	return selected
}

// runZoneLoss follows the clock, because the workload's evacuation does.
func runZoneLoss(ctx context.Context, e *Environment) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return e.silenceLeaderZone(groupContext) })
	group.Go(func() error {
		if err := e.sleepUntilOffset(groupContext, e.LeadIn); err != nil {
			return err
		}
		return e.Injector.InjectAgents(groupContext, fault.PartitionAgents, selectLostHypervisors(e.Hypervisors), nil, e.Outage)
	})
	group.Go(func() error {
		if err := e.sleepUntilOffset(groupContext, e.LeadIn+e.Outage+leaderCrashDelay); err != nil {
			return err
		}
		if e.Cluster == nil {
			return e.Injector.AnnounceFault(groupContext, e.Topology.Controllers, fault.Kill, fault.Leader, crashDuration)
		}
		return e.injectFault(groupContext, fault.Kill, fault.Leader, crashDuration)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := e.sleepUntilOffset(ctx, e.LeadIn+e.Outage+leaderCrashDelay+crashDuration); err != nil {
		return err
	}
	if err := e.WaitForConvergence(ctx); err != nil {
		return err
	}
	return e.waitForRecovery(ctx)
}

// silenceLeaderZone announces the fault of controllers on other machines at once, so that their operator has LeadIn to prepare it.
func (e *Environment) silenceLeaderZone(ctx context.Context) error {
	if e.Cluster == nil {
		for _, controller := range e.Topology.Controllers {
			if controller.Zone == topology.FirstZone {
				e.Injector.AnnounceFaultAt(controller, fault.Pause, e.Start.Add(e.LeadIn), e.Outage)
			}
		}
		return nil
	}
	if err := e.sleepUntilOffset(ctx, e.LeadIn); err != nil {
		return err
	}
	leader, err := e.Injector.ClaimController(ctx, fault.Leader)
	if err != nil {
		return err
	}
	return e.Injector.SilenceZone(ctx, leader.Zone, e.Outage)
}
