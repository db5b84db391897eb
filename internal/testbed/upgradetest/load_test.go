package upgradetest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// applyRandomHistory commits the valid transactions of a history with every kind of resource of featureVersion.
func (d *deployment) applyRandomHistory(featureVersion uint32, transactionCount int) {
	generator, appliedCount := intenttest.NewGeneratorAt(1, featureVersion), 0
	for range transactionCount {
		_, err := d.Commit(d.ctx, generator.GenerateRequest().Operations...)
		if err == nil {
			appliedCount++
		} else {
			require.Contains(d.t, []connect.Code{connect.CodeInvalidArgument, connect.CodeFailedPrecondition}, connect.CodeOf(err), err)
		}
	}
	require.Greater(d.t, appliedCount, transactionCount/4)
}

// load only creates ports, so each of its changes only adds flows.
type load struct {
	*deployment
	hypervisors []string
	portCount   atomic.Int32
}

// newLoad registers hypervisorCount hypervisors from hv-firstIndex, with one network that reaches them all.
func (d *deployment) newLoad(firstIndex, hypervisorCount int) *load {
	l := &load{deployment: d}
	operations := []*holdfastv1.Operation{
		intenttest.Put(&holdfastv1.Network{Id: "load", Tenant: "load", Cidrs: []string{"10.0.0.0/8"}}),
		intenttest.Put(&holdfastv1.SecurityGroup{Id: "load", Tenant: "load"}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "load", SecurityGroup: "load", Direction: "ingress", RemoteGroup: "load"}),
	}
	for index := firstIndex; index < firstIndex+hypervisorCount; index++ {
		l.hypervisors = append(l.hypervisors, fmt.Sprint("hv-", index))
		operations = append(operations, intenttest.Put(&holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", index), TunnelIp: fmt.Sprint("198.51.100.", index+1)}))
	}
	for range hypervisorCount {
		operations = append(operations, l.buildNextPort())
	}
	_, err := d.Commit(d.ctx, operations...)
	require.NoError(d.t, err)
	return l
}

func (l *load) buildNextPort() *holdfastv1.Operation {
	number := int(l.portCount.Add(1))
	return intenttest.Put(&holdfastv1.Port{
		Id: fmt.Sprint("load-", number), Network: "load", Hypervisor: l.hypervisors[number%len(l.hypervisors)], SecurityGroups: []string{"load"},
		Mac: fmt.Sprintf("02:00:00:01:%02x:%02x", number>>8, number&0xff), Ips: []string{fmt.Sprintf("10.1.%d.%d", number>>8, number&0xff)},
	})
}

// runDuring calls each of steps while four clients write, and requires writes
// during each step. Every write must be acknowledged.
func (l *load) runDuring(steps ...func()) {
	const clientCount, writeInterval = 4, 20 * time.Millisecond
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	errs := make([]error, clientCount)
	defer clients.Wait()
	defer isStopped.Store(true)
	for index := range clientCount {
		clients.Go(func() {
			for ; errs[index] == nil && !isStopped.Load(); time.Sleep(writeInterval) {
				_, errs[index] = l.Commit(l.ctx, l.buildNextPort())
			}
		})
	}
	for _, step := range steps {
		step()
		target := l.portCount.Load() + 5*clientCount
		require.Eventually(l.t, func() bool { return l.portCount.Load() >= target }, time.Minute, writeInterval, "the clients have stopped")
	}
	isStopped.Store(true)
	clients.Wait()
	require.NoError(l.t, errors.Join(errs...))
	ports := l.runCommand(l.current, "get", "ports", "--tenant", "load", "-o", "yaml")
	require.EqualValues(l.t, l.portCount.Load(), strings.Count(ports, "id: load-"), "acknowledged ports")
}

// buildEmptyChange returns an operation that advances the version and alters no flow.
func buildEmptyChange() *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.SecurityGroup{Id: "load", Tenant: "load"})
}

// switchState is one switch's counters and table.
type switchState struct {
	agent.SwitchReport
	flows []string
}

// readSwitches returns the switches of fleets, by hypervisor, once they have every committed change.
func (d *deployment) readSwitches(fleets ...*cluster.Fleet) map[string]switchState {
	d.t.Helper()
	version, err := d.Commit(d.ctx, buildEmptyChange())
	require.NoError(d.t, err)
	switches := map[string]switchState{}
	for _, fleet := range fleets {
		require.NoError(d.t, fleet.WaitForVersion(d.ctx, version))
		reports, err := fleet.ListSwitches(d.ctx)
		require.NoError(d.t, err)
		for _, report := range reports {
			flows, err := fleet.ListFlows(d.ctx, report.Hypervisor)
			require.NoError(d.t, err)
			switches[report.Hypervisor] = switchState{report, slices.Collect(strings.Lines(flows))}
		}
	}
	return switches
}

// writeCounts counts flow writes. A flow is identified by what precedes its actions.
type writeCounts struct{ adds, modifies, deletes uint64 }

func computeDifference(before, after []string) (difference writeCounts) {
	remaining := map[string]string{}
	for _, flow := range before {
		match, actions, _ := strings.Cut(flow, "actions=")
		remaining[match] = actions
	}
	for _, flow := range after {
		match, actions, _ := strings.Cut(flow, "actions=")
		if previous, exists := remaining[match]; !exists {
			difference.adds++
		} else if previous != actions {
			difference.modifies++
		}
		delete(remaining, match)
	}
	difference.deletes = uint64(len(remaining))
	return difference
}

// requireExactWrites checks that each switch counted exactly the difference between its tables, and returns the sum.
func (d *deployment) requireExactWrites(before, after map[string]switchState) (total writeCounts) {
	d.t.Helper()
	require.Len(d.t, after, len(before))
	for hypervisor, first := range before {
		last := after[hypervisor]
		written := writeCounts{last.Adds - first.Adds, last.Modifies - first.Modifies, last.Deletes - first.Deletes}
		require.Equal(d.t, computeDifference(first.flows, last.flows), written, hypervisor)
		require.Zero(d.t, last.IdenticalWrites+last.RejectedBatches, hypervisor)
		total = writeCounts{total.adds + written.adds, total.modifies + written.modifies, total.deletes + written.deletes}
	}
	return total
}
