package scenario

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// crashDuration puts the restart after the fault window.
	crashDuration   = 6 * time.Second
	silenceDuration = 10 * time.Second
)

// All lists the scenarios.
var All = []Scenario{
	{Name: "steady", Description: "No fault.", DefaultDuration: 20 * time.Second, Remote: true, runScript: runNoFault},
	newIdleFailover(),
	newSingleFault("crash-leader", "SIGKILL the leader; restart it after 6 s.", fault.Kill, fault.Leader, crashDuration),
	newSingleFault("crash-follower", "SIGKILL a follower; restart it after 6 s.", fault.Kill, fault.Follower, crashDuration),
	newSingleFault("pause-leader", "SIGSTOP the leader for 10 s.", fault.Pause, fault.Leader, silenceDuration),
	newSingleFault("pause-follower", "SIGSTOP a follower for 10 s.", fault.Pause, fault.Follower, silenceDuration),
	{
		Name: "snapshot-storm", Description: "Kill the busiest controller; its agents all stream full snapshots from one survivor.",
		MinVoterCount: 3, FullSnapshots: true, runFault: runSnapshotStorm, faultDuration: crashDuration + time.Second,
	},
	newLaggingMaster("lagging-master", "Kill the busiest controller while a follower's replication lags by 3 s.", false),
	newLaggingMaster("lagging-master-only", "As lagging-master, and for 4 s its agents reach only the lagging follower.", true),
	newSingleFault("isolate-master", "Cut the leader off from its peers for 10 s; its agents still reach it.", fault.Isolate, fault.Leader, silenceDuration),
	newSingleFault("isolate-follower", "As isolate-master, for a follower.", fault.Isolate, fault.Follower, silenceDuration),
	{
		Name: "majority-loss", Description: "Kill a majority; one returns after 10 s and the rest 5 s later.",
		runFault: runMajorityLoss, faultDuration: silenceDuration + 5*time.Second,
	},
	{
		Name: "majority-partition", Description: "Cut a majority off from each other and from the rest for 6 s; clients still reach all.",
		MinVoterCount: 3, NeedsProxies: true, runFault: runMajorityPartition, faultDuration: crashDuration,
	},
	{
		Name: "rolling-restart", Description: "Stop each controller gracefully and restart it, in turn.",
		MinVoterCount: 3, runFault: runRollingRestart, faultDuration: time.Minute,
	},
	newDegradation("slow-disk-leader", "each of the leader's syncs takes 100 ms", fault.SlowDisk, fault.Leader),
	newDegradation("slow-disk-follower", "each of a follower's syncs takes 100 ms", fault.SlowDisk, fault.Follower),
	newDegradation("slow-link-leader", "all that the leader sends is delayed by 80 ms", fault.SlowLink, fault.Leader),
	newDegradation("slow-link-follower", "all that a follower sends is delayed by 80 ms", fault.SlowLink, fault.Follower),
	newDegradation("lossy-leader", "the leader loses 10% of the packets that it sends", fault.LossyLink, fault.Leader),
	newDegradation("lossy-master", "a follower loses 10% of the packets that it sends", fault.LossyLink, fault.Follower),
	newDegradation("starved-leader", "the leader gets a tenth of the CPU that it needs", fault.Starve, fault.Leader),
	newDegradation("starved-master", "a follower gets a tenth of the CPU that it needs", fault.Starve, fault.Follower),
	newDegradation("mtu-leader", "the leader's links drop packets above 1,400 bytes", fault.BlackHole, fault.Leader),
	newDegradation("mtu-follower", "a follower's links drop packets above 1,400 bytes", fault.BlackHole, fault.Follower),
	newDegradation("flapping-leader", "the leader's link is down for 400 ms of each second", fault.FlapLink, fault.Leader),
	newDegradation("flapping-follower", "a follower's link is down for 400 ms of each second", fault.FlapLink, fault.Follower),
	newDegradation("partial-master", "half of the paths between a follower and the agents drop everything", fault.PartitionPaths, fault.Follower),
	{
		Name: "agent-partition", Description: "For 20 s, or --outage, no agent reaches any controller.",
		Outage: 20 * time.Second, PartitionsAllAgents: true, Remote: true, runFault: runAgentPartition, faultDuration: ConvergenceTimeout,
	},
	{
		Name: "cold-start", Description: "All agents start with empty switches while the load runs.",
		SelectLate: slices.Clone[[]string], lateStart: leadIn, Remote: true, runScript: waitForColdStart, faultDuration: leadIn + ConvergenceTimeout + recoveryAllowance,
	},
	{
		Name: "chaos", Description: "Every fault action once, in a seeded order, overlapping.", WatcherCount: 1,
		MinVoterCount: 5, NeedsProxies: true, PrefersUnderlay: true, NeedsSyncDelay: true,
		NeedsOldDisks: true, LosesUnsyncedWrites: true, SelectPartitionable: selectChaosHypervisors,
		SelectLate: selectChaosHypervisors, lateStart: leadIn + 3*time.Second, runFault: runChaos, faultDuration: 90 * time.Second,
	},
	{Name: "soak", Description: "SIGSTOP a random controller or fleet for 150 ms about once a second.", DefaultDuration: time.Minute, runScript: runSoak},
	{Name: "stalls", Description: "SIGSTOP each controller for 20 to 100 ms, at random, every 2 s on average.", DefaultDuration: 30 * time.Second, runScript: runStalls},
	{
		Name: "power-loss", Description: "Cut the power of all controllers at once, which drops unsynced writes; they return after 3 s.",
		LosesUnsyncedWrites: true, runFault: runPowerLoss, faultDuration: 10 * time.Second,
	},
	{
		Name: "old-disk", Description: "Of a majority that has the latest changes, one returns with an old disk, beside the voters that missed them.",
		MinVoterCount: 3, NeedsOldDisks: true, runFault: runOldDisk, faultDuration: 10 * time.Second,
	},
	{
		Name: "site-loss", Description: "40% of the controllers, the leader among them, are silent for 10 s, or --outage, and then reboot.",
		MinVoterCount: 5, Outage: silenceDuration, runFault: runSiteLoss, faultDuration: ConvergenceTimeout,
	},
	{
		Name: "site-partition", Description: "The same controllers reach only each other for 15 s, or --outage.",
		MinVoterCount: 5, NeedsUnderlay: true, Outage: 15 * time.Second, runFault: runSitePartition, faultDuration: ConvergenceTimeout,
	},
	newZoneLoss(),
	{
		Name: "external", Description: "With --topology: detect the faults that you inject.",
		DefaultDuration: time.Minute, Remote: true, DetectsFaults: true, runScript: runNoFault,
	},
	{
		Name: "external-storm", Description: "As external; if controller-0 fails, its agents all stream full snapshots from controller-1.",
		DefaultDuration: time.Minute, MinVoterCount: 3, Remote: true, DetectsFaults: true, FullSnapshots: true, runScript: prepareExternalStorm,
	},
}

