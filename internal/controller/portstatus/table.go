package portstatus

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// idleTimeout is how long a Table is maintained without a watcher, for one that reconnects.
	idleTimeout = 30 * time.Second
	// maxRetainedEvents bounds the lag of a watcher: about a minute at 2,000 changes/s.
	maxRetainedEvents = 128 << 10
)

// Source connects a Table to a controller.
type Source struct {
	Feed          *watch.Feed
	Tracker       *Tracker
	ShareSnapshot func() (snapshot *intent.Snapshot, release func())
	// RefreshTracker returns once the masters have answered requests that were taken after its call. It paces the rounds.
	RefreshTracker func()
}

// record is the immutable status of one port.
type record struct {
	Binding
	terms         intent.Terms
	state, reason string
}

// event has nil as after if the port is deleted, and no terms as before if it is new.
type event struct {
	id     string
	before intent.Terms
	after  *record
	// isSameStatus says that only the terms have changed.
	isSameStatus bool
}

// host has the ports of one hypervisor, or the unbound ones.
type host struct {
	report Switch
	ports  map[string]*record
	// pendingVersion is the highest version of a pending port, or 0.
	pendingVersion uint64
}

// Table maintains the status of every port, once for all watchers, and only while there are any.
type Table struct {
	source Source

	mutex        sync.Mutex
	isRunning    bool
	watcherCount int
	lastUse      time.Time
	// Only run writes the following fields, so it reads them without mutex.
	version     uint64
	hosts       map[string]*host
	hostsByPort map[string]*host
	// events are the latest ones, and droppedEventCount precede them.
	events            []event
	droppedEventCount int
	roundCount        int
	// roundEnded is closed at the end of the current round.
	roundEnded chan struct{}
}

// NewTable returns an idle table.
func NewTable(source Source) *Table { return &Table{source: source, roundEnded: make(chan struct{})} }

func (t *Table) run() {
	for isRunning := true; isRunning; {
		version, changed := t.readChangedPorts()
		t.source.RefreshTracker()
		t.mutex.Lock()
		t.applyRound(time.Now(), version, changed)
		if t.watcherCount == 0 && time.Since(t.lastUse) > idleTimeout {
			t.isRunning, t.hosts, t.hostsByPort, t.events, isRunning = false, nil, nil, nil, false
		}
		t.mutex.Unlock()
	}
}

// readChangedPorts returns at least the ports that changed after t.version, without a state. A deleted one has no terms.
func (t *Table) readChangedPorts() (version uint64, changed map[string]*record) {
	snapshot, release := t.source.ShareSnapshot()
	defer release()
	changed = map[string]*record{}
	addPort := func(port *intent.Port) {
		changed[port.ID] = &record{Binding: newBinding(snapshot, port), terms: slices.Clip(snapshot.AppendTerms(make(intent.Terms, 0, 8), port))}
	}
	ids, err := t.source.Feed.ListChangedIDs(intent.Filter{Kind: intent.KindPort}, t.version)
	if t.hosts == nil || err != nil {
		for resource := range snapshot.ScanResources(intent.KindPort) {
			addPort(resource.(*intent.Port))
		}
		ids = slices.Collect(maps.Keys(t.hostsByPort))
	}
	for _, id := range ids {
		if port, found := snapshot.FindResource(intent.KindPort, id).(*intent.Port); found {
			addPort(port)
			t.source.Tracker.Await(changed[id].Hypervisor, port.Version)
		} else {
			changed[id] = new(record)
		}
	}
	for hypervisor, h := range t.hosts {
		if h.pendingVersion != 0 {
			t.source.Tracker.Await(hypervisor, h.pendingVersion)
		}
	}
	return snapshot.GetVersion(), changed
}

func (t *Table) applyRound(now time.Time, version uint64, changed map[string]*record) {
	isFirstRound := t.hosts == nil
	if isFirstRound {
		t.hosts, t.hostsByPort = map[string]*host{}, make(map[string]*host, len(changed))
	}
	for hypervisor, h := range t.hosts {
		previous := h.report
		h.report = t.source.Tracker.GetSwitch(now, hypervisor)
		if len(h.ports) == 0 {
			delete(t.hosts, hypervisor)
		} else if h.report.Condition != previous.Condition || h.report.Version < previous.Version || h.pendingVersion != 0 && h.report != previous {
			h.pendingVersion = 0
			for id, port := range h.ports {
				if changed[id] == nil {
					t.putPort(h, port, *port)
				}
			}
		}
	}
	for id, port := range changed {
		t.replacePort(now, id, port)
	}
	if excess := len(t.events) - maxRetainedEvents; isFirstRound {
		t.events = nil
	} else if excess > 0 {
		// A watcher may still be reading the array, so it is not cleared.
		t.events, t.droppedEventCount = t.events[excess:], t.droppedEventCount+excess
	}
	t.version, t.roundCount = version, t.roundCount+1
	close(t.roundEnded)
	t.roundEnded = make(chan struct{})
}

func (t *Table) replacePort(now time.Time, id string, port *record) {
	var previous *record
	if h := t.hostsByPort[id]; h != nil {
		previous = h.ports[id]
		delete(h.ports, id)
		delete(t.hostsByPort, id)
	}
	if port.terms == nil {
		if previous != nil {
			t.events = append(t.events, event{id: id, before: previous.terms})
		}
		return
	}
	h := t.hosts[port.Hypervisor]
	if h == nil {
		h = &host{report: t.source.Tracker.GetSwitch(now, port.Hypervisor), ports: map[string]*record{}}
		t.hosts[port.Hypervisor] = h
	}
	t.hostsByPort[id] = h
	t.putPort(h, previous, *port)
}

// putPort completes port, and adds an event if it differs from previous, which may be nil.
func (t *Table) putPort(h *host, previous *record, port record) {
	if port.state, port.reason = port.computeState(h.report); port.state == StatePending {
		h.pendingVersion = max(h.pendingVersion, port.Version)
	}
	added := event{id: port.ID}
	if previous != nil {
		added.before = previous.terms
		added.isSameStatus = previous.Version == port.Version && previous.state == port.state && previous.reason == port.reason
		if added.isSameStatus && previous.Binding == port.Binding && slices.Equal(previous.terms, port.terms) {
			h.ports[port.ID] = previous
			return
		}
	}
	added.after = new(port)
	h.ports[port.ID], t.events = added.after, append(t.events, added)
}
