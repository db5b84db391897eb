// Package audittrail keeps the audit records of log entries until the controller that proposed them has synced
// its audit log. Every replica has them, and so has each checkpoint, so a controller that loses the end of its
// audit log finds them again however it catches up. See journal/audit-from-the-log.md.
package audittrail

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// maxQueueBytes bounds the records of one controller. It holds about a minute of 2,000 writes/s.
	maxQueueBytes = 32 << 20
	// recordOverheadBytes is about the size of a record without its strings, in memory and as a line.
	recordOverheadBytes = 160
)

// Record describes a call that has succeeded.
type Record struct {
	// Index and Time are those of the log entry.
	Index           uint64
	Time            time.Time
	Caller, Address string
	// A transaction has Version, RequestID and Operations.
	Version               uint64
	RequestID, Operations string
	// Any other call has Method, and a JSON object in Details.
	Method, Details string
}

// GetSize estimates the bytes of r.
func (r *Record) GetSize() int {
	return recordOverheadBytes + len(r.Caller) + len(r.Address) + len(r.RequestID) + len(r.Operations) + len(r.Method) + len(r.Details)
}

// Trail is safe for concurrent use. Its zero value is empty.
type Trail struct {
	// OnEviction, unless it is nil, receives each record that exceeds the limit of controller, or that EvictRemoved takes. It must not block or call the Trail.
	OnEviction func(controller string, record *Record)

	mutex sync.Mutex
	// records has each controller's, by ascending index. No element is ever modified, so the slices can be shared.
	records    map[string][]*Record
	byteCounts map[string]int
}

// Append forgets the records of controller up to syncedIndex, and then adds record.
func (t *Trail) Append(controller string, syncedIndex uint64, record *Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.records == nil {
		t.records, t.byteCounts = map[string][]*Record{}, map[string]int{}
	}
	records, byteCount := t.records[controller], t.byteCounts[controller]+record.GetSize()
	for len(records) > 0 && (records[0].Index <= syncedIndex || byteCount > maxQueueBytes) {
		if records[0].Index > syncedIndex && t.OnEviction != nil {
			t.OnEviction(controller, records[0])
		}
		records, byteCount = records[1:], byteCount-records[0].GetSize()
	}
	t.records[controller], t.byteCounts[controller] = append(records, record), byteCount
}

// EvictRemoved passes the records of each controller that is no member to OnEviction, and forgets them. That controller may never write them.
func (t *Trail) EvictRemoved(isMember func(controller string) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for controller, records := range t.records {
		if isMember(controller) {
			continue
		}
		for _, record := range records {
			t.OnEviction(controller, record)
		}
		delete(t.records, controller)
		delete(t.byteCounts, controller)
	}
}

// ListAfter returns the records of controller after index. The caller must not modify them.
func (t *Trail) ListAfter(controller string, index uint64) []*Record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	records := t.records[controller]
	return slices.Clip(records[sort.Search(len(records), func(i int) bool { return records[i].Index > index }):])
}

// Export returns the records by controller, for Import. The caller must not modify them.
func (t *Trail) Export() map[string][]*Record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.records)
}

// Import replaces all records.
func (t *Trail) Import(exported map[string][]*Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.records, t.byteCounts = map[string][]*Record{}, map[string]int{}
	for controller, records := range exported {
		t.records[controller] = slices.Clip(records)
		for _, record := range records {
			t.byteCounts[controller] += record.GetSize()
		}
	}
}
