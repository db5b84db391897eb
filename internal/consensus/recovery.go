package consensus

import "github.com/nalora-cloud/holdfast/internal/consensus/replica"

// Witnesses summarizes the receipts that agents have presented to this controller.
type Witnesses = replica.Witnesses

// ReportWitnesses gives a recovery without a leader the agents' evidence. The
// counts expire after one second, so the caller repeats it while no leader is known.
func (n *Node) ReportWitnesses(witnesses Witnesses) {
	n.submit(func() { n.replica.ReportWitnesses(witnesses) })
}
