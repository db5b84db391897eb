package cli

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// findTestResource returns nil for an ID that ends with 7. A port and a network can have the same ID.
func findTestResource(kind, id string) *holdfastv1.Resource {
	switch {
	case strings.HasSuffix(id, "7"):
		return nil
	case kind == "port":
		return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: &holdfastv1.Port{Id: id}}}
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: &holdfastv1.Network{Id: id}}}
}

// singleReadService has no BatchGet, like the previous release.
type singleReadService struct {
	api.UnimplementedIntentServiceHandler
}

func (singleReadService) Get(_ context.Context, call *connect.Request[holdfastv1.GetRequest]) (*connect.Response[holdfastv1.GetResponse], error) {
	if resource := findTestResource(call.Msg.Kind, call.Msg.Id); resource != nil {
		return connect.NewResponse(&holdfastv1.GetResponse{Resource: resource}), nil
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("%s %q does not exist", call.Msg.Kind, call.Msg.Id))
}

// batchReadService has no Get, and reads at most 600 IDs of a call.
type batchReadService struct {
	api.UnimplementedIntentServiceHandler
	callCount atomic.Int32
}

func (s *batchReadService) BatchGet(_ context.Context, call *connect.Request[holdfastv1.BatchGetRequest]) (*connect.Response[holdfastv1.BatchGetResponse], error) {
	s.callCount.Add(1)
	readCount := min(len(call.Msg.Ids), 600)
	response := &holdfastv1.BatchGetResponse{UnreadIds: call.Msg.Ids[readCount:]}
	for _, id := range call.Msg.Ids[:readCount] {
		if resource := findTestResource(call.Msg.Kind, id); resource != nil {
			response.Resources = append(response.Resources, resource)
		}
	}
	return connect.NewResponse(response), nil
}

// requireTargetsAreRead reads a port and a network for each of idCount IDs.
func requireTargetsAreRead(t *testing.T, service api.IntentServiceHandler, idCount int) {
	var items []intentfile.Item
	for index := range idCount {
		for _, kind := range []string{"port", "network"} {
			items = append(items, intentfile.Item{Operation: newDeleteOperation(intentfile.Name{Kind: kind, ID: fmt.Sprint(index)})})
		}
	}
	resources, err := newTestOperator(t, service, api.UnimplementedClusterServiceHandler{}).readTargets(items)
	require.NoError(t, err)
	for index, reference := range getReferences(items) {
		require.True(t, findTestResource(reference.Kind, reference.Id).EqualVT(resources[index]), "%v", reference)
	}
}

// With --request-id, a delete expires 3 minutes after its start. One call for each of 12,000 IDs took longer at a round trip of 250 ms.
func TestThousandsOfTargetsAreReadInFewCalls(t *testing.T) {
	service := new(batchReadService)
	requireTargetsAreRead(t, service, 6000)
	require.Less(t, service.callCount.Load(), int32(100))
}

func TestTargetsAreReadSinglyFromThePreviousRelease(t *testing.T) {
	requireTargetsAreRead(t, singleReadService{}, 2*readConcurrency)
}
