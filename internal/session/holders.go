package session

import "github.com/nalora-cloud/holdfast/internal/view"

// holderSearchSteps bounds how long FindHolders holds the hub's lock, which deltas need.
const holderSearchSteps = 1024

// FindHolders visits the pending partitions of search, and all that contain them.
func (h *Hub) FindHolders(search *view.HolderSearch) {
	for h.hasState.Load() && len(search.Pending) > 0 {
		h.mutex.Lock()
		h.store.AdvanceSearch(search, holderSearchSteps)
		h.mutex.Unlock()
	}
}
