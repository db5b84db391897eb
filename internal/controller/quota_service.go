package controller

import (
	"context"
	"log/slog"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// quotaService implements holdfast.v1.QuotaService.
type quotaService struct{ *controller }

// checkTenantField rejects an empty tenant, which would otherwise select the whole cluster.
func checkTenantField(tenant *string) error {
	if tenant != nil && *tenant == "" {
		return newError(connect.CodeInvalidArgument, "tenant is empty: omit it to select the cluster's defaults")
	}
	return nil
}

func (s quotaService) ListQuotas(ctx context.Context, call *connect.Request[holdfastv1.ListQuotasRequest]) (*connect.Response[holdfastv1.ListQuotasResponse], error) {
	if err := checkTenantField(call.Msg.Tenant); err != nil {
		return nil, err
	}
	snapshot, err := s.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	response := &holdfastv1.ListQuotasResponse{Version: snapshot.GetVersion(), Quotas: snapshot.ListQuotas(call.Msg.GetTenant())}
	if call.Msg.Tenant == nil {
		for _, tenant := range snapshot.ListNotableTenants() {
			response.Quotas = append(response.Quotas, snapshot.ListQuotas(tenant)...)
		}
	}
	return connect.NewResponse(response), nil
}

func (s quotaService) SetQuota(ctx context.Context, call *connect.Request[holdfastv1.SetQuotaRequest]) (*connect.Response[holdfastv1.SetQuotaResponse], error) {
	request := call.Msg
	version, err := s.commitQuota(ctx, request)
	s.auditCall(ctx, "SetQuota", err, slog.String("tenant", request.GetTenant()), slog.String("name", request.Name),
		slog.Uint64("limit", request.GetLimit()), slog.Bool("inherit", request.GetInherit()))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.SetQuotaResponse{Version: version}), nil
}

func (s quotaService) commitQuota(ctx context.Context, request *holdfastv1.SetQuotaRequest) (uint64, error) {
	if err := checkTenantField(request.Tenant); err != nil {
		return 0, err
	}
	change := &intent.QuotaSetting{Tenant: request.GetTenant(), Name: request.Name}
	if action, hasLimit := request.Action.(*holdfastv1.SetQuotaRequest_Limit); hasLimit {
		change.Limit = &action.Limit
	} else if !request.GetInherit() {
		return 0, newError(connect.CodeInvalidArgument, "set either limit or inherit")
	}
	if err := intent.CheckQuotaChange(change); err != nil {
		return 0, apiserver.ConvertError(err)
	}
	snapshot, err := s.readHypervisorSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	// A member of the previous release would ignore the field, and diverge.
	if active := snapshot.GetFeatureVersion(); active < intent.FeatureVersion2 {
		return 0, newError(connect.CodeFailedPrecondition, "changing a quota needs feature version %d, but the cluster is at %d", intent.FeatureVersion2, active)
	}
	return s.commitSettings(ctx, &intent.SettingsChange{Quota: change})
}
