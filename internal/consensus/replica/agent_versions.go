package replica

import (
	"fmt"
	"time"
)

// agentVersionsLifetime is how long the counts of one ReportAgentVersions call are used.
const agentVersionsLifetime = time.Second

// AgentVersions summarizes the receipts that agents without a session have
// presented. A receipt is an authenticated statement by a master that an index
// of this cluster incarnation was committed.
type AgentVersions struct {
	// ExpectedCount is the number of hypervisors that have a master in the local state.
	ExpectedCount int
	// PresentedCount is the number of those that recently presented a valid receipt.
	PresentedCount int
	// HighestIndex is the highest index in any valid receipt. It proves that the index was committed.
	HighestIndex uint64
	// ClaimedIndex is the highest switch version that those agents state. It is not
	// authenticated, so it only withdraws the agents' support for a shorter log.
	ClaimedIndex uint64
}

type agentVersionState struct {
	agentVersions         AgentVersions
	agentVersionsExpireAt time.Duration
}

// ReportAgentVersions replaces the agents' evidence. HighestIndex never decreases.
func (r *Replica) ReportAgentVersions(agentVersions AgentVersions) {
	agentVersions.HighestIndex = max(agentVersions.HighestIndex, r.agentVersions.HighestIndex)
	r.agentVersions, r.agentVersionsExpireAt = agentVersions, r.now+agentVersionsLifetime
}

func (r *Replica) getCurrentAgentVersions() AgentVersions {
	if r.now >= r.agentVersionsExpireAt {
		return AgentVersions{HighestIndex: r.agentVersions.HighestIndex}
	}
	return r.agentVersions
}

// supportsLog reports whether most agents have seen nothing past logEnd. That does
// not exclude a write that was acknowledged after the last receipt, so it only
// stands in for absent members when one old disk is outvoted anyway.
func (w AgentVersions) supportsLog(logEnd position) bool {
	return 2*w.PresentedCount > w.ExpectedCount && w.ExpectedCount > 0 && w.ClaimedIndex <= logEnd.index
}

// describeShortfall continues a sentence that names the absent members.
func (w AgentVersions) describeShortfall(logEnd position) string {
	switch {
	case w.ClaimedIndex > logEnd.index:
		return fmt.Sprintf(" (a switch reports version %d, and the best log ends at %d)", w.ClaimedIndex, logEnd.index)
	case w.ExpectedCount > 0:
		return fmt.Sprintf(", or for receipts from %d of %d agents (%d presented)", w.ExpectedCount/2+1, w.ExpectedCount, w.PresentedCount)
	}
	return ""
}
