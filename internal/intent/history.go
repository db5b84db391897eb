package intent

import "github.com/nalora-cloud/holdfast/internal/loghistory"

// GetHistory returns the IDs of the log that led to s.
func (s *Snapshot) GetHistory() *loghistory.Table { return s.history }

// AdvanceHistory names entry, which has just been applied, and returns the history.
// Before FeatureVersion2 the history stays nil, because a checkpoint from an
// earlier release would lack it and replicas would disagree.
func (s *State) AdvanceHistory(entry loghistory.Entry) *loghistory.Table {
	if s.current.GetFeatureVersion() >= FeatureVersion2 {
		previous := s.current.history
		s.current.history = previous.Advance(entry)
		// The first entry of a term has no command. The step to its leader's clock may be skew, so it must not age the records.
		if s.current.history != previous && entry.Stamp == [3]uint64{} && s.current.GetFeatureVersion() >= FeatureVersion4 {
			s.current.retention.logTimeMs = unknownLogTimeMs
		}
	}
	return s.current.history
}
