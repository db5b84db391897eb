package intent

import (
	"maps"
	"slices"
)

const (
	// maxConcurrentChanges bounds the changes that a running Speculation has yet to be checked against.
	maxConcurrentChanges = 2 * MaxOperations
	// maxRetainedSpeculationCount bounds the memory of finished speculations, each of which has up to 60 MiB.
	maxRetainedSpeculationCount = 4
)

// Speculation executes the transaction of an upload on a fork, while the state
// applies other entries. Its CommitUpload then only installs the writes, unless
// one of those entries has changed something in the transaction's Footprint.
type Speculation struct {
	uploadIndex   uint64
	base          *Snapshot
	decodeCommand func([]byte) (*Command, error)
	// done is closed when Run has written the following fields.
	done      chan struct{}
	command   *Command
	decodeErr error
	// prepared is nil once an execution has consumed it.
	prepared *Prepared
	identity requestIdentity
	// isExecutable is false for a dry run and for a request that is invalid in every state.
	isExecutable bool
	rejection    *Error
	cost         Cost
	// plan is nil if the transaction failed, or writes a hypervisor, a gateway or a migrating port.
	plan *writePlan

	// The following fields belong to the State's goroutine.
	isFinished, isObsolete bool
	obsolete               chan struct{}
	// uncheckedChanges and writtenTables are from the transactions after base.
	uncheckedChanges []Change
	writtenTables    tableSet
	// changedHypervisors has the numbers of those whose slots these transactions have changed.
	changedHypervisors map[uint32]bool
}

func (s *State) newSpeculation(uploadIndex uint64, base *Snapshot) *Speculation {
	return &Speculation{
		uploadIndex: uploadIndex, base: base, decodeCommand: s.decodeCommand,
		done: make(chan struct{}), obsolete: make(chan struct{}), changedHypervisors: map[uint32]bool{},
	}
}

// BeginSpeculation replaces the upload's finished speculation, if any, with one
// that starts at the current version. It returns nil unless the upload is complete.
// The caller must call Run, for which a CommitUpload waits, and then FinishSpeculation.
func (s *State) BeginSpeculation(uploadIndex uint64) *Speculation {
	if !s.current.hasCompleteUpload(uploadIndex) {
		return nil
	}
	speculation := s.newSpeculation(uploadIndex, s.ShareSnapshot())
	if previous := s.speculations[uploadIndex]; previous != nil {
		previous.markObsolete()
		speculation.command, speculation.decodeErr = previous.command, previous.decodeErr
	}
	if s.speculations == nil {
		s.speculations = map[uint64]*Speculation{}
	}
	s.speculations[uploadIndex] = speculation
	s.dropOldSpeculations()
	return speculation
}

// dropOldSpeculations frees the plans of uploads whose proposers have probably died. A commit that still comes executes its transaction.
func (s *State) dropOldSpeculations() {
	uploadIndexes := slices.Sorted(maps.Keys(s.speculations))
	for _, uploadIndex := range uploadIndexes[:max(0, len(uploadIndexes)-maxRetainedSpeculationCount)] {
		if speculation := s.speculations[uploadIndex]; speculation.isFinished {
			speculation.markObsolete()
			delete(s.speculations, uploadIndex)
		}
	}
}

// Speculated lets the caller of a CommitUpload reuse what it has derived from a speculation.
type Speculated struct {
	// Derived is the result of the argument of Speculation.Run, or nil.
	Derived any
	// Derived was computed with Outdated in place of Revised, which are among
	// Outcome.Changes. Only the Slot and Number of their new ports differ.
	Outdated, Revised []Change
}

