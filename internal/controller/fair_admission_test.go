package controller_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
)

func putGroup(tenant, id string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.SecurityGroup{Id: id, Tenant: tenant})
}

func TestFloodingTenantIsRefusedExactlyAndOthersOnItsStreamAreServed(t *testing.T) {
	const writeLimit, callsPerMessage, messageCount = 2048, 1024, 20
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{fmt.Sprint("--max-concurrent-writes=", writeLimit)}})
	f.apply(putGroup("flood", "flood"), putGroup("quiet", "quiet"))
	service := f.dial(f.Controllers[0])
	stream := f.openStream(service)

	// Each message has one call of the quiet tenant, after the flood's. Every second request has no request_id.
	var requests []*holdfastv1.ApplyRequest
	message := &holdfastv1.ApplyStreamRequest{}
	isQuiet := func(index int) bool { return index%callsPerMessage == callsPerMessage-1 }
	results := map[uint64]*holdfastv1.ApplyResult{}
	for index := range callsPerMessage * messageCount {
		request := client.NewApplyRequest(putGroup("flood", fmt.Sprint(index)))
		if isQuiet(index) {
			request.Operations[0] = putGroup("quiet", fmt.Sprint(index))
		} else if index%2 == 0 {
			request.RequestId = ""
		}
		requests, message.Calls = append(requests, request), append(message.Calls, &holdfastv1.ApplyCall{CallId: uint64(index), Request: request})
		if isQuiet(index) {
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
		require.False(t, isQuiet(index), "call %d: %v", index, result)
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
