package session

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// markChanged makes the next TakeSessionChanges return c's hypervisor. The caller holds Server.mutex.
func (c *connection) markChanged() {
	finalVersion := c.server.changedSessions[c.hypervisor]
	if c.state == stateEnded && !c.probe.DuplicateIdentity {
		finalVersion = max(finalVersion, c.probe.Version)
	}
	c.server.changedSessions[c.hypervisor] = finalVersion
}

// isRoutine reports whether next differs from the session's previous report only as every report does: by a later version and by counters.
func isRoutine(previous, next *protocol.Probe) bool {
	return previous.Version != 0 && next.Version >= previous.Version && next.HoldReason == previous.HoldReason && next.SwitchError == previous.SwitchError &&
		next.DuplicateIdentity == previous.DuplicateIdentity && next.CertificateExpiry == previous.CertificateExpiry && next.Health.EqualVT(previous.Health)
}

// TakeSessionChanges returns the sessions of hypervisors, or all with includesAll, and those that have started or had a report
// that was not routine since its last call. finalVersions has those hypervisors too, and each one whose session has
// ended since, with the highest version that an ended session reported, or 0. Only one caller may use it.
func (srv *Server) TakeSessionChanges(hypervisors []string, includesAll bool) (sessions []Info, finalVersions map[string]uint64) {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	finalVersions, srv.changedSessions = srv.changedSessions, map[string]uint64{}
	if includesAll {
		return srv.describeSessions(), finalVersions
	}
	for _, hypervisor := range hypervisors {
		finalVersions[hypervisor] += 0
	}
	now := time.Now()
	for hypervisor := range finalVersions {
		if c := srv.sessions[hypervisor]; c != nil {
			sessions = append(sessions, c.describeSession(now))
		}
	}
	return sessions, finalVersions
}
