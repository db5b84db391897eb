package controller

import (
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// throttleRetryDelay is Refused.retry_after_ms.
	throttleRetryDelay = 250 * time.Millisecond
	// maxLookupsPerLock bounds how long an ownerReader blocks Apply, to about 0.2 ms.
	maxLookupsPerLock = 64
)

// throttleError refuses a transaction that has not entered the log. It is encoded
// once, because a flood's refusals must cost less than its requests.
type throttleError struct {
	code     connect.Code
	streamed *holdfastv1.ApplyError
}

// Clients take resource_exhausted for the outcome of every attempt with that request_id, and
// one may be in the log already. So only a request without a request_id gets that code.
var (
	errThrottledWithID    = newThrottleError(connect.CodeUnavailable)
	errThrottledWithoutID = newThrottleError(connect.CodeResourceExhausted)
)

func newThrottleError(code connect.Code) *throttleError {
	e := &throttleError{code: code}
	e.streamed = newApplyError(e.newRefusal())
	return e
}

func (e *throttleError) Error() string { return "the tenant is above its share of the cluster" }

// newRefusal returns the error of a unary call, which Connect may modify.
func (e *throttleError) newRefusal() error {
	return apiserver.NewDetailedRefusal(e.code, errors.New(e.Error()),
		&holdfastv1.Refused{Reason: apiserver.ReasonOverloaded, RetryAfterMs: uint32(throttleRetryDelay.Milliseconds())})
}

// getApplyOutcome is apiserver.GetOutcome for an error that may be a *throttleError.
func getApplyOutcome(err error) string {
	if _, isThrottled := errors.AsType[*throttleError](err); isThrottled {
		return apiserver.ReasonOverloaded
	}
	return apiserver.GetOutcome(err)
}

// tenantCharge says which tenant pays for a transaction, and how much.
type tenantCharge struct {
	key     admission.Key
	cost    admission.Cost
	refusal *throttleError
}

// ownerReader looks up owners in the local replica. It keeps the state machine's mutex between
// lookups until release, because Apply usually holds it, and a wait takes far longer than a lookup.
type ownerReader struct {
	machine *stateMachine
	// lookupCount is the number of lookups since the mutex was acquired, or 0 if it is not held.
	lookupCount int
}

func (r *ownerReader) findOwner(reference intent.OwnerReference) intent.Owner {
	if r.lookupCount == maxLookupsPerLock {
		r.release()
	}
	if r.lookupCount == 0 {
		r.machine.mutex.Lock()
	}
	r.lookupCount++
	return r.machine.state.Peek().FindOwner(reference)
}

func (r *ownerReader) release() {
	if r.lookupCount > 0 {
		r.lookupCount = 0
		r.machine.mutex.Unlock()
	}
}

// estimateCharges returns the charge of each request. The requests are not validated yet, and may be nil.
func (m *stateMachine) estimateCharges(caller string, requests ...*holdfastv1.ApplyRequest) []tenantCharge {
	reader := ownerReader{machine: m}
	defer reader.release()
	charges := make([]tenantCharge, len(requests))
	for index, request := range requests {
		charge := &charges[index]
		*charge = reader.attributeRequest(caller, request)
		charge.cost.EntryCount = charge.cost.SwitchCount * len(request.GetOperations())
		for _, operation := range request.GetOperations() {
			// Above that limit it has a window to itself, and its executed cost is charged before the next one starts.
			if len(request.Operations)+charge.cost.OperationCount >= admission.MaxInlineOperationCount {
				break
			}
			charge.cost.OperationCount += intent.EstimateIndirectOperations(operation, reader.findOwner)
		}
	}
	return charges
}

// attributeRequest charges request to the tenant of its first, middle and last
// operation. Without one such tenant, its caller pays: a new name must not come with a new allowance.
func (r *ownerReader) attributeRequest(caller string, request *holdfastv1.ApplyRequest) tenantCharge {
	charge, operations := tenantCharge{refusal: errThrottledWithID}, request.GetOperations()
	if request.GetRequestId() == "" {
		charge.refusal = errThrottledWithoutID
	}
	class := "missing resources"
	for index := 0; index < len(operations); index = max(index+1, min(index+len(operations)/2, len(operations)-1)) {
		reference := intent.GetOwnerReference(operations[index])
		owner := r.findOwner(reference)
		charge.cost.SwitchCount = max(charge.cost.SwitchCount, owner.MaxFanOut)
		switch {
		case owner.Tenant == 0 && reference.IsTenant:
			class = "new tenants"
		case reference.Kind == intent.KindHypervisor:
			class = hypervisorKey.Class
		case owner.Tenant == 0: // The transaction may create the resource.
		case charge.key.Tenant != 0 && charge.key.Tenant != owner.Tenant:
			charge.key = admission.Key{Class: "several tenants", Caller: caller}
			return charge
		default:
			charge.key.Tenant = owner.Tenant
		}
	}
	if charge.key.Tenant == 0 && class == hypervisorKey.Class {
		charge.key = hypervisorKey
	} else if charge.key.Tenant == 0 {
		charge.key = admission.Key{Class: class, Caller: caller}
	}
	return charge
}

