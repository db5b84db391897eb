package session

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/view"
)

// holderSearchSteps bounds how long FindHolders holds the server's lock, which deltas need.
const holderSearchSteps = 1024

// FindHolders visits the pending partitions of search, and all that contain them.
func (srv *Server) FindHolders(search *view.HolderSearch) {
	for srv.hasState.Load() && len(search.Pending) > 0 {
		srv.mutex.Lock()
		srv.store.AdvanceSearch(search, holderSearchSteps)
		srv.mutex.Unlock()
	}
}

// FindFormerlyReached returns those of hypervisors that have no session here, and reported at least version in an earlier one.
func (srv *Server) FindFormerlyReached(version uint64, hypervisors []string) []string {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(hypervisors), func(name string) bool { return srv.sessions[name] != nil || srv.finalVersions[name] < version })
}
