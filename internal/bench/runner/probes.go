package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// maxProbedControllers bounds the concurrency of a register's history, in which its check is exponential.
	maxProbedControllers = 7
	// maxListedResources is the size of the intent above which the probe calls no List: each
	// one makes the apply loop copy pages, which would become part of the measured latency.
	maxListedResources = 100_000
	waitInterval       = 200 * time.Millisecond
	waitTimeout        = 250 * time.Millisecond
)

// waitSampler is a load.Applier that offers each acknowledged version to runWaits.
type waitSampler struct {
	*clientPool
	versions chan uint64
}

// Apply implements load.Applier.
func (s waitSampler) Apply(ctx context.Context, request *holdfastv1.ApplyRequest) (uint64, error) {
	version, err := s.clientPool.Apply(ctx, request)
	if err == nil {
		select {
		case s.versions <- version:
		default:
		}
	}
	return version, err
}

func (r *run) listProbedControllers() []topology.Controller {
	return r.topology.Controllers[:min(len(r.topology.Controllers), maxProbedControllers)]
}

// runProbes records the calls of the probes and a sample of waits, until ctx ends.
func (r *run) runProbes(ctx context.Context, sampler waitSampler) {
	services := map[string]holdfastv1connect.IntentServiceClient{}
	for _, controller := range r.listProbedControllers() {
		services[controller.Name] = r.Hooks.wrapService(holdfastv1connect.NewIntentServiceClient(r.httpClient, controller.GetAPIURL(), client.WithSchemaVersion()))
	}
	var routed, direct []history.RegisterCall
	var group sync.WaitGroup
	group.Go(func() { routed = workload.RunProbe(ctx, sampler.clients[0]) })
	group.Go(func() { direct = workload.RunDirectProbe(ctx, services, len(r.workload.Initial) <= maxListedResources) })
	r.runWaits(ctx, r.Hooks.wrapService(r.api.Intent()), sampler.versions)
	group.Wait()
	r.evidence.Registers = slices.Concat(routed, direct)
}

// runWaits waits for a version at once after its acknowledgement, as `apply --wait` does.
func (r *run) runWaits(ctx context.Context, service holdfastv1connect.IntentServiceClient, versions <-chan uint64) {
	for wait.Sleep(ctx, waitInterval) == nil {
		select {
		case <-ctx.Done():
		case version := <-versions:
			callContext, cancel := context.WithTimeout(ctx, 4*waitTimeout)
			response, err := service.WaitForVersion(callContext, connect.NewRequest(&holdfastv1.WaitForVersionRequest{
				Version: version, TimeoutMs: uint32(waitTimeout.Milliseconds()),
			}))
			cancel()
			if err == nil && response.Msg.GetReached() {
				r.evidence.Waits = append(r.evidence.Waits, history.Wait{Version: version, Returned: history.Now()})
			}
		}
	}
}
