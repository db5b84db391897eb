package responder

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file schedules all work that grows with a tenant's intent: that of a tick, of a write, and of another agent's invitation.
// A job has one step for each address, and each step reads the current view. The accounts take turns, and so do the jobs of one.

const (
	// maxTurnStepCount bounds a turn whose steps send nothing. Any other ends with its first operation on the switch.
	maxTurnStepCount = 32
	// maxPeriodicOperationCount is the number of operations after which an account's periodic jobs wait for the next tick.
	maxPeriodicOperationCount = 1024
)

// accountID is a tenant, or a network that no one tenant's local ports are in.
type accountID struct{ tenant, network uint32 }

type jobKind uint8

const (
	jobNewPlacements jobKind = iota
	jobChangedNeighbors
	jobFormerSegment
	// The kinds from here on are periodic: they repeat messages, whether anything has changed or not.
	jobPlacements
	jobDeliveries
	jobVirtualFloatingIPs
	jobNewVirtualFloatingIPs
	jobInvitation
	jobConfirmation
	jobQueries
	jobLearnedFlows
	jobRepair
	jobOwnIPs
	jobAdvertisement
	jobIPv6Placement
)

// jobID has only the fields that its kind needs. scheduleJob sets owner.
type jobID struct {
	owner   accountID
	kind    jobKind
	network uint32
	slot    uint16
	ip      entry.IP
}

// jobSteps are those of one pass of a job.
type jobSteps struct {
	count int
	run   func(index int) error
}

type job struct {
	id        jobID
	steps     jobSteps
	nextIndex int
	// listNextSteps, unless it is nil, begins another pass after this one.
	listNextSteps func() jobSteps
}

type account struct {
	jobs []*job
	// deferred has the periodic jobs that wait for the next tick.
	deferred       []*job
	operationCount int
}

type scheduler struct {
	jobs     map[jobID]*job
	accounts map[accountID]*account
	// ready has the accounts with jobs, in the order of their turns.
	ready []*account
	// operationCount is the number of listings, written flows and frames, one for each output, that the switch has been asked for.
	operationCount int
}

// scheduleJob has a pass call step for each item that listItems returns when the pass begins.
// It replaces a pass of id that has not begun, so the backlog is at most two passes of each job.
func scheduleJob[Item any](r *Responder, owner accountID, id jobID, listItems func() []Item, step func(Item) error) {
	s := &r.scheduler
	id.owner = owner
	if s.jobs[id] == nil {
		if s.accounts[owner] == nil {
			s.accounts[owner] = new(account)
		}
		s.jobs[id] = &job{id: id}
		s.appendJobs(s.accounts[owner], s.jobs[id])
	}
	s.jobs[id].listNextSteps = func() jobSteps {
		items := listItems()
		return jobSteps{len(items), func(index int) error { return step(items[index]) }}
	}
}

// scheduleItems is scheduleJob for items that are known.
func scheduleItems[Item any](r *Responder, owner accountID, id jobID, items []Item, step func(Item) error) {
	if len(items) > 0 {
		scheduleJob(r, owner, id, func() []Item { return items }, step)
	}
}

// scheduleLearned is scheduleJob for the learned flows of the network of id. It skips those that are deleted meanwhile.
func (r *Responder) scheduleLearned(owner accountID, id jobID, step func(key flow.LearnedKey, learned *learnedFlow) error) {
	scheduleJob(r, owner, id, func() []flow.LearnedKey { return listKeys(r.learned[id.network]) }, func(key flow.LearnedKey) error {
		if learned := r.learned[id.network][key]; learned != nil {
			return step(key, learned)
		}
		return nil
	})
}

func listKeys[Key comparable, Value any](values map[Key]Value) []Key {
	keys := make([]Key, 0, len(values))
	for key := range values {
		keys = append(keys, key)
	}
	return keys
}

func (s *scheduler) appendJobs(owner *account, jobs ...*job) {
	if len(owner.jobs) == 0 && len(jobs) > 0 {
		s.ready = append(s.ready, owner)
	}
	owner.jobs = append(owner.jobs, jobs...)
}

// startTick renews the budgets.
func (s *scheduler) startTick() {
	for id, owner := range s.accounts {
		s.appendJobs(owner, owner.deferred...)
		owner.deferred, owner.operationCount = nil, 0
		if len(owner.jobs) == 0 {
			delete(s.accounts, id)
		}
	}
}

// HasJob reports whether RunTurn has work.
func (r *Responder) HasJob() bool { return len(r.scheduler.ready) > 0 }

// RunTurn runs a few steps of the work that the other methods have scheduled. HasJob must hold.
func (r *Responder) RunTurn() (err error) {
	s := &r.scheduler
	owner := s.ready[0]
	current, isPeriodic := owner.jobs[0], owner.jobs[0].id.kind >= jobPlacements
	isDeferred, previousCount := isPeriodic && owner.operationCount >= maxPeriodicOperationCount, s.operationCount
	if !isDeferred {
		err = s.runSteps(current)
	}
	if isPeriodic {
		owner.operationCount += s.operationCount - previousCount
	}
	s.ready, owner.jobs = s.ready[1:], owner.jobs[1:]
	switch {
	case isDeferred:
		owner.deferred = append(owner.deferred, current)
	case current.nextIndex < current.steps.count || current.listNextSteps != nil:
		owner.jobs = append(owner.jobs, current)
	default:
		delete(s.jobs, current.id)
	}
	if len(owner.jobs) > 0 {
		s.ready = append(s.ready, owner)
	}
	return err
}

func (s *scheduler) runSteps(current *job) (err error) {
	if current.nextIndex == current.steps.count {
		listSteps := current.listNextSteps
		current.listNextSteps = nil
		current.steps, current.nextIndex = listSteps(), 0
	}
	end, previousCount := min(current.steps.count, current.nextIndex+maxTurnStepCount), s.operationCount
	for current.nextIndex < end && s.operationCount == previousCount {
		current.nextIndex++
		err = errors.Join(err, current.steps.run(current.nextIndex-1))
	}
	return err
}

// countingSwitch counts the operations on a Switch where they are done, so that no job can omit its charge.
type countingSwitch struct {
	Switch
	operationCount *int
}

func (c countingSwitch) SendPacket(inPort uint32, actions []flow.Action, frame []byte) error {
	*c.operationCount += max(1, len(actions)/2) // Each of several outputs has two actions.
	return c.Switch.SendPacket(inPort, actions, frame)
}

func (c countingSwitch) ListLearnedWithUse(filter ...flow.Match) ([]flow.Rule, map[flow.LearnedKey]uint64, error) {
	*c.operationCount++
	return c.Switch.ListLearnedWithUse(filter...)
}

func (c countingSwitch) PutLearned(rule flow.Rule) error {
	*c.operationCount++
	return c.Switch.PutLearned(rule)
}

func (c countingSwitch) DeleteLearned(rule flow.Rule) error {
	*c.operationCount++
	return c.Switch.DeleteLearned(rule)
}

// getNetworkAccount returns the tenant of the local ports of network, if they all have the same, and it is no provider network.
func (l *localView) getNetworkAccount(network uint32) accountID {
	ports := l.networkPorts[network]
	if len(ports) == 0 || l.isProvider(network) || slices.ContainsFunc(ports, func(port *localPort) bool { return port.tenant != ports[0].tenant }) {
		return accountID{network: network}
	}
	return ports[0].getAccount()
}

func (p *localPort) getAccount() accountID { return accountID{tenant: p.tenant} }