// Run executes the transaction. It may run concurrently with the methods of the
// State. derive, which may be nil, receives the changes unless too many would be
// revised. Their versions are not final, and it must not retain them.
func (p *Speculation) Run(derive func([]Change) any) {
	defer close(p.done)
	p.prepareCommand()
	if !p.isExecutable {
		return
	}
	fork := p.base.Fork()
	fork.current.version = pendingVersion
	t := &fork.transaction
	_ = t.begin(&fork.current, p.takePrepared()) // isExecutable excludes an error.
	p.rejection = t.execute()
	p.cost = t.getCost(p.rejection == nil)
	// The ports of a hypervisor belong to any tenants, so such a transaction has no Footprint. Nor has one of a tenant that shares.
	// A plan cannot allocate the slots of a migrating port or of a gateway again, nor repeat renewSlots.
	if p.rejection == nil && len(t.byKind[KindHypervisor]) == 0 && !t.affectsOtherTenants() && !slices.ContainsFunc(t.changes, Change.hasMigration) && !slices.ContainsFunc(t.changes, Change.hasGateway) &&
		(t.GetFeatureVersion() < FeatureVersion4 || !slices.ContainsFunc(t.changes, Change.mayRenewSlot)) {
		p.plan = newWritePlan(t, p.base)
		if derive != nil && len(p.plan.createdPorts) < len(p.plan.changes)/4 {
			p.plan.derived = derive(p.plan.changes)
		}
	}
}

// FinishSpeculation follows Run.
func (s *State) FinishSpeculation(speculation *Speculation) {
	s.ReleaseSnapshot()
	speculation.base, speculation.isFinished = nil, true
	speculation.checkConcurrentChanges()
}

func (p *Speculation) prepareCommand() {
	if p.command == nil && p.decodeErr == nil {
		p.command, p.decodeErr = p.base.decodeUpload(p.uploadIndex, p.decodeCommand)
	}
	if p.decodeErr == nil {
		p.prepared = p.takePrepared()
		p.identity, p.isExecutable = p.prepared.identity, p.prepared.parser.err == nil && !p.prepared.isDryRun
	}
}

// takePrepared returns the command in a form that no execution has modified.
func (p *Speculation) takePrepared() *Prepared {
	prepared := p.prepared
	p.prepared = nil
	if prepared == nil {
		prepared = new(Prepared)
		prepared.Prepare(p.command)
	}
	return prepared
}

// GetRejection returns the transaction's error at the version of BeginSpeculation, or nil. It follows Run.
func (p *Speculation) GetRejection() *Error { return p.rejection }

// GetFootprint returns nil if a CommitUpload cannot use the speculation in any case. It follows Run.
func (p *Speculation) GetFootprint() *Footprint {
	if p.plan == nil {
		return nil
	}
	return p.plan.footprint
}

// Obsolete returns a channel that is closed at a conflict and at the end of the upload.
func (p *Speculation) Obsolete() <-chan struct{} { return p.obsolete }

func (p *Speculation) markObsolete() {
	if !p.isObsolete {
		p.isObsolete, p.uncheckedChanges = true, nil
		close(p.obsolete)
	}
}

// recordConcurrentChanges follows every transaction that is applied while there are speculations.
func (s *State) recordConcurrentChanges(changes []Change, writtenTables tableSet) {
	for _, speculation := range s.speculations {
		if speculation.isObsolete {
			continue
		}
		speculation.uncheckedChanges = append(speculation.uncheckedChanges, changes...)
		speculation.writtenTables |= writtenTables
		if speculation.isFinished {
			speculation.checkConcurrentChanges()
		} else if len(speculation.uncheckedChanges) > maxConcurrentChanges {
			speculation.markObsolete()
		}
	}
}

// checkConcurrentChanges follows Run.
func (p *Speculation) checkConcurrentChanges() {
	changes, footprint := p.uncheckedChanges, p.GetFootprint()
	p.uncheckedChanges = nil
	if footprint == nil {
		return
	}
	if p.writtenTables&footprint.tables != 0 {
		p.markObsolete()
		return
	}
	for _, change := range changes {
		if footprint.hasResource(change.Old) || footprint.hasResource(change.New) {
			p.markObsolete()
			return
		}
		if old, bound := change.findSlotChange(); old != nil || bound != nil {
			p.changedHypervisors[getHypervisor(old)], p.changedHypervisors[getHypervisor(bound)] = true, true
		}
		if change.mayRenewSlot() {
			p.changedHypervisors[change.Old.(*Port).Hypervisor] = true
		}
		for hypervisor := range change.scanMigrationHypervisors {
			p.changedHypervisors[hypervisor] = true
		}
		for _, candidate := range slices.Concat(getGateway(change.Old).ListCandidates(), getGateway(change.New).ListCandidates()) {
			p.changedHypervisors[candidate.Hypervisor] = true
		}
	}
}
