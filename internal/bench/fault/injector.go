package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/monitor"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// LagDelay is the replication delay of the Lag action.
	LagDelay = 3 * time.Second
	// recoveryTimeout bounds the wait for a target, and for a controller to become current after a fault.
	recoveryTimeout = 2 * time.Minute
)

// Target selects a controller among those that answer and have no active fault.
type Target string

// The targets. Follower is a random voter that does not lead; Busiest has the most agents.
const (
	Leader   Target = "leader"
	Follower Target = "follower"
	Busiest  Target = "busiest"
)

// Agents applies faults to agents.
type Agents interface {
	// InjectFault applies action to the agents of hypervisors. For
	// RestrictAgents, reachable names the controllers that they can still reach.
	InjectFault(ctx context.Context, action Action, hypervisors, reachable []string) (undo func() error, err error)
}

// Injector injects faults and records them. It is safe for concurrent use.
type Injector struct {
	cluster *cluster.Cluster
	monitor *monitor.Monitor
	agents  Agents
	logger  *slog.Logger

	mutex  sync.Mutex
	random *rand.Rand
	// claimed has the indexes of controllers.
	claimed           map[int]bool
	events, announced []Event
}

// NewInjector returns an injector whose random choices follow seed. local may
// be nil if the faults of controllers are only announced.
func NewInjector(local *cluster.Cluster, observer *monitor.Monitor, agents Agents, seed uint64, logger *slog.Logger) *Injector {
	return &Injector{
		cluster: local, monitor: observer, agents: agents, logger: logger,
		random: rand.New(rand.NewPCG(seed, 0)), claimed: make(map[int]bool),
	}
}

// GetEvents returns the finished faults in order of start.
func (i *Injector) GetEvents() []Event {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.SortedFunc(slices.Values(i.events), func(a, b Event) int { return a.Start.Compare(b.Start) })
}

func (i *Injector) recordEvent(event Event) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.events = append(i.events, event)
}

// ClaimController waits until a controller matches target, and excludes it
// from other claims until its next fault ends.
func (i *Injector) ClaimController(ctx context.Context, target Target) (*cluster.Controller, error) {
	index, err := i.claimIndex(ctx, i.cluster.Topology.Controllers, target)
	if err != nil {
		return nil, err
	}
	return i.cluster.Controllers[index], nil
}

// AnnounceFault resolves target among controllers, which run on other machines, and logs that
// their operator is to apply action now. The controller is excluded from other claims for duration.
func (i *Injector) AnnounceFault(ctx context.Context, controllers []topology.Controller, action Action, target Target, duration time.Duration) error {
	index, err := i.claimIndex(ctx, controllers, target)
	if err != nil {
		return err
	}
	i.AnnounceFaultAt(controllers[index], action, time.Now(), duration)
	time.AfterFunc(duration, func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		delete(i.claimed, index)
	})
	return nil
}

// AnnounceFaultAt logs that the operator of controller is to apply action at start.
func (i *Injector) AnnounceFaultAt(controller topology.Controller, action Action, start time.Time, duration time.Duration) {
	i.logger.Info("fault due", "action", action, "controller", controller.Name, "unix_ms", start.UnixMilli(), "duration_ms", duration.Milliseconds())
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.announced = append(i.announced, Event{Action: action, Controller: controller.Name, Start: start, End: start.Add(duration)})
}

// GetAnnouncedEvents returns the announced faults, with their planned Start and End.
func (i *Injector) GetAnnouncedEvents() []Event {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Clone(i.announced)
}

func (i *Injector) claimIndex(ctx context.Context, controllers []topology.Controller, target Target) (index int, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = cluster.WaitUntil(ctx, func() error {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		index = i.findController(controllers, target)
		if index < 0 {
			return fmt.Errorf("no controller without a fault matches target %q", target)
		}
		i.claimed[index] = true
		return nil
	})
	return index, err
}

// findController returns an index of controllers, or -1.
func (i *Injector) findController(controllers []topology.Controller, target Target) int {
	samples := i.monitor.GetSamples()
	best := -1
	var bestScore uint64
	for index, controller := range controllers {
		sample := samples[index]
		if i.claimed[index] || sample.Status == nil {
			continue
		}
		var score uint64
		switch {
		case target == Leader && sample.IsLeader():
			score = sample.Status.Term
		case target == Follower && controller.Voter && sample.Status.Role != "leader":
			score = 1 + i.random.Uint64N(1<<32)
		case target == Busiest:
			score = 1 + uint64(sample.Status.SessionCount)
		}
		if score > bestScore {
			best, bestScore = index, score
		}
	}
	return best
}

// IsLeader reports whether controller led when it was last polled.
func (i *Injector) IsLeader(controller *cluster.Controller) bool {
	return i.monitor.GetSamples()[controller.Index].IsLeader()
}

// InjectController applies action to controller, undoes it after duration and
// returns when the controller is current again.
func (i *Injector) InjectController(ctx context.Context, action Action, controller *cluster.Controller, duration time.Duration) (err error) {
	start := func() (func() error, error) { return i.applyAction(ctx, action, controller) }
	if action.IsDegradation() {
		start, err = prepareDegradation(ctx, action, controller)
		if err != nil {
			return err
		}
	}
	return i.runFault(ctx, action, controller, duration, start)
}

// PartitionSite cuts site off from all other controllers, the agents and the clients for
// duration, and returns when all of it is current again. It needs an underlay.
func (i *Injector) PartitionSite(ctx context.Context, site []*cluster.Controller, duration time.Duration) error {
	var hosts []*underlay.Host
	for _, controller := range site {
		hosts = append(hosts, controller.Host)
	}
	var group errgroup.Group
	for _, controller := range site {
		group.Go(func() error {
			return i.runFault(ctx, PartitionSite, controller, duration, func() (func() error, error) { return controller.Host.DropOutside(hosts) })
		})
	}
	return group.Wait()
}

