package intent

import (
	"maps"
	"slices"
)

const (
	// maxUncheckedKeyBytes bounds the written keys that a running Speculation has yet to be checked against.
	maxUncheckedKeyBytes = 16 << 20
	// maxRetainedSpeculationCount bounds the memory of finished speculations, each of which has up to 60 MiB.
	maxRetainedSpeculationCount = 4
)

// Speculation executes the transaction of an upload on a fork, while the state
// applies other entries. Its CommitUpload then only installs the writes, unless
// one of those entries has written a key in the transaction's Footprint.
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
	mayMislead   bool
	cost         Cost
	// plan is nil if the transaction failed, or writes a hypervisor, a gateway or a migrating port.
	plan *writePlan

	// The following fields belong to the State's goroutine.
	isFinished, isObsolete bool
	obsolete               chan struct{}
	// uncheckedKeys has the table and the key of each write of the transactions after base.
	uncheckedKeys encoder
	// changedHypervisors has the numbers of those where both the plan and these transactions change slots.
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
	var footprint *Footprint
	footprint, p.cost, p.rejection = t.executeWithFootprint()
	p.mayMislead = p.rejection == nil && t.hasMeasuredViews && t.mayGetStalePlan()
	if p.rejection == nil && t.canBePlanned() {
		p.plan = newWritePlan(t, p.base, footprint)
		if derive != nil && len(p.plan.createdPorts) < len(p.plan.changes)/4 {
			p.plan.derived = derive(p.plan.changes)
		}
	}
}

// FinishSpeculation follows Run.
func (s *State) FinishSpeculation(speculation *Speculation) {
	s.ReleaseSnapshot()
	speculation.base, speculation.isFinished = nil, true
	speculation.checkConcurrentWrites()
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

// MayMisleadEarlierRelease reports whether a replica of release 4 or 5 could give the CommitUpload a wrong outcome. It follows Run.
func (p *Speculation) MayMisleadEarlierRelease() bool { return p.mayMislead }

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
		p.isObsolete, p.uncheckedKeys = true, encoder{}
		close(p.obsolete)
	}
}

// recordConcurrentWrites follows every transaction that is applied while there are uploads.
func (s *State) recordConcurrentWrites(changes []Change, writtenKeys keySequence) {
	s.recordWitnessedChanges(changes, writtenKeys)
	for _, speculation := range s.speculations {
		if speculation.isObsolete {
			continue
		}
		for table, key := range writtenKeys {
			speculation.uncheckedKeys.writeCount(int(table))
			speculation.uncheckedKeys.writeBytes(key)
		}
		if speculation.isFinished {
			speculation.checkConcurrentWrites()
		} else if len(speculation.uncheckedKeys.buffer) > maxUncheckedKeyBytes {
			speculation.markObsolete()
		}
	}
}

// checkConcurrentWrites follows Run.
func (p *Speculation) checkConcurrentWrites() {
	keys := decoder{remaining: p.uncheckedKeys.buffer}
	p.uncheckedKeys.reset()
	for p.plan != nil && len(keys.remaining) > 0 {
		table, key := tableID(keys.readVarint()), keys.readBytes()
		if hypervisor := (&decoder{remaining: key}).readFixed(); table == tableSlots && p.plan.slotChanges[hypervisor] != nil {
			p.changedHypervisors[hypervisor] = true
		} else if p.plan.footprint.reads[table].Contains(key) {
			p.markObsolete()
			return
		}
	}
}
