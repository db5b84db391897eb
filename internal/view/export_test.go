package view

// DeriveConcurrently is what DeriveUpdate does for many changes.
var DeriveConcurrently = deriveConcurrently

// ForceConcurrency makes Apply treat every update as a large one.
func (s *Store) ForceConcurrency() { s.minConcurrentSize = 0 }
