package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/commit"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// leaderHeader names the leader's API address. Calling the leader saves the relay.
const leaderHeader = "Holdfast-Leader"

// intentService implements holdfast.v1.IntentService.
type intentService struct{ *controller }

func (s intentService) Apply(ctx context.Context, call *connect.Request[holdfastv1.ApplyRequest]) (*connect.Response[holdfastv1.ApplyResponse], error) {
	schemaVersion, err := apiserver.ParseSchemaVersion(call.Header())
	if err != nil {
		return nil, err
	}
	if call.Msg.DryRun {
		return s.executeDryRun(ctx, call.Msg, schemaVersion)
	}
	phasetrace.RecordRequest(phasetrace.RequestReceived, call.Msg.GetRequestId())
	requestBytes := call.Msg.SizeVT()
	version, err := s.commitTransaction(ctx, call.Msg, schemaVersion)
	if throttled, isThrottled := errors.AsType[*commit.ThrottleError](err); isThrottled {
		apiserver.DelayRefusal(ctx, requestBytes)
		return nil, throttled.NewRefusal()
	} else if err != nil {
		return nil, err
	}
	response := connect.NewResponse(&holdfastv1.ApplyResponse{Version: version})
	if address := s.getLeaderHint(); address != "" {
		response.Header().Set(leaderHeader, address)
	}
	return response, nil
}

// commitTransaction consumes the operations of request.
func (s intentService) commitTransaction(ctx context.Context, request *holdfastv1.ApplyRequest, schemaVersion uint32) (version uint64, err error) {
	charge := s.writes.EstimateCharges(apiserver.GetCaller(ctx).Text, request)[0]
	transaction, err := s.prepareTransaction(ctx, request, schemaVersion, charge, func(uint64, error) {})
	request.Operations = nil // Only the encoded command has to stay in memory.
	if err != nil {
		return 0, err
	}
	apiserver.FinishDecoding(ctx)
	defer s.flushAuditLog()
	return s.writes.CommitTransaction(transaction)
}

// prepareTransaction validates request and returns its transaction, whose outcome is
// audited and then passed to finish. Apply and ApplyStream share it.
func (s intentService) prepareTransaction(ctx context.Context, request *holdfastv1.ApplyRequest, schemaVersion uint32, charge commit.Charge, finish func(uint64, error)) (*commit.Transaction, error) {
	var requestID, operations string
	started, isAuditedByLog := time.Now(), s.machine.GetSettings().FeatureVersion >= intent.FeatureVersion5
	transaction, err := s.writes.PrepareTransaction(ctx, request, charge, func(version uint64, err error) {
		if _, isThrottled := errors.AsType[*commit.ThrottleError](err); !isThrottled && (err != nil || !isAuditedByLog) {
			s.queueAuditRecord(ctx, "Apply", err, slog.String("request_id", requestID), slog.Uint64("version", version), slog.String("operations", operations))
		}
		if err == nil {
			s.metrics.ObserveApply(time.Since(started))
		}
		finish(version, err)
	})
	if err == nil {
		requestID, operations = request.RequestId, describeOperations(request.Operations)
		if isAuditedByLog {
			audit := s.newAudit(ctx)
			audit.Operations = operations
			transaction.SetAudit(audit)
		}
		err = transaction.SetErasureCheck(s.writes.NewErasureCheck(request, schemaVersion))
	}
	return transaction, err
}

// getLeaderHint returns the leader's API address if another controller leads.
func (s intentService) getLeaderHint() string {
	if leader, known := s.node.GetLeader(); known && leader.Name != s.config.Name {
		return leader.APIAddress
	}
	return ""
}

func (s intentService) executeDryRun(ctx context.Context, request *holdfastv1.ApplyRequest, schemaVersion uint32) (*connect.Response[holdfastv1.ApplyResponse], error) {
	if _, _, err := s.writes.EncodeTransaction(request); err != nil {
		return nil, err
	}
	snapshot, err := s.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if rejection := s.writes.NewErasureCheck(request, schemaVersion).FindRejection(request, snapshot); rejection != nil {
		return nil, apiserver.ConvertError(rejection)
	}
	changes, err := snapshot.DryRun(request)
	if err != nil {
		return nil, apiserver.ConvertError(err)
	}
	putResources := map[[2]string]bool{}
	for _, operation := range request.Operations {
		if resource := operation.GetPut(); resource != nil {
			kind, id := getResourceName(resource)
			putResources[[2]string{kind, id}] = true
		}
	}
	response := &holdfastv1.ApplyResponse{Version: snapshot.GetVersion()}
	for _, change := range changes {
		resource, action := change.New, "update"
		switch {
		case change.Old == nil:
			action = "create"
		case change.New == nil:
			resource, action = change.Old, "delete"
		case !putResources[[2]string{resource.GetKind().String(), resource.GetMetadata().ID}]:
			continue // The transaction does not name the resource; only its references were resolved again.
		}
		response.Changes = append(response.Changes,
			&holdfastv1.ResourceChange{Kind: resource.GetKind().String(), Id: resource.GetMetadata().ID, Action: action})
	}
	if err := apiserver.ReserveUnaryResponse(ctx, response); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (s intentService) Get(ctx context.Context, call *connect.Request[holdfastv1.GetRequest]) (*connect.Response[holdfastv1.GetResponse], error) {
	kind, err := intent.ParseKind(call.Msg.Kind)
	if err != nil {
		return nil, apiserver.ConvertError(err)
	}
	var response holdfastv1.GetResponse
	var binding portstatus.Binding
	includesStatus := call.Msg.IncludeStatus && kind == intent.KindPort
	read := func(replica *intent.Snapshot) {
		response.Resource, _ = replica.Get(kind, call.Msg.Id)
		response.Version = replica.GetVersion()
		if includesStatus {
			binding = portstatus.FindBinding(replica, call.Msg.Id)
		}
	}
	// A router can take milliseconds to export, which is too long to block Apply.
	if kind == intent.KindRouter {
		snapshot, err := s.readSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		read(snapshot)
	} else if err := s.inspectReplica(ctx, read); err != nil {
		return nil, err
	}
	if response.Resource == nil {
		return nil, newError(connect.CodeNotFound, "%s %q does not exist", kind, call.Msg.Id)
	}
	if includesStatus {
		statuses, err := s.readPortStatuses(ctx, response.Version, binding)
		if err != nil {
			return nil, err
		}
		response.PortStatus = statuses[0]
	}
	return connect.NewResponse(&response), nil
}

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}
