package session

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/view"
)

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

// FindFormerlyReached returns those of hypervisors that have no session here, and reported at least version in an earlier one.
func (h *Hub) FindFormerlyReached(version uint64, hypervisors []string) []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(hypervisors), func(name string) bool { return h.sessions[name] != nil || h.finalVersions[name] < version })
}