// hypervisorKey has no caller, so that the log can charge it too.
var hypervisorKey = admission.Key{Class: "hypervisors"}

// describeExecution returns what admission charges for a log entry of byteCount bytes.
func describeExecution(prepared *intent.Prepared, cost intent.Cost, byteCount int) admission.Execution {
	if prepared.IsUploadSlice() { // It pays for its speculation, also if no commit follows.
		return admission.Execution{IsUpload: true, Cost: admission.Cost{OperationCount: 1 + byteCount/admission.BytesPerOperation}}
	}
	execution := admission.Execution{
		Key:  admission.Key{Tenant: cost.Tenant},
		Cost: admission.Cost{OperationCount: cost.OperationCount, SwitchCount: cost.SwitchCount, EntryCount: cost.EntryCount},
	}
	if cost.Tenant == 0 && cost.WritesHypervisor {
		execution.Key = hypervisorKey
	}
	return execution
}

type queuedCommit = admission.Request[*commit]

func (c *controller) newScheduler() *admission.Scheduler[*commit] {
	scheduler := admission.NewScheduler(admission.Config[*commit]{
		// The queued calls hold their shares of the write pool, and the rest of it is for the light tenants.
		MaxQueuedCalls: int(c.config.MaxConcurrentWrites / 4), Start: c.startQueued,
		Refuse: func(refused *queuedCommit) { refuseTransaction(refused.Item) },
		GetBacklog: func() time.Duration {
			return max(c.hub.GetBacklog().Age, time.Duration(c.machine.clusterBacklog.Load()))
		},
	})
	c.machine.scheduler.Store(scheduler)
	return scheduler
}

// recordClusterBacklog lets a controller without sessions admit by those of the others.
// It takes the median, so that one slow controller does not slow the heavy tenants.
func (m *stateMachine) recordClusterBacklog(reports map[string]*peerapi.Report) {
	var ages []time.Duration
	for _, report := range reports {
		if report != nil && report.BacklogAgeMs != nil {
			ages = append(ages, time.Duration(*report.BacklogAgeMs)*time.Millisecond)
		}
	}
	m.servingControllerCount.Store(int32(len(ages)))
	slices.Sort(ages)
	m.clusterBacklog.Store(int64(append(ages, 0)[(len(ages)-1)/2])) // Without sessions, the median is the added element.
}

func refuseTransaction(refused *commit) { refused.finish(0, refused.charge.refusal) }

// admitTransaction reports whether the caller must start transaction. Otherwise it is queued or has finished.
func (c *controller) admitTransaction(transaction *commit) bool {
	switch charge := &transaction.charge; c.scheduler.Submit(queuedCommit{
		Item: transaction, Key: charge.key, Cost: charge.cost, ByteCount: len(transaction.command), Done: transaction.ctx.Done(),
	}) {
	case admission.Refused:
		refuseTransaction(transaction)
		return false
	case admission.Queued:
		return false
	case admission.AdmittedToWindow:
		transaction.runBeforeFinish(func() { c.scheduler.FinishAdmitted(charge.cost) })
	case admission.Admitted:
	}
	return true
}

// submitTransactions is startTransactions for each transaction when its tenant has its turn.
func (c *controller) submitTransactions(transactions ...*commit) {
	for _, transaction := range transactions {
		if c.admitTransaction(transaction) {
			c.startTransactions(transaction)
		}
	}
}

func (c *controller) startQueued(requests []*queuedCommit) {
	transactions := make([]*commit, len(requests))
	for index, request := range requests {
		request.Item.runBeforeFinish(func() { c.scheduler.FinishQueued(request.Cost) })
		transactions[index] = request.Item
	}
	c.startTransactions(transactions...)
}

// startTransactions starts the commits of transactions that have been admitted. It does not block.
func (c *controller) startTransactions(transactions ...*commit) {
	direct := transactions[:0]
	for _, transaction := range transactions {
		switch {
		case transaction.blocker != nil:
			go c.startAfterBlocker(transaction)
		case transaction.needsPreflight:
			go c.startAfterPreflight(transaction)
		case transaction.isLarge():
			go c.commitLargeTransaction(transaction)
		default:
			direct = append(direct, transaction)
		}
	}
	c.committer.startCommits(direct...)
}
