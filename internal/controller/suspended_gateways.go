package controller

import (
	"fmt"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// listGatewayProblems returns a problem of the first candidate of each suspended gateway. It examines all routers if ids is nil.
func (c *controller) listGatewayProblems(ids []string) (problems []*holdfastv1.SwitchProblem) {
	examine := func(snapshot *intent.Snapshot, resource intent.Resource) {
		if router, found := resource.(*intent.Router); found && router.Gateway != nil && router.Gateway.IsSuspended {
			problems = append(problems, &holdfastv1.SwitchProblem{
				Hypervisor: snapshot.GetID(intent.KindHypervisor, router.Gateway.Candidates[0].Hypervisor), Scope: "port",
				Message: fmt.Sprintf("the gateway of router %s carries no traffic, because the tenant of network %s uses one of its addresses: put the router with another",
					router.ID, snapshot.GetID(intent.KindNetwork, router.Gateway.Network)),
			})
		}
	}
	if ids == nil {
		snapshot, release := c.machine.ShareSnapshot()
		defer release()
		for router := range snapshot.ScanResources(intent.KindRouter) {
			examine(snapshot, router)
		}
	}
	for _, id := range ids {
		c.machine.Inspect(func(snapshot *intent.Snapshot) { examine(snapshot, snapshot.FindResource(intent.KindRouter, id)) })
	}
	return problems
}
