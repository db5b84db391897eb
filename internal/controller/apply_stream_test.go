package controller_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// testStream is an accepted ApplyStream call.
type testStream struct {
	*connect.BidiStreamForClient[holdfastv1.ApplyStreamRequest, holdfastv1.ApplyStreamResponse]
	t *testing.T
}

func (f *fixture) openStream(service api.IntentServiceClient) testStream {
	stream := testStream{service.ApplyStream(f.ctx), f.t}
	f.requireNoError(stream.Send(nil))
	confirmation, err := stream.Receive()
	f.requireNoError(err)
	require.Empty(f.t, confirmation.Results)
	return stream
}

// sendRequests sends one message, in which a call's ID is its index.
func (s testStream) sendRequests(requests ...*holdfastv1.ApplyRequest) {
	message := &holdfastv1.ApplyStreamRequest{}
	for index, request := range requests {
		message.Calls = append(message.Calls, &holdfastv1.ApplyCall{CallId: uint64(index), Request: request})
	}
	if err := s.Send(message); !errors.Is(err, io.EOF) { // Receive returns why the stream has ended.
		require.NoError(s.t, err)
	}
}

// receiveResults returns the results of one sendRequests, by call ID.
func (s testStream) receiveResults(count int) []*holdfastv1.ApplyResult {
	results := make([]*holdfastv1.ApplyResult, count)
	for slices.Contains(results, nil) {
		response, err := s.Receive()
		require.NoError(s.t, err)
		for _, result := range response.Results {
			require.Nil(s.t, results[result.CallId], "call %d has two results", result.CallId)
			results[result.CallId] = result
		}
	}
	return results
}

func getResultOutcome(result *holdfastv1.ApplyResult) string {
	if result.Error == nil {
		return "ok"
	} else if result.Error.Refused != nil {
		return result.Error.Refused.Reason
	}
	return connect.Code(result.Error.Code).String()
}

func newNetworkRequests(prefix string, count int) (requests []*holdfastv1.ApplyRequest) {
	for index := range count {
		requests = append(requests, client.NewApplyRequest(putNetwork(fmt.Sprint(prefix, index), "10.0.0.0/24")))
	}
	return requests
}

func TestApplyStream(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	shared := startFixture(t, cluster.Options{VoterCount: 3, ControllerArguments: []string{"--max-concurrent-writes=16"}})
	for name, test := range map[string]func(*fixture){
		"independent calls":  testIndependentCalls,
		"unknown fields":     testStreamUnknownFields,
		"limits":             testStreamLimits,
		"revocation":         testStreamRevocation,
		"certificate expiry": testStreamCertificateExpiry,
	} {
		t.Run(name, func(t *testing.T) { test(shared.withTest(t)) })
	}
}

func testIndependentCalls(f *fixture) {
	valid := newNetworkRequests("independent-", 2)
	unknownField := client.NewApplyRequest(putNetwork("future", "10.0.0.0/24"))
	unknownField.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	requests := []*holdfastv1.ApplyRequest{
		valid[0], nil, unknownField, {Operations: valid[0].Operations, DryRun: true}, client.NewApplyRequest(putNetwork("bad", "10.0.0.0/33")),
		client.NewApplyRequest(intenttest.Put(&holdfastv1.Port{Id: "p", Network: "absent", Mac: "02:00:00:00:00:01"})), valid[0], valid[1],
	}
	stream := f.openStream(f.dial(f.Controllers[0], connect.WithGRPC()))
	stream.sendRequests(requests...)
	f.requireNoError(stream.CloseRequest())
	results := stream.receiveResults(len(requests))
	for index, expected := range strings.Fields("ok invalid_argument invalid_argument invalid_argument invalid_argument failed_precondition ok ok") {
		assert.Equal(f.t, expected, getResultOutcome(results[index]), "call %d: %v", index, results[index])
	}
	assert.Contains(f.t, results[4].Error.GetMessage(), "10.0.0.0/33")
	assert.Equal(f.t, results[0].Version, results[6].Version, "a duplicate has the first attempt's version")
	assert.NotEqual(f.t, results[0].Version, results[7].Version)
	_, err := stream.Receive()
	require.ErrorIs(f.t, err, io.EOF)

	command := f.Controllers[0].Command
	record := fmt.Sprintf(`"outcome":"ok","request_id":%q,"version":%d,"operations":"put network/independent-1"`, valid[1].RequestId, results[7].Version)
	f.waitUntil(func() error {
		log, err := os.ReadFile(command[slices.Index(command, "--audit-log")+1])
		if err == nil && !strings.Contains(string(log), record) {
			return fmt.Errorf("the audit log lacks %s", record)
		}
		return err
	})
}

