package controller

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi/peerapiconnect"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

const (
	maxConcurrentReads = 4096
	maxApplyStreams    = 1024
	// Decoded requests take several times their encoded size.
	maxWriteBytes = 4 * apiserver.MaxRequestBytes
	maxReadBytes  = 2 * apiserver.MaxRequestBytes
)

func (c *controller) newAPIServer() *apiserver.Server {
	c.writePool.MaxCalls, c.writePool.MaxBytes = c.config.MaxConcurrentWrites, maxWriteBytes
	c.readPool.MaxCalls, c.readPool.MaxBytes = maxConcurrentReads, maxReadBytes
	c.streamPool.MaxCalls, c.streamPool.MaxBytes = maxApplyStreams, maxWriteBytes
	options := connect.WithHandlerOptions(apiserver.HandlerOptions, connect.WithInterceptors(connect.UnaryInterceptorFunc(c.countCalls)))
	mux := http.NewServeMux()
	mux.Handle(api.NewIntentServiceHandler(intentService{c}, options))
	mux.Handle(api.NewClusterServiceHandler(clusterService{c}, options))
	mux.Handle(api.NewSwitchServiceHandler(switchService{c}, options))
	mux.Handle(peerapiconnect.NewPeerServiceHandler(peerService{c}, apiserver.HandlerOptions))
	return apiserver.New(apiserver.Config{
		Credentials: c.config.Credentials, Handler: mux, Policies: c.newPolicies(),
		CheckAvailable: c.checkAvailable, OnRejected: c.recordRejection, Logger: c.logger,
	})
}

// newPolicies is the table of roles in docs/api.md. No policy admits an agent.
func (c *controller) newPolicies() map[string]apiserver.Policy {
	readers := []pki.Role{pki.RoleAdmin, pki.RoleOperator, pki.RoleReader}
	status := apiserver.Policy{Roles: append([]pki.Role{pki.RoleController}, readers...), Diagnostic: true}
	read := apiserver.Policy{Roles: readers, Pool: &c.readPool}
	write := apiserver.Policy{Roles: []pki.Role{pki.RoleAdmin, pki.RoleOperator}, Pool: &c.writePool}
	stream := apiserver.Policy{Roles: write.Roles, Pool: &c.streamPool, Streaming: true}
	// Maintenance and status are in no pool, so that they work on an overloaded controller.
	maintenance := apiserver.Policy{Roles: []pki.Role{pki.RoleAdmin}}
	peer := apiserver.Policy{Roles: []pki.Role{pki.RoleController}, Diagnostic: true}
	return map[string]apiserver.Policy{
		api.IntentServiceApplyProcedure:          write,
		api.IntentServiceApplyStreamProcedure:    stream,
		api.IntentServiceGetProcedure:            read,
		api.IntentServiceListProcedure:           read,
		api.IntentServiceWaitForVersionProcedure: read,

		api.ClusterServiceGetStatusProcedure:      status,
		api.ClusterServiceGetLocalStatusProcedure: status,
		api.ClusterServiceDrainProcedure:          maintenance,
		api.ClusterServiceSetWeightProcedure:      maintenance,
		api.ClusterServiceAddMemberProcedure:      maintenance,
		api.ClusterServicePromoteMemberProcedure:  maintenance,
		api.ClusterServiceRemoveMemberProcedure:   maintenance,
		api.ClusterServiceReplaceMemberProcedure:  maintenance,
		api.ClusterServiceBackupProcedure:         maintenance,
		api.ClusterServiceRevokeProcedure:         maintenance,

		api.ClusterServiceRaiseFeatureVersionProcedure: maintenance,

		api.SwitchServiceListAgentsProcedure: read,
		api.SwitchServiceListFlowsProcedure:  read,
		api.SwitchServiceTraceProcedure:      read,
		api.SwitchServiceVerifyProcedure:     read,
		api.SwitchServiceAdoptProcedure:      maintenance,

		peerapiconnect.PeerServiceGetReportProcedure:       peer,
		peerapiconnect.PeerServiceWaitForSwitchesProcedure: peer,
		peerapiconnect.PeerServiceQuerySwitchesProcedure:   peer,
		peerapiconnect.PeerServiceListWitnessesProcedure:   peer,
	}
}

// checkAvailable refuses calls until the replica has been current once: before
// that it could admit an identity whose revocation it has not replayed yet.
func (c *controller) checkAvailable() error {
	switch {
	case c.closed.Load():
		return apiserver.NewRefusal(apiserver.ReasonShuttingDown, errors.New("the controller is shutting down"))
	case !c.hasCaughtUp():
		return apiserver.NewRefusal(apiserver.ReasonNotReady, errors.New("the controller has not caught up with a majority since it started"))
	}
	return nil
}

func (c *controller) hasCaughtUp() bool {
	if !c.caughtUp.Load() && c.node.GetCurrency().CurrentFor > 0 && !c.caughtUp.Swap(true) {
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
		c.config.AuditLogger.Warn("call denied", "caller", caller.Text, "address", caller.Address, "procedure", procedure)
	}
}
