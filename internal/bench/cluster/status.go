package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// statusTimeout bounds one status request, which a paused controller never answers.
const statusTimeout = time.Second

// GetLocalStatus asks controller for its own status.
func (c *Cluster) GetLocalStatus(ctx context.Context, controller *Controller) (*holdfastv1.LocalStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	service := holdfastv1connect.NewClusterServiceClient(c.HTTPClient, controller.GetAPIURL())
	response, err := service.GetLocalStatus(ctx, connect.NewRequest(&holdfastv1.GetLocalStatusRequest{}))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", controller.Name, err)
	}
	return response.Msg, nil
}

// WaitUntilReady returns when each of controllers (default: all) has reported
// itself ready. It fails at once if one of them exits by itself.
func (c *Cluster) WaitUntilReady(ctx context.Context, controllers ...*Controller) error {
	if len(controllers) == 0 {
		controllers = c.Controllers
	}
	for _, controller := range controllers {
		err := WaitUntil(ctx, func() error {
			for _, other := range controllers {
				if err := other.GetCrashError(); err != nil {
					return permanentError{err}
				}
			}
			status, err := c.GetLocalStatus(ctx, controller)
			if err == nil && !status.Ready {
				return fmt.Errorf("%s is not ready: role %q, leader %q, recovery_state %q", controller.Name, status.Role, status.Leader, status.RecoveryState)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// WaitForLeader returns a controller that leads and is current with a majority.
func (c *Cluster) WaitForLeader(ctx context.Context) (leader *Controller, err error) {
	err = WaitUntil(ctx, func() error {
		for _, controller := range c.Controllers {
			if status, err := c.GetLocalStatus(ctx, controller); err == nil && status.Role == "leader" && status.Current {
				leader = controller
				return nil
			}
		}
		return errors.New("no controller is a current leader")
	})
	return leader, err
}

// permanentError ends WaitUntil.
type permanentError struct{ error }

// WaitUntil calls check every 20 ms until it returns nil. If ctx ends first,
// the error includes the last result of check.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
	}
}
