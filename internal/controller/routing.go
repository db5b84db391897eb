package controller

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	maxRoutingWatches = 4096
	// A call to a suspected member checks whether it is still needed at intervals that grow within these bounds.
	minSuspectPollInterval = 5 * time.Millisecond
	maxSuspectPollInterval = 100 * time.Millisecond
)

var errSuspected = errors.New("it is suspected, and has not answered")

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

// limitCallToSuspect returns a context for a call to the member called name. It ends
// once the member is suspected and canAbandon returns true. A verdict alone does not
// end it, because a degraded member may still be the only one that has the answer.
func (c *controller) limitCallToSuspect(ctx context.Context, name string, canAbandon func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for interval := minSuspectPollInterval; ctx.Err() == nil; {
			suspects, changed := c.node.GetSuspects()
			switch suspect, isSuspected := health.FindSuspect(suspects, name); {
			case !isSuspected || suspect.IsRecovering:
				select {
				case <-changed:
				case <-ctx.Done():
				}
			case canAbandon():
				cancel(errSuspected)
			default:
				_ = wait.Sleep(ctx, interval) // The loop checks ctx.
				interval = min(interval*4/3, maxSuspectPollInterval)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// explainPeerError replaces the error of a call that limitCallToSuspect has ended.
func explainPeerError(ctx context.Context, err error) error {
	if errors.Is(context.Cause(ctx), errSuspected) {
		return errSuspected
	}
	return err
}
