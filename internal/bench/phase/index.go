// Package phase follows a change through the traces of the controllers and the
// fleets, along the path to its last switch, and finds the milestones of a takeover.
package phase

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// Process is the trace of one controller, across its restarts, or of one fleet.
type Process struct {
	Name    string
	IsVoter bool
	// ClockOffset is added to the times of Trace.
	ClockOffset time.Duration
	phasetrace.Trace
}

func (p *Process) toDriverTime(unixMicroseconds int64) history.Time {
	return history.Time(unixMicroseconds * 1000).Add(p.ClockOffset)
}

// event is a phasetrace.Event on the driver's clock. The zero value means that none was found.
type event struct {
	time    history.Time
	version uint32
	process int32
}

// eventList is in ascending order of time.
type eventList []event

// listKey selects the events of one kind: by process for the log, and otherwise by phasetrace.Event.Key.
type listKey struct {
	kind phasetrace.Kind
	key  uint32
}

// Index holds the events of all processes. It is safe for concurrent use.
type Index struct {
	processes  []Process
	voterCount int
	lists      map[listKey]eventList
	// hypervisorKeys lists the switches that have lost a session.
	hypervisorKeys []uint32
	// end is the time until which every trace is complete.
	end history.Time
}

// NewIndex indexes processes. voterCount includes the voters without a trace.
func NewIndex(processes []Process, voterCount int) *Index {
	x := &Index{processes: slices.Clone(processes), voterCount: voterCount, lists: map[listKey]eventList{}, end: math.MaxInt64}
	for processIndex, process := range processes {
		var lastTime history.Time
		for _, recorded := range process.Events {
			key := listKey{recorded.GetKind(), recorded.Key}
			if key.kind >= phasetrace.Proposed && key.kind < phasetrace.Encoded {
				key.key = uint32(processIndex)
			}
			lastTime = process.toDriverTime(recorded.GetUnixMicroseconds())
			x.lists[key] = append(x.lists[key], event{lastTime, recorded.Version, int32(processIndex)})
		}
		if process.IsTruncated {
			x.end = min(x.end, lastTime)
		}
		x.processes[processIndex].Events = nil
	}
	for key, list := range x.lists {
		slices.SortFunc(list, func(a, b event) int { return cmp.Compare(a.time, b.time) })
		if key.kind == phasetrace.SessionEnded {
			x.hypervisorKeys = append(x.hypervisorKeys, key.key)
		}
	}
	return x
}

// interval includes both ends.
type interval struct{ start, end history.Time }

// selectEvents returns the events of kind and key within period.
func (x *Index) selectEvents(kind phasetrace.Kind, key uint32, period interval) eventList {
	list := x.lists[listKey{kind, key}]
	list = list[sort.Search(len(list), func(index int) bool { return list[index].time >= period.start }):]
	return list[:sort.Search(len(list), func(index int) bool { return list[index].time > period.end })]
}

func (l eventList) findFirst(accept func(event) bool) event {
	if index := slices.IndexFunc(l, accept); index >= 0 {
		return l[index]
	}
	return event{}
}

// findVersion returns the first event that covers version.
func (l eventList) findVersion(version uint32) event {
	return l.findFirst(func(e event) bool { return e.version >= version })
}

func (l eventList) findProcess(process int32) event {
	return l.findFirst(func(e event) bool { return e.process == process })
}

func (l eventList) getLast() event {
	if len(l) == 0 {
		return event{}
	}
	return l[len(l)-1]
}

// listFirstPerProcess returns each process's first event of the log that covers version.
func (x *Index) listFirstPerProcess(kind phasetrace.Kind, version uint32, period interval) (found eventList) {
	for process := range x.processes {
		if first := x.selectEvents(kind, uint32(process), period).findVersion(version); first.time != 0 {
			found = append(found, first)
		}
	}
	slices.SortFunc(found, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	return found
}
