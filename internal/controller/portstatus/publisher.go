// Package portstatus derives the status of ports from the intent and from the agents' reports, which
// are not in the log. A master's Publisher offers the reports, another controller's Tracker follows
// all Publishers, and its Tables serve watchers. Nothing runs unless a caller asks. See journal/watch.md.
package portstatus

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// reportLifetime is how long a report counts after its agent or its master was last heard. It spans a failover.
const reportLifetime = 5 * time.Second

// Publisher numbers the changes of one master's sessions, so that each Tracker gets only what it lacks.
type Publisher struct {
	processID    uint64
	listSessions func() []session.Info

	mutex    sync.Mutex
	sequence uint64
	states   map[string]*publishedState
}

type publishedState struct {
	epoch, version uint64
	condition      *peerapi.SwitchCondition
	lastReport     time.Time
	// The sequence numbers at which the agent was last listed, anything changed, and epoch or condition changed.
	listedSequence, sequence, conditionSequence uint64
}

// NewPublisher returns a publisher that calls listSessions for each request.
func NewPublisher(listSessions func() []session.Info) *Publisher {
	return &Publisher{processID: rand.Uint64() | 1, listSessions: listSessions, states: map[string]*publishedState{}}
}

// ListChanges returns the states that differ from those at the request's sequence number.
func (p *Publisher) ListChanges(request *peerapi.ListSwitchStatesRequest) *peerapi.ListSwitchStatesResponse {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sequence++
	now := time.Now()
	for _, info := range p.listSessions() {
		// A new session has reported nothing yet, and its previous report remains valid.
		if info.ReportAge < reportLifetime && (info.Version != 0 || info.HoldReason != "" || info.SwitchError != "") {
			p.recordSession(now, &info)
		}
	}
	response, knownSequence := &peerapi.ListSwitchStatesResponse{ProcessId: p.processID, Sequence: p.sequence}, request.Sequence
	if request.ProcessId != p.processID {
		knownSequence = 0
	}
	for hypervisor, state := range p.states {
		if state.listedSequence != p.sequence && state.epoch != 0 {
			*state = publishedState{sequence: p.sequence, lastReport: state.lastReport}
		}
		if state.sequence > knownSequence {
			changed := &peerapi.SwitchState{Hypervisor: hypervisor, Epoch: state.epoch, Version: state.version}
			if state.conditionSequence > knownSequence {
				changed.Condition = state.condition
			}
			if state.epoch == 0 {
				changed.ReportAgeMs = uint64(now.Sub(state.lastReport).Milliseconds())
			}
			response.States = append(response.States, changed)
		}
	}
	return response
}

func (p *Publisher) recordSession(now time.Time, info *session.Info) {
	state := p.states[info.Hypervisor]
	if state == nil {
		state = new(publishedState)
		p.states[info.Hypervisor] = state
	}
	if known := state.condition; state.epoch != info.Epoch || known.GetHoldReason() != info.HoldReason || known.GetSwitchError() != info.SwitchError ||
		known.GetIsDuplicate() != info.DuplicateIdentity || !known.GetHealth().EqualVT(info.Health) {
		state.condition = &peerapi.SwitchCondition{HoldReason: info.HoldReason, SwitchError: info.SwitchError, IsDuplicate: info.DuplicateIdentity, Health: info.Health}
		state.epoch, state.conditionSequence, state.sequence = info.Epoch, p.sequence, p.sequence
	}
	if state.version != info.Version {
		state.version, state.sequence = info.Version, p.sequence
	}
	state.listedSequence, state.lastReport = p.sequence, now.Add(-info.ReportAge)
}
