// Package intenttest builds operations and random histories for tests.
package intenttest

import (
	"fmt"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Put returns the operation that puts resource, which is a message of one of the kinds.
func Put(resource any) *holdfastv1.Operation {
	put := &holdfastv1.Resource{}
	switch resource := resource.(type) {
	case *holdfastv1.Hypervisor:
		put.Kind = &holdfastv1.Resource_Hypervisor{Hypervisor: resource}
	case *holdfastv1.Network:
		put.Kind = &holdfastv1.Resource_Network{Network: resource}
	case *holdfastv1.SecurityGroup:
		put.Kind = &holdfastv1.Resource_SecurityGroup{SecurityGroup: resource}
	case *holdfastv1.Router:
		put.Kind = &holdfastv1.Resource_Router{Router: resource}
	case *holdfastv1.SecurityRule:
		put.Kind = &holdfastv1.Resource_SecurityRule{SecurityRule: resource}
	case *holdfastv1.Port:
		put.Kind = &holdfastv1.Resource_Port{Port: resource}
	case *holdfastv1.FloatingIP:
		put.Kind = &holdfastv1.Resource_FloatingIp{FloatingIp: resource}
	default:
		panic(fmt.Sprintf("intenttest.Put: resource has type %T", resource))
	}
	return &holdfastv1.Operation{Action: &holdfastv1.Operation_Put{Put: put}}
}

// Delete returns the operation that deletes a resource.
func Delete(kind intent.Kind, id string) *holdfastv1.Operation {
	reference := &holdfastv1.ResourceReference{Kind: kind.String(), Id: id}
	return &holdfastv1.Operation{Action: &holdfastv1.Operation_Delete{Delete: reference}}
}

// NewRequest returns a request without request_id and issued_at.
func NewRequest(operations ...*holdfastv1.Operation) *holdfastv1.ApplyRequest {
	return &holdfastv1.ApplyRequest{Operations: operations}
}

// Apply applies request at the index after the last one, with a log time of one second per index.
func Apply(state *intent.State, request *holdfastv1.ApplyRequest) intent.Outcome {
	index := state.GetVersion() + 1
	return state.Apply(index, time.Unix(int64(index), 0), intent.NewTransactionCommand(request))
}
