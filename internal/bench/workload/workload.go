// Package workload generates the intent and the changes of a benchmark run, and
// reads and writes them as replay files.
package workload

import (
	"slices"
	"strconv"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Workload is the input of one run.
type Workload struct {
	// Initial builds the intent, in dependency order. Any prefix of it is valid.
	Initial []*holdfastv1.Operation
	// Changes and Faults are in ascending order of At.
	Changes []Change
	Faults  []Fault
	// Flood is nil unless Options.BulkLoad is a flood. Replay files leave it out.
	Flood *Flood
	// Periods has the parts of the load that differ. Replay files leave it out.
	Periods []Period
}

// Change is one transaction.
type Change struct {
	// At is the scheduled send time, from the start of the load.
	At         time.Duration
	Operations []*holdfastv1.Operation
	// OrderingKey, if not empty, delays the change until its predecessor with
	// the same key is acknowledged. Changes with different keys commute.
	OrderingKey string
	// Bulk marks the changes of Options.Fairness.
	Bulk bool
	// IsOfLargeTenant marks those of the large tenants of a Region.
	IsOfLargeTenant bool
}

// ListHypervisors returns the IDs of the hypervisors that the workload puts, in
// order of first appearance.
func (w *Workload) ListHypervisors() []string {
	var names []string
	seen := map[string]bool{"": true}
	collect := func(operations []*holdfastv1.Operation) {
		for _, operation := range operations {
			if name := operation.GetPut().GetHypervisor().GetId(); !seen[name] {
				seen[name] = true
				names = append(names, name)
			}
		}
	}
	collect(w.Initial)
	for _, change := range w.Changes {
		collect(change.Operations)
	}
	return slices.Clip(names)
}

// FormatHypervisor returns the ID of the generated hypervisor with index.
func FormatHypervisor(index int) string { return "hv-" + strconv.Itoa(index) }