func testStreamUnknownFields(f *fixture) {
	unknownField := []byte{15 << 3, 1}
	requests := newNetworkRequests("unknown-field-", 2)
	message := &holdfastv1.ApplyStreamRequest{Calls: []*holdfastv1.ApplyCall{{CallId: 0, Request: requests[0]}, {CallId: 1, Request: requests[1]}}}
	message.Calls[0].ProtoReflect().SetUnknown(unknownField)
	stream := f.openStream(f.dial(f.Controllers[0]))
	f.requireNoError(stream.Send(message))
	results := stream.receiveResults(len(requests))
	assert.Equal(f.t, "invalid_argument", getResultOutcome(results[0]))
	assert.Equal(f.t, "ok", getResultOutcome(results[1]))

	message.ProtoReflect().SetUnknown(unknownField)
	f.requireNoError(stream.Send(message))
	_, err := stream.Receive()
	assert.Equal(f.t, connect.CodeInvalidArgument, connect.CodeOf(err), "error: %v", err)
}

func testStreamLimits(f *fixture) {
	service := f.dial(f.Controllers[1])
	stream := f.openStream(service)
	for round := range 3 { // A leaked reservation would lower the count of a later round.
		stream.sendRequests(newNetworkRequests(fmt.Sprintf("limit-%d-", round), 100)...)
		counts := map[string]int{}
		for index, result := range stream.receiveResults(100) {
			counts[getResultOutcome(result)]++
			err := getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "network", Id: fmt.Sprintf("limit-%d-%d", round, index)})
			require.Equal(f.t, result.Error == nil, err == nil, "result %v, read error %v", result, err)
		}
		require.Equal(f.t, map[string]int{"ok": 16, apiserver.ReasonOverloaded: 84}, counts)
	}
	for _, requests := range [][]*holdfastv1.ApplyRequest{newNetworkRequests("excess-", 1025), {{RequestId: strings.Repeat("x", apiserver.MaxStreamMessageBytes)}}} {
		stream := f.openStream(service)
		stream.sendRequests(requests...)
		_, err := stream.Receive()
		f.requireOutcome(err, "resource_exhausted")
	}
}

// requireStreamEnd waits until the controller ends stream, which has no outstanding call.
func (f *fixture) requireStreamEnd(stream testStream) error {
	_, err := stream.Receive()
	require.Error(f.t, err)
	f.requireNoError(f.ctx.Err())
	return err
}

func testStreamRevocation(f *fixture) {
	service := f.dialAs(f.Controllers[2], pki.Identity{Role: pki.RoleOperator, Name: "bob"})
	stream := f.openStream(service)
	mustCall(f, f.dial(f.Controllers[0]).Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "bob"})
	_ = f.requireStreamEnd(stream)
	denied := service.ApplyStream(f.ctx)
	_ = denied.Send(nil) // Receive returns the error.
	_, err := denied.Receive()
	f.requireOutcome(err, "permission_denied")
}

func testStreamCertificateExpiry(f *fixture) {
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.IssueWithValidity(pki.Identity{Role: pki.RoleOperator, Name: "carol"}, 5*time.Second)
	f.requireNoError(err)
	httpClient := &http.Client{Transport: virtualtime.NewTransport(credentials.NewClientConfig(""))}
	_ = f.requireStreamEnd(f.openStream(api.NewIntentServiceClient(httpClient, f.Controllers[0].GetAPIURL())))
	assert.False(f.t, time.Now().Before(credentials.GetExpiry().NotAfter))
}

func TestStreamedCallsWithoutMajorityAreRefusedAndShutdownEndsTheStream(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	leader, followers := f.findRoles()
	stream := f.openStream(f.dial(leader))
	followers[0].Kill()
	followers[1].Kill()
	f.waitUntil(func() error {
		stream.sendRequests(newNetworkRequests("refused-", 1)...)
		if outcome := getResultOutcome(stream.receiveResults(1)[0]); outcome != apiserver.ReasonNoMajority {
			require.Equal(t, "unavailable", outcome) // The loss was not detected yet.
			return errors.New("the call was not refused")
		}
		return nil
	})
	f.requireNoError(leader.Stop(f.ctx))
	f.requireOutcome(f.requireStreamEnd(stream), "unavailable", "shutting down")
}
