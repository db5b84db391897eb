package switchstate

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxRetainedChanges bounds Table.changes. A reader that is further behind reads every switch.
const maxRetainedChanges = 1 << 16

// Switch is an agent's last report. Condition is nil if there is none. The switch may have a later Version.
type Switch struct {
	Version   uint64
	Condition *peerapi.SwitchCondition
}

// Table merges the Publishers of all masters. The zero value is ready, and it is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	rows    map[string]*row
	masters map[string]*master
	// hypervisors is the snapshot that row.isRegistered follows.
	hypervisors *intent.Snapshot
	// These sets spare a query the rows of healthy switches. A detached row follows no floor, an
	// unmatched one has either a session or a registration, and a departed one has a departure.
	detached, unmatched, departed map[*row]bool
	// backedUp has the rows with a backupReport.
	backedUp map[*row]bool
	// connectedCount is the number of rows with a session.
	connectedCount int
	// changes has the hypervisors whose reports have changed other than by a later version. droppedChangeCount precede them.
	changes            []string
	droppedChangeCount int
	demand
}

// row is what is known about one hypervisor's switch.
type row struct {
	hypervisor   string
	isRegistered bool
	// confirmedVersion is one that the switch has reached at some time. A floor can show a later one.
	confirmedVersion uint64
	// sessions has more than one element only while the agent changes masters.
	sessions []sessionState
	// departure is the last report of a session that has none any more. It counts for ReportLifetime after departedAt.
	departure  report
	departedAt time.Time
	backupReport
}

// report has epoch 0 if there is none.
type report struct {
	Switch
	epoch uint64
}

type sessionState struct {
	master *master
	// sequence is that of the response with this state.
	sequence, epoch uint64
	report          report
	followsFloor    bool
}

func (s *sessionState) getReport() report {
	current := s.report
	if s.followsFloor {
		current.Version = max(current.Version, s.master.floorVersion)
	}
	return current
}

type master struct {
	name                              string
	processID, sequence, floorVersion uint64
	lastResponse                      time.Time
	rows                              map[*row]bool
}

func (t *Table) lock() {
	t.mutex.Lock()
	if t.rows == nil {
		t.rows, t.masters = map[string]*row{}, map[string]*master{}
		t.detached, t.unmatched, t.departed, t.backedUp = map[*row]bool{}, map[*row]bool{}, map[*row]bool{}, map[*row]bool{}
	}
}

func (t *Table) getRow(hypervisor string) *row {
	r := t.rows[hypervisor]
	if r == nil {
		r = &row{hypervisor: hypervisor}
		t.rows[hypervisor], t.detached[r] = r, true
	}
	return r
}

// NewRequest returns the request for what the table lacks of the master called name.
func (t *Table) NewRequest(now time.Time, name string) *peerapi.ListSwitchStatesRequest {
	t.lock()
	defer t.mutex.Unlock()
	request := &peerapi.ListSwitchStatesRequest{AcceptsFloor: true}
	if m := t.masters[name]; m != nil && now.Sub(m.lastResponse) >= ReportLifetime {
		t.forgetMaster(m)
	} else if m != nil {
		request.ProcessId, request.Sequence = m.processID, m.sequence
	}
	return request
}

// RecordResponse takes the responses of one master in any order. It returns false if the table still lacks that master's sessions.
func (t *Table) RecordResponse(now time.Time, name string, request *peerapi.ListSwitchStatesRequest, response *peerapi.ListSwitchStatesResponse) bool {
	t.lock()
	defer t.mutex.Unlock()
	m := t.masters[name]
	if m == nil || m.processID != response.ProcessId {
		if request.ProcessId == response.ProcessId {
			return false // These changes are relative to a state that has been replaced.
		}
		if m != nil {
			t.forgetMaster(m)
		}
		m = &master{name: name, processID: response.ProcessId, rows: map[*row]bool{}}
		t.masters[name] = m
	}
	for _, state := range response.States {
		r := t.getRow(state.Hypervisor)
		r.confirmedVersion = max(r.confirmedVersion, state.ConfirmedVersion)
		if response.Sequence >= m.sequence {
			t.recordState(now, m, r, response.Sequence, state)
		} else if s := r.findSession(m); s != nil && s.sequence < response.Sequence && s.report.epoch == state.Epoch {
			s.report.Version = state.Version // The later response did not have this switch, which the request has named.
		}
	}
	if response.Sequence >= m.sequence {
		m.sequence, m.floorVersion, m.lastResponse = response.Sequence, response.FloorVersion, now
	}
	return true
}

func (r *row) findSession(m *master) *sessionState {
	if index := slices.IndexFunc(r.sessions, func(s sessionState) bool { return s.master == m }); index >= 0 {
		return &r.sessions[index]
	}
	return nil
}