func runNoFault(context.Context, *Environment) error { return nil }

func newSingleFault(name, description string, action fault.Action, target fault.Target, duration time.Duration) Scenario {
	return Scenario{
		Name: name, Description: description, MinVoterCount: 3, NeedsProxies: action.NeedsProxies(), faultDuration: duration,
		runFault: func(ctx context.Context, e *Environment) error { return e.injectFault(ctx, action, target, duration) },
	}
}

func newDegradation(name, condition string, action fault.Action, target fault.Target) Scenario {
	scenario := newSingleFault(name, "For 10 s, "+condition+".", action, target, silenceDuration)
	scenario.NeedsUnderlay, scenario.NeedsSyncDelay = action.NeedsUnderlay(), action == fault.SlowDisk
	return scenario
}

func newIdleFailover() Scenario {
	scenario := newSingleFault("idle-failover", "Kill the leader with no load; no switch may be written.", fault.Kill, fault.Leader, crashDuration)
	scenario.Idle = true
	return scenario
}

// confineAgents lets the agents of faulty reach only faulty and survivor. They
// still reach a current controller, so this suspends no promise.
func (e *Environment) confineAgents(ctx context.Context, faulty, survivor string) (undo func() error, err error) {
	return e.Agents.InjectFault(ctx, fault.RestrictAgents, e.Placement[faulty], []string{faulty, survivor})
}

