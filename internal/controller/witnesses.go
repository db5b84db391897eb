package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// witnessInterval is how often a controller without a leader gathers the agents' receipts.
const witnessInterval = 250 * time.Millisecond

func (s peerService) ListWitnesses(context.Context, *connect.Request[peerapi.ListWitnessesRequest]) (*connect.Response[peerapi.ListWitnessesResponse], error) {
	response := &peerapi.ListWitnessesResponse{ClusterId: s.node.GetClusterID()}
	for hypervisor, witness := range s.hub.ListWitnesses() {
		response.Witnesses = append(response.Witnesses,
			&peerapi.Witness{Hypervisor: hypervisor, ReceiptVersion: witness.ReceiptVersion, SwitchVersion: witness.SwitchVersion})
	}
	return connect.NewResponse(response), nil
}

// reportWitnesses tells a recovery how far the log went, according to the agents of all members.
func (c *controller) reportWitnesses(ctx context.Context) {
	if c.node.GetReplicaLag().Staleness <= protocol.LagLimit {
		return
	}
	status := c.node.GetStatus()
	if member, _ := findMember(status.Members, c.config.Name); status.Leader != "" || !member.Voter {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, witnessInterval)
	defer cancel()
	lists := make([][]*peerapi.Witness, len(status.Members))
	var calls sync.WaitGroup
	for index, member := range status.Members {
		calls.Go(func() {
			response, err := c.peers.getClient(member).ListWitnesses(ctx, connect.NewRequest(&peerapi.ListWitnessesRequest{}))
			if err == nil && response.Msg.ClusterId == status.ClusterID {
				lists[index] = response.Msg.Witnesses
			}
		})
	}
	calls.Wait()
	c.node.ReportWitnesses(summarizeWitnesses(c.machine.getHypervisorSnapshot(), slices.Concat(lists...)))
}

// summarizeWitnesses counts each expected hypervisor once. The receipts of others still prove their versions.
func summarizeWitnesses(snapshot *intent.Snapshot, witnesses []*peerapi.Witness) (summary consensus.Witnesses) {
	// A deleted hypervisor keeps its mastership, and must not be waited for.
	hasHypervisors := snapshot.CountResources(intent.KindHypervisor) > 0
	missing := map[string]bool{}
	for hypervisor := range snapshot.ScanMasteredHypervisors() {
		if !hasHypervisors || snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil {
			missing[hypervisor] = true
		}
	}
	summary.ExpectedCount = len(missing)
	for _, witness := range witnesses {
		delete(missing, witness.Hypervisor)
		summary.HighestIndex = max(summary.HighestIndex, witness.ReceiptVersion)
		summary.ClaimedIndex = max(summary.ClaimedIndex, witness.SwitchVersion)
	}
	summary.PresentedCount = summary.ExpectedCount - len(missing)
	return summary
}
