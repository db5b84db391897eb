package commit

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/statemachine"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Charge says which tenant pays for a transaction, and how much.
type Charge struct {
	key     admission.Key
	cost    admission.Cost
	refusal *ThrottleError
	// caller is the identity that has submitted the transaction.
	caller string
}

// EstimateCharges returns the charge of each request. The requests are not validated yet, and may be nil.
func (p *Pipeline) EstimateCharges(caller string, requests ...*holdfastv1.ApplyRequest) []Charge {
	reader := p.config.Machine.NewOwnerReader()
	defer reader.Release()
	charges := make([]Charge, len(requests))
	for index, request := range requests {
		charge := &charges[index]
		*charge = attributeRequest(&reader, caller, request)
		charge.caller = caller
		charge.cost.EntryCount = charge.cost.SwitchCount * len(request.GetOperations())
		for _, operation := range request.GetOperations() {
			// Above that limit it has a window to itself, and its executed cost is charged before the next one starts.
			if len(request.Operations)+charge.cost.OperationCount >= admission.MaxInlineOperationCount {
				break
			}
			charge.cost.OperationCount += intent.EstimateIndirectOperations(operation, reader.FindOwner)
		}
	}
	return charges
}

// attributeRequest charges request to the tenant of its first, middle and last
// operation. Without one such tenant, its caller pays: a new name must not come with a new allowance.
func attributeRequest(reader *statemachine.OwnerReader, caller string, request *holdfastv1.ApplyRequest) Charge {
	charge, operations := Charge{refusal: errThrottledWithID}, request.GetOperations()
	if request.GetRequestId() == "" {
		charge.refusal = errThrottledWithoutID
	}
	class := "missing resources"
	for index := 0; index < len(operations); index = max(index+1, min(index+len(operations)/2, len(operations)-1)) {
		reference := intent.GetOwnerReference(operations[index])
		owner := reader.FindOwner(reference)
		charge.cost.SwitchCount = max(charge.cost.SwitchCount, owner.MaxFanOut)
		switch {
		case owner.Tenant == 0 && reference.IsTenant:
			class = "new tenants"
		case reference.Kind == intent.KindHypervisor:
			class = admission.HypervisorKey.Class
		case owner.Tenant == 0: // The transaction may create the resource.
		case charge.key.Tenant != 0 && charge.key.Tenant != owner.Tenant:
			charge.key = admission.Key{Class: "several tenants", Caller: caller}
			return charge
		default:
			charge.key.Tenant = owner.Tenant
		}
	}
	if charge.key.Tenant == 0 && class == admission.HypervisorKey.Class {
		charge.key = admission.HypervisorKey
	} else if charge.key.Tenant == 0 {
		charge.key = admission.Key{Class: class, Caller: caller}
	}
	return charge
}
