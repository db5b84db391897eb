package controller

import (
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func (s switchService) StreamFlows(ctx context.Context, call *connect.Request[holdfastv1.ListFlowsRequest], stream *connect.ServerStream[holdfastv1.ListFlowsResponse]) error {
	response, err := s.ListFlows(ctx, call)
	if err != nil {
		return err
	}
	return stream.Send(response.Msg)
}
