package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// watchHeartbeatInterval is the longest time between two responses of a watch.
const watchHeartbeatInterval = time.Second

// filteredRequest is a ListRequest or a WatchRequest.
type filteredRequest interface {
	protoreflect.ProtoMessage
	GetKind() string
	GetId() string
	GetTenant() string
	GetNetwork() string
	GetHypervisor() string
	GetSecurityGroup() string
	GetLabels() map[string]string
}

func parseFilter(request filteredRequest) (filter intent.Filter, err error) {
	if hasUnknownFields(request) {
		return filter, newError(connect.CodeInvalidArgument, "the request has an unknown field, which may be a filter of a later release")
	}
	filter = intent.Filter{
		ID: request.GetId(), Tenant: request.GetTenant(), Network: request.GetNetwork(), Hypervisor: request.GetHypervisor(),
		SecurityGroup: request.GetSecurityGroup(), Labels: request.GetLabels(),
	}
	if request.GetKind() != "" {
		filter.Kind, err = intent.ParseKind(request.GetKind())
		if err != nil {
			return filter, apiserver.ConvertError(err)
		}
	}
	return filter, nil
}

// getHistoryID never returns 0, which a request cannot tell from an omitted history_id.
func (c *controller) getHistoryID(version uint64) uint64 {
	return cmp.Or(uint64(c.machine.GetHistory().GetID(version)), holdfastv1.UnnamedHistoryID)
}

// checkHistoryID accepts 0.
func (c *controller) checkHistoryID(historyID, version uint64) error {
	if historyID != 0 && historyID != c.getHistoryID(version) {
		return newError(connect.CodeOutOfRange, "history_id %d is not that of version %d: the cluster has been restored since", historyID, version)
	}
	return nil
}

func convertWatchError(err error) error {
	if _, isCompacted := errors.AsType[*watch.CompactedError](err); isCompacted {
		return connect.NewError(connect.CodeOutOfRange, err)
	}
	return apiserver.ConvertError(err)
}

// startWatch returns the filter of request, and the version after which the watch starts.
func (c *controller) startWatch(ctx context.Context, request *holdfastv1.WatchRequest) (filter intent.Filter, version uint64, err error) {
	apiserver.FinishDecoding(ctx)
	filter, err = parseFilter(request)
	if err != nil {
		return filter, 0, err
	}
	if request.FromVersion == nil && request.HistoryId != 0 {
		return filter, 0, newError(connect.CodeInvalidArgument, "history_id is set, but from_version is absent")
	}
	if err := c.waitForRead(ctx); err != nil {
		return filter, 0, err
	}
	currentVersion := c.machine.Feed.Flush()
	version = request.GetFromVersion()
	switch {
	case request.FromVersion == nil:
		version = currentVersion
	case version > currentVersion:
		err = newError(connect.CodeOutOfRange, "from_version is %d, expected at most the current version %d", version, currentVersion)
	default:
		err = c.checkHistoryID(request.HistoryId, version)
	}
	return filter, version, err
}

// waitForWatchEvent returns when changed or heartbeat is ready. It fails if another controller should serve the watch.
func (c *controller) waitForWatchEvent(ctx context.Context, changed <-chan struct{}, heartbeat <-chan time.Time) (isHeartbeat bool, err error) {
	select {
	case <-changed:
	case <-heartbeat:
		isHeartbeat = true
	case <-c.api.GetShutdownSignal():
		return false, apiserver.NewRefusal(apiserver.ReasonShuttingDown, errors.New("the controller is shutting down"))
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if c.node.GetReplicaLag().Staleness > staleAfter {
		return false, apiserver.NewRefusal(apiserver.ReasonNotReady, fmt.Errorf("the controller has not been current for %s", staleAfter))
	}
	return isHeartbeat, nil
}

func (s intentService) Watch(ctx context.Context, call *connect.Request[holdfastv1.WatchRequest], stream *connect.ServerStream[holdfastv1.WatchResponse]) error {
	filter, version, err := s.startWatch(ctx, call.Msg)
	if err != nil {
		return err
	}
	var pinned *watch.Pin
	if call.Msg.CoalesceBacklog {
		pinned = s.machine.Pins.Find(version)
	}
	catchUp := s.machine.Feed.NewCatchUp(version, pinned, filter, s.machine.PinSnapshot)
	defer catchUp.Close()
	var watcher *watch.Watcher
	isJSON := strings.Contains(call.Header().Get("Content-Type"), "json")
	return serveWatch(ctx, s.controller, stream, func() int { return 0 }, func(isHeartbeat bool) (*holdfastv1.WatchResponse, <-chan struct{}, error) {
		if watcher == nil {
			if response, isDone := s.readCatchUp(catchUp, isHeartbeat); !isDone {
				return response, watch.ClosedChannel, nil
			}
			watcher = s.machine.Feed.NewWatcher(catchUp.GetVersion(), filter)
		}
		transactions, changed, err := watcher.Read()
		if err != nil {
			return nil, nil, convertWatchError(err)
		}
		if len(transactions) == 0 && !isHeartbeat {
			return nil, changed, nil
		}
		response := &holdfastv1.WatchResponse{Version: watcher.GetVersion(), HistoryId: s.getHistoryID(watcher.GetVersion())}
		if isJSON {
			return response, changed, response.UnmarshalVT(transactions)
		}
		response.ProtoReflect().SetUnknown(transactions) // The binary codec copies unknown fields as they are.
		return response, changed, nil
	})
}

// readCatchUp returns a nil response if there is nothing to send yet.
func (c *controller) readCatchUp(catchUp *watch.CatchUp, isHeartbeat bool) (response *holdfastv1.WatchResponse, isDone bool) {
	part, isDone := catchUp.Read()
	if part == nil && !isHeartbeat {
		return nil, isDone
	}
	response = &holdfastv1.WatchResponse{Version: catchUp.GetVersion(), HistoryId: c.getHistoryID(catchUp.GetVersion())}
	if part != nil {
		response.Transactions = append(response.Transactions, part)
	}
	return response, isDone
}

// serveWatch sends what read returns, unless it is nil, and calls it again once changed is closed or a heartbeat is due.
// getRetainedBytes returns the memory that the watcher holds for later responses.
func serveWatch[Response any, Message interface {
	*Response
	SizeVT() int
}](
	ctx context.Context, c *controller, stream *connect.ServerStream[Response], getRetainedBytes func() int,
	read func(isHeartbeat bool) (response *Response, changed <-chan struct{}, err error),
) error {
	if err := apiserver.ReserveStreamResponse(ctx, 0, getRetainedBytes()); err != nil {
		return err
	}
	heartbeat := time.NewTicker(watchHeartbeatInterval)
	defer heartbeat.Stop()
	for isHeartbeat := true; ; {
		// The gate covers the encoding, and not the transfer, which a slow watcher prolongs.
		if err := c.limits.watchGate.EnterUntilResponse(ctx); err != nil {
			return err
		}
		response, changed, err := read(isHeartbeat)
		if err == nil && response != nil {
			err = apiserver.ReserveStreamResponse(ctx, Message(response).SizeVT(), getRetainedBytes())
		}
		if err == nil && response != nil {
			err = stream.Send(response)
			heartbeat.Reset(watchHeartbeatInterval)
		}
		if err == nil {
			err = apiserver.ReserveStreamResponse(ctx, 0, getRetainedBytes())
		}
		apiserver.ReleaseEarly(ctx)
		if err != nil {
			return err
		}
		isHeartbeat, err = c.waitForWatchEvent(ctx, changed, heartbeat.C)
		if err != nil {
			return err
		}
	}
}
