package controller

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

func (s switchService) SetMaintenance(ctx context.Context, call *connect.Request[holdfastv1.SetMaintenanceRequest]) (*connect.Response[holdfastv1.SetMaintenanceResponse], error) {
	version, err := s.commitMaintenance(ctx, call.Msg)
	s.auditCall(ctx, "SetMaintenance", err, slog.Any("hypervisors", call.Msg.Hypervisors), slog.Bool("undo", call.Msg.Undo))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.SetMaintenanceResponse{Version: version}), nil
}

func (s switchService) commitMaintenance(ctx context.Context, request *holdfastv1.SetMaintenanceRequest) (uint64, error) {
	if len(request.Hypervisors) == 0 {
		return 0, newError(connect.CodeInvalidArgument, "hypervisors is empty")
	}
	snapshot, err := s.readHypervisorSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	// A member of an earlier release would stop at the unknown field.
	if active := snapshot.GetFeatureVersion(); active < intent.FeatureVersion3 {
		return 0, newError(connect.CodeFailedPrecondition, "maintenance needs feature version %d, but the cluster is at %d", intent.FeatureVersion3, active)
	}
	for _, hypervisor := range request.Hypervisors {
		if snapshot.FindResource(intent.KindHypervisor, hypervisor) == nil && !snapshot.GetSettings().IsInMaintenance(hypervisor) {
			return 0, newError(connect.CodeNotFound, "hypervisor %q does not exist", hypervisor)
		}
	}
	if request.Undo {
		return s.commitSettings(ctx, &intent.SettingsChange{EndMaintenance: request.Hypervisors})
	}
	return s.commitSettings(ctx, &intent.SettingsChange{StartMaintenance: request.Hypervisors})
}

// removeInMaintenance returns what it has removed from hypervisors, sorted.
func removeInMaintenance(hypervisors map[string]bool, settings *intent.Settings) (removed []string) {
	for hypervisor := range hypervisors {
		if settings.IsInMaintenance(hypervisor) {
			removed = append(removed, hypervisor)
			delete(hypervisors, hypervisor)
		}
	}
	slices.Sort(removed)
	return removed
}
