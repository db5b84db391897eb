package controller_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// applyManyPorts binds portCount ports to hv-0, and waits for the fleet.
func (f *fixture) applyManyPorts(portCount int) {
	const portsPerNetwork = 5000
	var version uint64
	for start := 0; start < portCount; start += portsPerNetwork {
		network := fmt.Sprint("many-", start)
		operations := []*holdfastv1.Operation{
			putNetwork(network, "10.1.0.0/16"), intenttest.Put(&holdfastv1.SecurityGroup{Id: network, Tenant: "acme"}),
			intenttest.Put(&holdfastv1.SecurityRule{Id: network, SecurityGroup: network, Direction: "ingress", Protocol: "any", RemoteGroup: network}),
		}
		for index := start + 1; index <= min(start+portsPerNetwork, portCount); index++ {
			operations = append(operations, intenttest.Put(&holdfastv1.Port{
				Id: fmt.Sprint("many-", index), Network: network, Hypervisor: "hv-0", SecurityGroups: []string{network},
				Mac: fmt.Sprintf("02:00:00:01:%02x:%02x", index>>8, index&255), Ips: []string{fmt.Sprintf("10.1.%d.%d", index>>8, index&255)},
			}))
		}
		version = f.apply(operations...)
	}
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, version))
}

// streamFlows reads hv-0's table as a gRPC client with the default message limit.
func (f *fixture) streamFlows(controller *cluster.Controller, desired bool, afterFirstPage func()) (flows []string) {
	f.t.Helper()
	service := f.dial(controller, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
	stream, err := service.StreamFlows(f.ctx, connect.NewRequest(&holdfastv1.ListFlowsRequest{Hypervisor: "hv-0", Desired: desired}))
	f.requireNoError(err)
	defer stream.Close()
	var version uint64
	for stream.Receive() {
		if flows == nil {
			version = stream.Msg().Version
			afterFirstPage()
		}
		require.Equal(f.t, version, stream.Msg().Version)
		flows = append(flows, stream.Msg().Flows...)
	}
	f.requireNoError(stream.Err())
	return flows
}

func (f *fixture) getFirstSwitch() (epoch, flowCount uint64) {
	switches, err := f.fleet.ListSwitches(f.ctx)
	f.requireNoError(err)
	return switches[0].Epoch, switches[0].FlowCount
}

// leadership is the Raft term and the epoch of hv-0.
type leadership struct{ term, epoch uint64 }

// readLeadership waits for a leader and a master.
func (f *fixture) readLeadership() leadership {
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, 1))
	status := f.waitForStatus(f.Controllers[0], (*holdfastv1.GetStatusResponse).GetHasQuorum)
	epoch, _ := f.getFirstSwitch()
	return leadership{status.Term, epoch}
}

func TestTableOf60000PortsIsListedWithinOneSession(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 1})
	// This test computes far more than the others, and asserts no speed.
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	f.ctx = ctx
	f.startFleet(1)
	f.applyManyPorts(intent.MaxPortsPerHypervisor - 2) // The fleet has one port, and one follows.
	desired := f.streamFlows(f.Controllers[0], true, func() {})
	epoch, flowCount := f.getFirstSwitch()
	require.Len(t, desired, int(flowCount))
	// A change during the listing must reach the switch, and must not appear in the later pages.
	installed := f.streamFlows(f.Controllers[0], false, func() {
		f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(intenttest.Put(&holdfastv1.Port{
			Id: "late", Network: "shared", Hypervisor: "hv-0", Mac: "02:00:00:00:00:ff", Ips: []string{"10.0.0.200"},
		}))))
	})
	require.True(t, slices.Equal(desired, installed), "the installed table has %d flows and differs from the desired one", len(installed))
	require.Greater(t, len(strings.Join(installed, "")), protocol.MaxAgentFrameSize)
	f.requireNoError(f.runHoldfast("flows", "hv-0", "--config", f.ClientConfigFile, "--timeout=1m"))
	laterEpoch, _ := f.getFirstSwitch()
	require.Equal(t, epoch, laterEpoch, "the session has ended")
}

func TestConcurrentListingsAreWholeOrRefused(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(1)
	f.applyManyPorts(4000)
	expected := f.streamFlows(f.Controllers[0], true, func() {})
	outcomes := make([]string, 90)
	services := []stubs{f.dial(f.Controllers[0]), f.dial(f.Controllers[1]), f.dial(f.Controllers[2])}
	// A failover ends the listings in progress, so the errors of such a round are not checked. Its tables are.
	f.waitUntil(func() error {
		before := f.readLeadership()
		var calls sync.WaitGroup
		for index := range outcomes {
			calls.Go(func() {
				response, err := tryCall(f, services[index%len(services)].ListFlows, &holdfastv1.ListFlowsRequest{Hypervisor: "hv-0"})
				if outcomes[index] = apiserver.GetOutcome(err); err == nil {
					assert.True(t, slices.Equal(expected, response.Flows))
				}
			})
		}
		calls.Wait()
		hasOtherOutcome := slices.ContainsFunc(outcomes, func(outcome string) bool { return outcome != "ok" && outcome != apiserver.ReasonOverloaded })
		if after := f.readLeadership(); hasOtherOutcome && after != before {
			return fmt.Errorf("the listings began at %+v and ended at %+v", before, after)
		}
		return nil
	})
	require.Contains(t, outcomes, "ok")
	require.Subset(t, []string{"ok", apiserver.ReasonOverloaded}, outcomes)
}

func TestAgentOfThePreviousReleaseIsListedInPages(t *testing.T) {
	t.Parallel()
	previousBinary := release.GetBinary(t)
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: 1})
	f.Binary = previousBinary
	f.startFleet(1)
	f.applyManyPorts(10_000)
	installed := f.streamFlows(f.Controllers[0], false, func() {})
	require.Greater(t, len(strings.Join(installed, "")), 4<<20)
	require.True(t, slices.Equal(f.streamFlows(f.Controllers[0], true, func() {}), installed))
	// The previous release's client reads the table as one message.
	f.requireNoError(f.runHoldfast("flows", "hv-0", "--config", f.ClientConfigFile))
}
