package intent

import (
	"errors"
	"fmt"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// An entry is disputed if the budgets reject it, although the earlier release that proposed it may have acknowledged it:
//
//   - At FeatureVersion4, release 4 charges less than release 5 for ports with address pairs in a provider network.
//   - Both may install a plan although the provider network of a floating IP has grown since the speculation.
//
// A replica gives such an entry its proposer's outcome, and stops if it cannot know that. See journal/disputed-entries.md.

// ErrDisputed marks an entry whose outcome needs an Origin.Decision.
var ErrDisputed = errors.New("the outcome that it had there cannot be determined")

// Origin describes the proposer of a log entry. The zero value is this release.
type Origin struct {
	IsEarlierRelease bool
	// Release is the number of that release, or 0 if it is unknown. Release4 includes those before it.
	// Without IsEarlierRelease, Release4 says that members of that release may execute the entry too, and so selects their charges.
	Release int
	// Decision is the operator's for this entry.
	Decision Decision
}

// The values of Origin.Release.
const (
	Release4 = 4
	Release5 = 5
)

// Decision is the outcome of a disputed entry.
type Decision string

// Without one of these, a replica determines the outcome itself.
const (
	DecisionApplied  Decision = "applied"
	DecisionRejected Decision = "rejected"
)

// accounting selects the rules by which a transaction is charged.
type accounting int

const (
	accountingOfFeatureVersion accounting = iota
	accountingOfRelease4
	// accountingWithoutBudgets enforces only the quotas.
	accountingWithoutBudgets
)

// mayDispute reports whether an entry from origin can be disputed in s.
func (s *Snapshot) mayDispute(origin Origin) bool {
	return origin.IsEarlierRelease && (s.GetFeatureVersion() == FeatureVersion4 || s.GetFeatureVersion() == FeatureVersion5)
}

// selectAccounting returns the accounting for the first execution of an entry from origin.
func (s *Snapshot) selectAccounting(origin Origin) accounting {
	if s.GetFeatureVersion() == FeatureVersion4 && origin.Release == Release4 && origin.Decision == "" {
		return accountingOfRelease4
	}
	return accountingOfFeatureVersion
}

// MayDivideReleases reports whether release 4 could accept request although this release rejects it. It does not validate request.
func (s *Snapshot) MayDivideReleases(request *holdfastv1.ApplyRequest) bool {
	hasProvider, hasPairs := s.tables[tableProviders].Len() > 0, s.tables[tableExtendedPorts].Len() > 0
	for _, operation := range request.GetOperations() {
		hasProvider = hasProvider || operation.GetPut().GetNetwork().GetProvider() != nil
		hasPairs = hasPairs || len(operation.GetPut().GetPort().GetAllowedAddressPairs()) > 0
	}
	return s.GetFeatureVersion() == FeatureVersion4 && hasProvider && hasPairs
}

// tryCommand executes command on a fork of s, which must be frozen. It returns nil if that fails.
func (s *Snapshot) tryCommand(command *Command, rules accounting) *transaction {
	fork, prepared := s.Fork(), new(Prepared)
	prepared.Prepare(command)
	t := &fork.transaction
	_ = t.begin(&fork.current, prepared) // The command has been executed before.
	if t.accounting = rules; t.execute() != nil {
		return nil
	}
	return t
}

// mayGetStalePlan reports whether releases 4 and 5 make a plan for t that misses the growth of a provider network. t has succeeded.
func (t *transaction) mayGetStalePlan() bool {
	return t.GetFeatureVersion() <= FeatureVersion5 && t.countFloatingOwnerChanges() > 0 && t.canBePlanned() && !t.affectsOtherTenants()
}

// uploadWitness has what followed the last slice of an earlier release's upload, and so what its proposer's speculation has seen.
type uploadWitness struct {
	// base is nil if the rest is incomplete.
	base          *Snapshot
	changes       []Change
	writtenTables tableSet
}

// maxWitnessedChanges is the number of concurrent changes above which releases 4 and 5 may repeat a speculation.
const maxWitnessedChanges = 2 * MaxOperations

// beginWitness follows the last slice of an upload from origin.
func (s *State) beginWitness(uploadIndex uint64, origin Origin) {
	if !s.current.mayDispute(origin) {
		return
	}
	// With more uploads, the proposer may have dropped a speculation.
	if s.witnesses == nil || len(s.witnesses) == maxRetainedSpeculationCount {
		s.witnesses = map[uint64]*uploadWitness{}
	}
	s.witnesses[uploadIndex] = &uploadWitness{base: s.Snapshot()}
}

func (s *State) recordWitnessedChanges(changes []Change, writtenKeys keySequence) {
	for _, witness := range s.witnesses {
		if witness.base == nil || len(witness.changes)+len(changes) > maxWitnessedChanges {
			*witness = uploadWitness{}
			continue
		}
		witness.changes = append(witness.changes, changes...)
		witness.writtenTables |= collectTables(writtenKeys)
	}
}

func collectTables(keys keySequence) (tables tableSet) {
	for table := range keys {
		tables |= 1 << table
	}
	return tables
}

// concernsProvider reports whether c can change what the meter of the view changes reads in a provider network.
func (c Change) concernsProvider() bool {
	return slices.ContainsFunc([]Resource{c.Old, c.New}, func(form Resource) bool {
		port, isPort := form.(*Port)
		_, isFloatingIP := form.(*FloatingIP)
		return isFloatingIP || isPort && port.IsInProvider
	})
}

// decidePlan returns the outcome of t's command on a proposer of release 4 or 5, or "". t has executed it without budgets at the commit.
func (w *uploadWitness) decidePlan(t *transaction, rules accounting) Decision {
	if w.base == nil {
		return ""
	}
	if !slices.ContainsFunc(w.changes, Change.concernsProvider) {
		return DecisionRejected
	}
	sharedTables := tableSet(1 << tableProviders)
	for _, table := range kinds.numberTables {
		sharedTables |= 1 << table
	}
	footprint := &Footprint{names: t.lastIndexes, tenants: t.tenantIndexes}
	hasConflict := w.base.settings != t.settings || w.writtenTables&(sharedTables&collectTables(t.scanWrittenKeys())|1<<tableHypervisors) != 0 ||
		slices.ContainsFunc(w.changes, func(change Change) bool {
			return footprint.hasResource(change.Old) || footprint.hasResource(change.New)
		})
	if hasConflict || w.base.tryCommand(t.prepared.command, rules) == nil {
		return ""
	}
	return DecisionApplied
}

// resolveDispute follows the rollback of s.transaction, which rejection has ended. witness is nil unless the entry commits an upload.
func (s *State) resolveDispute(rejection *Error, origin Origin, witness *uploadWitness) (Decision, error) {
	failed := &s.transaction
	if !s.current.mayDispute(origin) || !rejection.ExceedsBudget() {
		return DecisionRejected, nil
	}
	if origin.Decision != "" {
		return origin.Decision, nil
	}
	command, decision := failed.prepared.command, DecisionRejected
	if s.current.GetFeatureVersion() == FeatureVersion4 && origin.Release == 0 && s.Snapshot().tryCommand(command, accountingOfRelease4) != nil {
		decision = ""
	} else if witness != nil && failed.hasMeasuredViews {
		if t := s.Snapshot().tryCommand(command, accountingWithoutBudgets); t != nil && t.mayGetStalePlan() {
			decision = witness.decidePlan(t, failed.accounting)
		}
	}
	if decision == "" {
		first := &failed.operations[0]
		return "", fmt.Errorf("log entry %d, with request_id %q and a first operation on %s %q, exceeds %s, but comes from an earlier release, and %w",
			s.current.version, command.GetTransaction().GetRequestId(), first.kind, first.id, rejection.Field, ErrDisputed)
	}
	return decision, nil
}
