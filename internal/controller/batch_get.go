package controller

import (
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const maxBatchGetIDs = 1000

func (s intentService) BatchGet(ctx context.Context, call *connect.Request[holdfastv1.BatchGetRequest]) (*connect.Response[holdfastv1.BatchGetResponse], error) {
	kind, err := intent.ParseKind(call.Msg.Kind)
	if err != nil {
		return nil, apiserver.ConvertError(err)
	}
	ids := call.Msg.Ids
	if len(ids) > maxBatchGetIDs {
		return nil, newError(connect.CodeInvalidArgument, "ids has %d elements, expected at most %d", len(ids), maxBatchGetIDs)
	}
	snapshot, err := s.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	response, byteCount := &holdfastv1.BatchGetResponse{Version: snapshot.GetVersion()}, 0
	for index, id := range ids {
		resource, _ := snapshot.Get(kind, id)
		if resource == nil {
			continue
		}
		if byteCount += resource.SizeVT(); byteCount > intent.MaxPageBytes && len(response.Resources) > 0 {
			response.UnreadIds = ids[index:]
			break
		}
		response.Resources = append(response.Resources, resource)
	}
	return connect.NewResponse(response), nil
}
