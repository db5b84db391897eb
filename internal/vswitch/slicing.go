package vswitch

import "github.com/nalora-cloud/holdfast/internal/entry"

// PendingView is a set of partitions whose flows the switch gets or loses in slices. No active port reaches them meanwhile.
type PendingView struct {
	// ID is not 0, and no other view of the agent's process has it.
	ID         uint32
	Partitions []entry.PartitionID
}

// Slicing says what a Batch does to the pending views. It is only for the record: a switch writes every batch alike.
// Switch.Synchronize closes all views.
type Slicing struct {
	// Closed has the views whose remaining flows the batch includes, and Opened those whose flows it omits.
	Closed []uint32
	Opened []PendingView
	// SliceOf, unless 0, is the view of all flows of the batch.
	SliceOf uint32
}

// IsEmpty reports whether the batch opens, continues and closes no view.
func (s *Slicing) IsEmpty() bool { return len(s.Closed)+len(s.Opened) == 0 && s.SliceOf == 0 }
