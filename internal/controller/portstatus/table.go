package portstatus

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// idleTimeout is how long a table is maintained without a watcher, for one that reconnects.
	idleTimeout = 30 * time.Second
	// maxRetainedEvents bounds the lag of a watcher: about a minute at 2,000 changes/s.
	maxRetainedEvents = 128 << 10
)

// Source connects Tables to a controller.
type Source struct {
	Feed          *watch.Feed
	Switches      *switchstate.Table
	ShareSnapshot func() (snapshot *intent.Snapshot, release func())
	// RefreshSwitches returns after a round of Switches that has started after its call. It paces the rounds of the tables.
	RefreshSwitches func()
	// WaitForRead returns once Feed has every transaction that was committed before its call.
	WaitForRead func(context.Context) error
	// ReserveMemory, unless it is nil, precedes the allocation of a watcher's first batch. It must not block.
	ReserveMemory func(ctx context.Context, byteCount int) error
}

// FindSuperseded returns the ports in filter that have changed after version. A report that was read before
// the call may be of a table without such a port, so a clear bit in it does not show that the port is usable.
func (s Source) FindSuperseded(ctx context.Context, filter intent.Filter, version uint64) (isSuperseded map[string]bool, err error) {
	if err := s.WaitForRead(ctx); err != nil {
		return nil, err
	}
	ids, err := s.Feed.ListChangedIDs(filter, version)
	isSuperseded = make(map[string]bool, len(ids))
	for _, id := range ids {
		isSuperseded[id] = true
	}
	return isSuperseded, err
}

// record is the immutable status of one port.
type record struct {
	Binding
	outcomes
	terms intent.Terms
}

func newRecord(snapshot *intent.Snapshot, port intent.Resource) *record {
	const typicalTermCount = 8
	return &record{Binding: newBinding(snapshot, port.(*intent.Port)), terms: snapshot.AppendTerms(make(intent.Terms, 0, typicalTermCount), port)}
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
	report switchstate.Switch
	ports  map[string]*record
	// pendingVersion is the highest version of a pending port, or 0.
	pendingVersion uint64
}

// table maintains the status of the ports in its scope, once for all its watchers, and only while there are any.
type table struct {
	source Source
	scope  intent.Filter
	// isStopped is set under mutex.
	isStopped atomic.Bool

	mutex        sync.Mutex
	watcherCount int
	lastUse      time.Time
	// Only run writes the following fields, so it reads them without mutex.
	version uint64
	// isSuperseded has the ports that changed after version, as of the last round's reports.
	isSuperseded map[string]bool
	hosts        map[string]*host
	hostsByPort  map[string]*host
	// pendingHosts has those with a pendingVersion.
	pendingHosts map[string]*host
	// switchPosition is that of switchstate.Table.ListChanged.
	switchPosition int
	// migratingIDs are the ports with a migration target. They are few, so each round computes their status again.
	migratingIDs map[string]bool
	// events are the latest ones, and droppedEventCount precede them.
	events            []event
	droppedEventCount int
	roundCount        int
	// roundEnded is closed at the end of the current round.
	roundEnded chan struct{}
}

// addWatcher returns false if the table has stopped.
func (t *table) addWatcher() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watcherCount++
	return !t.isStopped.Load()
}

func (t *table) run() {
	for !t.isStopped.Load() {
		version, changed := t.readChangedPorts()
		t.source.RefreshSwitches()
		reports, switchPosition := t.readReports(changed)
		isSuperseded, err := t.source.FindSuperseded(context.Background(), t.scope, version)
		t.mutex.Lock()
		if err == nil { // Otherwise the next round reads the same ports again.
			t.isSuperseded, t.switchPosition = isSuperseded, switchPosition
			t.applyRound(version, changed, reports)
		}
		if t.watcherCount == 0 && time.Since(t.lastUse) > idleTimeout {
			t.hosts, t.hostsByPort, t.pendingHosts, t.migratingIDs, t.events = nil, nil, nil, nil, nil
			t.isStopped.Store(true)
		}
		t.mutex.Unlock()
	}
}

// readChangedPorts returns at least the ports that changed after t.version, without a state. One that has left the scope has no terms.
func (t *table) readChangedPorts() (version uint64, changed map[string]*record) {
	snapshot, release := t.source.ShareSnapshot()
	defer release()
	changed, scopeTerms := map[string]*record{}, t.scope.GetTerms()
	var ids []string
	var err error
	if t.hosts != nil { // The first round would make the feed export all that it retains.
		ids, err = t.source.Feed.ListChangedIDs(t.scope, t.version)
	}
	if t.hosts == nil || err != nil {
		for port := range snapshot.ScanMatches(t.scope) {
			changed[port.GetMetadata().ID] = newRecord(snapshot, port)
		}
		ids = slices.Collect(maps.Keys(t.hostsByPort))
	}
	for _, id := range ids {
		changed[id] = new(record)
		if port := snapshot.FindResource(intent.KindPort, id); port != nil {
			if current := newRecord(snapshot, port); scopeTerms.Matches(current.terms) {
				changed[id] = current
				for _, hypervisor := range current.ListHypervisors() {
					t.source.Switches.Await(hypervisor, current.GetSwitchVersion())
				}
			}
		}
	}
	for hypervisor, h := range t.pendingHosts {
		t.source.Switches.Await(hypervisor, h.pendingVersion)
	}
	for id := range t.migratingIDs {
		if port := t.getPort(id); port.target.state == StatePending {
			t.source.Switches.Await(port.Target, port.GetSwitchVersion())
		}
	}
	return snapshot.GetVersion(), changed
}

