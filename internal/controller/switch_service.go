package controller

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/packettrace"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// switchService implements holdfast.v1.SwitchService.
type switchService struct{ *controller }

func (s switchService) ListAgents(ctx context.Context, _ *connect.Request[holdfastv1.ListAgentsRequest]) (*connect.Response[holdfastv1.ListAgentsResponse], error) {
	response := s.sharedAgents.getResult(s.listAgents)
	// The gate covers the encoding.
	if err := s.limits.scanGate.EnterUntilResponse(ctx); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (s switchService) listAgents(ctx context.Context) *holdfastv1.ListAgentsResponse {
	reports := s.peers.GatherReportsForListing(ctx)
	snapshot := s.machine.GetHypervisorSnapshot()
	response := &holdfastv1.ListAgentsResponse{Agents: markMaintenance(mergeAgents(reports, snapshot), snapshot.GetSettings())}
	for _, agent := range response.Agents {
		switch {
		case agent.State != agentUnconnected:
		case snapshot.GetSettings().IsRevoked(pki.Identity{Role: pki.RoleAgent, Name: agent.Hypervisor}.String()):
			agent.State = agentRevoked
		case agent.InMaintenance:
			agent.State = agentMaintenance
		}
	}
	for _, result := range reports {
		if result.Err != nil {
			response.UnreachableControllers = append(response.UnreachableControllers, result.Member.Name)
		}
	}
	return response
}

func (s switchService) Trace(ctx context.Context, call *connect.Request[holdfastv1.TraceRequest]) (*connect.Response[holdfastv1.TraceResponse], error) {
	snapshot, err := s.readSnapshotThrough(ctx, s.limits.compileGate)
	if err != nil {
		return nil, err
	}
	result, err := packettrace.TracePacket(snapshot, call.Msg, newBoundedViewFunc(ctx))
	if err != nil {
		return nil, err
	}
	response := result.TraceResponse
	version, bindings := snapshot.GetVersion(), []portstatus.Binding{portstatus.FindBinding(snapshot, call.Msg.SourcePort)}
	if response.DeliveredPort != "" {
		bindings = append(bindings, portstatus.FindBinding(snapshot, response.DeliveredPort))
	}
	if response.Verdict != "dropped" && response.Verdict != "unknown" {
		sources, destinations := listTraceEndpoints(snapshot, call.Msg.SourcePort), listTraceEndpoints(snapshot, cmp.Or(response.DeliveredPort, call.Msg.SourcePort))
		candidates := listGatewayEndpoints(snapshot, result.Gateway)
		apiserver.ReleaseEarly(ctx)
		if len(candidates) > 0 {
			s.correctGatewayVerdict(ctx, result, sources, candidates, destinations)
		} else {
			s.correctTraceVerdict(ctx, result, sources, destinations)
		}
	} else if response.Verdict == "dropped" {
		hypervisors := listTraceHypervisors(snapshot, call.Msg.SourcePort, response)
		apiserver.ReleaseEarly(ctx)
		s.confirmTraceDrop(ctx, response, hypervisors)
	}
	apiserver.ReleaseEarly(ctx)
	response.PortStatuses, err = s.readPortStatuses(ctx, version, bindings...)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (s switchService) Verify(ctx context.Context, call *connect.Request[holdfastv1.VerifyRequest]) (*connect.Response[holdfastv1.VerifyResponse], error) {
	if err := s.limits.verifyGate.EnterUntilResponse(ctx); err != nil {
		return nil, err
	}
	snapshot, err := s.readSnapshotWithHypervisors(ctx, call.Msg.Hypervisors...)
	if err != nil {
		return nil, err
	}
	hypervisors, response := call.Msg.Hypervisors, &holdfastv1.VerifyResponse{}
	if len(hypervisors) == 0 {
		for _, hypervisor := range listHypervisors(snapshot) {
			if snapshot.GetSettings().IsInMaintenance(hypervisor) {
				response.SkippedHypervisors = append(response.SkippedHypervisors, hypervisor)
			} else {
				hypervisors = append(hypervisors, hypervisor)
			}
		}
	}
	intentProblems := map[string][]*holdfastv1.SwitchProblem{}
	for _, problem := range append(s.listFloatingIPProblems(nil), s.listGatewayProblems(nil)...) {
		intentProblems[problem.Hypervisor] = append(intentProblems[problem.Hypervisor], problem)
	}
	// An agent compares its table with its own input, so that input must be current too.
	for _, reply := range s.peers.QuerySwitches(ctx, protocol.Query_KIND_VERIFY, snapshot.GetVersion(), hypervisors) {
		difference := exportDifference(reply)
		difference.Problems = append(difference.Problems, intentProblems[reply.Hypervisor]...)
		if reply.Error == "" && reply.HoldReason != "" {
			difference.Error = "the agent holds its table: " + reply.HoldReason
		}
		if difference.Error == "" && difference.Adds+difference.Modifies+difference.Deletes == 0 && len(difference.Problems) == 0 {
			response.MatchingCount++
		} else {
			response.Differences = append(response.Differences, difference)
		}
	}
	return connect.NewResponse(response), nil
}

// readSnapshotWithHypervisors is readHypervisorSnapshot, but fails unless each of hypervisors is registered or has had an agent.
func (s switchService) readSnapshotWithHypervisors(ctx context.Context, hypervisors ...string) (*intent.Snapshot, error) {
	snapshot, err := s.readHypervisorSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	for _, hypervisor := range hypervisors {
		if snapshot.FindResource(intent.KindHypervisor, hypervisor) == nil && snapshot.GetMastership(hypervisor).Epoch == 0 {
			return nil, newError(connect.CodeNotFound, "hypervisor %q does not exist", hypervisor)
		}
	}
	return snapshot, nil
}
