package controller

import (
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
)

const maxRoutingWatches = 4096

// WatchRouting reads only lock-free state, so that watchers never compete with replication.
func (s clusterService) WatchRouting(ctx context.Context, _ *connect.Request[holdfastv1.WatchRoutingRequest], stream *connect.ServerStream[holdfastv1.Routing]) error {
	apiserver.FinishDecoding(ctx)
	for {
		leadership := s.node.GetLeadership()
		_, suspectsChanged := s.node.GetSuspects()
		if err := stream.Send(&holdfastv1.Routing{Leader: leadership.Leader, Term: leadership.Term, Suspects: s.exportSuspects()}); err != nil {
			return err
		}
		select {
		case <-leadership.Changed:
		case <-suspectsChanged:
		case <-s.api.GetShutdownSignal():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
