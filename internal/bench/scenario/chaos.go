package scenario

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// partitionAllAgents stands for fault.PartitionAgents on every hypervisor.
const partitionAllAgents fault.Action = "partition_all_agents"

// selectChaosHypervisors returns the fifth of the hypervisors whose agents chaos faults.
func selectChaosHypervisors(hypervisors []string) []string {
	return hypervisors[:(len(hypervisors)+4)/5]
}

// runChaos runs four sequences of faults concurrently, so up to four
// controllers are faulty at once and the majority is sometimes lost. The disk
// faults share one sequence: each waits for the recovery from the last, since
// losing several disks at once can by design require an operator.
func runChaos(ctx context.Context, e *Environment) error {
	transient := []fault.Action{
		fault.Kill, fault.Kill, fault.Pause, fault.Stop, fault.Isolate, fault.Lag, fault.BlockInbound, fault.BlockOutbound, fault.SlowDisk, fault.Starve,
	}
	agentActions := []fault.Action{fault.RestartAgent, fault.RestartAgent, fault.PartitionAgents, fault.PartitionAgents}
	if e.Cluster.Controllers[0].Host != nil {
		transient = append(append(transient, fault.LinkActions...), fault.PartitionSite)
		agentActions = append(agentActions, partitionAllAgents)
	}
	shuffleActions(e.Random, transient...)
	sequences := [][]fault.Action{
		transient[:len(transient)/2],
		transient[len(transient)/2:],
		shuffleActions(e.Random, fault.Reboot, fault.WipeDisk, fault.CorruptDisk, fault.RestoreOldDisk),
		shuffleActions(e.Random, agentActions...),
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, actions := range sequences {
		random := rand.New(rand.NewPCG(e.Random.Uint64(), 0))
		group.Go(func() error {
			for _, action := range actions {
				if err := e.injectRandomly(ctx, action, random); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func shuffleActions(random *rand.Rand, actions ...fault.Action) []fault.Action {
	random.Shuffle(len(actions), func(a, b int) { actions[a], actions[b] = actions[b], actions[a] })
	return actions
}

// injectRandomly injects action after a random gap, on a random target, for a random duration.
func (e *Environment) injectRandomly(ctx context.Context, action fault.Action, random *rand.Rand) error {
	if err := wait.Sleep(ctx, drawDuration(random, 0, 5*time.Second)); err != nil {
		return err
	}
	duration := drawDuration(random, 100*time.Millisecond, 5*time.Second)
	switch {
	case action == partitionAllAgents:
		return e.Injector.InjectAgents(ctx, fault.PartitionAgents, e.Hypervisors, nil, duration)
	case action == fault.PartitionSite:
		return e.partitionSite(ctx, duration)
	case action.TargetsAgents():
		candidates := selectChaosHypervisors(e.Hypervisors)
		a, b := random.IntN(len(candidates)), random.IntN(len(candidates))
		return e.Injector.InjectAgents(ctx, action, slices.Clone(candidates[min(a, b):max(a, b)+1]), nil, duration)
	}
	targets := []fault.Target{fault.Leader, fault.Follower, fault.Busiest}
	return e.injectFault(ctx, action, targets[random.IntN(len(targets))], duration)
}
