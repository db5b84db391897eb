package audit

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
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

// changeLimitsBetweenAttempts switches a quota or a budget between admitting and rejecting a request,
// after its first attempts or during them. Each time, the request goes to two controllers at once.
func changeLimitsBetweenAttempts(r *run) {
	var groups, ips []string
	targets := []*holdfastv1.Operation{r.parseOperation(`"network": {"id": "limited", "tenant": "limited", "cidrs": ["10.0.0.0/16"]}`)}
	for index := range 32 {
		groups = append(groups, fmt.Sprintf(`"limited-%d"`, index))
		targets = append(targets, r.parseOperation(`"security_group": {"id": "limited-%d", "tenant": "limited"}`, index))
	}
	for index := range 256 {
		ips = append(ips, fmt.Sprintf(`"10.0.1.%d"`, index))
	}
	r.resolveRequest(viaClient, client.NewApplyRequest(targets...))
	// Six puts of this port have 314,000 units of work, and only the last one is executed.
	widePort := r.parseOperation(`"port": {"id": "wide-port", "network": "limited", "mac": "06:00:00:00:00:01", "ips": [%s], "security_groups": [%s]}`,
		strings.Join(ips, ","), strings.Join(groups, ","))
	for _, limit := range []struct {
		rejecting, admitting []string
		operations           []*holdfastv1.Operation
	}{
		{[]string{"set", "resources", "1", "--tenant", "limited"}, []string{"reset", "resources", "--tenant", "limited"}, nil},
		{[]string{"set", "transaction_work", "300000"}, []string{"reset", "transaction_work"}, slices.Repeat([]*holdfastv1.Operation{widePort}, 6)},
	} {
		setLimit := func(arguments []string) { r.runCommand(0, append([]string{"quota"}, arguments...)...) }
		reject, admit := func() { setLimit(limit.rejecting) }, func() { setLimit(limit.admitting) }
		r.sendLimitedRequest(limit.operations, acknowledged, reject)
		r.sendLimitedRequest(limit.operations, rejected, admit)
		r.sendLimitedRequest(limit.operations, unknown, reject)
		admit()
	}
}

// changeLimitsDuringFailovers pauses each leader in turn, so that attempts are hedged and arrive late.
func changeLimitsDuringFailovers(r *run) {
	ctx, cancel := context.WithCancel(r.ctx)
	var faults sync.WaitGroup
	defer faults.Wait()
	defer cancel()
	faults.Go(func() {
		for ctx.Err() == nil {
			if leader, err := r.cluster.WaitForLeader(ctx); err == nil {
				resume := r.pause(leader)
				time.Sleep(300 * time.Millisecond)
				resume()
				time.Sleep(500 * time.Millisecond)
			}
		}
	})
	changeLimitsBetweenAttempts(r)
}

// sendLimitedRequest calls changeLimit after attempts with the expected outcome, or during them if that is unknown.
func (r *run) sendLimitedRequest(operations []*holdfastv1.Operation, expected outcome, changeLimit func()) {
	marker := fmt.Sprint("limited-marker-", len(r.record.limitedRequests))
	request := client.NewApplyRequest(append(slices.Clone(operations), r.parseOperation(`"security_group": {"id": %q, "tenant": "limited"}`, marker))...)
	var limited limitedRequest
	sendWithHedge := func() {
		attempts, target := make([]call, 2), r.random.IntN(len(r.directClients))
		var senders sync.WaitGroup
		senders.Go(func() { attempts[0] = r.resolveRequest(viaClient, request) })
		senders.Go(func() { attempts[1] = r.resolveRequest(target, request) })
		senders.Wait()
		limited.attempts = append(limited.attempts, attempts...)
	}
	var change sync.WaitGroup
	if expected == unknown {
		change.Go(changeLimit)
		r.sleepBetween(0, 50*time.Millisecond)
		sendWithHedge()
		change.Wait()
	} else {
		sendWithHedge()
		if first := limited.attempts[0]; first.outcome != expected {
			r.expectSuccess(fmt.Errorf("%s returned %+v, expected outcome %d", marker, first, expected))
		}
		changeLimit()
	}
	sendWithHedge()
	r.waitUntil(func(ctx context.Context) error {
		response, err := r.client.Intent().Get(ctx, connect.NewRequest(&holdfastv1.GetRequest{Kind: "security_group", Id: marker}))
		if err == nil {
			limited.markerVersion = response.Msg.GetResource().GetVersion()
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	})
	r.record.limitedRequests = append(r.record.limitedRequests, limited)
}

// resolveRequest repeats request until it is acknowledged or rejected.
func (r *run) resolveRequest(target int, request *holdfastv1.ApplyRequest) (attempt call) {
	r.waitUntil(func(context.Context) error {
		if attempt = r.sendAttempt(target, request); attempt.outcome != acknowledged && attempt.outcome != rejected {
			return fmt.Errorf("the request is not resolved: %+v", attempt)
		}
		return nil
	})
	return attempt
}
