package controller

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi/peerapiconnect"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

func (c *controller) newAPIServer() *apiserver.Server {
	options := connect.WithHandlerOptions(connect.WithInterceptors(connect.UnaryInterceptorFunc(c.countCalls), connect.UnaryInterceptorFunc(c.fenceCalls)), apiserver.HandlerOptions)
	mux := http.NewServeMux()
	mux.Handle(api.NewIntentServiceHandler(intentService{c}, options))
	mux.Handle(api.NewClusterServiceHandler(clusterService{c}, options))
	mux.Handle(api.NewSwitchServiceHandler(switchService{c}, options))
	mux.Handle(api.NewQuotaServiceHandler(quotaService{c}, options))
	mux.Handle(c.requireMember(peerapiconnect.NewPeerServiceHandler(peerService{c}, apiserver.HandlerOptions)))
	mux.Handle(c.requireMember(peerapiconnect.NewStateServiceHandler(stateService{c}, apiserver.HandlerOptions)))
	reflector := grpcreflect.NewStaticReflector(api.IntentServiceName, api.ClusterServiceName, api.SwitchServiceName, api.QuotaServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, apiserver.HandlerOptions))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, apiserver.HandlerOptions))
	return apiserver.New(apiserver.Config{
		Credentials: c.config.Credentials, Handler: mux, Policies: c.newPolicies(),
		CheckAvailable: c.checkAvailable, OnAuthenticated: c.recordCaller, OnRejected: c.recordRejection, Logger: c.logger,
		OnBulkWrite: c.node.ReportTransfer,
	})
}

