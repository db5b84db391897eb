package session

import (
	"github.com/nalora-cloud/holdfast/internal/view"
)

// holderSearchSteps bounds how long FindHolders holds the server's lock, which deltas need.
const holderSearchSteps = 1024

// FindHolders visits the pending partitions of search, and all that contain them.
func (srv *Server) FindHolders(search *view.HolderSearch) {
	for srv.hasState.Load() && len(search.Pending) > 0 {
		srv.mutex.Run(func() { srv.store.AdvanceSearch(search, holderSearchSteps) })
	}
}
