package controller

import (
	"context"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/commit"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// waitForRead returns when the local replica contains every write acknowledged before the call.
func (c *controller) waitForRead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commit.Timeout)
	defer cancel()
	if _, err := c.node.WaitForRead(ctx); err != nil {
		return apiserver.ConvertError(err)
	}
	return nil
}

// proposeAcquire is session.Config.ProposeAcquire. The session server learns the outcomes from Publish.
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
