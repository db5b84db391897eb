package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// maxListFlowsBytes limits the table that ListFlows returns as one message.
	maxListFlowsBytes = 64 << 20
	// flowMemoryFactor relates the memory of flows, as strings and in buffers, to their encoded size.
	flowMemoryFactor = 2
)

func (s switchService) ListFlows(ctx context.Context, call *connect.Request[holdfastv1.ListFlowsRequest]) (*connect.Response[holdfastv1.ListFlowsResponse], error) {
	response, byteCount := &holdfastv1.ListFlowsResponse{}, 0
	err := s.visitFlowPages(ctx, call.Msg, func(page *holdfastv1.ListFlowsResponse) error {
		pageBytes := page.SizeVT()
		byteCount += pageBytes
		if byteCount > maxListFlowsBytes {
			return newError(connect.CodeResourceExhausted, "the table of hypervisor %q has more than %d bytes: call StreamFlows", call.Msg.Hypervisor, maxListFlowsBytes)
		}
		response.Flows, response.Version = append(response.Flows, page.Flows...), page.Version
		return apiserver.ReserveResponse(ctx, pageBytes)
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (s switchService) StreamFlows(ctx context.Context, call *connect.Request[holdfastv1.ListFlowsRequest], stream *connect.ServerStream[holdfastv1.ListFlowsResponse]) error {
	err := s.visitFlowPages(ctx, call.Msg, stream.Send)
	s.metrics.CountCall(api.SwitchServiceStreamFlowsProcedure, apiserver.GetOutcome(err))
	return err
}

// visitFlowPages calls visit at least once, with the consecutive pages of one version of a table.
func (s switchService) visitFlowPages(ctx context.Context, request *holdfastv1.ListFlowsRequest, visit func(*holdfastv1.ListFlowsResponse) error) error {
	if _, err := s.readSnapshotWithHypervisors(ctx, request.Hypervisor); err != nil {
		return err
	}
	readFirst := s.readInstalledFlows
	if request.Desired {
		readFirst = s.compileDesiredFlows
	}
	query := &peerapi.QuerySwitchesRequest{Kind: protocol.Query_KIND_LIST_FLOWS, Hypervisors: []string{request.Hypervisor}, Nonce: peers.NewQueryNonce(), IsPaged: true}
	part, err := readFirst(ctx, query)
	if err == nil {
		// The first part is the largest: one page, or the whole table from a compilation or an agent of protocol version 1.
		err = apiserver.ReserveResponse(ctx, part.SizeVT()*flowMemoryFactor)
	}
	for ; err == nil; part, err = s.queryFlows(ctx, query) {
		for remaining, isFirst := part.Flows, true; isFirst || len(remaining) > 0; isFirst = false {
			count := protocol.CountPageFlows(remaining)
			if err := visit(&holdfastv1.ListFlowsResponse{Flows: remaining[:count], Version: part.Version}); err != nil {
				return err
			}
			remaining = remaining[count:]
		}
		query.Offset = part.NextOffset
		if query.Offset == 0 {
			break
		}
	}
	return err
}

func (s switchService) compileDesiredFlows(ctx context.Context, query *peerapi.QuerySwitchesRequest) (*protocol.Reply, error) {
	snapshot, err := s.readSnapshotThrough(ctx, s.limits.compileGate)
	if err != nil {
		return nil, err
	}
	records, err := newBoundedViewFunc(ctx)(snapshot, query.Hypervisors[0])
	if err != nil {
		return nil, err
	}
	flows := pipeline.New().Compile(slices.Values(records))
	return &protocol.Reply{Flows: flow.FormatTable(flows), Version: snapshot.GetVersion()}, nil
}

func (s switchService) readInstalledFlows(ctx context.Context, query *peerapi.QuerySwitchesRequest) (*protocol.Reply, error) {
	if err := s.limits.listingGate.EnterUntilResponse(ctx); err != nil {
		return nil, err
	}
	return s.queryFlows(ctx, query)
}

func (s switchService) queryFlows(ctx context.Context, query *peerapi.QuerySwitchesRequest) (*protocol.Reply, error) {
	reply := s.peers.RunQuery(ctx, query)[0]
	message := fmt.Sprintf("cannot read the table of hypervisor %q: %s", reply.Hypervisor, reply.Error)
	switch {
	case reply.IsOverloaded:
		return nil, apiserver.NewRefusal(apiserver.ReasonOverloaded, errors.New(message))
	case reply.Error != "":
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New(message))
	}
	return reply.Reply, nil
}
