package controller_test

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func putGroup(tenant, id string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.SecurityGroup{Id: id, Tenant: tenant})
}

func TestFloodingTenantIsRefusedExactlyAndOthersOnItsStreamAreServed(t *testing.T) {
	const writeLimit, callsPerMessage, messageCount = 2048, 1024, 20
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{fmt.Sprint("--max-concurrent-writes=", writeLimit)}})
	f.apply(putGroup("flood", "flood"), putGroup("light", "light"))
	service := f.dial(f.Controllers[0])
	stream := f.openStream(service)

	// Each message has one call of the light tenant, after the flood's. Every second request has no request_id.
	var requests []*holdfastv1.ApplyRequest
	message := &holdfastv1.ApplyStreamRequest{}
	isLightTenant := func(index int) bool { return index%callsPerMessage == callsPerMessage-1 }
	results := map[uint64]*holdfastv1.ApplyResult{}
	for index := range callsPerMessage * messageCount {
		request := client.NewApplyRequest(putGroup("flood", fmt.Sprint(index)))
		if isLightTenant(index) {
			request.Operations[0] = putGroup("light", fmt.Sprint(index))
		} else if index%2 == 0 {
			request.RequestId = ""
		}
		requests, message.Calls = append(requests, request), append(message.Calls, &holdfastv1.ApplyCall{CallId: uint64(index), Request: request})
		if isLightTenant(index) {
			f.requireNoError(stream.Send(message))
			message.Calls = nil
			stream.receiveUntil(results, func() bool { return results[uint64(index)] != nil })
		}
	}
	stream.receiveUntil(results, func() bool { return len(results) == len(requests) })

	stored := map[string]bool{}
	for token := ""; len(stored) == 0 || token != ""; {
		page := mustCall(f, service.List, &holdfastv1.ListRequest{PageSize: 10_000, PageToken: token})
		for _, resource := range page.Resources {
			stored[resource.GetSecurityGroup().Id] = true
		}
		token = page.NextPageToken
	}
	counts := map[connect.Code]int{}
	for index, request := range requests {
		result := results[uint64(index)]
		require.Equal(t, result.Error == nil, stored[fmt.Sprint(index)], "call %d: %v", index, result)
		if result.Error == nil {
			continue
		}
		require.False(t, isLightTenant(index), "call %d: %v", index, result)
		require.Equal(t, apiserver.ReasonOverloaded, result.Error.Refused.GetReason())
		require.Positive(t, result.Error.Refused.RetryAfterMs)
		require.Equal(t, request.RequestId == "", connect.Code(result.Error.Code) == connect.CodeResourceExhausted)
		counts[connect.Code(result.Error.Code)]++
	}
	assert.Positive(t, counts[connect.CodeResourceExhausted])
	assert.Positive(t, counts[connect.CodeUnavailable])
}

func (s testStream) receiveUntil(results map[uint64]*holdfastv1.ApplyResult, isDone func() bool) {
	for !isDone() {
		response, err := s.Receive()
		require.NoError(s.t, err)
		for _, result := range response.Results {
			results[result.CallId] = result
		}
	}
}

// Each request has 80 bytes, and would rewrite every port of the network.
func TestSmallRequestsWithMuchWorkWaitInFrontOfTheLog(t *testing.T) {
	const callerCount = 150
	f := startFixture(t, cluster.Options{VoterCount: 1})
	tenant := intenttest.Tenant{Name: "large", HypervisorCount: 10, GroupCount: 1, IPsPerPort: 1}
	f.apply(slices.Concat(intenttest.PutHypervisors(10), tenant.PutTargets(), tenant.PutPorts(0, 10_000))...)
	// Each caller names a tenant of its own, and so has a whole allowance.
	f.apply(intenttest.Repeat(callerCount, func(index int) any { return putGroup(fmt.Sprint("t", index), fmt.Sprint("t", index)) })...)
	service := f.dial(f.Controllers[0])
	stream, message := f.openStream(service), &holdfastv1.ApplyStreamRequest{}
	for index := range uint64(callerCount) {
		network := &holdfastv1.Network{Id: "large-network", Tenant: fmt.Sprint("t", index), Cidrs: []string{"10.0.0.0/8"}}
		message.Calls = append(message.Calls, &holdfastv1.ApplyCall{CallId: index, Request: client.NewApplyRequest(intenttest.Put(network))})
	}
	message.Calls = append(message.Calls, &holdfastv1.ApplyCall{CallId: callerCount, Request: client.NewApplyRequest(putGroup("light", "second"))})
	version, results := f.apply(putGroup("light", "first")), map[uint64]*holdfastv1.ApplyResult{}
	f.requireNoError(stream.Send(message))
	stream.receiveUntil(results, func() bool { return results[callerCount] != nil })
	require.Nil(t, results[callerCount].Error)
	require.Less(t, results[callerCount].Version-version, uint64(10), "log entries before the light tenant's")
}
