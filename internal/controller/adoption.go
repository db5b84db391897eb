package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// maxNamedInterfaces bounds the names in a refusal.
const maxNamedInterfaces = 10

// Adopt always previews first, and adopts only the switches that the preview does not refuse.
func (s switchService) Adopt(ctx context.Context, call *connect.Request[holdfastv1.AdoptRequest]) (*connect.Response[holdfastv1.AdoptResponse], error) {
	snapshot, err := s.readSnapshotWithHypervisors(ctx, call.Msg.Hypervisors...)
	if err != nil {
		s.auditCall(ctx, "Adopt", err, slog.Int("hypervisor_count", len(call.Msg.Hypervisors)), slog.Bool("preview", call.Msg.Preview))
		return nil, err
	}
	hypervisors := call.Msg.Hypervisors
	response, admitted := &holdfastv1.AdoptResponse{}, map[string]*holdfastv1.SwitchDifference{}
	if len(hypervisors) == 0 {
		hypervisors, response.UnreachableHypervisors = s.findHeldAgents(ctx, snapshot)
	}
	for _, reply := range s.peers.QuerySwitches(ctx, protocol.Query_KIND_VERIFY, 0, hypervisors) {
		difference := exportDifference(reply)
		if difference.Error == "" {
			difference.Error = explainAdoptionRefusal(snapshot, reply, call.Msg.Force)
		}
		if difference.Error == "" {
			admitted[reply.Hypervisor] = difference
		}
		response.Switches = append(response.Switches, difference)
	}
	if call.Msg.Preview || len(response.Switches) == 0 {
		s.auditCall(ctx, "Adopt", nil, slog.Int("hypervisor_count", len(response.Switches)), slog.Bool("preview", call.Msg.Preview))
		return connect.NewResponse(response), nil
	}
	if err := s.commitFence(ctx); err != nil {
		s.auditCall(ctx, "Adopt", err, slog.Int("hypervisor_count", len(response.Switches)), slog.Bool("preview", false))
		return nil, err
	}
	for _, reply := range s.peers.QuerySwitches(ctx, protocol.Query_KIND_ADOPT, 0, slices.Collect(maps.Keys(admitted))) {
		difference, writes := admitted[reply.Hypervisor], reply.Writes
		difference.Error, difference.Adds, difference.Modifies, difference.Deletes = reply.Error, writes.GetAdds(), writes.GetModifies(), writes.GetDeletes()
	}
	for _, difference := range response.Switches {
		var failure error
		if difference.Error != "" {
			failure = errors.New(difference.Error)
		}
		s.auditCall(ctx, "Adopt", failure, slog.String("hypervisor", difference.Hypervisor))
	}
	return connect.NewResponse(response), nil
}

// explainAdoptionRefusal returns "" unless adoption would cut off machines that the intent does not describe.
func explainAdoptionRefusal(snapshot *intent.Snapshot, preview peers.SwitchReply, isForced bool) string {
	switch unknown := preview.UnknownInterfaces; {
	case preview.HoldReason == "":
	case snapshot.FindResource(intent.KindHypervisor, preview.Hypervisor) == nil:
		return "refused: the hypervisor is not registered, so its table would drop all traffic"
	case len(unknown) > 0 && !isForced:
		names := strings.Join(unknown[:min(len(unknown), maxNamedInterfaces)], ", ")
		if len(unknown) > maxNamedInterfaces {
			names += fmt.Sprintf(" and %d more", len(unknown)-maxNamedInterfaces)
		}
		return "refused: attached interfaces have no port on this hypervisor: " + names + "; create their ports, detach them, or use --force to drop their traffic"
	}
	return ""
}

// findHeldAgents also asks the agents that have no session, because they may be
// between two masters, and those that have reported nothing in their session yet.
func (s switchService) findHeldAgents(ctx context.Context, snapshot *intent.Snapshot) (held, unreachable []string) {
	var unreported []string
	for _, agent := range mergeAgents(s.peers.GatherReports(ctx, true), snapshot) {
		switch {
		case agent.State == agentHeld:
			held = append(held, agent.Hypervisor)
		case agent.State == agentUnconnected, agent.Version == 0:
			unreported = append(unreported, agent.Hypervisor)
		}
	}
	for _, reply := range s.peers.QuerySwitches(ctx, protocol.Query_KIND_VERIFY, 0, unreported) {
		if reply.HoldReason != "" {
			held = append(held, reply.Hypervisor)
		} else if reply.Error != "" && snapshot.MayHaveHadAgent(reply.Hypervisor) {
			unreachable = append(unreachable, reply.Hypervisor)
		}
	}
	return held, unreachable
}
