package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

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

func formatPageToken(page *holdfastv1.ListResponse) string {
	return fmt.Sprintf("%0*d%d/%s", historyIDDigitCount, page.HistoryId, page.Version, page.NextPageToken)
}

func (s intentService) List(ctx context.Context, call *connect.Request[holdfastv1.ListRequest]) (*connect.Response[holdfastv1.ListResponse], error) {
	response, err := s.listPage(ctx, call)
	// docs/api.md promises this code to a generated stub without a schema version.
	schemaVersion, _ := apiserver.ParseSchemaVersion(call.Header()) // An invalid header gives 0.
	if connect.CodeOf(err) == connect.CodeOutOfRange && call.Msg.Version == 0 && schemaVersion == holdfastv1.BaseSchemaVersion {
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
	if err := s.enterRead(ctx, s.limits.scanGate); err != nil {
		return nil, err
	}
	tokenHistoryID, tokenVersion, position := splitPageToken(request.PageToken)
	response := &holdfastv1.ListResponse{Version: cmp.Or(request.Version, tokenVersion)}
	// A listing that this controller has not pinned reverts the later changes in the current snapshot.
	pin := s.machine.Pins.Find(response.Version)
	if pin == nil {
		pin = s.machine.PinSnapshot()
	}
	defer func() { pin.Release(response.NextPageToken == "") }()
	snapshot := pin.Snapshot
	response.Version = cmp.Or(response.Version, snapshot.GetVersion())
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
	if response.NextPageToken != "" && response.Version == snapshot.GetVersion() {
		pin.Keep()
	}
	response.HistoryId = s.getHistoryID(response.Version)
	if request.IncludeStatus {
		var bindings []portstatus.Binding
		current, release := s.machine.ShareSnapshot()
		for _, resource := range response.Resources {
			if port := resource.GetPort(); port != nil {
				bindings = append(bindings, portstatus.FindBinding(current, port.Id))
			}
		}
		version := current.GetVersion()
		release()
		// The page leaves the gate, so it needs another bound while it waits.
		if err := apiserver.ReserveUnaryResponse(ctx, response); err != nil {
			return nil, err
		}
		apiserver.ReleaseEarly(ctx)
		response.PortStatuses, err = s.readPortStatuses(ctx, version, bindings...)
		if err != nil {
			return nil, err
		}
	}
	trimPage(response)
	if response.NextPageToken != "" {
		response.NextPageToken = formatPageToken(response)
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
