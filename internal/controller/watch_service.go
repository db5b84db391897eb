package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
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

// historyIDDigitCount is the width of the history ID in a page token.
const historyIDDigitCount = 20

// splitPageToken parses a token of the form VERSION/KIND/ID, in which a history ID may precede VERSION. It returns 0 for what the token lacks.
func splitPageToken(pageToken string) (historyID, version uint64, position string) {
	prefix, position, _ := strings.Cut(pageToken, "/")
	var historyError error
	if len(prefix) > historyIDDigitCount {
		historyID, historyError = strconv.ParseUint(prefix[:historyIDDigitCount], 10, 64)
		prefix = prefix[historyIDDigitCount:]
	}
	version, err := strconv.ParseUint(prefix, 10, 64)
	if err != nil || historyError != nil || position == "" {
		return 0, 0, pageToken
	}
	return historyID, version, position
}

// formatPageToken omits the history ID while the next page may come from a controller of the previous release.
func (c *controller) formatPageToken(page *holdfastv1.ListResponse) string {
	if c.machine.GetSettings().FeatureVersion < intent.FeatureVersion4 {
		return fmt.Sprintf("%d/%s", page.Version, page.NextPageToken)
	}
	return fmt.Sprintf("%0*d%d/%s", historyIDDigitCount, page.HistoryId, page.Version, page.NextPageToken)
}

func (s intentService) List(ctx context.Context, call *connect.Request[holdfastv1.ListRequest]) (*connect.Response[holdfastv1.ListResponse], error) {
	response, err := s.listPage(ctx, call)
	// After out_of_range without a version, Client.List of the previous release repeats its request at once, token included.
	if connect.CodeOf(err) == connect.CodeOutOfRange && call.Msg.Version == 0 && isEarlierClient(call.Header()) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.Unwrap(err))
	}
	return response, err
}

func (s intentService) listPage(ctx context.Context, call *connect.Request[holdfastv1.ListRequest]) (*connect.Response[holdfastv1.ListResponse], error) {
	request, feed := call.Msg, s.machine.Feed
	filter, err := parseFilter(request)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	tokenHistoryID, tokenVersion, position := splitPageToken(request.PageToken)
	response := &holdfastv1.ListResponse{Version: cmp.Or(request.Version, tokenVersion, snapshot.GetVersion())}
	if response.Version > snapshot.GetVersion() {
		return nil, newError(connect.CodeOutOfRange, "version is %d, expected at most the current version %d", response.Version, snapshot.GetVersion())
	}
	if err := s.checkHistoryID(tokenHistoryID, tokenVersion); err != nil {
		return nil, err
	}
	response.Resources, response.NextPageToken, err = feed.List(snapshot, response.Version, filter, position, int(request.PageSize))
	if err != nil {
		return nil, convertWatchError(err)
	}
	response.HistoryId = s.getHistoryID(response.Version)
	if request.IncludeStatus {
		var bindings []portstatus.Binding
		for _, resource := range response.Resources {
			if port := resource.GetPort(); port != nil {
				bindings = append(bindings, portstatus.FindBinding(snapshot, port.Id))
			}
		}
		// The page leaves the gate, so it needs another bound while it waits.
		if err := apiserver.ReserveUnaryResponse(ctx, response); err != nil {
			return nil, err
		}
		version := snapshot.GetVersion()
		apiserver.ReleaseEarly(ctx)
		response.PortStatuses, err = s.readPortStatuses(ctx, version, bindings...)
		if err != nil {
			return nil, err
		}
	}
	trimPage(response)
	if response.NextPageToken == "" && mayBeEarlierExport(request, call.Header()) {
		if response.NextPageToken, err = checkEarlierExport(snapshot, filter, position); err != nil {
			return nil, err
		}
	}
	if response.NextPageToken != "" {
		response.NextPageToken = s.formatPageToken(response)
	}
	return connect.NewResponse(response), nil
}

// trimPage ends page before its encoding, with the statuses, exceeds intent.MaxPageBytes. One resource always stays.
func trimPage(page *holdfastv1.ListResponse) {
	// maxElementOverheadBytes is that of a tag and a length, and maxTrailerBytes that of the token and the numbers.
	const maxElementOverheadBytes, maxTrailerBytes = 5, 512
	byteCount, statusCount := maxTrailerBytes, 0
	for index, resource := range page.Resources {
		hasStatus := resource.GetPort() != nil && len(page.PortStatuses) > 0
		byteCount += maxElementOverheadBytes + resource.SizeVT()
		if hasStatus {
			byteCount += maxElementOverheadBytes + page.PortStatuses[statusCount].SizeVT()
		}
		if index > 0 && byteCount > intent.MaxPageBytes {
			kind, id := intent.IdentifyPut(resource)
			page.Resources, page.PortStatuses, page.NextPageToken = page.Resources[:index], page.PortStatuses[:statusCount], intent.Position{Kind: kind, ID: id}.GetPageToken()
			return
		}
		if hasStatus {
			statusCount++
		}
	}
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
	watcher, isJSON := s.machine.Feed.NewWatcher(version, filter), strings.Contains(call.Header().Get("Content-Type"), "json")
	return serveWatch(ctx, s.controller, stream, func() int { return 0 }, func(isHeartbeat bool) (*holdfastv1.WatchResponse, <-chan struct{}, error) {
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
