package controller

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// agentVersionsInterval is how often a controller without a leader gathers the agents' receipts.
const agentVersionsInterval = 250 * time.Millisecond

func (s peerService) ListWitnesses(context.Context, *connect.Request[peerapi.ListWitnessesRequest]) (*connect.Response[peerapi.ListWitnessesResponse], error) {
	response := &peerapi.ListWitnessesResponse{ClusterId: s.node.GetClusterID()}
	for hypervisor, report := range s.sessionServer.ListAgentVersionReports() {
		response.Reports = append(response.Reports,
			&peerapi.AgentVersionReport{Hypervisor: hypervisor, ReceiptVersion: report.ReceiptVersion, SwitchVersion: report.SwitchVersion})
	}
	return connect.NewResponse(response), nil
}

// reportAgentVersions tells a recovery how far the log went, according to the agents of all members.
func (c *controller) reportAgentVersions(ctx context.Context) {
	if !protocol.IsLagging(c.node.GetReplicaLag().ExcessStaleness) {
		return
	}
	status := c.node.GetStatus()
	if member, _ := peers.FindMember(status.Members, c.config.Name); status.Leader != "" || !member.Voter {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, agentVersionsInterval)
	defer cancel()
	lists := peers.CallMembers(status.Members, func(member consensus.Member) []*peerapi.AgentVersionReport {
		response, err := c.peers.GetClient(member).ListWitnesses(ctx, connect.NewRequest(&peerapi.ListWitnessesRequest{}))
		if err != nil || response.Msg.ClusterId != status.ClusterID {
			return nil
		}
		return response.Msg.Reports
	})
	c.node.ReportAgentVersions(summarizeAgentVersions(c.machine.GetHypervisorSnapshot(), slices.Concat(lists...)))
}

// summarizeAgentVersions counts each expected hypervisor once. The receipts of others still prove their versions.
func summarizeAgentVersions(snapshot *intent.Snapshot, reports []*peerapi.AgentVersionReport) (summary consensus.AgentVersions) {
	// A deleted hypervisor keeps its mastership, and must not be waited for.
	hasHypervisors := snapshot.CountResources(intent.KindHypervisor) > 0
	missing := map[string]bool{}
	for hypervisor := range snapshot.ScanMasteredHypervisors() {
		if !hasHypervisors || snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil {
			missing[hypervisor] = true
		}
	}
	summary.ExpectedCount = len(missing)
	for _, report := range reports {
		delete(missing, report.Hypervisor)
		summary.HighestIndex = max(summary.HighestIndex, report.ReceiptVersion)
		summary.ClaimedIndex = max(summary.ClaimedIndex, report.SwitchVersion)
	}
	summary.PresentedCount = summary.ExpectedCount - len(missing)
	return summary
}
