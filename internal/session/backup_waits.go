package session

import (
	"context"
	"time"
)

// stalledLag is the lag from which a wait asks the backups too. It is rare enough that each such wait may call every controller.
const stalledLag = 15 * time.Millisecond

// ListStalledMasters returns the other controllers that lag by at least stalledLag. It does not wait for Server.mutex.
func (srv *Server) ListStalledMasters() (names []string) {
	for name, m := range srv.backups.masters.Range {
		if m.(*backedUpMaster).isStalled.Load() {
			names = append(names, name.(string))
		}
	}
	return names
}

// WaitThroughBackups is WaitForConditions for the hypervisors to which this controller now sends in place of their master.
func (srv *Server) WaitThroughBackups(ctx context.Context, version uint64, hypervisors []string) (reached []string, conditions []Condition) {
	return srv.waitForReports(ctx, version, hypervisors, func(hypervisor string) (found *connection) {
		for _, b := range srv.backups.byHypervisor[hypervisor] {
			if b.getGap() != nil {
				found = b.connection
			}
		}
		return found
	}, false)
}
