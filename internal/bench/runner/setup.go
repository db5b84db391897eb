package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/benchfleet"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/load"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// setupTimeout bounds each wait before the load, and importTimeout the whole import.
	setupTimeout  = 3 * time.Minute
	importTimeout = 20 * time.Minute
	// balanceTimeout bounds the wait for agents to return to their first choice.
	balanceTimeout = time.Minute
)

// waitUntil is cluster.WaitUntil with a timeout. goal completes "waiting for".
func waitUntil(ctx context.Context, timeout time.Duration, goal string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := cluster.WaitUntil(ctx, func() error { return check(ctx) }); err != nil {
		return fmt.Errorf("waiting up to %v for %s: %w", timeout, goal, err)
	}
	return nil
}

func (r *run) waitForControllers(ctx context.Context) error {
	return waitUntil(ctx, setupTimeout, "the controllers", func(context.Context) error {
		for index, sample := range r.monitor.GetSamples() {
			if !sample.Status.GetReady() {
				return fmt.Errorf("%s is not ready", r.topology.Controllers[index].Name)
			}
		}
		return nil
	})
}

// waitForFleets follows the import, so that the many machines of the fleets can start during it.
func (r *run) waitForFleets(ctx context.Context) error {
	return waitUntil(ctx, setupTimeout, "the fleets", func(ctx context.Context) error {
		_, err := r.fleets.GetProgress(ctx)
		return err
	})
}

// assignWeights sets the voters' weight and computes the placement that follows.
func (r *run) assignWeights(ctx context.Context) error {
	var candidates []protocol.Controller
	for _, controller := range r.topology.Controllers {
		weight := uint32(intent.DefaultWeight)
		if controller.Voter && r.VoterWeight != nil {
			weight = *r.VoterWeight
			request := connect.NewRequest(&holdfastv1.SetWeightRequest{Controller: controller.Name, Weight: weight})
			if _, err := r.api.Cluster().SetWeight(ctx, request); err != nil {
				return fmt.Errorf("set the weight of %s: %w", controller.Name, err)
			}
		}
		candidates = append(candidates, protocol.Controller{Name: controller.Name, Weight: float64(weight), Zone: controller.Zone})
	}
	r.preferences = make(map[string][]string, len(r.hypervisors))
	for _, hypervisor := range r.hypervisors {
		protocol.RankControllers(hypervisor, candidates)
		for _, candidate := range candidates {
			r.preferences[hypervisor] = append(r.preferences[hypervisor], candidate.Name)
		}
	}
	return nil
}

// buildPlacement returns those of hypervisors whose first choice each controller is.
func (r *run) buildPlacement(hypervisors []string) map[string][]string {
	placement := make(map[string][]string)
	for _, hypervisor := range hypervisors {
		firstChoice := r.preferences[hypervisor][0]
		placement[firstChoice] = append(placement[firstChoice], hypervisor)
	}
	return placement
}

// waitForBalance returns when each controller has its share of the agents of hypervisors. No
// promise depends on that, so a timeout is only a warning.
func (r *run) waitForBalance(ctx context.Context, hypervisors []string) error {
	placement := r.buildPlacement(hypervisors)
	err := waitUntil(ctx, balanceTimeout, "the agents to return to their first choice", func(context.Context) error {
		for index, sample := range r.monitor.GetSamples() {
			name := r.topology.Controllers[index].Name
			if sessionCount := int(sample.Status.GetSessionCount()); sessionCount != len(placement[name]) {
				return fmt.Errorf("%s has %d agents, expected %d", name, sessionCount, len(placement[name]))
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		r.addWarning(err.Error())
	}
	return context.Cause(ctx)
}

func (r *run) importIntent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	existing, err := r.api.Intent().List(ctx, connect.NewRequest(&holdfastv1.ListRequest{PageSize: 1}))
	if err != nil {
		return err
	}
	if len(existing.Msg.Resources) > 0 {
		return errors.New("the cluster holds intent already; a run needs a new cluster")
	}
	status, err := r.api.Cluster().GetStatus(ctx, connect.NewRequest(&holdfastv1.GetStatusRequest{}))
	if err != nil {
		return err
	}
	r.evidence.InitialFeatureVersion = status.Msg.FeatureVersion
	if r.Replay == nil && status.Msg.FeatureVersion < intent.FeatureVersion3 {
		r.generateWorkload(false) // It has the same hypervisors.
	}
	bulkClient, err := r.newClient(true)
	if err != nil {
		return err
	}
	defer bulkClient.Close()

	r.Logger.Info("importing the intent", "operations", len(r.workload.Initial))
	start := time.Now()
	r.evidence.Calls, err = load.NewGenerator(bulkClient).Import(ctx, slices.Concat(r.workload.Initial, workload.NewProbeSetup()))
	r.report.ImportMs, r.report.ImportOperations = report.ToMilliseconds(time.Since(start)), len(r.workload.Initial)
	r.setupCount = len(r.evidence.Calls)
	if err != nil {
		return fmt.Errorf("import: %w", err)
	}
	version := r.evidence.Calls[r.setupCount-1].Version
	return waitUntil(ctx, setupTimeout, "every controller to apply the import", func(context.Context) error {
		for index, sample := range r.monitor.GetSamples() {
			if sample.Status.GetAppliedIndex() < version || !sample.Status.GetCurrent() {
				return fmt.Errorf("%s is at version %d of %d", r.topology.Controllers[index].Name, sample.Status.GetAppliedIndex(), version)
			}
		}
		return nil
	})
}

// measureClockOffsets returns zeros for local fleets, which share this process's clock.
func (r *run) measureClockOffsets(ctx context.Context) ([]benchfleet.ClockOffset, error) {
	if r.cluster != nil {
		return make([]benchfleet.ClockOffset, len(r.topology.Fleets)), nil
	}
	return r.fleets.MeasureClockOffsets(ctx)
}
