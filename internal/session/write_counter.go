package session

import (
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// maxTrackersPerHypervisor bounds the reports kept for the agents that have had one identity.
const maxTrackersPerHypervisor = 8

// writeCounter sums the switch writes that agents have assigned to this process.
// It has its own lock, because standby connections report too.
type writeCounter struct {
	mutex sync.Mutex
	total uint64
	// reports has each hypervisor's highest report per write count tracker (LedgerId), oldest first. It outlives sessions.
	reports map[string][]*protocol.WriteReport
}

func (w *writeCounter) getTotal() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.total
}

// addReport counts what report adds to the earlier ones of its tracker. report may be nil.
func (w *writeCounter) addReport(hypervisor string, report *protocol.WriteReport) {
	if report.GetWriteCount() == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reports := w.reports[hypervisor]
	index := slices.IndexFunc(reports, func(known *protocol.WriteReport) bool { return known.LedgerId == report.LedgerId })
	if index < 0 {
		reports = append(reports[max(0, len(reports)+1-maxTrackersPerHypervisor):], &protocol.WriteReport{LedgerId: report.LedgerId})
		w.reports[hypervisor], index = reports, len(reports)-1
	}
	if known := reports[index]; report.WriteCount > known.WriteCount {
		w.total += report.WriteCount - known.WriteCount
		known.WriteCount = report.WriteCount
	}
}
