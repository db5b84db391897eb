package recovery

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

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

// supportsLog reports whether most agents have seen nothing past logEnd. That does
// not exclude a write that was acknowledged after the last receipt, so it only
// stands in for absent members when one old disk is outvoted anyway.
func (v AgentVersions) supportsLog(logEnd schema.Position) bool {
	return 2*v.PresentedCount > v.ExpectedCount && v.ExpectedCount > 0 && v.ClaimedIndex <= logEnd.Index
}

// describeShortfall continues a sentence that names the absent members.
func (v AgentVersions) describeShortfall(logEnd schema.Position) string {
	switch {
	case v.ClaimedIndex > logEnd.Index:
		return fmt.Sprintf(" (a switch reports version %d, and the best log ends at %d)", v.ClaimedIndex, logEnd.Index)
	case v.ExpectedCount > 0:
		return fmt.Sprintf(", or for receipts from %d of %d agents (%d presented)", v.ExpectedCount/2+1, v.ExpectedCount, v.PresentedCount)
	}
	return ""
}
