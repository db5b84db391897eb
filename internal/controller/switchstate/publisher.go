// Package switchstate gives every controller one table of all switches: their sessions, versions and conditions.
// Those are not in the log. Each master's Publisher numbers the changes of its sessions, and each controller's Table
// follows all Publishers. A switch that keeps up costs nothing: its master states one version, the floor, for all
// of those. See journal/switch-table.md.
package switchstate

import (
	"container/list"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
)

const (
	// ReportLifetime is how long a report counts after its agent or its master was last heard. It spans a failover.
	ReportLifetime = 5 * time.Second
	// floorAge is the age of the version that becomes the floor. A healthy agent has reported it, because it reports every second.
	floorAge = 2500 * time.Millisecond
	// silentAge is the age of a report from which each call checks whether it has expired.
	silentAge = 3 * time.Second
	// maxSampleAge bounds the time for which a sample shows that a switch is not ReportLifetime behind.
	maxSampleAge = 1500 * time.Millisecond
)

// TakeSessionChanges is the method of session.Server.
type TakeSessionChanges func(hypervisors []string, includesAll bool) (sessions []session.Info, finalVersions map[string]uint64)

// Publisher numbers the changes of one master's sessions, so that each Table gets only what it lacks. It is safe for concurrent use.
type Publisher struct {
	processID   uint64
	takeChanges TakeSessionChanges

	mutex    sync.Mutex
	sequence uint64
	states   map[string]*publishedState
	// changeOrder has each *publishedState, by ascending sequence.
	changeOrder list.List
	floor       versionSample
	// samples are later than floor, oldest first.
	samples []versionSample
	// silent has the sessions whose report may expire before the next sample, and irregular those that ListIrregular returns.
	silent, irregular map[string]bool
}

type versionSample struct {
	version   uint64
	sampledAt time.Time
}

type publishedState struct {
	hypervisor string
	// epoch is 0 without a valid report, and sessionEpoch without a session.
	epoch, sessionEpoch       uint64
	version, confirmedVersion uint64
	followsFloor              bool
	condition                 *peerapi.SwitchCondition
	lastReport                time.Time
	// The sequence numbers of the last change that a floor does not cover, of that of epoch or condition, and of that of version.
	sequence, conditionSequence, versionSequence uint64
	element                                      *list.Element
}

// NewPublisher returns a publisher that is the only caller of takeChanges.
func NewPublisher(takeChanges TakeSessionChanges) *Publisher {
	return &Publisher{
		processID: rand.Uint64() | 1, takeChanges: takeChanges,
		states: map[string]*publishedState{}, silent: map[string]bool{}, irregular: map[string]bool{},
	}
}

// Sample raises the floor, and returns all sessions. Call it every second, with the version of the replica.
func (p *Publisher) Sample(now time.Time, appliedVersion uint64) []session.Info {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.samples = append(p.samples, versionSample{appliedVersion, now}); now.Sub(p.samples[0].sampledAt) >= floorAge; {
		p.floor, p.samples = p.samples[0], p.samples[1:]
	}
	return p.readSessions(nil, true)
}

// readSessions starts a sequence number, and returns the sessions that it has read.
func (p *Publisher) readSessions(hypervisors []string, includesAll bool) []session.Info {
	p.sequence++
	now := time.Now()
	sessions, finalVersions := p.takeChanges(slices.AppendSeq(slices.Clip(hypervisors), maps.Keys(p.silent)), includesAll)
	for hypervisor, version := range finalVersions {
		if version > 0 && version > p.getState(hypervisor).confirmedVersion {
			p.getState(hypervisor).confirmedVersion = version
			p.markChanged(p.getState(hypervisor))
		}
	}
	for index := range sessions {
		p.recordSession(now, p.getState(sessions[index].Hypervisor), &sessions[index])
		delete(finalVersions, sessions[index].Hypervisor)
	}
	for hypervisor := range finalVersions {
		if state := p.states[hypervisor]; state != nil {
			p.recordSession(now, state, new(session.Info))
		}
	}
	return sessions
}

func (p *Publisher) getState(hypervisor string) *publishedState {
	state := p.states[hypervisor]
	if state == nil {
		state = &publishedState{hypervisor: hypervisor}
		state.element, p.states[hypervisor] = p.changeOrder.PushFront(state), state
	}
	return state
}

func (p *Publisher) markChanged(state *publishedState) {
	state.sequence = p.sequence
	p.changeOrder.MoveToBack(state.element)
}

