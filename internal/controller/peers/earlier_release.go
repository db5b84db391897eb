package peers

import (
	"context"
	"math/rand/v2"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

// AssembleSwitchStates is ListSwitchStates for a master whose release lacks that. Its result has every
// state, under a new process ID. The conditions are read after the versions, so they are at least as recent.
func AssembleSwitchStates(ctx context.Context, master Client) (*connect.Response[peerapi.ListSwitchStatesResponse], error) {
	report, err := master.GetReport(ctx, connect.NewRequest(&peerapi.GetReportRequest{IncludeAgents: true}))
	if err != nil {
		return nil, err
	}
	response, request := &peerapi.ListSwitchStatesResponse{ProcessId: rand.Uint64() | 1}, &peerapi.WaitForSwitchesRequest{}
	conditions := map[string]*peerapi.SwitchCondition{}
	for _, agent := range report.Msg.Agents {
		if agent.Epoch != 0 && agent.State != "stale" && (agent.Version != 0 || agent.HoldReason != "" || agent.SwitchError != "") {
			condition := &peerapi.SwitchCondition{HoldReason: agent.HoldReason, SwitchError: agent.SwitchError, IsDuplicate: agent.Duplicate}
			conditions[agent.Hypervisor], request.Hypervisors = condition, append(request.Hypervisors, agent.Hypervisor)
			response.States = append(response.States, &peerapi.SwitchState{Hypervisor: agent.Hypervisor, Epoch: agent.Epoch, Version: agent.Version, Condition: condition})
		}
	}
	waited, err := master.WaitForSwitches(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	for _, reported := range waited.Msg.Conditions {
		if condition := conditions[reported.Hypervisor]; condition != nil {
			condition.Health = reported.Health
		}
	}
	return connect.NewResponse(response), nil
}
