package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// slowSwitch takes flowWriteDuration for each flow of a batch.
type slowSwitch struct{ *memory.Switch }

const flowWriteDuration = 2 * time.Millisecond

func (s slowSwitch) Apply(batch *vswitch.Batch) error {
	time.Sleep(time.Duration(len(batch.Puts)+len(batch.Deletes)) * flowWriteDuration)
	return s.Switch.Apply(batch)
}

// startSlowAgent runs the agent of hv-0 with slices of 20 ms.
func (f *fixture) startSlowAgent() slowSwitch {
	target := slowSwitch{memory.New()}
	f.startSlicingAgent(target)
	return target
}

// startSlicingAgent runs an agent of hv-0 that retains no input.
func (f *fixture) startSlicingAgent(target vswitch.Switch) (stop func()) {
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	config := agent.Config{Hypervisor: "hv-0", Switch: target, SliceSize: 10, Logger: slog.New(slog.DiscardHandler)}
	config.Credentials, err = authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: config.Hypervisor})
	f.requireNoError(err)
	for _, controller := range f.Controllers {
		config.Controllers = append(config.Controllers, agent.Controller{Name: controller.Name, Address: controller.AgentAddress})
	}
	created, err := agent.New(config)
	f.requireNoError(err)
	ctx, cancel := context.WithCancel(f.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = created.Run(ctx) // It ends with ctx.
	}()
	stop = func() {
		cancel()
		<-done
	}
	f.t.Cleanup(stop)
	return stop
}

func putLargePort(index int, hypervisor string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Port{
		Id: fmt.Sprint("large-", index), Network: "large", Hypervisor: hypervisor,
		Mac: fmt.Sprintf("02:00:00:00:%02x:%02x", index>>8, index&255), Ips: []string{fmt.Sprintf("10.1.%d.%d", 1+index>>8, index&255)},
	})
}

// newLargeTenant has portCount ports on hv-1. It includes both hypervisors, and port-0 of another tenant.
func newLargeTenant(portCount int) []*holdfastv1.Operation {
	operations := []*holdfastv1.Operation{
		putHypervisor(0), putHypervisor(1), putNetwork("shared", "10.0.0.0/24"), putPort(0),
		intenttest.Put(&holdfastv1.Network{Id: "large", Tenant: "large", Cidrs: []string{"10.1.0.0/16"}}),
	}
	for index := range portCount {
		operations = append(operations, putLargePort(index, "hv-1"))
	}
	return operations
}

func TestLargeViewDelaysOnlyItsOwnPort(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const largePortCount, largeViewDuration = 1500, 2 * 1500 * flowWriteDuration
	f := startFixture(t, cluster.Options{VoterCount: 3})
	version, target, service := f.apply(newLargeTenant(largePortCount)...), f.startSlowAgent(), f.dial(f.Controllers[0])
	waitForPort := func(version uint64, port string, timeout time.Duration) bool {
		return mustCall(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{
			Version: version, TimeoutMs: uint32(timeout.Milliseconds()), OnlyResources: true, Resources: []*holdfastv1.ResourceReference{{Kind: "port", Id: port}},
		}).Reached
	}
	getState := func(port string) string {
		return mustCall(f, service.WaitForPort, &holdfastv1.WaitForPortRequest{Id: port, TimeoutMs: 100}).State
	}
	// requireOtherTenantIsServed changes a port of the tenant acme.
	requireOtherTenantIsServed := func(index int) {
		port := putPort(index)
		port.GetPut().GetPort().Hypervisor = "hv-0"
		require.True(t, waitForPort(f.apply(port), fmt.Sprint("port-", index), largeViewDuration/10))
	}
	require.True(t, waitForPort(version, "port-0", testTimeout))
	smallCount := target.GetState().FlowCount

	newPort := fmt.Sprint("large-", largePortCount)
	version = f.apply(putLargePort(largePortCount, "hv-0"))
	requireOtherTenantIsServed(1)
	require.Equal(t, "pending", getState(newPort))
	require.Contains(t, mustCall(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: 100}).LaggingHypervisors, "hv-0")
	require.Contains(t, mustCall(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{
		Version: version, TimeoutMs: 100, Resources: []*holdfastv1.ResourceReference{{Kind: "port", Id: newPort}},
	}).LaggingHypervisors, "hv-0")

	// The slices continue in the next epoch.
	name := mustCall(f, service.ListAgents, &holdfastv1.ListAgentsRequest{}).Agents[0].Master
	masterIndex := slices.IndexFunc(f.Controllers, func(controller *cluster.Controller) bool { return controller.Name == name })
	f.Controllers[masterIndex].Kill()
	service = f.dial(f.Controllers[(masterIndex+1)%len(f.Controllers)])
	time.Sleep(time.Second)
	require.True(t, mustCall(f, service.WaitForPort, &holdfastv1.WaitForPortRequest{Id: newPort, TimeoutMs: 20_000}).IsActive())
	state := target.GetState()
	require.Greater(t, state.FlowCount, smallCount+2*largePortCount)
	require.Equal(t, vswitch.State{Fence: state.Fence, FlowCount: state.FlowCount, Writes: vswitch.Difference{Adds: state.FlowCount}}, state, "each flow is written once")

	f.apply(intenttest.Delete(intent.KindPort, newPort))
	requireOtherTenantIsServed(2)
	require.Greater(t, target.GetState().FlowCount, smallCount+largePortCount)
	f.waitUntil(func() error {
		if count := target.GetState().FlowCount; count > smallCount+100 {
			return fmt.Errorf("the switch has %d flows", count)
		}
		return nil
	})
}

