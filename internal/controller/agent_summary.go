package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// gatherAgentSummary returns the members' reports and the summary of all agents, in time proportional to those that are not plainly
// current. The summary is nil if a raise is possible, which needs every agent, or if a member's sessions are not in the table.
func (c *controller) gatherAgentSummary(ctx context.Context, maxListedCount int) ([]peers.MemberReport, *holdfastv1.AgentSummary) {
	if c.machine.GetSettings().FeatureVersion != intent.SupportedFeatureVersion {
		return nil, nil
	}
	reports, hasAllStates := c.gatherReportsWithStates(ctx, true, peers.SuspectReportTimeout)
	isAnswering := map[string]bool{}
	for _, result := range reports {
		if !hasAllStates || result.Report.GetStatus().GetSupportedFeatureVersion() > intent.SupportedFeatureVersion {
			return nil, nil
		}
		isAnswering[result.Member.Name] = result.Err == nil
	}
	snapshot, agents := c.machine.GetHypervisorSnapshot(), selectLatestAgents(reports)
	settings := snapshot.GetSettings()
	connections := c.machine.Switches.ListConnections(snapshot, isAnswering, slices.AppendSeq(slices.Clip(settings.MaintenanceHypervisors), maps.Keys(agents)))
	for hypervisor, epoch := range connections.Epochs {
		switch listed := agents[hypervisor]; {
		case listed != nil && listed.Epoch >= epoch:
		case epoch != 0: // Its master has not listed this session.
			agents[hypervisor] = &holdfastv1.AgentStatus{Hypervisor: hypervisor, State: agentCurrent}
		case snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil:
			agents[hypervisor] = &holdfastv1.AgentStatus{Hypervisor: hypervisor, State: agentUnconnected}
		}
	}
	for hypervisor, agent := range agents {
		agent.Registered = snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil
	}
	summary := summarizeAgents(markMaintenance(sortAgents(agents), settings), maxListedCount)
	summary.RegisteredCount, summary.ConnectedCount = uint32(snapshot.CountResources(intent.KindHypervisor)), uint32(connections.Count)
	return reports, summary
}

// selectLatestAgents returns the agents in reports. Of two sessions of one hypervisor, that with the higher epoch counts.
func selectLatestAgents(reports []peers.MemberReport) map[string]*holdfastv1.AgentStatus {
	agents := map[string]*holdfastv1.AgentStatus{}
	for _, result := range reports {
		for _, agent := range result.Report.GetAgents() {
			if agent.Epoch >= agents[agent.Hypervisor].GetEpoch() {
				agents[agent.Hypervisor] = agent
			}
		}
	}
	return agents
}

func sortAgents(agents map[string]*holdfastv1.AgentStatus) []*holdfastv1.AgentStatus {
	return slices.SortedFunc(maps.Values(agents), func(a, b *holdfastv1.AgentStatus) int { return cmp.Compare(a.Hypervisor, b.Hypervisor) })
}
