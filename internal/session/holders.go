package session

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// holderSearchSteps bounds how long FindHolders holds the hub's lock, which deltas need.
const holderSearchSteps = 1024

// FindHolders returns the hypervisors whose views contain one of partitions, or
// the tunnel IP of one of endpoints. It takes ownership of partitions.
func (h *Hub) FindHolders(partitions []entry.PartitionID, endpoints []string) map[string]bool {
	search := view.HolderSearch{Pending: partitions, Holders: map[string]bool{}}
	for h.hasState.Load() && len(search.Pending)+len(endpoints) > 0 {
		h.mutex.Lock()
		if len(endpoints) > 0 {
			search.Pending, endpoints = append(search.Pending, h.store.ListAttachedNetworks(endpoints[0])...), endpoints[1:]
		}
		h.store.AdvanceSearch(&search, holderSearchSteps)
		h.mutex.Unlock()
	}
	return search.Holders
}