// recordSession takes the zero Info for a hypervisor without a session.
func (p *Publisher) recordSession(now time.Time, state *publishedState, info *session.Info) {
	previous := *state
	state.sessionEpoch, state.epoch, state.version = info.Epoch, 0, 0
	// A new session has reported nothing yet, and its previous report remains valid.
	if info.ReportAge < ReportLifetime && (info.Version != 0 || info.HoldReason != "" || info.SwitchError != "") {
		state.epoch, state.version, state.lastReport = info.Epoch, info.Version, now.Add(-info.ReportAge)
		if known := state.condition; state.epoch != previous.epoch || known.GetHoldReason() != info.HoldReason || known.GetSwitchError() != info.SwitchError ||
			known.GetIsDuplicate() != info.DuplicateIdentity || !known.GetHealth().EqualVT(info.Health) {
			state.condition = &peerapi.SwitchCondition{HoldReason: info.HoldReason, SwitchError: info.SwitchError, IsDuplicate: info.DuplicateIdentity, Health: info.Health}
			state.conditionSequence = p.sequence
		}
	}
	if !info.DuplicateIdentity {
		state.confirmedVersion = max(state.confirmedVersion, info.Version)
	}
	state.followsFloor = state.version != 0 && state.version >= p.floor.version && !info.DuplicateIdentity
	if state.version != previous.version {
		state.versionSequence = p.sequence
	}
	if state.sessionEpoch != previous.sessionEpoch || state.epoch != previous.epoch || state.conditionSequence == p.sequence ||
		state.followsFloor != previous.followsFloor || state.version < previous.version || state.version != previous.version && !state.followsFloor {
		p.markChanged(state)
	}
	isSilent := info.ReportAge >= silentAge
	setMembership(p.silent, state.hypervisor, isSilent)
	// An agent before feature version 3 does not report the expiry of its certificate.
	setMembership(p.irregular, state.hypervisor, info.Epoch != 0 && (isSilent || !state.followsFloor || info.Version < info.Epoch ||
		info.HoldReason != "" || info.SwitchError != "" || len(info.Health.GetProblems()) > 0 || info.CertificateExpiry != 0 || info.Release.FeatureVersion < intent.FeatureVersion3))
}

func setMembership[Key comparable](set map[Key]bool, key Key, isMember bool) {
	if isMember {
		set[key] = true
	} else {
		delete(set, key)
	}
}

// ListIrregular omits the sessions that keep up and report nothing else. It returns all of them while no recent sample can tell.
func (p *Publisher) ListIrregular() []session.Info {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.samples) == 0 || time.Since(p.floor.sampledAt) >= ReportLifetime || time.Since(p.samples[len(p.samples)-1].sampledAt) > maxSampleAge {
		return p.readSessions(nil, true)
	}
	return p.readSessions(slices.Collect(maps.Keys(p.irregular)), false)
}

// HasChanges reports whether ListChanges would return a state, apart from those that request names.
func (p *Publisher) HasChanges(request *peerapi.ListSwitchStatesRequest) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readSessions(nil, false)
	last := p.changeOrder.Back()
	return request.ProcessId != p.processID || last != nil && last.Value.(*publishedState).sequence > request.Sequence
}

// ListChanges returns the states that differ from those at the request's sequence number, and those that it names.
func (p *Publisher) ListChanges(request *peerapi.ListSwitchStatesRequest) *peerapi.ListSwitchStatesResponse {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	named := slices.Concat(request.AwaitedHypervisors, request.ListedHypervisors)
	p.readSessions(named, !request.AcceptsFloor)
	response := &peerapi.ListSwitchStatesResponse{ProcessId: p.processID, Sequence: p.sequence, FloorVersion: p.floor.version}
	knownSequence := request.Sequence
	if request.ProcessId != p.processID {
		knownSequence = 0
	}
	for element := p.changeOrder.Back(); element != nil; element = element.Prev() {
		state := element.Value.(*publishedState)
		if state.sequence > knownSequence || !request.AcceptsFloor && state.versionSequence > knownSequence {
			response.States = append(response.States, state.export(knownSequence))
		} else if request.AcceptsFloor {
			break
		}
	}
	for _, hypervisor := range named {
		if state := p.states[hypervisor]; state != nil && state.sequence <= knownSequence && request.AcceptsFloor {
			response.States = append(response.States, state.export(knownSequence))
		}
	}
	return response
}

func (s *publishedState) export(knownSequence uint64) *peerapi.SwitchState {
	exported := &peerapi.SwitchState{
		Hypervisor: s.hypervisor, Epoch: s.epoch, SessionEpoch: s.sessionEpoch, Version: s.version, ConfirmedVersion: s.confirmedVersion, FollowsFloor: s.followsFloor,
	}
	if s.epoch == 0 {
		exported.ReportAgeMs = uint64(time.Since(s.lastReport).Milliseconds())
	} else if s.conditionSequence > knownSequence {
		exported.Condition = s.condition
	}
	return exported
}
