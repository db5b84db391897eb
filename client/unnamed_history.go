package client

import (
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// newWatchStub returns the stub for a watch on target.
func (p *pool) newWatchStub(target *endpoint) api.IntentServiceClient {
	const firstSupportingVersion = 4
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target.status != nil && target.status.SupportedFeatureVersion < firstSupportingVersion {
		return previousReleaseStub{newIntentStub(target)}
	}
	return newIntentStub(target)
}

// previousReleaseStub calls a controller that would take holdfastv1.UnnamedHistoryID for that of another cluster.
type previousReleaseStub struct{ api.IntentServiceClient }

func omitUnnamedHistory(request *connect.Request[holdfastv1.WatchRequest]) *connect.Request[holdfastv1.WatchRequest] {
	if request.Msg.HistoryId != holdfastv1.UnnamedHistoryID {
		return request
	}
	message := request.Msg.CloneVT()
	message.HistoryId = 0
	return connect.NewRequest(message)
}

func (s previousReleaseStub) Watch(ctx context.Context, request *connect.Request[holdfastv1.WatchRequest]) (*connect.ServerStreamForClient[holdfastv1.WatchResponse], error) {
	return s.IntentServiceClient.Watch(ctx, omitUnnamedHistory(request))
}

func (s previousReleaseStub) WatchPortStatus(ctx context.Context, request *connect.Request[holdfastv1.WatchRequest]) (*connect.ServerStreamForClient[holdfastv1.WatchPortStatusResponse], error) {
	return s.IntentServiceClient.WatchPortStatus(ctx, omitUnnamedHistory(request))
}
