package intent

import (
	"cmp"
	"errors"
	"math"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file bounds what one transaction costs each controller and the agents.
// Work is charged before it is done, so a refusal costs at most the budget too.
// Every charge depends only on the request and the replicated state.

const (
	// BatchWork is the sum of EstimateWork at which a bulk change should start its next transaction.
	BatchWork = 150_000
	// referenceHypervisorCount is the cluster size above which BudgetViewChanges grows in proportion.
	referenceHypervisorCount = 4000
	// resourceWork is the work of reading or writing one resource, apart from its entries.
	resourceWork      = 4
	smallResourceWork = 48
	typicalPortWork   = 17
	labelBytesPerWork = 128
)

// countWork returns the work of one old or new form, which may be nil.
func countWork(form Resource) int {
	if form == nil {
		return 0
	}
	work := resourceWork + form.countEntries() + len(form.GetMetadata().Labels)/labelBytesPerWork
	if countLocalWork := form.GetKind().getDescriptor().countLocalWork; countLocalWork != nil {
		work += countLocalWork(form)
	}
	// The entries of a large resource count three times, so that the budget admits
	// MaxOperations ordinary ports but far fewer entries in any other form.
	return work + 2*max(0, work-smallResourceWork)
}

// EstimateWork returns the work of a put that replaces an equal resource, or of the deletion of a typical port.
func EstimateWork(source *holdfastv1.Operation) int {
	var p parser
	return cmp.Or(2*countWork(p.parseOperation(source).New), typicalPortWork)
}

func newBudgetError(budget *quotaDefinition, value, limit int) *Error {
	return newError(Code_RESOURCE_EXHAUSTED, budget.name, value, "exceeds the budget of %d; split the transaction or raise the budget", limit)
}

// ExceedsBudget reports whether e is the rejection for one of the budgets.
func (e *Error) ExceedsBudget() bool {
	return e.Code == Code_RESOURCE_EXHAUSTED && (e.Field == BudgetWork || e.Field == BudgetViewChanges || e.Field == BudgetHypervisorEntries)
}

// Proposal describes a request that passes CheckRequest.
type Proposal struct {
	// OperationCount is the number of typical operations that have as much work as the request.
	OperationCount int
	// ExceedsBudget predicts a rejection, from the part of BudgetWork that needs no state.
	// It is not an outcome: the settings may be outdated, and the request may have been applied under others.
	ExceedsBudget bool
	// NeedsRaise predicts a rejection for a field of a later feature version, which must not enter the log:
	// a replica of an earlier release would stop at it.
	NeedsRaise bool
}

// CheckProposal is CheckRequest, and describes request under settings.
func CheckProposal(request *holdfastv1.ApplyRequest, settings *Settings) (Proposal, error) {
	var p parser
	p.parseRequest(request, nil)
	if p.err != nil {
		return Proposal{}, p.err
	}
	if p.requiredFeature.version > settings.GetFeatureVersion() {
		return Proposal{OperationCount: len(request.Operations), NeedsRaise: true}, nil
	}
	if p.work > settings.getLimit("", budgetWork) {
		return Proposal{OperationCount: len(request.Operations), ExceedsBudget: true}, nil // Its work will not be done.
	}
	return Proposal{OperationCount: max(len(request.Operations), p.work/typicalPortWork)}, nil
}

// enforcement is the state of the rules that FeatureVersion2 adds: budgets, quotas and usable addresses.
type enforcement struct {
	isEnforcing     bool
	work, workLimit int
	// hasViolation says that the transaction's error is from one of these rules.
	hasViolation bool
	// isGuarding enables the rules that FeatureVersion4 adds.
	isGuarding bool
	// guardsClaims extends them to link-local addresses and gateways, as FeatureVersion6 does.
	guardsClaims bool
	endStateCaches
	accounting accounting
	// hasMeasuredViews says that newViewMeter has run.
	hasMeasuredViews bool
}

func (t *transaction) enforce() {
	t.isEnforcing, t.workLimit = true, t.settings.getLimit("", budgetWork)
	if t.GetFeatureVersion() >= FeatureVersion6 && t.isSingleDelete() {
		t.workLimit = maxQuota // The quotas bound the resources that it rewrites.
	}
}

func (t *transaction) isSingleDelete() bool {
	return len(t.operations) == 1 && t.operations[0].New == nil
}

func (t *transaction) markViolation(err *Error) *Error {
	t.hasViolation = t.hasViolation || err != nil
	return err
}

func (t *transaction) chargeWork(work int) *Error {
	t.work += work
	if t.isEnforcing && t.work > t.workLimit && t.accounting != accountingWithoutBudgets {
		return t.markViolation(newBudgetError(budgetWork, t.work, t.workLimit))
	}
	return nil
}

// countRepeatedWork returns work, the charge for reads that are cached or that the read meter counts, or 0 from FeatureVersion6.
func (t *transaction) countRepeatedWork(work int) int {
	if t.GetFeatureVersion() >= FeatureVersion6 {
		return 0
	}
	return work
}

// accountChanges checks the effect of t.changes on tenants and views, and stores the usage.
func (t *transaction) accountChanges() *Error {
	t.collectTenantChanges()
	if t.isEnforcing {
		if err := t.checkQuotas(); err != nil {
			return err
		}
	}
	if t.isEnforcing && t.accounting != accountingWithoutBudgets {
		if err := t.checkHypervisorEntries(); err != nil {
			return err
		}
		if err := t.checkViewChanges(); err != nil {
			return err
		}
	}
	t.storeUsage()
	return nil
}

func (c *tenantChange) getMaxUsage() Usage {
	return Usage{
		Resources: max(c.before.Resources, c.after.Resources), Entries: max(c.before.Entries, c.after.Entries),
		Ports: max(c.before.Ports, c.after.Ports), Migrations: max(c.before.Migrations, c.after.Migrations),
		GatewayCandidates: max(c.before.GatewayCandidates, c.after.GatewayCandidates),
	}
}

func (c *tenantChange) getMaxLimitedEntries(featureVersion uint32) int {
	return max(c.before.getLimitedEntries(featureVersion), c.after.getLimitedEntries(featureVersion))
}

// checkHypervisorEntries bounds the entries of the tenants that enter or leave
// any one view. QuotaEntries does that for a transaction of one tenant.
func (t *transaction) checkHypervisorEntries() *Error {
	if len(t.tenantChanges) <= 1 || len(t.operations) == 1 {
		return nil
	}
	// anyView is for the tenants that can enter or leave the view of any hypervisor.
	anyView, total := 0, 0
	for i := range t.tenantChanges {
		change := &t.tenantChanges[i]
		entryCount := change.getMaxLimitedEntries(t.GetFeatureVersion())
		total += entryCount
		if change.changesDependencies && change.getMaxUsage().Ports+change.getMaxUsage().GatewayCandidates > 0 {
			anyView += entryCount
		}
	}
	limit := t.settings.getLimit("", budgetHypervisorEntries)
	if total <= limit {
		return nil
	}
	entriesByHypervisor, counted, largest := map[uint32]int{}, map[[2]uint32]bool{}, 0
	addTenant := func(hypervisor, number uint32) {
		if number == 0 || counted[[2]uint32{hypervisor, number}] {
			return
		}
		counted[[2]uint32{hypervisor, number}] = true
		if tenant := &t.tenantChanges[t.tenantIndexes[number]]; !tenant.changesDependencies {
			entriesByHypervisor[hypervisor] += tenant.getMaxLimitedEntries(t.GetFeatureVersion())
			largest = max(largest, entriesByHypervisor[hypervisor])
		}
	}
	for _, change := range t.changes {
		for _, form := range [...]Resource{change.Old, change.New} {
			port, isPort := form.(*Port)
			if !isPort || !t.changesDependencies(change) {
				continue
			}
			for binding := range port.ScanBindings {
				addTenant(binding.Hypervisor, port.Tenant)
				addTenant(binding.Hypervisor, getHostTenant(port))
			}
		}
	}
	if anyView+largest > limit {
		return t.markViolation(newBudgetError(budgetHypervisorEntries, anyView+largest, limit))
	}
	return nil
}

// checkViewChanges bounds the entries that the transaction adds to all views,
// and those that it removes. One operation that only removes is always
// admitted, so that whatever was created can be deleted; quotas bound its cost.
func (t *transaction) checkViewChanges() *Error {
	if t.isSingleDelete() {
		return nil
	}
	hypervisorCount := t.CountResources(KindHypervisor)
	limit := t.settings.getLimit("", budgetViewChanges)
	if hypervisorCount > referenceHypervisorCount {
		limit = min(limit, math.MaxInt/hypervisorCount) * hypervisorCount / referenceHypervisorCount
	}
	tunnelChanges := t.countTunnelChanges(hypervisorCount)
	if tunnelChanges+t.boundViewChanges() <= limit {
		return nil
	}
	meter := t.newViewMeter()
	if t.GetFeatureVersion() >= FeatureVersion6 && meter.err == nil && tunnelChanges+meter.estimateViewChanges() <= limit {
		return nil
	}
	added, removed, err := meter.measureViewChanges()
	if err != nil || len(t.operations) == 1 && added == 0 {
		return err
	}
	if changes := tunnelChanges + max(added, removed); changes > limit {
		return t.markViolation(newBudgetError(budgetViewChanges, changes, limit))
	}
	return nil
}

// countTunnelChanges returns the view changes from hypervisors: each existing one learns of each other's tunnel IP.
func (t *transaction) countTunnelChanges(hypervisorCount int) int {
	changeCount := 0
	for _, current := range t.byKind[KindHypervisor] {
		old, _ := current.Old.(*Hypervisor)
		hypervisor, _ := current.New.(*Hypervisor)
		if old == nil {
			hypervisorCount--
		}
		if old == nil || hypervisor == nil || old.TunnelIP != hypervisor.TunnelIP {
			changeCount++
		}
	}
	return changeCount * hypervisorCount
}

// boundViewChanges is an upper bound of the results of measureViewChanges that
// reads only the tenants' usage. It admits all ordinary changes.
func (t *transaction) boundViewChanges() (bound int) {
	if t.affectsOtherTenants() {
		return math.MaxInt / 2
	}
	hypervisorCount := t.countViews()
	for i := range t.tenantChanges {
		change := &t.tenantChanges[i]
		bound += change.countViews(hypervisorCount)*change.changedEntries + change.countEnteredViews(hypervisorCount)*change.getMaxUsage().boundViewSize()
	}
	return bound + hypervisorCount*t.countFloatingOwnerChanges()
}

// countViews includes the hypervisors that the transaction may have deleted.
func (t *transaction) countViews() int {
	return t.CountResources(KindHypervisor) + len(t.byKind[KindHypervisor])
}

// countViews bounds the views with a port or a gateway of the tenant.
func (c *tenantChange) countViews(hypervisorCount int) int {
	usage := c.getMaxUsage()
	return min(usage.Ports+usage.Migrations+usage.GatewayCandidates, hypervisorCount)
}

// countEnteredViews bounds those of them that a partition enters or leaves.
func (c *tenantChange) countEnteredViews(hypervisorCount int) int {
	if c.changesDependencies {
		return c.countViews(hypervisorCount)
	}
	return min(c.movedPorts, c.countViews(hypervisorCount))
}

// boundViewSize returns what all partitions of a tenant count for when they enter a view.
func (u Usage) boundViewSize() int {
	const maxPartitionsPerResource = 3
	return u.Entries + migrationEntryCount*u.Migrations + partitionCost*maxPartitionsPerResource*(u.Resources-u.Ports)
}

// ErrPreflightTooLarge means that a preflight check was abandoned, and says nothing about the request.
var ErrPreflightTooLarge = errors.New("the transaction exceeds the work limit of the preflight check")

// TryRequest executes request under the rules of FeatureVersion2 and FeatureVersion4, and reverts it.
// It lets a controller commit a NewRejectionCommand instead of the request.
// The error is an *Error, for which isViolation says that FeatureVersion1 has no such
// rule, or ErrPreflightTooLarge once the work exceeds maxWork.
func (s *State) TryRequest(request *holdfastv1.ApplyRequest, maxWork int) (isViolation bool, err error) {
	if len(request.GetOperations()) > maxWork/resourceWork || request.SizeVT()/MaxNameLength > maxWork {
		return false, ErrPreflightTooLarge
	}
	t := &s.transaction
	s.prepared.Prepare(NewTransactionCommand(request))
	defer s.prepared.Reset()
	failure := t.begin(&s.current, &s.prepared)
	if failure == nil {
		t.enforce()
		t.isGuarding, t.guardsClaims = true, t.GetFeatureVersion() >= FeatureVersion5
		t.workLimit = min(t.workLimit, maxWork)
		failure = t.execute()
		t.rollBack()
	}
	switch {
	case failure == nil:
		return false, nil
	case t.work > maxWork:
		return false, ErrPreflightTooLarge
	}
	return t.hasViolation, failure
}

// HasOutcome reports whether an attempt with requestID would get a recorded outcome.
func (s *State) HasOutcome(requestID string) bool {
	_, _, found := s.findRequest(hashRequestID(requestID))
	return found
}
