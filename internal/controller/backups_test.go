package controller_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// A follower that is cut off from its peers keeps its sessions, and receives no further version.
func TestChangeAndWaitNeedNoLateMaster(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const hypervisorCount = 12
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	f.startFleet(hypervisorCount)
	time.Sleep(8 * time.Second)
	leader, followers := f.findRoles()
	var backedUpCount float64
	for _, controller := range f.Controllers {
		backedUpCount += f.readMetric(controller, "holdfast_backed_up_agents")
	}
	require.InDelta(t, hypervisorCount, backedUpCount, 0)
	sessionCount := f.readMetric(followers[0], "holdfast_agent_sessions")
	require.Positive(t, sessionCount)

	defer f.Isolate(followers[0])()
	moved := putPort(0)
	moved.GetPut().GetPort().Hypervisor = "hv-1"
	version := f.apply(moved)
	response := mustCall(f, f.dial(leader).WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: 50})
	require.True(t, response.Reached, "lagging: %v", response.LaggingHypervisors)
	require.Equal(t, uint32(hypervisorCount), response.AffectedCount)
	require.InDelta(t, sessionCount, f.readMetric(followers[0], "holdfast_agent_sessions"), 0)
}

func TestPortStatusNeedsNoLateMaster(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const hypervisorCount = 12
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	f.startFleet(hypervisorCount)
	time.Sleep(8 * time.Second)
	leader, followers := f.findRoles()
	sessionCount, service := f.readMetric(followers[0], "holdfast_agent_sessions"), f.dial(leader)
	require.Positive(t, sessionCount)

	defer f.Isolate(followers[0])()
	var operations []*holdfastv1.Operation
	for index := range hypervisorCount {
		operations = append(operations, putPort(hypervisorCount+index))
		operations[index].GetPut().GetPort().Hypervisor = fmt.Sprint("hv-", index)
	}
	f.apply(operations...)
	var calls sync.WaitGroup
	for _, operation := range operations {
		calls.Go(func() {
			status := mustCall(f, service.WaitForPort, &holdfastv1.WaitForPortRequest{Id: operation.GetPut().GetPort().Id, TimeoutMs: 50})
			assert.True(t, status.IsActive(), "%v", status)
		})
	}
	calls.Wait()
	require.InDelta(t, sessionCount, f.readMetric(followers[0], "holdfast_agent_sessions"), 0, "the agents have moved")
}