// recordState precedes the new floor of m. A master of the previous release states no SessionEpoch.
func (t *Table) recordState(now time.Time, m *master, r *row, sequence uint64, state *peerapi.SwitchState) {
	var previous report
	wasConnected := len(r.sessions) > 0
	if s := r.findSession(m); s != nil {
		previous, r.confirmedVersion = s.getReport(), r.getConfirmedVersion()
		r.sessions = slices.DeleteFunc(r.sessions, func(s sessionState) bool { return s.master == m })
	}
	next := sessionState{master: m, sequence: sequence, epoch: max(state.SessionEpoch, state.Epoch), followsFloor: state.FollowsFloor}
	if state.Epoch != 0 {
		next.report = report{Switch{state.Version, previous.Condition}, state.Epoch}
		if state.Condition != nil {
			next.report.Condition = state.Condition
		}
	} else if previous.epoch != 0 && previous.epoch >= r.departure.epoch {
		// The report dates from its agent's last one, or from the master's last response if that is earlier.
		r.departure, r.departedAt = previous, now.Add(-time.Duration(state.ReportAgeMs)*time.Millisecond)
		if t.departed[r] = true; m.lastResponse.Before(r.departedAt) {
			r.departedAt = m.lastResponse
		}
	}
	if setMembership(m.rows, r, next.epoch != 0); next.epoch != 0 {
		r.sessions = append(r.sessions, next)
	}
	if isConnected := len(r.sessions) > 0; isConnected && !wasConnected {
		t.connectedCount++
	} else if wasConnected && !isConnected {
		t.connectedCount--
	}
	setMembership(t.detached, r, !slices.ContainsFunc(r.sessions, func(s sessionState) bool { return s.followsFloor }))
	setMembership(t.unmatched, r, r.isRegistered != (len(r.sessions) > 0))
	if next.report.Version < previous.Version {
		t.removeBackupReport(r)
	}
	if next.report.epoch != previous.epoch || next.report.Condition != previous.Condition || next.report.Version < previous.Version {
		t.recordChange(r)
	}
}

func (t *Table) recordChange(r *row) {
	if len(t.changes) == maxRetainedChanges {
		t.changes, t.droppedChangeCount = slices.Clone(t.changes[maxRetainedChanges/2:]), t.droppedChangeCount+maxRetainedChanges/2
	}
	t.changes = append(t.changes, r.hypervisor)
}

// forgetMaster keeps the reports of a silent or restarted master until they expire, because its agents are moving.
func (t *Table) forgetMaster(m *master) {
	for r := range m.rows {
		t.recordState(m.lastResponse, m, r, 0, new(peerapi.SwitchState))
	}
	delete(t.masters, m.name)
}

// removeExpired takes time in proportion to the masters and to the recent departures.
func (t *Table) removeExpired(now time.Time) {
	for _, m := range t.masters {
		if now.Sub(m.lastResponse) >= ReportLifetime {
			t.forgetMaster(m)
		}
	}
	t.expireBackupReports(now)
	maps.DeleteFunc(t.departed, func(r *row, _ bool) bool {
		if now.Sub(r.departedAt) < ReportLifetime {
			return false
		}
		r.departure = report{}
		t.recordChange(r)
		return true
	})
}

// GetSwitch returns the valid report with the highest epoch, or the zero Switch.
func (t *Table) GetSwitch(now time.Time, hypervisor string) Switch {
	t.lock()
	defer t.mutex.Unlock()
	return t.rows[hypervisor].getSwitch(now)
}

func (r *row) getSwitch(now time.Time) Switch {
	if r == nil {
		return Switch{}
	}
	return r.applyBackupReport(now, r.getMasterReport(now))
}

func (r *row) getMasterReport(now time.Time) (latest report) {
	if now.Sub(r.departedAt) < ReportLifetime {
		latest = r.departure
	}
	for index := range r.sessions {
		if s := &r.sessions[index]; s.report.epoch != 0 && s.report.epoch >= latest.epoch && now.Sub(s.master.lastResponse) < ReportLifetime {
			latest = s.getReport()
		}
	}
	return latest
}

// ListChanged returns the hypervisors for which GetSwitch has changed since position, other than by a later
// Version, and the position for the next call. isComplete is false if the table no longer has all of them.
func (t *Table) ListChanged(now time.Time, position int) (hypervisors []string, next int, isComplete bool) {
	t.lock()
	defer t.mutex.Unlock()
	t.removeExpired(now)
	return slices.Clip(t.changes[max(0, position-t.droppedChangeCount):]), t.droppedChangeCount + len(t.changes), position >= t.droppedChangeCount
}

// followHypervisors takes time in proportion to the fleet only if a hypervisor resource has changed.
func (t *Table) followHypervisors(snapshot *intent.Snapshot) {
	if t.hypervisors != nil && snapshot.HasSameHypervisors(t.hypervisors) {
		return
	}
	t.hypervisors = snapshot
	for _, r := range t.rows {
		r.isRegistered = false
	}
	for resource := range snapshot.ScanResources(intent.KindHypervisor) {
		t.getRow(resource.GetMetadata().ID).isRegistered = true
	}
	for _, r := range t.rows {
		setMembership(t.unmatched, r, r.isRegistered != (len(r.sessions) > 0))
	}
}