func TestLargeViewOfAGatewayDelaysOnlyItsOwnTenant(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const largePortCount = 1500
	f := startFixture(t, cluster.Options{VoterCount: 3})
	router := &holdfastv1.Router{Id: "large", Tenant: "large", Interfaces: []*holdfastv1.RouterInterface{{Network: "large", Ip: "10.1.0.1", Mac: "02:01:00:00:00:01"}}}
	version := f.apply(append(newLargeTenant(largePortCount), intenttest.Put(router), intenttest.Put(&holdfastv1.Network{
		Id: "public", Tenant: "large", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
	}))...)
	target, service := f.startSlowAgent(), f.dial(f.Controllers[0])
	listLagging := func(version uint64, kind, id string, timeoutMs uint32) []string {
		return mustCall(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{
			Version: version, TimeoutMs: timeoutMs, OnlyResources: true, Resources: []*holdfastv1.ResourceReference{{Kind: kind, Id: id}},
		}).LaggingHypervisors
	}
	require.Empty(t, listLagging(version, "port", "port-0", 20_000))

	router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{"198.51.100.2"}, Hypervisors: []string{"hv-0"}}
	version, port := f.apply(intenttest.Put(router)), putPort(1)
	port.GetPut().GetPort().Hypervisor = "hv-0"
	require.Empty(t, listLagging(f.apply(port), "port", "port-1", 600))
	require.Contains(t, listLagging(version, "router", "large", 100), "hv-0")
	require.Less(t, target.GetState().FlowCount, uint64(largePortCount))
	f.waitUntil(func() error {
		if lagging := listLagging(version, "router", "large", 100); slices.Contains(lagging, "hv-0") {
			return fmt.Errorf("%v lag", lagging)
		}
		return nil
	})
	state := target.GetState()
	require.Greater(t, state.FlowCount, uint64(2*largePortCount))
	require.Equal(t, vswitch.Difference{Adds: state.FlowCount}, state.Writes, "each flow is written once")
}

// slowSynchronizingSwitch takes 5 s for a whole table.
type slowSynchronizingSwitch struct{ *memory.Switch }

func (s slowSynchronizingSwitch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	time.Sleep(5 * time.Second)
	return s.Switch.Synchronize(fence, desired, mode)
}

// The switch has the port's version from the first slice on, and the next agent does not know that slices are missing.
func TestPortIsNotActiveBeforeARestartedAgentHasWrittenItsView(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const largePortCount = 1500
	f, target := startFixture(t, cluster.Options{VoterCount: 3}), memory.New()
	f.apply(newLargeTenant(largePortCount)...)
	stop, service := f.startSlicingAgent(slowSwitch{target}), f.dial(f.Controllers[0])
	waitForPort := func(id string) {
		require.True(t, mustCall(f, service.WaitForPort, &holdfastv1.WaitForPortRequest{Id: id, TimeoutMs: 20_000}).IsActive())
	}
	waitForPort("port-0")
	version := f.apply(putLargePort(largePortCount, "hv-0"))
	time.Sleep(time.Second)
	stop()
	require.GreaterOrEqual(t, target.GetState().Fence.Version, version)
	require.Less(t, target.GetState().FlowCount, uint64(2*largePortCount))

	f.startSlicingAgent(slowSynchronizingSwitch{target})
	waitForPort(fmt.Sprint("large-", largePortCount))
	require.Greater(t, target.GetState().FlowCount, uint64(2*largePortCount), "the port is active before the switch has its view")
}
