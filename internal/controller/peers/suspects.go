package peers

import (
	"context"
	"errors"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// A call to a suspected member checks whether it is still needed at intervals that grow within these bounds.
	minSuspectPollInterval = 5 * time.Millisecond
	maxSuspectPollInterval = 100 * time.Millisecond
)

var errSuspected = errors.New("it is suspected, and has not answered")

// LimitCallToSuspect returns a context for a call to the member called name. It ends
// once the member is suspected and canAbandon returns true. A verdict alone does not
// end it, because a degraded member may still be the only one that has the answer.
func (p *Clients) LimitCallToSuspect(ctx context.Context, name string, canAbandon func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for interval := minSuspectPollInterval; ctx.Err() == nil; {
			suspects, changed := p.config.Node.GetSuspects()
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

// explainPeerError replaces the error of a call that LimitCallToSuspect has ended.
func explainPeerError(ctx context.Context, err error) error {
	if errors.Is(context.Cause(ctx), errSuspected) {
		return errSuspected
	}
	return err
}