func runSnapshotStorm(ctx context.Context, e *Environment) error {
	faulty, err := e.Injector.ClaimController(ctx, fault.Busiest)
	if err != nil {
		return err
	}
	survivor := e.Cluster.Controllers[(faulty.Index+1)%len(e.Cluster.Controllers)]
	undo, err := e.confineAgents(ctx, faulty.Name, survivor.Name)
	if err != nil {
		return err
	}
	// The agents replace their standby connections.
	if err := wait.Sleep(ctx, time.Second); err != nil {
		return err
	}
	if err := e.Injector.InjectController(ctx, fault.Kill, faulty, crashDuration); err != nil {
		return err
	}
	// Undone earlier, the agents would first spread over the other survivors.
	if err := e.WaitForBalance(ctx); err != nil {
		return err
	}
	return undo()
}

func prepareExternalStorm(ctx context.Context, e *Environment) error {
	_, err := e.confineAgents(ctx, e.Topology.Controllers[0].Name, e.Topology.Controllers[1].Name)
	return err
}

func newLaggingMaster(name, description string, restrictAgents bool) Scenario {
	// The master dies once the lag has built up, and returns before the lag ends.
	const killOffset = fault.LagDelay + 2*time.Second
	const lagDuration = killOffset + crashDuration + time.Second
	runFault := func(ctx context.Context, e *Environment) error {
		lagging, err := e.Injector.ClaimController(ctx, fault.Follower)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return e.Injector.InjectController(ctx, fault.Lag, lagging, lagDuration) })
		group.Go(func() error {
			if err := wait.Sleep(ctx, killOffset); err != nil {
				return err
			}
			faulty, err := e.Injector.ClaimController(ctx, fault.Busiest)
			if err != nil {
				return err
			}
			if restrictAgents {
				group.Go(func() error {
					return e.Injector.InjectAgents(ctx, fault.RestrictAgents, e.Placement[faulty.Name], []string{faulty.Name, lagging.Name}, 4*time.Second)
				})
			}
			return e.Injector.InjectController(ctx, fault.Kill, faulty, crashDuration)
		})
		return group.Wait()
	}
	return Scenario{Name: name, Description: description, MinVoterCount: 5, NeedsProxies: true, runFault: runFault, faultDuration: lagDuration}
}

// claimVoters claims the leader and voterCount-1 followers.
func (e *Environment) claimVoters(ctx context.Context, voterCount int) (voters []*cluster.Controller, err error) {
	for target := fault.Leader; len(voters) < voterCount; target = fault.Follower {
		voter, err := e.Injector.ClaimController(ctx, target)
		if err != nil {
			return nil, err
		}
		voters = append(voters, voter)
	}
	return voters, nil
}

// injectTogether applies action to all controllers at once. The first
// returns after duration, and the others laterBy after it.
func (e *Environment) injectTogether(ctx context.Context, action fault.Action, controllers []*cluster.Controller, duration, laterBy time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, controller := range controllers {
		group.Go(func() error {
			return e.Injector.InjectController(ctx, action, controller, duration+time.Duration(min(index, 1))*laterBy)
		})
	}
	return group.Wait()
}

