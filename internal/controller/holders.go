package controller

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// findHolders returns the hypervisors whose switches need one of references or
// may hold an earlier form of it. A transaction that repeats an earlier one
// affects no switch, so its version alone does not lead to those that lag.
// It covers the switches that findUnexplainedSwitches does not return afterwards.
// newResources has the keys of references if the removals have the creation of each, and is otherwise nil.
func (c *controller) findHolders(ctx context.Context, snapshot *intent.Snapshot, references []*holdfastv1.ResourceReference) (holders map[string]bool, newResources map[view.ResourceKey]bool, err error) {
	if len(references) > intent.MaxOperations {
		return nil, nil, newError(connect.CodeInvalidArgument, "resources has %d elements, expected at most %d", len(references), intent.MaxOperations)
	}
	search := view.HolderSearch{Holders: map[string]bool{}}
	if len(references) == 0 {
		return search.Holders, nil, nil
	}
	// isLocated says that the resource exists or that its deletion is on record.
	isLocated := make(map[view.ResourceKey]bool, len(references))
	inspectedVersion, keys := uint64(0), make([]view.ResourceKey, 0, len(references))
	for _, reference := range references {
		kind, err := intent.ParseKind(reference.GetKind())
		if err != nil {
			return nil, nil, apiserver.ConvertError(err)
		}
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		key := view.NewResourceKey(kind, reference.GetId())
		keys = append(keys, key)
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
	}
	// The removals of an entry are published after its execution.
	if inspectedVersion > c.machine.Removals.GetVersion() {
		if err := c.waitForRead(ctx); err != nil {
			return nil, nil, err
		}
	}
	isNew := c.searchHolders(&search, isLocated)
	if slices.Contains(slices.Collect(maps.Values(isLocated)), false) {
		// The resource may have been anywhere that an agent has ever run.
		for _, hypervisor := range listHypervisors(snapshot) {
			if snapshot.MayHaveHadAgent(hypervisor) {
				search.Holders[hypervisor] = true
			}
		}
	}
	if slices.ContainsFunc(keys, func(key view.ResourceKey) bool { return !isNew[key] }) {
		return search.Holders, nil, nil
	}
	return search.Holders, isNew, nil
}

// searchHolders completes search through the current views and the removals, starting with those of the keys of isLocated.
// isNew has the resources whose first removal is their creation.
func (c *controller) searchHolders(search *view.HolderSearch, isLocated map[view.ResourceKey]bool) (isNew map[view.ResourceKey]bool) {
	isNew = map[view.ResourceKey]bool{}
	for keys := maps.Clone(isLocated); len(keys)+len(search.Pending) > 0; {
		// The views come first: an edge that they lose meanwhile is in the log by then.
		c.sessionServer.FindHolders(search)
		for _, partition := range search.Visited {
			keys[view.ResourceKey(partition)] = true
		}
		removals := c.machine.Removals.FindRemovals(keys)
		keys, search.Visited, search.Pending = map[view.ResourceKey]bool{}, nil, nil
		for _, removal := range removals {
			if removal.Resource.GetPartition() == 0 {
				isLocated[removal.Resource] = true
				if _, isSeen := isNew[removal.Resource]; !isSeen {
					isNew[removal.Resource] = removal.Container == view.Creation
				}
			}
			if partition := removal.Container.GetPartition(); partition != 0 {
				search.Pending = append(search.Pending, partition)
			} else if removal.Container != 0 && removal.Container != view.Creation {
				keys[removal.Container] = true
			}
		}
	}
	return isNew
}

// findUnexplainedSwitches returns the hypervisors other than holders that may lack the result of references until they
// confirm requiredVersion: the oldest one that the removals cover, or that of a tunnel IP, which every switch has.
func (c *controller) findUnexplainedSwitches(
	snapshot *intent.Snapshot, references []*holdfastv1.ResourceReference, holders map[string]bool, newResources map[view.ResourceKey]bool,
) (unexplained map[string]bool, requiredVersion uint64) {
	if len(references) == 0 {
		return nil, 0
	}
	tunnelVersion := uint64(0)
	for _, reference := range references {
		if kind, _ := intent.ParseKind(reference.Kind); kind == intent.KindHypervisor { // findHolders has reported the error.
			tunnelVersion = max(tunnelVersion, c.machine.Removals.GetRootVersion(reference.Id))
		}
	}
	candidates := c.machine.Switches.ListUnconfirmed(snapshot, max(tunnelVersion, c.machine.Removals.GetHighestHorizon()))
	maps.DeleteFunc(candidates, func(hypervisor string, _ uint64) bool {
		return holders[hypervisor] || tunnelVersion == 0 && !snapshot.MayHaveHadAgent(hypervisor)
	})
	// A switch at earlierFormVersion has no form of the resources that the removals lack.
	earlierFormVersion := uint64(math.MaxUint64)
	if len(candidates) > 0 && newResources != nil {
		earlierFormVersion = c.machine.Removals.FindEarlierDeletion(newResources)
	}
	return c.machine.Removals.FindUnexplained(candidates, tunnelVersion, earlierFormVersion)
}

// runConfirmationRound removes from unexplained the hypervisors that have ever reported version, or do so within timeout.
func (c *controller) runConfirmationRound(ctx context.Context, version uint64, unexplained map[string]bool, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout+peers.ReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	c.peers.CallMasters(ctx, slices.Collect(maps.Keys(unexplained)), func(ctx context.Context, master peers.Client, hypervisors []string) {
		if master == nil {
			return
		}
		response, err := master.WaitForSwitches(ctx, connect.NewRequest(&peerapi.WaitForSwitchesRequest{
			Version: version, Hypervisors: hypervisors, TimeoutMs: uint32(timeout.Milliseconds()), IncludesEndedSessions: true,
		}))
		if err != nil {
			return // A later round asks again.
		}
		c.machine.Switches.ConfirmVersion(version, response.Msg.Reached...)
		mutex.Lock()
		defer mutex.Unlock()
		for _, hypervisor := range response.Msg.Reached {
			delete(unexplained, hypervisor)
		}
	})
}
