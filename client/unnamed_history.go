package client

import (
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// isOfEarlierRelease reports whether the last status of target shows a release before feature version 4.
func (p *pool) isOfEarlierRelease(target *endpoint) bool {
	const firstSupportingVersion = 4
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return target.status != nil && target.status.SupportedFeatureVersion < firstSupportingVersion
}

// newWatchStub returns the stub for a watch on target.
func (p *pool) newWatchStub(target *endpoint) api.IntentServiceClient {
	if p.isOfEarlierRelease(target) {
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
