package intent

import "github.com/nalora-cloud/holdfast/internal/loghistory"

// GetHistory returns the IDs of the log that led to s.
func (s *Snapshot) GetHistory() *loghistory.Table { return s.history }

// AdvanceHistory names entry, which has just been applied, and returns the history.
// Before FeatureVersion2 the history stays nil, because a checkpoint from an
// earlier release would lack it and replicas would disagree.
func (s *State) AdvanceHistory(entry loghistory.Entry) *loghistory.Table {
	if s.current.GetFeatureVersion() >= FeatureVersion2 {
		s.current.history = s.current.history.Advance(entry)
	}
	return s.current.history
}