func runMajorityLoss(ctx context.Context, e *Environment) error {
	targets, err := e.claimVoters(ctx, (e.Topology.GetVoterCount()+1)/2)
	if err != nil {
		return err
	}
	return e.injectTogether(ctx, fault.Kill, targets, silenceDuration, 5*time.Second)
}

func runMajorityPartition(ctx context.Context, e *Environment) error {
	targets, err := e.claimVoters(ctx, (e.Topology.GetVoterCount()+1)/2)
	if err != nil {
		return err
	}
	return e.injectTogether(ctx, fault.Isolate, targets, crashDuration, 0)
}

// runOldDisk lets the restored controller and the lagging ones, a majority, run
// alone for 3 s. If they trusted its disk, they would lose 2 s of changes.
func runOldDisk(ctx context.Context, e *Environment) error {
	const lagDuration, restartDuration, aloneDuration = 2 * time.Second, 500 * time.Millisecond, 3 * time.Second
	voters, err := e.claimVoters(ctx, e.Topology.GetVoterCount())
	if err != nil {
		return err
	}
	current, lagging := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.injectTogether(ctx, fault.Kill, lagging, lagDuration+restartDuration, 0) })
	if wait.Sleep(ctx, lagDuration) == nil {
		group.Go(func() error { return e.injectTogether(ctx, fault.Kill, current[1:], restartDuration+aloneDuration, 0) })
		group.Go(func() error {
			return e.Injector.InjectController(ctx, fault.RestoreOldDisk, current[0], restartDuration)
		})
	}
	return group.Wait()
}

func runPowerLoss(ctx context.Context, e *Environment) error {
	return e.injectTogether(ctx, fault.Reboot, e.Cluster.Controllers, 3*time.Second, 0)
}

// claimSite returns 40% of the voters, the leader among them, and 40% of the non-voters.
func (e *Environment) claimSite(ctx context.Context) ([]*cluster.Controller, error) {
	voterCount := e.Topology.GetVoterCount()
	voters, err := e.claimVoters(ctx, voterCount*2/5)
	nonVoters := e.Cluster.Controllers[voterCount:]
	return slices.Concat(voters, nonVoters[:(len(nonVoters)*2+2)/5]), err
}

func (e *Environment) partitionSite(ctx context.Context, duration time.Duration) error {
	site, err := e.claimSite(ctx)
	if err != nil {
		return err
	}
	return e.Injector.PartitionSite(ctx, site, duration)
}

func runSitePartition(ctx context.Context, e *Environment) error {
	if err := e.partitionSite(ctx, e.Outage); err != nil {
		return err
	}
	return e.WaitForConvergence(ctx)
}

func runSiteLoss(ctx context.Context, e *Environment) error {
	site, err := e.claimSite(ctx)
	if err != nil {
		return err
	}
	if err := e.injectTogether(ctx, fault.PowerOff, site, e.Outage, 0); err != nil {
		return err
	}
	return e.WaitForConvergence(ctx)
}

func runAgentPartition(ctx context.Context, e *Environment) error {
	if err := e.Injector.InjectAgents(ctx, fault.PartitionAgents, e.Hypervisors, nil, e.Outage); err != nil {
		return err
	}
	return e.WaitForConvergence(ctx)
}

func waitForColdStart(ctx context.Context, e *Environment) error {
	if err := e.sleepUntilOffset(ctx, leadIn); err != nil {
		return err
	}
	if err := e.WaitForConvergence(ctx); err != nil {
		return err
	}
	return e.waitForRecovery(ctx)
}

// runRollingRestart proceeds as an operator would: to the next controller once the last has its agents back.
func runRollingRestart(ctx context.Context, e *Environment) error {
	for index, controller := range e.Cluster.Controllers {
		if index > 0 {
			if err := e.WaitForBalance(ctx); err != nil {
				return err
			}
		}
		if err := e.Injector.InjectController(ctx, fault.Stop, controller, 0); err != nil {
			return err
		}
	}
	return nil
}