// newPolicies is the table of roles in docs/api.md. No policy admits an agent.
func (c *controller) newPolicies() map[string]apiserver.Policy {
	readers := []pki.Role{pki.RoleAdmin, pki.RoleOperator, pki.RoleReader}
	monitors, writers := append([]pki.Role{pki.RoleController}, readers...), []pki.Role{pki.RoleAdmin, pki.RoleOperator}
	admins, controllers, limits := []pki.Role{pki.RoleAdmin}, []pki.Role{pki.RoleController}, c.limits
	status := apiserver.Policy{Roles: monitors, Pool: &limits.statusPool, Diagnostic: true}
	localStatus := apiserver.Policy{Roles: monitors, Pool: &limits.localStatusPool, Diagnostic: true}
	routing := apiserver.Policy{Roles: monitors, Pool: &apiserver.Pool{MaxCalls: maxRoutingWatches, MaxBytes: 8 << 20}, Diagnostic: true, IsWatch: true}
	read := apiserver.Policy{Roles: readers, Pool: &limits.readPool}
	watch := apiserver.Policy{Roles: readers, Pool: &limits.watchPool, IsWatch: true}
	readByNames := apiserver.Policy{Roles: readers, Pool: &limits.readPool, MaxRequestBytes: maxNameListBytes}
	wait := apiserver.Policy{Roles: readers, Pool: &limits.waitPool, MaxRequestBytes: maxNameListBytes}
	write := apiserver.Policy{Roles: writers, Pool: &limits.writePool, MaxRequestBytes: apiserver.MaxRequestBytes, HoldsDecodeGate: true, HasEffect: true}
	stream := apiserver.Policy{Roles: writers, Pool: &limits.streamPool, MaxRequestBytes: apiserver.MaxStreamMessageBytes, HoldsDecodeGate: true, Streaming: true}
	maintenance := apiserver.Policy{Roles: admins, Pool: &limits.maintenancePool, HasEffect: true}
	hypervisorMaintenance := apiserver.Policy{Roles: writers, Pool: &limits.maintenancePool, HasEffect: true}
	resume := apiserver.Policy{Roles: admins, Pool: &limits.maintenancePool, HasEffect: true, Diagnostic: true}
	adopt := apiserver.Policy{Roles: admins, Pool: &limits.maintenancePool, MaxRequestBytes: maxNameListBytes, HasEffect: true}
	peer := apiserver.Policy{Roles: controllers, Pool: &limits.reportPool, Diagnostic: true}
	peerWait := apiserver.Policy{Roles: controllers, Pool: &limits.peerWaitPool, MaxRequestBytes: maxNameListBytes, Diagnostic: true}
	peerQuery := apiserver.Policy{Roles: controllers, Pool: &limits.peerQueryPool, MaxRequestBytes: maxNameListBytes, Diagnostic: true}
	reflection := apiserver.Policy{
		Roles: readers, Pool: &limits.watchPool, Streaming: true, MaxRequestBytes: 1 << 10, MethodName: "connectext.grpc.reflection.v1.ServerReflection.ServerReflectionInfo",
	}
	return map[string]apiserver.Policy{
		"/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo":      reflection,
		"/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo": reflection,

		api.IntentServiceApplyProcedure:           write,
		api.IntentServiceApplyStreamProcedure:     stream,
		api.IntentServiceGetProcedure:             read,
		api.IntentServiceBatchGetProcedure:        readByNames,
		api.IntentServiceListProcedure:            read,
		api.IntentServiceWatchProcedure:           watch,
		api.IntentServiceWatchPortStatusProcedure: watch,
		api.IntentServiceWaitForPortProcedure:     wait,
		api.IntentServiceWaitForVersionProcedure:  wait,

		api.ClusterServiceGetStatusProcedure:      status,
		api.ClusterServiceGetLocalStatusProcedure: localStatus,
		api.ClusterServiceWatchRoutingProcedure:   routing,
		api.ClusterServiceDrainProcedure:          maintenance,
		api.ClusterServiceSetWeightProcedure:      maintenance,
		api.ClusterServiceAddMemberProcedure:      maintenance,
		api.ClusterServicePromoteMemberProcedure:  maintenance,
		api.ClusterServiceRemoveMemberProcedure:   maintenance,
		api.ClusterServiceReplaceMemberProcedure:  maintenance,
		api.ClusterServiceBackupProcedure:         maintenance,
		api.ClusterServiceRevokeProcedure:         maintenance,
		api.ClusterServiceResumeProcedure:         resume,

		api.ClusterServiceRaiseFeatureVersionProcedure: maintenance,

		api.QuotaServiceListQuotasProcedure: read,
		api.QuotaServiceSetQuotaProcedure:   maintenance,

		api.SwitchServiceListAgentsProcedure:     read,
		api.SwitchServiceListFlowsProcedure:      read,
		api.SwitchServiceStreamFlowsProcedure:    read,
		api.SwitchServiceTraceProcedure:          read,
		api.SwitchServiceVerifyProcedure:         readByNames,
		api.SwitchServiceSetMaintenanceProcedure: hypervisorMaintenance,
		api.SwitchServiceAdoptProcedure:          adopt,

		peerapiconnect.PeerServiceGetReportProcedure:        peer,
		peerapiconnect.PeerServiceFindCallerProcedure:       peer,
		peerapiconnect.PeerServiceWaitForSwitchesProcedure:  peerWait,
		peerapiconnect.PeerServiceListSwitchStatesProcedure: peerWait,
		peerapiconnect.PeerServiceQuerySwitchesProcedure:    peerQuery,
		peerapiconnect.PeerServiceListWitnessesProcedure:    peer,
		peerapiconnect.StateServiceReadStateProcedure:       peerQuery,
		peerapiconnect.StateServiceChooseStateProcedure:     peer,
	}
}

// checkAvailable refuses calls until the replica has been current once: before
// that it could admit an identity whose revocation it has not replayed yet.
func (c *controller) checkAvailable() error {
	switch difference := c.machine.Checker.CheckState(); {
	case c.closed.Load():
		return apiserver.NewRefusal(apiserver.ReasonShuttingDown, errors.New("the controller is shutting down"))
	case difference != nil:
		return apiserver.NewRefusal(apiserver.ReasonNotReady, fmt.Errorf("the controller does not serve, because %w", difference))
	case !c.hasCaughtUp():
		return apiserver.NewRefusal(apiserver.ReasonNotReady, errors.New("the controller has not caught up with a majority since it started"))
	}
	return nil
}

func (c *controller) hasCaughtUp() bool {
	if !c.caughtUp.Load() && c.node.GetReplicaLag().CurrentFor > 0 && !c.caughtUp.Swap(true) {
		c.logger.Info("controller has caught up", "cluster_id", c.node.GetClusterID())
	}
	return c.caughtUp.Load()
}

func (c *controller) countCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		c.metrics.CountCall(request.Spec().Procedure, apiserver.GetOutcome(err))
		return response, err
	}
}

func (c *controller) recordRejection(caller *apiserver.Caller, procedure string, err error) {
	c.metrics.CountCall(procedure, apiserver.GetOutcome(err))
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		c.denials.recordDenial(caller, procedure)
	}
}
