package view

import "time"

// DeriveConcurrently is what DeriveUpdate does for many changes.
var DeriveConcurrently = deriveConcurrently

// ForceConcurrency makes Apply treat every update as a large one.
func (s *Store) ForceConcurrency() { s.minConcurrentSize = 0 }

// SetHistoryLimits replaces the bounds of the history.
func (s *Store) SetHistoryLimits(size int, duration time.Duration) {
	s.history.maxSize, s.history.maxDuration = size, duration
}

// GetHistorySize returns the number of bytes in the history.
func (s *Store) GetHistorySize() int { return s.history.size }
