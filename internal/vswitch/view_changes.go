package vswitch

import (
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// maxChangedPartitionCount bounds the memory of a ViewChanges that nobody takes.
const maxChangedPartitionCount = 1 << 14

// ViewChanges collects the partitions of a view that have changed, for one consumer. A change must be recorded before a
// ViewReader can return it. A nil ViewChanges records nothing, and reports that any partition may have changed.
type ViewChanges struct {
	mutex      sync.Mutex
	partitions map[entry.PartitionID]bool
	isReplaced bool
}

// AddRecords marks the partitions of records as changed.
func (c *ViewChanges) AddRecords(records []entry.Record) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, record := range records {
		if c.partitions == nil {
			c.partitions = map[entry.PartitionID]bool{}
		}
		if index == 0 || record.Partition != records[index-1].Partition {
			c.partitions[record.Partition] = true
		}
	}
	if len(c.partitions) > maxChangedPartitionCount {
		c.partitions, c.isReplaced = nil, true
	}
}

// ReplaceView marks all partitions as changed.
func (c *ViewChanges) ReplaceView() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReplaced = true
}

// TakeChanges returns the partitions that have changed since its last call. With isReplaced, any other may have changed too.
func (c *ViewChanges) TakeChanges() (partitions map[entry.PartitionID]bool, isReplaced bool) {
	if c == nil {
		return nil, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	partitions, isReplaced = c.partitions, c.isReplaced
	c.partitions, c.isReplaced = nil, false
	return partitions, isReplaced
}