// SilenceZone is PartitionSite for the controllers of zone. Without an underlay it pauses them.
func (i *Injector) SilenceZone(ctx context.Context, zone string, duration time.Duration) error {
	site := slices.DeleteFunc(slices.Clone(i.cluster.Controllers), func(controller *cluster.Controller) bool { return controller.Zone != zone })
	if site[0].Host != nil {
		return i.PartitionSite(ctx, site, duration)
	}
	var group errgroup.Group
	for _, controller := range site {
		group.Go(func() error { return i.InjectController(ctx, Pause, controller, duration) })
	}
	return group.Wait()
}

func (i *Injector) runFault(ctx context.Context, action Action, controller *cluster.Controller, duration time.Duration, start func() (undo func() error, err error)) error {
	event := Event{
		Action: action, Controller: controller.Name, Voter: controller.Voter,
		WasLeader: i.IsLeader(controller), Start: time.Now(),
	}
	undo, err := start()
	if err != nil {
		return fmt.Errorf("%s %s: %w", action, controller.Name, err)
	}
	event.Injected = time.Now()
	i.logger.Info("fault injected", "action", action, "controller", controller.Name, "leader", event.WasLeader, "duration", duration)
	interruption := wait.Sleep(ctx, duration) // A scenario that has failed elsewhere must not leave this fault in force.
	event.End = time.Now()
	if err := undo(); err != nil {
		return fmt.Errorf("undo %s of %s: %w", action, controller.Name, err)
	}
	undone := time.Now()
	i.logger.Info("fault ended", "action", action, "controller", controller.Name)
	i.mutex.Lock()
	delete(i.claimed, controller.Index)
	i.mutex.Unlock()

	event.Available, err = i.waitForSample(ctx, controller, undone, func(sample monitor.Sample) bool { return sample.Condition >= monitor.Stale })
	if err == nil {
		event.Recovered, err = i.waitForSample(ctx, controller, undone, func(sample monitor.Sample) bool { return sample.Status.GetReady() })
	}
	if err != nil {
		event.Recovered = time.Now()
		err = fmt.Errorf("%s did not recover from %s: %w", controller.Name, action, err)
	}
	i.recordEvent(event)
	return cmp.Or(interruption, err)
}

// waitForSample returns the time at which a poll sent after since satisfied accept.
func (i *Injector) waitForSample(ctx context.Context, controller *cluster.Controller, since time.Time, accept func(monitor.Sample) bool) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err := cluster.WaitUntil(ctx, func() error {
		sample := i.monitor.GetSamples()[controller.Index]
		switch {
		case sample.SentAt.After(since) && accept(sample):
			return nil
		case sample.Status == nil:
			return errors.New("it is unreachable")
		}
		return fmt.Errorf("role %q, leader %q, recovery_state %q", sample.Status.Role, sample.Status.Leader, sample.Status.RecoveryState)
	})
	return time.Now(), err
}

func (i *Injector) applyAction(ctx context.Context, action Action, controller *cluster.Controller) (undo func() error, err error) {
	var heal func()
	switch action {
	case Kill:
		controller.Kill()
		return controller.Start, nil
	case Stop:
		return controller.Start, controller.Stop(ctx)
	case Reboot:
		return controller.Start, controller.PowerOff()
	case WipeDisk:
		return controller.Start, controller.WipeDisk()
	case CorruptDisk:
		return controller.Start, controller.CorruptDisk()
	case RestoreOldDisk:
		// A machine is restored by a reboot, so no runtime record gives the old disk away.
		return controller.Start, errors.Join(controller.PowerOff(), controller.RestoreDisk())
	case PowerOff:
		controller.GetProcess().StartPause()
		return func() error { return errors.Join(controller.PowerOff(), controller.Start()) }, nil
	case Pause:
		controller.GetProcess().StartPause()
		heal = controller.Resume
	case Isolate:
		heal = i.cluster.Isolate(controller)
	case BlockInbound:
		heal = i.cluster.BlockInbound(controller)
	case BlockOutbound:
		heal = i.cluster.BlockOutbound(controller)
	case Lag:
		heal = i.cluster.DelayInbound(controller, LagDelay)
	default:
		return nil, errors.New("not an action on a controller")
	}
	return func() error { heal(); return nil }, nil
}

// InjectAgents applies action to the agents of hypervisors and undoes it after
// duration. reachable is as for Agents.InjectFault.
func (i *Injector) InjectAgents(ctx context.Context, action Action, hypervisors, reachable []string, duration time.Duration) error {
	event := Event{Action: action, Hypervisors: hypervisors, Start: time.Now()}
	undo, err := i.agents.InjectFault(ctx, action, hypervisors, reachable)
	if err != nil {
		return fmt.Errorf("%s: %w", action, err)
	}
	event.Injected = time.Now()
	i.logger.Info("fault injected", "action", action, "agents", len(hypervisors), "duration", duration)
	interruption := wait.Sleep(ctx, duration) // As in runFault, the fault is undone in any case.
	event.End = time.Now()
	if err := undo(); err != nil {
		return fmt.Errorf("undo %s: %w", action, err)
	}
	event.Available = time.Now()
	event.Recovered = event.Available
	i.logger.Info("fault ended", "action", action, "agents", len(hypervisors))
	i.recordEvent(event)
	return interruption
}
