package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// WaitForPort returns once the port called id is active on its hypervisor and on any migration target, also while controllers fail.
// If ctx ends first, it returns the last status, which may be nil, and an error that wraps that of ctx.
func (c *Client) WaitForPort(ctx context.Context, id string) (status *holdfastv1.PortStatus, err error) {
	// The first call returns at once, so that there is a status to report.
	request := &holdfastv1.WaitForPortRequest{Id: id, TimeoutMs: 1}
	for ctx.Err() == nil {
		var response *connect.Response[holdfastv1.PortStatus]
		response, err = c.Intent().WaitForPort(ctx, connect.NewRequest(request))
		switch {
		case err == nil && response.Msg.IsActive():
			return response.Msg, nil
		case err == nil:
			status, request.TimeoutMs = response.Msg, uint32(time.Second.Milliseconds())
		case connect.CodeOf(err) == connect.CodeUnavailable && c.pool.ctx.Err() == nil:
			_ = wait.Sleep(ctx, minimumProbeInterval) // The loop checks ctx.
		case ctx.Err() == nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded:
			return status, err
		}
	}
	if status == nil {
		return nil, errors.Join(ctx.Err(), err)
	}
	if status.State == "active" {
		return status, fmt.Errorf("port %q is %s on its migration target: %w", id, status.TargetState, ctx.Err())
	}
	return status, fmt.Errorf("port %q is %s: %w", id, status.State, ctx.Err())
}

// WatchPortStatus passes the status of every port that matches the filters of request to handle, and then each
// change of one, also while controllers fail. It repeats no status. A status that lasts less than
// a round of about 50 ms, or than a reconnection, may be skipped. It returns as Watch does, but never ErrCompacted.
func (c *Client) WatchPortStatus(ctx context.Context, request *holdfastv1.WatchRequest, handle func([]*holdfastv1.PortStatus) error) error {
	if request.FromVersion != nil {
		return errors.New("from_version is set, but a watch of port status starts with the current statuses")
	}
	request = request.CloneVT()
	known, hasHandled := portStatuses{}, false
	var batch []*holdfastv1.PortStatus
	var isFirstBatch bool
	open := func(ctx context.Context, stub api.IntentServiceClient) (*connect.ServerStreamForClient[holdfastv1.WatchPortStatusResponse], error) {
		batch, isFirstBatch = nil, true
		return stub.WatchPortStatus(ctx, connect.NewRequest(request))
	}
	for {
		var handlerError error
		err := followStream(ctx, c.pool, false, open, func(response *holdfastv1.WatchPortStatusResponse) error {
			batch = append(batch, response.Statuses...)
			if response.IsIncomplete {
				return nil
			}
			if isFirstBatch {
				batch = append(batch, known.inferOmitted(batch, request.FromVersion != nil)...)
			}
			changed := known.applyBatch(batch)
			batch, isFirstBatch = nil, false
			request.FromVersion, request.HistoryId = &response.Version, response.HistoryId
			if len(changed) > 0 || !hasHandled {
				hasHandled, handlerError = true, handle(changed)
			}
			return handlerError
		})
		if handlerError != nil || !errors.Is(err, ErrCompacted) || request.FromVersion == nil {
			return err
		}
		request.FromVersion, request.HistoryId = nil, 0
	}
}

// portStatuses has what a handler has been told, by ID.
type portStatuses map[string]*holdfastv1.PortStatus

// inferOmitted returns the status of the known ports that the first batch of a stream omits.
func (known portStatuses) inferOmitted(batch []*holdfastv1.PortStatus, isResumed bool) (inferred []*holdfastv1.PortStatus) {
	isListed := make(map[string]bool, len(batch))
	for _, status := range batch {
		isListed[status.Id] = true
	}
	for id, status := range known {
		switch {
		case isListed[id]:
		case !isResumed:
			inferred = append(inferred, &holdfastv1.PortStatus{Id: id, State: "removed"})
		case status.State != "active":
			inferred = append(inferred, &holdfastv1.PortStatus{Id: id, State: "active", Hypervisor: status.Hypervisor, PortVersion: status.PortVersion})
		}
	}
	return inferred
}

func (known portStatuses) applyBatch(batch []*holdfastv1.PortStatus) (changed []*holdfastv1.PortStatus) {
	for _, status := range batch {
		switch previous := known[status.Id]; {
		case status.State == "removed" && previous == nil, status.EqualVT(previous):
			continue
		case status.State == "removed":
			delete(known, status.Id)
		default:
			known[status.Id] = status.CloneVT()
		}
		changed = append(changed, status)
	}
	return changed
}
