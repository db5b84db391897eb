package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// ErrCompacted means that no reachable controller has the changes after a version,
// or that the cluster has been restored since. List again, and watch from that version.
var ErrCompacted = errors.New("the version is no longer available")

// List returns all pages of request as one response, at one version, from which Watch can continue.
// It starts again if that version is compacted before the last page, unless request sets the version or a page token.
// It holds the whole listing in memory, which ListPage does not.
func (c *Client) List(ctx context.Context, request *holdfastv1.ListRequest) (*holdfastv1.ListResponse, error) {
	const largestPageSize = 10_000
	all, next := new(holdfastv1.ListResponse), request.CloneVT()
	for {
		if next.PageSize == 0 {
			next.PageSize = largestPageSize
		}
		page, err := c.ListPage(ctx, next, all.HistoryId)
		if errors.Is(err, ErrCompacted) && request.Version == 0 && request.PageToken == "" {
			all, next = new(holdfastv1.ListResponse), request.CloneVT()
			continue
		} else if err != nil {
			return nil, err
		}
		all.PortStatuses = append(all.PortStatuses, page.PortStatuses...)
		all.Resources, all.Version, all.HistoryId = append(all.Resources, page.Resources...), page.Version, page.HistoryId
		next.PageToken, next.Version = page.NextPageToken, page.Version
		if next.PageToken == "" {
			return all, nil
		}
	}
}

// ListPage returns one page. historyID is that of the previous page, or 0. The error is ErrCompacted if the cluster has been
// restored since, or if no controller that answers has the version. One that has restarted has fewer versions than the others.
func (c *Client) ListPage(ctx context.Context, request *holdfastv1.ListRequest, historyID uint64) (*holdfastv1.ListResponse, error) {
	page, err := c.Intent().List(ctx, connect.NewRequest(request))
	if connect.CodeOf(err) == connect.CodeOutOfRange {
		if other := c.findPage(ctx, request); other != nil {
			page, err = other, nil
		}
	}
	switch {
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return nil, fmt.Errorf("%w: %w", ErrCompacted, err)
	case err != nil:
		return nil, err
	case historyID != 0 && page.Msg.HistoryId != 0 && page.Msg.HistoryId != historyID:
		return nil, fmt.Errorf("%w: a page has history_id %d, expected %d", ErrCompacted, page.Msg.HistoryId, historyID)
	}
	return page.Msg, nil
}

// findPage returns nil unless some controller serves request. The only one with the listing's snapshot may be stalled
// for a moment, so those that are not responsive are asked too: last, and more briefly. Any other may stall during the call.
func (c *Client) findPage(ctx context.Context, request *holdfastv1.ListRequest) *connect.Response[holdfastv1.ListResponse] {
	requestPage := func(target *endpoint, timeout time.Duration) (*connect.Response[holdfastv1.ListResponse], error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return newIntentStub(target).List(ctx, connect.NewRequest(request))
	}
	c.pool.waitForConnections(ctx)
	var unresponsive []*endpoint
	for _, target := range c.pool.getEndpoints() {
		if !target.isResponsive() {
			unresponsive = append(unresponsive, target)
		} else if page, err := requestPage(target, connectTimeout); err == nil {
			return page
		}
	}
	for _, target := range unresponsive {
		if page, err := requestPage(target, probeTimeout); err == nil {
			return page
		}
	}
	return nil
}

func newIntentStub(target *endpoint) api.IntentServiceClient {
	return api.NewIntentServiceClient(target, "https://"+target.address, connectOptions)
}

// Watch passes the transactions after request.FromVersion to handle: whole, in order and each once, also while
// controllers fail. A response without transactions only advances the version from which a later Watch can resume.
// After a listing that may outlast the controllers' history, set request.CoalesceBacklog.
//
// It returns the error of handle or of ctx, ErrCompacted, a rejection of the request, or
// the last failure after no controller has served it for DefaultTimeout.
func (c *Client) Watch(ctx context.Context, request *holdfastv1.WatchRequest, handle func(*holdfastv1.WatchResponse) error) error {
	// incomplete has the changes so far of a transaction that spans responses.
	var incomplete []*holdfastv1.ResourceChange
	return c.WatchParts(ctx, request, func() { incomplete = nil }, func(response *holdfastv1.WatchResponse) error {
		if count := len(response.Transactions); count > 0 {
			first, last := response.Transactions[0], response.Transactions[count-1]
			first.Changes, incomplete = append(incomplete, first.Changes...), nil
			if last.IsIncomplete {
				incomplete, response.Transactions = last.Changes, response.Transactions[:count-1]
			}
		}
		return handle(response)
	})
}

