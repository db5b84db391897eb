package intent

import (
	"math"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// CountTableItems returns the number of keys in all tables.
func (s *State) CountTableItems() (count int) {
	for i := range s.current.tables {
		count += s.current.tables[i].Len()
	}
	return count
}

// CountRequests returns the number of request_ids whose outcome is retained.
func (s *Snapshot) CountRequests() int { return s.tables[tableRequests].Len() }

// MeasureLastViewChanges returns the view changes of the transaction that was applied last, and the lower of their upper bounds.
func (s *State) MeasureLastViewChanges() (added, removed, bound int) {
	t := &s.transaction
	meter := t.newViewMeter()
	bound = min(t.boundViewChanges(), meter.estimateViewChanges())
	added, removed, _ = meter.measureViewChanges()
	return added, removed, bound
}

// OverrideBudget sets a budget to any limit. It modifies the settings in place, so that no speculation notices it.
func (s *State) OverrideBudget(name string, limit int) {
	s.current.settings.applyQuotaChange(&QuotaSetting{Name: name, Limit: new(uint64(limit))})
}

// MeasureTransaction applies request, and returns its error, its work and the bytes that it has read from the tables.
func (s *State) MeasureTransaction(request *holdfastv1.ApplyRequest) (rejection *Error, work, readByteCount int) {
	meter := pagetree.Meter{Limit: math.MaxInt}
	for table := range s.current.tables {
		s.current.tables[table].SetMeter(&meter) // From FeatureVersion6, execute replaces all but that of tableSlots.
		defer s.current.tables[table].SetMeter(nil)
	}
	outcome := s.Apply(s.GetVersion()+1, time.Time{}, NewTransactionCommand(request))
	return outcome.Result.Error, s.transaction.work, meter.ByteCount + s.transaction.readMeter.ByteCount
}

// AddUnchargedScan makes each put of a hypervisor read all ports passCount times, until undo.
func AddUnchargedScan(passCount int) (undo func()) {
	hook := &KindHypervisor.getDescriptor().hooks[phaseEndState]
	*hook = func(t *transaction, _ *operation) *Error { //nolint:unparam // It is the signature of a hook.
		for range passCount {
			for range t.ScanResources(KindPort) { //nolint:revive // The reads are the purpose.
			}
		}
		return nil
	}
	return func() { *hook = nil }
}
