package scenario

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

// claimOrderTimeout is how long a fault whose target cannot be resolved holds
// up the next one. Otherwise simultaneous faults resolve in the file's order.
const claimOrderTimeout = 10 * time.Millisecond

// NewReplay returns the scenario that injects the faults of replayed. On other machines, it only announces those of controllers.
func NewReplay(replayed *workload.Workload) Scenario {
	scenario := Scenario{Name: "replay", Remote: true, DetectsFaults: true}
	if len(replayed.Changes) > 0 {
		scenario.DefaultDuration = replayed.Changes[len(replayed.Changes)-1].At + time.Millisecond
	}
	var partitionTargets []string
	for _, planned := range replayed.Faults {
		action := fault.Action(planned.Action)
		scenario.NeedsProxies = scenario.NeedsProxies || action.NeedsProxies()
		scenario.NeedsOldDisks = scenario.NeedsOldDisks || action == fault.RestoreOldDisk
		if action == fault.PartitionAgents {
			partitionTargets = append(partitionTargets, planned.Target)
		}
	}
	scenario.SelectPartitionable = func(hypervisors []string) (selected []string) {
		for _, target := range partitionTargets {
			selected = append(selected, selectRange(hypervisors, target)...)
		}
		slices.Sort(selected)
		return slices.Compact(selected)
	}
	scenario.runScript = func(ctx context.Context, e *Environment) error { return e.replayFaults(ctx, replayed.Faults) }
	return scenario
}

// selectRange returns those of hypervisors that target, a validated "hypervisors:A-B", names.
func selectRange(hypervisors []string, target string) []string {
	first, last, _ := workload.ParseHypervisorRange(target)
	return slices.DeleteFunc(slices.Clone(hypervisors), func(hypervisor string) bool {
		index, err := strconv.Atoi(strings.TrimPrefix(hypervisor, "hv-"))
		return err != nil || index < first || index > last || workload.FormatHypervisor(index) != hypervisor
	})
}

func (e *Environment) replayFaults(ctx context.Context, faults []workload.Fault) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, planned := range faults {
		if e.sleepUntilOffset(groupContext, planned.At) != nil {
			break
		}
		action := fault.Action(planned.Action)
		if action.TargetsAgents() {
			group.Go(func() error {
				return e.Injector.InjectAgents(groupContext, action, selectRange(e.Hypervisors, planned.Target), nil, planned.Duration)
			})
			continue
		}
		claimed := make(chan struct{})
		group.Go(func() error {
			if e.Cluster == nil {
				defer close(claimed)
				return e.Injector.AnnounceFault(groupContext, e.Topology.Controllers, action, fault.Target(planned.Target), planned.Duration)
			}
			controller, err := e.Injector.ClaimController(groupContext, fault.Target(planned.Target))
			close(claimed)
			if err != nil {
				return err
			}
			if e.BeforeFault != nil {
				e.BeforeFault(groupContext, controller)
			}
			return e.Injector.InjectController(groupContext, action, controller, planned.Duration)
		})
		select {
		case <-claimed:
		case <-time.After(claimOrderTimeout):
		}
	}
	return group.Wait()
}
