package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The actions that leave a controller running, but slow or partly unreachable.
const (
	SlowDisk       Action = "slow_disk"
	Starve         Action = "starve"
	SlowLink       Action = "slow_link"
	LossyLink      Action = "lossy_link"
	BlackHole      Action = "mtu_black_hole"
	FlapLink       Action = "flap_link"
	PartitionPaths Action = "partition_paths" // Half of the paths to the agents drop everything.
)

const (
	slowSyncDelay = 100 * time.Millisecond
	slowLinkDelay = 80 * time.Millisecond
	lossPercent   = 10
	blackHoleSize = 1400
	// A starved controller gets starvedShare of the CPU that it used during usageSampleDuration.
	starvedShare        = 0.1
	usageSampleDuration = 500 * time.Millisecond
	// A flapping link is down for flapDownDuration, and then up for flapUpDuration.
	flapDownDuration = 400 * time.Millisecond
	flapUpDuration   = 600 * time.Millisecond
)

// LinkActions lists the actions that need an underlay.
var LinkActions = []Action{SlowLink, LossyLink, BlackHole, FlapLink, PartitionPaths}

// NeedsUnderlay reports whether the action requires cluster.Options.Underlay.
func (a Action) NeedsUnderlay() bool { return slices.Contains(LinkActions, a) }

// IsDegradation reports whether the controller can still take part in a majority during the action.
func (a Action) IsDegradation() bool {
	return a == SlowDisk || a == Starve || a == Declared || a.NeedsUnderlay()
}

// prepareDegradation does what must precede the start of the fault, and returns the function that starts it.
func prepareDegradation(ctx context.Context, action Action, controller *cluster.Controller) (start func() (undo func() error, err error), err error) {
	host := controller.Host
	switch action {
	case SlowDisk:
		return func() (func() error, error) { return controller.DelaySyncs(slowSyncDelay), nil }, nil
	case Starve:
		cores, err := measureCores(ctx, controller)
		return func() (func() error, error) {
			return runUntilUndone(ctx, func(ctx context.Context) error { return controller.GetProcess().Throttle(ctx, cores*starvedShare) }), nil
		}, err
	case SlowLink:
		return func() (func() error, error) { return host.DelaySent(slowLinkDelay) }, nil
	case LossyLink:
		return func() (func() error, error) { return host.DropSent(lossPercent) }, nil
	case BlackHole:
		return func() (func() error, error) { return host.DropLarge(blackHoleSize) }, nil
	case FlapLink:
		return func() (func() error, error) {
			return runUntilUndone(ctx, func(ctx context.Context) error { return flapLink(ctx, host) }), nil
		}, nil
	case PartitionPaths:
		return host.DropHalfOfAgents, nil
	}
	return nil, fmt.Errorf("action %q is not a degradation", action)
}

func measureCores(ctx context.Context, controller *cluster.Controller) (float64, error) {
	before, beforeErr := controller.GetProcess().GetCPUTime()
	sleepErr := wait.Sleep(ctx, usageSampleDuration)
	after, afterErr := controller.GetProcess().GetCPUTime()
	return float64(max(after-before, time.Millisecond)) / float64(usageSampleDuration), errors.Join(beforeErr, sleepErr, afterErr)
}

func flapLink(ctx context.Context, host *underlay.Host) error {
	for ctx.Err() == nil {
		undo, err := host.DropAll()
		if err != nil {
			return err
		}
		_ = wait.Sleep(ctx, flapDownDuration)
		if err := undo(); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, flapUpDuration)
	}
	return nil
}

// runUntilUndone runs task in the background. undo cancels it and returns its error.
func runUntilUndone(ctx context.Context, task func(context.Context) error) (undo func() error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- task(ctx) }()
	return func() error {
		cancel()
		return <-result
	}
}