func (t *table) getPort(id string) *record { return t.hostsByPort[id].ports[id] }

// readReports returns the reports that have changed, and those of the ports that are changed, pending or migrating.
func (t *table) readReports(changed map[string]*record) (reports Reports, switchPosition int) {
	now := time.Now()
	hypervisors, switchPosition, isComplete := t.source.Switches.ListChanged(now, t.switchPosition)
	if !isComplete {
		hypervisors = slices.Collect(maps.Keys(t.hosts))
	}
	reports = Reports{}
	readReport := func(hypervisor string) {
		if _, isRead := reports[hypervisor]; !isRead {
			reports[hypervisor] = t.source.Switches.GetSwitch(now, hypervisor)
		}
	}
	for _, hypervisor := range hypervisors {
		if t.hosts[hypervisor] != nil {
			readReport(hypervisor)
		}
	}
	for hypervisor := range t.pendingHosts {
		readReport(hypervisor)
	}
	for _, port := range changed {
		readReport(port.Hypervisor)
		readReport(port.Target)
	}
	for id := range t.migratingIDs {
		readReport(t.getPort(id).Hypervisor)
		readReport(t.getPort(id).Target)
	}
	return reports, switchPosition
}

func (t *table) applyRound(version uint64, changed map[string]*record, reports Reports) {
	isFirstRound := t.hosts == nil
	if isFirstRound {
		t.hosts, t.hostsByPort, t.migratingIDs = map[string]*host{}, make(map[string]*host, len(changed)), map[string]bool{}
		t.pendingHosts = map[string]*host{}
	}
	for hypervisor, report := range reports {
		h := t.hosts[hypervisor]
		if h == nil {
			continue
		}
		previous := h.report
		if h.report = report; h.report.Condition != previous.Condition || h.report.Version < previous.Version || h.pendingVersion != 0 && h.report != previous {
			h.pendingVersion = 0
			delete(t.pendingHosts, hypervisor)
			for id, port := range h.ports {
				if changed[id] == nil {
					t.putPort(h, port, *port, reports)
				}
			}
		}
	}
	for id := range t.migratingIDs {
		if port := t.getPort(id); changed[id] == nil {
			t.putPort(t.hostsByPort[id], port, *port, reports)
		}
	}
	for id, port := range changed {
		t.replacePort(id, port, reports)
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

func (t *table) replacePort(id string, port *record, reports Reports) {
	var previous *record
	if h := t.hostsByPort[id]; h != nil {
		previous = h.ports[id]
		delete(h.ports, id)
		delete(t.hostsByPort, id)
		delete(t.migratingIDs, id)
		if len(h.ports) == 0 {
			delete(t.hosts, previous.Hypervisor)
			delete(t.pendingHosts, previous.Hypervisor)
		}
	}
	if port.terms == nil {
		if previous != nil {
			t.events = append(t.events, event{id: id, before: previous.terms})
		}
		return
	}
	h := t.hosts[port.Hypervisor]
	if h == nil {
		h = &host{report: reports[port.Hypervisor], ports: map[string]*record{}}
		t.hosts[port.Hypervisor] = h
	}
	t.hostsByPort[id] = h
	if port.Target != "" {
		t.migratingIDs[id] = true
	}
	t.putPort(h, previous, *port, reports)
}

// putPort completes port, and adds an event if it differs from previous, which may be nil.
func (t *table) putPort(h *host, previous *record, port record, reports Reports) {
	port.outcomes = port.computeOutcomes(reports)
	if t.isSuperseded[port.ID] {
		var confirmed outcomes
		if previous != nil && previous.Version == port.Version {
			confirmed = previous.outcomes
		}
		port.demoteActive(confirmed)
	}
	if port.own.state == StatePending {
		h.pendingVersion, t.pendingHosts[port.Hypervisor] = max(h.pendingVersion, port.GetSwitchVersion()), h
	}
	added := event{id: port.ID}
	if previous != nil {
		added.before = previous.terms
		added.isSameStatus = previous.Version == port.Version && previous.outcomes == port.outcomes
		if added.isSameStatus && previous.Binding == port.Binding && slices.Equal(previous.terms, port.terms) {
			h.ports[port.ID] = previous
			return
		}
	}
	added.after = new(port)
	h.ports[port.ID], t.events = added.after, append(t.events, added)
}
