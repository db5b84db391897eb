// Package intent is the replicated state machine: resources and their
// validation, number allocation, request deduplication, masterships and
// settings. It performs no I/O and reads no clock, so the same log produces the
// same state on every replica.
package intent

import (
	"errors"
	"fmt"
	"sync"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// ErrUnsupported marks a command or checkpoint that needs a later release.
var ErrUnsupported = errors.New("unsupported by this release")

// State is the mutable state machine. It is not safe for concurrent use.
type State struct {
	current Snapshot
	// requests is nil until getRequestIndex.
	requests *requestIndex
	// failureBytes is the size of the failures in tableRequests, once requests is set.
	failureBytes int
	// sharedCount is the number of results of ShareSnapshot that have not been released.
	sharedCount int
	// targets is the last result of GetTargets.
	targets *Targets
	// prepared and transaction keep their buffers between commands.
	prepared    Prepared
	transaction transaction
	// speculations has the latest one of each upload, by upload index. They affect no outcome.
	speculations map[uint64]*Speculation
	// witnesses has the complete uploads of earlier releases, by upload index.
	witnesses map[uint64]*uploadWitness
	// writers are the goroutines that StartPrepared has left running.
	writers sync.WaitGroup
	// decodeCommand is nil until SetCommandDecoder.
	decodeCommand func([]byte) (*Command, error)
	// settingsDigest belongs to GetDigest.
	settingsDigest settingsDigest
}

// Change is the effect of a transaction on one resource. Old is nil for a
// creation and New for a deletion.
type Change struct {
	Old, New Resource
	// The feature versions before and after. A raise has a Change for each resource
	// whose entries depend on them, with equal API forms.
	OldFeatureVersion, NewFeatureVersion uint32
	// tenantName is the name of New's tenant if the request states it. Names has no other source.
	tenantName string
}

// Outcome is the effect of one log entry.
type Outcome struct {
	// Result is for the proposer. It is nil for an empty entry and if Fatal is set.
	Result *Result
	// Changes has each resource at most once. It includes those that were only
	// resolved again, such as the ports of a hypervisor whose tunnel IP changed.
	Changes      []Change
	Acquisitions []Acquisition
	// Cost is set for a transaction.
	Cost Cost
	// SettingsChanged says that Snapshot.GetSettings has a new value.
	SettingsChanged bool
	// CompletedUpload is the index of the upload whose last missing slice the entry has, or 0.
	CompletedUpload uint64
	// Speculated is nil unless a CommitUpload has used a speculation. Replicas may differ in it.
	Speculated *Speculated
	// HasStalePlan says that the entry exceeds a budget, and was applied because its proposer, of an earlier release, has missed that.
	HasStalePlan bool
	// Fatal wraps ErrUnsupported or ErrDisputed. The entry was not applied, and the replica
	// would diverge if it continued.
	Fatal error
}

// NewTransactionCommand returns the command that applies request.
func NewTransactionCommand(request *holdfastv1.ApplyRequest) *Command {
	return &Command{Kind: &Command_Transaction{request}}
}

// NewAcquireCommand returns the command that attempts acquires in order.
func NewAcquireCommand(acquires ...*Acquire) *Command {
	return &Command{Kind: &Command_AcquireBatch{&AcquireBatch{Acquires: acquires}}}
}

// NewSettingsCommand returns the command that applies change.
func NewSettingsCommand(change *SettingsChange) *Command {
	return &Command{Kind: &Command_SettingsChange{change}}
}

// GetVersion returns the index of the last applied log entry.
func (s *State) GetVersion() uint64 { return s.current.version }

// Snapshot returns the current state in constant time. Afterwards the first
// write to each page copies it, so call Snapshot when a reader needs one, and
// not after every Apply.
func (s *State) Snapshot() *Snapshot {
	for i := range s.current.tables {
		s.current.tables[i].Freeze()
	}
	return new(s.current)
}

// ShareSnapshot is Snapshot for a reader that calls ReleaseSnapshot when it is
// done. Writes copy pages only until then, instead of once for each page of the state.
func (s *State) ShareSnapshot() *Snapshot {
	shared := s.current
	for i := range shared.tables {
		shared.tables[i] = s.current.tables[i].Share()
	}
	s.sharedCount++
	return &shared
}

// ReleaseSnapshot ends the use of one result of ShareSnapshot.
func (s *State) ReleaseSnapshot() {
	s.sharedCount--
	if s.sharedCount == 0 {
		for i := range s.current.tables {
			s.current.tables[i].Unshare()
		}
	}
}

// SnapshotHypervisors is Snapshot for the version, settings, hypervisors and
// masterships. Its other tables are empty, so writes of ports copy no pages.
func (s *State) SnapshotHypervisors() *Snapshot {
	partial := &Snapshot{version: s.current.version, settings: s.current.settings}
	for _, table := range []tableID{tableHypervisors, tableMasterships} {
		s.current.tables[table].Freeze()
		partial.tables[table] = s.current.tables[table]
	}
	return partial
}

// Peek returns the current state without freezing it. The result may be read
// only until the next call of Apply and by one goroutine at a time, and must not be forked.
func (s *State) Peek() *Snapshot { return &s.current }

// Fork returns an independent state that starts at s, in constant time.
func (s *Snapshot) Fork() *State { return &State{current: *s} }

// ResetIncarnation drops the masterships, request records, uploads and history. Call it
// on the state of a backup that starts a new cluster incarnation.
func (s *State) ResetIncarnation() {
	var empty Snapshot
	s.current.tables[tableMasterships] = empty.tables[tableMasterships]
	s.current.tables[tableRequests] = empty.tables[tableRequests]
	s.current.tables[tableUploads] = empty.tables[tableUploads]
	s.current.retention, s.requests, s.current.history = empty.retention, nil, nil
}

// Apply executes the log entry at index, which the leader stamped with logTime.
// command is nil for an empty entry, and is not modified. The slices of the
// Outcome are valid until the next call.
func (s *State) Apply(index uint64, logTime time.Time, command *Command) Outcome {
	s.prepared.Prepare(command)
	return s.ApplyPrepared(index, logTime, &s.prepared)
}

// ApplyPrepared is Apply for a prepared command, which it consumes.
func (s *State) ApplyPrepared(index uint64, logTime time.Time, prepared *Prepared) Outcome {
	defer s.WaitForWrites()
	return s.StartPrepared(index, logTime, prepared)
}

// WaitForWrites returns when the tables have the effect of the last StartPrepared.
func (s *State) WaitForWrites() { s.writers.Wait() }

// StartPrepared is ApplyPrepared, except that goroutines may still be writing the tables if
// Outcome.Speculated is set. The only method that may then precede WaitForWrites is AdvanceHistory.
func (s *State) StartPrepared(index uint64, logTime time.Time, prepared *Prepared) Outcome {
	if prepared.isTransaction {
		s.advanceToTransaction(index, logTime)
		return s.applyTransaction(prepared)
	}
	command := prepared.command
	if commit := command.GetCommitUpload(); commit != nil {
		return s.applyCommitUpload(index, logTime, commit, prepared.Origin)
	}
	if err := checkSupported(command); err != nil {
		return Outcome{Fatal: fmt.Errorf("log entry %d: %w", index, err)}
	}
	s.current.version = index
	if command == nil {
		return Outcome{}
	}
	s.advanceLogTime(logTime)
	switch kind := command.Kind.(type) {
	case *Command_AcquireBatch:
		return s.applyAcquires(kind.AcquireBatch)
	case *Command_UploadSlice:
		return s.applyUploadSlice(kind.UploadSlice, prepared.Origin)
	}
	return s.applySettingsChange(command.GetSettingsChange())
}

func (s *State) advanceToTransaction(index uint64, logTime time.Time) {
	s.current.version = index
	s.advanceLogTime(logTime)
	if s.current.settings.IncarnationPending {
		s.separateIncarnation(logTime)
	}
}

func checkSupported(command *Command) error {
	if command != nil && command.Kind == nil {
		return fmt.Errorf("the command kind is %w", ErrUnsupported)
	}
	return checkFeatureVersion(command.GetSettingsChange().GetFeatureVersion())
}

func (s *State) applyTransaction(prepared *Prepared) (outcome Outcome) {
	t := &s.transaction
	if err := t.begin(&s.current, prepared); err != nil {
		return Outcome{Result: &Result{Error: err}}
	}
	if prepared.isDryRun {
		err := t.execute()
		t.rollBack()
		return Outcome{Result: s.newResult(err)}
	}
	outcome.Result = s.executeOnce(prepared.identity, func() (err *Error) {
		outcome.Changes, err, outcome.Fatal = s.executeTransaction(prepared.Origin, nil)
		return err
	})
	if outcome.Fatal != nil {
		return Outcome{Fatal: outcome.Fatal}
	}
	outcome.Cost = t.getCost(len(outcome.Changes) > 0)
	outcome.SettingsChanged = s.endObsoleteMaintenance(outcome.Changes)
	return outcome
}

// executeTransaction applies s.transaction, which has begun, whole or not at all. witness is nil unless it has been uploaded.
func (s *State) executeTransaction(origin Origin, witness *uploadWitness) (changes []Change, rejection *Error, fatal error) {
	t := &s.transaction
	t.accounting = s.current.selectAccounting(origin)
	if rejection = t.execute(); rejection != nil {
		t.rollBack()
		if decision, err := s.resolveDispute(rejection, origin, witness); decision != DecisionApplied {
			return nil, rejection, err
		}
		t.prepared.Prepare(t.prepared.command)
		_ = t.begin(&s.current, t.prepared) // It has had no error before.
		t.accounting = accountingWithoutBudgets
		if rejection = t.execute(); rejection != nil {
			t.rollBack()
			return nil, rejection, nil
		}
	}
	if len(s.speculations)+len(s.witnesses) > 0 {
		s.recordConcurrentWrites(t.changes, t.scanWrittenKeys())
	}
	return s.current.setFeatureVersion(t.changes), nil, nil
}

func (s *State) newResult(err *Error) *Result {
	if err != nil {
		return &Result{Error: err}
	}
	return &Result{Version: s.current.version}
}

// DryRun returns what applying request to s would change, ignoring request_id
// and issued_at. It applies the rules of FeatureVersion2 at every version. Its error is an *Error.
func (s *Snapshot) DryRun(request *holdfastv1.ApplyRequest) ([]Change, error) {
	var t transaction
	var prepared Prepared
	prepared.Prepare(NewTransactionCommand(request))
	err := t.begin(&s.Fork().current, &prepared)
	if err == nil {
		t.enforce()
		err = t.execute()
	}
	if err != nil {
		return nil, err
	}
	return s.setFeatureVersion(t.changes), nil
}
