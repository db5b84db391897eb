package controller

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// findHolders returns the hypervisors whose switches need one of references or
// may hold an earlier form of it. A transaction that repeats an earlier one
// affects no switch, so its version alone does not lead to those that lag.
// It covers the switches that findUnexplainedSwitches does not return afterwards.
func (c *controller) findHolders(ctx context.Context, snapshot *intent.Snapshot, references []*holdfastv1.ResourceReference) (map[string]bool, error) {
	if len(references) > intent.MaxOperations {
		return nil, newError(connect.CodeInvalidArgument, "resources has %d elements, expected at most %d", len(references), intent.MaxOperations)
	}
	search := view.HolderSearch{Holders: map[string]bool{}}
	if len(references) == 0 {
		return search.Holders, nil
	}
	// isLocated says that the resource exists or that its deletion is on record.
	isLocated := make(map[view.ResourceKey]bool, len(references))
	hasHypervisor, inspectedVersion := false, uint64(0)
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
			resource, inspectedVersion = replica.FindResource(kind, reference.GetId()), replica.GetVersion()
			isLocated[key] = resource != nil
			if floating, isFloating := resource.(*intent.FloatingIP); isFloating { // Its port derives its entries.
				resource = replica.FindResource(intent.KindPort, floating.Port)
				isLocated[view.NewResourceKey(intent.KindPort, floating.Port)] = true
			}
		})
		search.Pending = append(search.Pending, view.ListPartitions(resource, snapshot.GetFeatureVersion())...)
		hasHypervisor = hasHypervisor || kind == intent.KindHypervisor
	}
	// The withdrawals of an entry are published after its execution.
	if inspectedVersion > c.machine.Withdrawals.GetVersion() {
		if err := c.waitForRead(ctx); err != nil {
			return nil, err
		}
	}
	c.searchHolders(&search, isLocated)
	isMissing := slices.Contains(slices.Collect(maps.Values(isLocated)), false)
	if hasHypervisor || isMissing {
		for _, hypervisor := range listHypervisors(snapshot) {
			// Every switch has the tunnel IPs, and a missing resource may have been wherever an agent has run.
			if hasHypervisor || snapshot.MayHaveHadAgent(hypervisor) {
				search.Holders[hypervisor] = true
			}
		}
	}
	return search.Holders, nil
}

// searchHolders completes search through the current views and the withdrawals, starting with those of the keys of isLocated.
func (c *controller) searchHolders(search *view.HolderSearch, isLocated map[view.ResourceKey]bool) {
	for keys := maps.Clone(isLocated); len(keys)+len(search.Pending) > 0; {
		// The views come first: an edge that they lose meanwhile is in the log by then.
		c.hub.FindHolders(search)
		for _, partition := range search.Visited {
			keys[view.ResourceKey(partition)] = true
		}
		withdrawals := c.machine.Withdrawals.FindWithdrawals(keys)
		keys, search.Visited, search.Pending = map[view.ResourceKey]bool{}, nil, nil
		for _, withdrawal := range withdrawals {
			if withdrawal.Resource.GetPartition() == 0 {
				isLocated[withdrawal.Resource] = true
			}
			if partition := withdrawal.Container.GetPartition(); partition != 0 {
				search.Pending = append(search.Pending, partition)
			} else if withdrawal.Container != 0 {
				keys[withdrawal.Container] = true
			}
		}
	}
}

// findUnexplainedSwitches returns the hypervisors that may hold any resource, because their
// switches are not known to have reached the oldest version that the withdrawals cover.
func (c *controller) findUnexplainedSwitches(snapshot *intent.Snapshot) []string {
	return slices.DeleteFunc(c.machine.Withdrawals.FindUnexplained(listHypervisors(snapshot)), func(hypervisor string) bool {
		return !snapshot.MayHaveHadAgent(hypervisor)
	})
}
