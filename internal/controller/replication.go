package controller

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// replicationTimeout bounds a write or a read barrier whose caller set no
// deadline. It is far below intent.RequestRetention, so a repeated proposal is
// always deduplicated.
const replicationTimeout = 30 * time.Second

func decodeResult(applied consensus.Result) (uint64, error) {
	if len(applied.Data) == 0 {
		return applied.Index, nil
	}
	var result intent.Result
	if err := result.UnmarshalVT(applied.Data); err != nil {
		return 0, connect.NewError(connect.CodeInternal, err)
	}
	switch {
	case result.Error == nil:
		return result.Version, nil
	case result.Error.Field == intent.FieldIssuedAt:
		// Another attempt of the request may have been applied, so this is not a definite failure.
		return 0, connect.NewError(connect.CodeOutOfRange, result.Error)
	}
	return 0, convertError(result.Error)
}

// convertError returns the API form of an error of package intent or consensus.
func convertError(err error) error {
	if rejection, ok := errors.AsType[*intent.Error](err); ok {
		return connect.NewError(connect.Code(rejection.Code), rejection)
	}
	switch {
	case errors.Is(err, consensus.ErrTooLarge):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, consensus.ErrInvalidChange):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, consensus.ErrRefused):
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	case !errors.Is(err, consensus.ErrRefused):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, consensus.ErrOverloaded):
		return apiserver.NewRefusal(apiserver.ReasonOverloaded, err)
	case errors.Is(err, consensus.ErrClosed):
		return apiserver.NewRefusal(apiserver.ReasonShuttingDown, err)
	}
	return apiserver.NewRefusal(apiserver.ReasonNoMajority, err)
}

// waitForRead returns when the local replica contains every write acknowledged before the call.
func (c *controller) waitForRead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if _, err := c.node.WaitForRead(ctx); err != nil {
		return convertError(err)
	}
	return nil
}

// proposeAcquire is session.Config.ProposeAcquire. The hub learns the outcomes from Publish.
func (c *controller) proposeAcquire(ctx context.Context, requests []session.Acquire) error {
	// sessionStartBytes estimates a handshake and the snapshot that follows the grant.
	const sessionStartBytes = 128 << 10
	c.node.ReportTransfer(len(requests) * sessionStartBytes)
	acquires := make([]*intent.Acquire, len(requests))
	for position, request := range requests {
		acquires[position] = &intent.Acquire{
			Hypervisor: request.Hypervisor, Controller: c.config.Name, ExpectedEpoch: request.ExpectedEpoch, Nonce: request.Nonce,
		}
	}
	encoded, err := intent.NewAcquireCommand(acquires...).MarshalVT()
	if err == nil {
		_, err = c.node.Propose(ctx, encoded)
	}
	return err
}
