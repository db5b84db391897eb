package consensus

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

// Suspect is a member that a majority of voters considers silent or degraded.
type Suspect = health.Suspect

// suspectList is an immutable list with the channel that its replacement closes.
type suspectList struct {
	suspects []Suspect
	changed  chan struct{}
}

// GetSuspects returns the suspected members sorted by name, which may include
// this node, and a channel that is closed when the list changes. A member stays
// listed until its hold-down has ended. The caller must not modify the list.
// It is lock-free.
func (n *Node) GetSuspects() (suspects []Suspect, changed <-chan struct{}) {
	list := n.suspects.Load()
	return list.suspects, list.changed
}

// HasSlowerDisk is health.Detector.HasSlowerDisk. It is lock-free.
func (n *Node) HasSlowerDisk() bool { return n.hasSlowerDisk.Load() }

// GetHealthStatistics returns the zero value once the node has stopped.
func (n *Node) GetHealthStatistics() replica.HealthStatistics {
	statistics, _ := query(n, n.replica.GetHealthStatistics)
	return statistics
}

// ReportTransfer tells the failure detector that the process is about to send byteCount
// bytes of bulk traffic, so that it does not take their queue for a fault of the link.
func (n *Node) ReportTransfer(byteCount int) {
	n.submit(func() { n.replica.ReportTransfer(byteCount) })
}

// ReportOverload is replica.Replica.ReportOverload.
func (n *Node) ReportOverload(isFillingLink bool) {
	n.submitRepeated(func() { n.replica.ReportOverload(isFillingLink) })
}

// ReportSaturation is replica.Replica.ReportSaturation. It does not block.
func (n *Node) ReportSaturation() { n.submitRepeated(n.replica.ReportSaturation) }

// submitRepeated drops input if the Raft loop is behind, since the caller repeats it.
func (n *Node) submitRepeated(input func()) {
	select {
	case n.inputs <- input:
	default:
	}
}

// publishSuspects runs in the Raft loop.
func (n *Node) publishSuspects(suspects []Suspect) {
	if previous := n.suspects.Load(); !slices.Equal(previous.suspects, suspects) {
		n.suspects.Store(&suspectList{suspects, make(chan struct{})})
		close(previous.changed)
	}
}
