package controller

import (
	"context"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// findHolders returns the hypervisors whose switches need one of references or
// may hold an earlier form of it. A transaction that repeats an earlier one
// affects no switch, so its version alone does not lead to those that lag.
func (c *controller) findHolders(ctx context.Context, snapshot *intent.Snapshot, references []*holdfastv1.ResourceReference) (map[string]bool, error) {
	if len(references) > intent.MaxOperations {
		return nil, newError(connect.CodeInvalidArgument, "resources has %d elements, expected at most %d", len(references), intent.MaxOperations)
	}
	if len(references) == 0 {
		return map[string]bool{}, nil
	}
	var partitions []entry.PartitionID
	var endpoints []string
	// isLocated says that the resource exists or that its deletion is on record.
	isLocated := make(map[view.ResourceKey]bool, len(references))
	for _, reference := range references {
		kind, err := intent.ParseKind(reference.GetKind())
		if err != nil {
			return nil, apiserver.ConvertError(err)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		key := view.NewResourceKey(kind, reference.GetId())
		if isLocated[key] {
			continue
		}
		var resource intent.Resource
		c.machine.Inspect(func(replica *intent.Snapshot) {
			resource = replica.FindResource(kind, reference.GetId())
			isLocated[key] = resource != nil
			if floating, isFloating := resource.(*intent.FloatingIP); isFloating { // Its port derives its entries.
				resource = replica.FindResource(intent.KindPort, floating.Port)
			}
		})
		partitions = append(partitions, view.ListPartitions(resource)...)
		if kind == intent.KindHypervisor {
			endpoints = append(endpoints, reference.GetId())
		}
	}
	for _, withdrawal := range c.machine.Withdrawals.FindWithdrawals(isLocated) {
		isLocated[withdrawal.Resource] = true
		partitions = append(partitions, withdrawal.Partition)
	}
	holders := c.hub.FindHolders(partitions, endpoints)
	for _, located := range isLocated {
		if located {
			continue
		}
		// The resource may have been anywhere that an agent has ever run.
		for _, hypervisor := range listHypervisors(snapshot) {
			if snapshot.GetMastership(hypervisor).Epoch != 0 {
				holders[hypervisor] = true
			}
		}
		break
	}
	return holders, nil
}
