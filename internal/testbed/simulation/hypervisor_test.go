package simulation

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// hypervisor is a real agent, and a switch that checks the promises on every write.
type hypervisor struct {
	world  *world
	name   string
	routes map[string]*route
	config agent.Config

	agent     *agent.Agent
	stopAgent func()

	mutex       sync.Mutex
	table       *memory.Switch
	invalidated chan struct{}
	// lastFence survives a restart of the switch.
	lastFence vswitch.Fence
	failure   error
	// reportViolation fails the test, unless that expects one.
	reportViolation func(format string, arguments ...any)
}

func (w *world) addHypervisor(name string) *hypervisor {
	h := &hypervisor{world: w, name: name, routes: map[string]*route{}, table: memory.New(), invalidated: make(chan struct{}, 1), reportViolation: w.t.Errorf}
	h.config = agent.Config{
		Hypervisor: name, Credentials: w.issue(pki.RoleAgent, name), Switch: h, Dial: h.dial, DialDatagram: h.dialDatagram, Logger: w.logger,
		Tuning: agent.Tuning{SnapshotEncoding: agent.SnapshotPatch},
	}
	if w.hasCachedSwitches {
		useCachedSwitch(&h.config)
	}
	for _, c := range w.controllers {
		h.routes[c.name] = &route{}
		h.config.Controllers = append(h.config.Controllers, agent.Controller{Name: c.name, Address: c.name})
	}
	w.hypervisors = append(w.hypervisors, h)
	return h
}

func (h *hypervisor) startAgent() {
	started, err := agent.New(h.config)
	if err != nil {
		h.world.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(h.world.ctx)
	stopped := make(chan struct{})
	h.agent, h.stopAgent = started, func() { cancel(); <-stopped }
	h.world.group.Go(func() {
		defer close(stopped)
		if err := started.Run(ctx); err != nil {
			h.world.t.Error(err)
		}
	})
}

func (h *hypervisor) dial(ctx context.Context, target agent.Controller) (net.Conn, error) {
	w, r, c := h.world, h.routes[target.Address], h.world.getController(target.Address)
	if !waitForGates(ctx.Done(), &r.up, &r.down) {
		return nil, ctx.Err()
	}
	var accepting *listener
	c.configure(func(c *controller) { accepting = c.listener })
	agentEnd, agentRelay := net.Pipe()
	controllerEnd, controllerRelay := net.Pipe()
	select {
	case accepting.connections <- addressedConn{Conn: controllerEnd}:
	case <-accepting.closed:
		return nil, errors.New("connection refused")
	}
	w.forward(agentRelay, controllerRelay, r, false, h.name+c.name, &r.up, &c.running)
	w.forward(controllerRelay, agentRelay, r, true, c.name+h.name, &r.down, &c.running)
	return addressedConn{agentEnd, accepting.port}, nil
}

func (h *hypervisor) getMaster() *controller {
	return h.world.getController(h.agent.GetStatus().Master)
}

func (h *hypervisor) getTable() *memory.Switch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.table
}

// restartSwitch loses all flows and the fence.
func (h *hypervisor) restartSwitch() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.table = memory.New()
	wait.Signal(h.invalidated)
}

func (h *hypervisor) setFailure(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failure = err
}

func (h *hypervisor) GetState() vswitch.State       { return h.getTable().GetState() }
func (h *hypervisor) ListFlows() ([]string, error)  { return h.getTable().ListFlows() }
func (h *hypervisor) GetBindings() vswitch.Bindings { return nil }
func (h *hypervisor) Invalidated() <-chan struct{}  { return h.invalidated }

func (h *hypervisor) Apply(batch *vswitch.Batch) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.failure != nil {
		return h.failure
	}
	if !h.table.GetState().Fence.IsPinned() {
		return errors.New("the switch has restarted")
	}
	h.checkWrite(h.table.Apply(batch), false)
	return nil
}

func (h *hypervisor) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.failure != nil {
		return vswitch.Difference{}, h.failure
	}
	difference, err := h.table.Synchronize(fence, desired, mode)
	if mode == vswitch.Adopt {
		h.lastFence = vswitch.Fence{}
	}
	if mode != vswitch.DryRun {
		h.checkWrite(err, true)
	}
	return difference, nil
}

// checkWrite checks P2 to P4. A batch is atomic, so an exact table with no
// identical write means that the batch was the exact difference. A repair
// reinstalls input that the agent accepted earlier, whatever the epoch is now.
func (h *hypervisor) checkWrite(err error, mayBeRepair bool) {
	digest, state := h.table.GetDigest()
	fence, log := state.Fence, h.world.logs[state.Fence.Cluster]
	switch {
	case err != nil:
		h.reportViolation("%s: the agent sent a batch that the switch rejected: %v", h.name, err)
	case h.lastFence.Admit(fence) != nil:
		h.reportViolation("%s: the fence went from %+v to %+v", h.name, h.lastFence, fence)
	case fence.Version < fence.Epoch:
		h.reportViolation("%s: the fence %+v has a version before its epoch", h.name, fence)
	case log.getSnapshot(fence.Version).GetMastership(fence.Hypervisor).Epoch != fence.Epoch:
		h.reportViolation("%s: the fence %+v has a version of a later epoch", h.name, fence)
	case !mayBeRepair && !h.world.hasDuplicateAgents && log.getEpoch(fence.Hypervisor) != fence.Epoch:
		h.reportViolation("%s: applied %+v after epoch %d was granted", h.name, fence, log.getEpoch(fence.Hypervisor))
	case state.IdenticalWrites > 0:
		h.reportViolation("%s: %d identical writes at %+v", h.name, state.IdenticalWrites, fence)
	case fence != h.lastFence || mayBeRepair:
		if expected := pipeline.New().Compile(slices.Values(view.Compute(log.getSnapshot(fence.Version), fence.Hypervisor))); digest != flow.ComputeDigest(expected) {
			h.reportViolation("%s: the table of %d flows at %+v is not the expected one of %d flows", h.name, state.FlowCount, fence, len(expected))
		}
	}
	h.lastFence = fence
}

func (h *hypervisor) ListFlowsWithVersion() ([]string, uint64, error) {
	return h.getTable().ListFlowsWithVersion()
}