// WatchParts is Watch for a caller that does not hold a whole transaction in memory: a coalesced one can have millions of changes.
// A transaction with IsIncomplete continues in the next one, unless discardParts is called first. Its parts then do not count.
func (c *Client) WatchParts(ctx context.Context, request *holdfastv1.WatchRequest, discardParts func(), handle func(*holdfastv1.WatchResponse) error) error {
	request = request.CloneVT()
	open := func(ctx context.Context, stub api.IntentServiceClient) (*connect.ServerStreamForClient[holdfastv1.WatchResponse], error) {
		discardParts()
		return stub.Watch(ctx, connect.NewRequest(request))
	}
	var handlerError error
	advance := func(response *holdfastv1.WatchResponse) error {
		request.FromVersion, request.HistoryId = new(response.Version), response.HistoryId
		handlerError = handle(response)
		return handlerError
	}
	// The leader has served the listing, and so has its snapshot.
	err := followStream(ctx, c.pool, request.CoalesceBacklog, open, advance)
	if request.CoalesceBacklog && handlerError == nil && connect.CodeOf(err) == connect.CodeInvalidArgument {
		request.CoalesceBacklog = false // A controller of the previous release rejects the field.
		return followStream(ctx, c.pool, false, open, advance)
	}
	return err
}

type streamOpener[Response any] func(context.Context, api.IntentServiceClient) (*connect.ServerStreamForClient[Response], error)

// followStream passes the responses of one stream after another to handle, and returns as Client.Watch does.
func followStream[Response any](ctx context.Context, owner *pool, mayUseLeader bool, open streamOpener[Response], handle func(*Response) error) error {
	if err := owner.waitUntilStarted(ctx); err != nil {
		return err
	}
	// tried has the endpoints that have failed since the last response or pause.
	var tried []*endpoint
	var failure, handlerError error
	// outage is the duration of the rounds since the last response. Each counts for at most connectTimeout, because this process may have been paused.
	outage, roundStart, pause := time.Duration(0), time.Now(), minimumProbeInterval
	for ctx.Err() == nil && owner.ctx.Err() == nil {
		// Watches avoid the leader, which has the most work.
		target := owner.selectEndpoint(func(e *endpoint) bool {
			return slices.Contains(tried, e) || e == owner.leader.Load() && !mayUseLeader || !e.isResponsive()
		})
		if target == nil {
			target = owner.selectEndpoint(func(e *endpoint) bool { return slices.Contains(tried, e) })
		}
		conflict := owner.conflict.Load()
		if target == nil || conflict != nil {
			if conflict != nil {
				failure = connect.NewError(connect.CodeUnavailable, *conflict)
			} else if len(tried) == 0 {
				failure = owner.getConnectError()
				if connect.CodeOf(failure) == connect.CodeUnauthenticated {
					return failure
				}
				failure = connect.NewError(connect.CodeUnavailable, failure)
			}
			if connect.CodeOf(failure) == connect.CodeOutOfRange {
				if owner.waitForConnections(ctx); conflict == nil && owner.selectEndpoint(func(e *endpoint) bool { return slices.Contains(tried, e) }) != nil {
					continue
				}
				return fmt.Errorf("%w: %w", ErrCompacted, failure)
			}
			outage, roundStart = outage+min(time.Since(roundStart), connectTimeout), time.Now()
			// An endpoint that is still connecting may have a later release.
			if connect.CodeOf(failure) == connect.CodeUnimplemented && !owner.hasCandidate(tried) || outage > DefaultTimeout {
				return failure
			}
			_ = wait.Sleep(ctx, pause) // The loop checks ctx.
			tried, failure, pause = nil, nil, min(2*pause, maximumProbeInterval)
			continue
		}
		err := receiveStream(ctx, owner, target, open, func(response *Response) bool {
			handlerError = handle(response)
			tried, failure, outage, roundStart, pause = nil, nil, 0, time.Now(), minimumProbeInterval
			return handlerError == nil
		})
		switch code := connect.CodeOf(err); {
		case handlerError != nil:
			return handlerError
		case connect.IsWireError(err) && (code == connect.CodeInvalidArgument || code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated):
			return err
		case failure == nil || connect.CodeOf(failure) == connect.CodeUnimplemented || code == connect.CodeOutOfRange:
			failure = err
		}
		tried = append(tried, target)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errClosed
}

// receiveStream passes responses to handle until that returns false, the stream fails, target is to be avoided or the endpoints belong to two clusters.
func receiveStream[Response any](ctx context.Context, owner *pool, target *endpoint, open streamOpener[Response], handle func(*Response) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for changed := owner.getChangeSignal(); ctx.Err() == nil && !owner.isAvoided(target) && owner.conflict.Load() == nil; {
			select {
			case <-changed:
				changed = owner.getChangeSignal()
			case <-ctx.Done():
			}
		}
	}()
	stream, err := open(ctx, newIntentStub(target))
	if err != nil {
		return err
	}
	for stream.Receive() && handle(stream.Msg()) {
	}
	err = stream.Err()
	cancel()
	_ = stream.Close() // The stream has ended already.
	if err == nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the stream has ended"))
	}
	return err
}
