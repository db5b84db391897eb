package controller

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// throttleRetryDelay is Refused.retry_after_ms.
	throttleRetryDelay = 250 * time.Millisecond
	// An ownerCache is emptied at either limit. A stale owner only misdirects a charge.
	ownerCacheLifetime  = time.Second
	maxCachedOwnerCount = 16384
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

// ownerCache keeps a flood of refused calls off the state machine's mutex.
type ownerCache struct {
	mutex  sync.Mutex
	owners map[intent.OwnerReference]intent.Owner
	expiry time.Time
}

func (c *controller) findOwner(reference intent.OwnerReference) intent.Owner {
	cache := &c.owners
	cache.mutex.Lock()
	if now := time.Now(); now.After(cache.expiry) || len(cache.owners) >= maxCachedOwnerCount {
		cache.owners, cache.expiry = map[intent.OwnerReference]intent.Owner{}, now.Add(ownerCacheLifetime)
	}
	owner, found := cache.owners[reference]
	cache.mutex.Unlock()
	if found {
		return owner
	}
	c.machine.inspect(func(replica *intent.Snapshot) { owner = replica.FindOwner(reference) })
	// Only an existing ID is cached, which bounds its length, and lets a new tenant be found at once.
	if owner.Tenant != 0 {
		reference.ID = strings.Clone(reference.ID)
		cache.mutex.Lock()
		cache.owners[reference] = owner
		cache.mutex.Unlock()
	}
	return owner
}

// attributeRequest charges request, which is not validated yet, to the tenant of its first, middle and last
// operation. Without one such tenant, its caller pays: a new name must not come with a new allowance.
func (c *controller) attributeRequest(ctx context.Context, request *holdfastv1.ApplyRequest) tenantCharge {
	charge, operations := tenantCharge{refusal: errThrottledWithID}, request.Operations
	if request.RequestId == "" {
		charge.refusal = errThrottledWithoutID
	}
	class := "missing resources"
	for index := 0; index < len(operations); index = max(index+1, min(index+len(operations)/2, len(operations)-1)) {
		reference := intent.GetOwnerReference(operations[index])
		owner := c.findOwner(reference)
		charge.cost.FanOut = max(charge.cost.FanOut, owner.MaxFanOut)
		switch {
		case owner.Tenant == 0 && reference.IsTenant:
			class = "new tenants"
		case reference.Kind == intent.KindHypervisor:
			class = "hypervisors"
		case owner.Tenant == 0: // The transaction may create the resource.
		case charge.key.Tenant != 0 && charge.key.Tenant != owner.Tenant:
			charge.key = admission.Key{Class: "several tenants", Caller: apiserver.GetCaller(ctx).Text}
			return charge
		default:
			charge.key.Tenant = owner.Tenant
		}
	}
	if charge.key.Tenant == 0 {
		charge.key = admission.Key{Class: class, Caller: apiserver.GetCaller(ctx).Text}
	}
	return charge
}

type queuedCommit = admission.Request[*commit]

func (c *controller) newScheduler() *admission.Scheduler[*commit] {
	return admission.NewScheduler(admission.Config[*commit]{
		// The queued calls hold their shares of the write pool, and the rest of it is for the light tenants.
		MaxQueuedCalls: int(c.config.MaxConcurrentWrites / 4), Traffic: &c.machine.traffic, Start: c.startQueued,
		Refuse: func(refused *queuedCommit) { refuseTransaction(refused.Item) },
	})
}

func refuseTransaction(refused *commit) { refused.finish(0, refused.charge.refusal) }

// admitTransaction reports whether the caller must start transaction. Otherwise it is queued or has finished.
func (c *controller) admitTransaction(transaction *commit) bool {
	verdict := c.scheduler.Submit(queuedCommit{Item: transaction, Key: transaction.charge.key, Cost: transaction.charge.cost, Done: transaction.ctx.Done()})
	if verdict == admission.Refused {
		refuseTransaction(transaction)
	}
	return verdict == admission.Admitted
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
		finish := request.Item.finish
		request.Item.finish = func(version uint64, err error) {
			c.scheduler.Finish(request, err == nil)
			finish(version, err)
		}
		transactions[index] = request.Item
	}
	c.startTransactions(transactions...)
}
