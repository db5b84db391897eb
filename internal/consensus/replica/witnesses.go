package replica

import (
	"fmt"
	"time"
)

// witnessLifetime is how long the counts of one ReportWitnesses call are used.
const witnessLifetime = time.Second

// Witnesses summarizes the receipts that agents without a session have
// presented. A receipt is an authenticated statement by a master that an index
// of this cluster incarnation was committed.
type Witnesses struct {
	// ExpectedCount is the number of hypervisors that have a master in the local state.
	ExpectedCount int
	// PresentedCount is the number of those that recently presented a valid receipt.
	PresentedCount int
	// HighestIndex is the highest index in any valid receipt. It proves that the index was committed.
	HighestIndex uint64
	// ClaimedIndex is the highest switch version that those agents state. It is not
	// authenticated, so it only withdraws the witnesses' support for a shorter log.
	ClaimedIndex uint64
}

type witnessState struct {
	witnesses         Witnesses
	witnessesExpireAt time.Duration
}

// ReportWitnesses replaces the agents' evidence. HighestIndex never decreases.
func (r *Replica) ReportWitnesses(witnesses Witnesses) {
	witnesses.HighestIndex = max(witnesses.HighestIndex, r.witnesses.HighestIndex)
	r.witnesses, r.witnessesExpireAt = witnesses, r.now+witnessLifetime
}

func (r *Replica) getCurrentWitnesses() Witnesses {
	if r.now >= r.witnessesExpireAt {
		return Witnesses{HighestIndex: r.witnesses.HighestIndex}
	}
	return r.witnesses
}

// supportsLog reports whether most agents have seen nothing past logEnd. That does
// not exclude a write that was acknowledged after the last receipt, so it only
// stands in for absent members when one old disk is outvoted anyway.
func (w Witnesses) supportsLog(logEnd position) bool {
	return 2*w.PresentedCount > w.ExpectedCount && w.ExpectedCount > 0 && w.ClaimedIndex <= logEnd.index
}

// describeShortfall continues a sentence that names the absent members.
func (w Witnesses) describeShortfall(logEnd position) string {
	switch {
	case w.ClaimedIndex > logEnd.index:
		return fmt.Sprintf(" (a switch reports version %d, and the best log ends at %d)", w.ClaimedIndex, logEnd.index)
	case w.ExpectedCount > 0:
		return fmt.Sprintf(", or for receipts from %d of %d agents (%d presented)", w.ExpectedCount/2+1, w.ExpectedCount, w.PresentedCount)
	}
	return ""
}
