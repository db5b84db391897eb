package audit

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
)

const memoryLimitKiB = 1536 << 10

// buildOverLimitRequests returns transactions that each exceed one documented limit.
func (r *run) buildOverLimitRequests() map[string][]*holdfastv1.Operation {
	derived := []*holdfastv1.Operation{r.parseOperation(`"network": {"id": "wide", "tenant": "wide", "cidrs": ["10.0.0.0/8"]}`)}
	var groups []string
	for index := range 32 {
		groups = append(groups, fmt.Sprintf(`"wide-%d"`, index))
		derived = append(derived, r.parseOperation(`"security_group": {"id": "wide-%d", "tenant": "wide"}`, index))
	}
	for index := range 1500 {
		port := r.parseOperation(`"port": {"id": "wide-%d", "network": "wide", "mac": "06:00:00:00:%02x:%02x", "hypervisor": "hv-0", "security_groups": [%s]}`,
			index, index>>8, index&255, strings.Join(groups, ","))
		for host := range 256 {
			port.GetPut().GetPort().Ips = append(port.GetPut().GetPort().Ips, fmt.Sprintf("10.%d.%d.%d", 1+index>>8, index&255, host))
		}
		derived = append(derived, port)
	}
	var many, empty []*holdfastv1.Operation
	for index := range 20001 {
		many = append(many, r.parseOperation(`"security_group": {"id": "many-%d", "tenant": "many"}`, index))
	}
	for range 500000 {
		empty = append(empty, &holdfastv1.Operation{})
	}
	return map[string][]*holdfastv1.Operation{"derived entries": derived, "operation count": many, "empty operations": empty,
		"bytes": {r.parseOperation(`"security_group": {"id": %q, "tenant": "long"}`, strings.Repeat("a", 17<<20))}}
}

// exceedLimits sends over-limit transactions and a flood of reads, which must not delay the other tenants.
func exceedLimits(r *run) {
	requests := r.buildOverLimitRequests()
	defer r.beginInterval(&r.record.overloads)(0)
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for name, operations := range requests {
		for _, controller := range r.drawAnyControllers()[:2] {
			calls.Go(func() {
				_, err := r.directClients[controller.Index].Apply(ctx, connect.NewRequest(client.NewApplyRequest(operations...)))
				// A server may close the connection of an upload that it has stopped reading.
				if code := connect.CodeOf(err); code != connect.CodeResourceExhausted && code != connect.CodeInvalidArgument && code != connect.CodeUnavailable {
					r.expectSuccess(fmt.Errorf("a request above the limit on %s returned %w", name, err))
				}
			})
		}
	}
	for range 150 {
		// Each of these may be refused as overloaded.
		calls.Go(func() {
			_, _ = r.client.Switches().ListFlows(ctx, connect.NewRequest(&holdfastv1.ListFlowsRequest{Hypervisor: "hv-4"}))
		})
		calls.Go(func() {
			_, _ = r.client.Intent().List(ctx, connect.NewRequest(&holdfastv1.ListRequest{PageSize: 10000}))
		})
	}
	calls.Wait()
	time.Sleep(500 * time.Millisecond)
	r.runCommand(3, "get", "network", "wide")
	r.runCommand(3, "get", "security_group", "many-0")
	for _, controller := range r.cluster.Controllers {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", controller.GetPID()))
		r.expectSuccess(err)
		if match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); match != nil {
			if peakKiB, _ := strconv.Atoi(string(match[1])); peakKiB > memoryLimitKiB {
				r.expectSuccess(fmt.Errorf("%s used %d KiB, expected at most %d", controller.Name, peakKiB, memoryLimitKiB))
			}
		}
	}
}
