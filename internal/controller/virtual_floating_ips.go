package controller

import (
	"fmt"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/packettrace"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// listFloatingIPProblems returns, for each floating IP on a virtual IP, a problem of every bound port that can hold that address.
// It examines all floating IPs if ids is nil. From intent.FeatureVersion5 they follow the holder, and there is no problem.
func (c *controller) listFloatingIPProblems(ids []string) (problems []*holdfastv1.SwitchProblem) {
	if c.machine.GetHypervisorSnapshot().GetFeatureVersion() >= intent.FeatureVersion5 {
		return nil
	}
	snapshot, release := c.machine.ShareSnapshot()
	defer release()
	examine := func(resource intent.Resource) {
		if floating, found := resource.(*intent.FloatingIP); found {
			for _, holder := range packettrace.ListVirtualIPHolders(snapshot, floating) {
				problems = append(problems, &holdfastv1.SwitchProblem{
					Hypervisor: snapshot.GetID(intent.KindHypervisor, holder.Hypervisor), Scope: "port", Port: holder.ID,
					Message: fmt.Sprintf("floating IP %s carries no traffic, because it needs feature version 5 to follow the virtual IP of port %s", floating.ID, floating.Port),
				})
			}
		}
	}
	if ids == nil {
		for floating := range snapshot.ScanMatches(intent.Filter{Kind: intent.KindFloatingIP}) {
			examine(floating)
		}
	}
	for _, id := range ids {
		examine(snapshot.FindResource(intent.KindFloatingIP, id))
	}
	return problems
}

// addIntentProblems fails a wait that names a floating IP on a virtual IP, or a router whose gateway is suspended.
func (c *controller) addIntentProblems(response *holdfastv1.WaitForVersionResponse, resources []*holdfastv1.ResourceReference) {
	var floatingIDs, routerIDs []string
	for _, reference := range resources {
		switch kind, _ := intent.ParseKind(reference.Kind); kind { // findHolders has reported the error.
		case intent.KindFloatingIP:
			floatingIDs = append(floatingIDs, reference.Id)
		case intent.KindRouter:
			routerIDs = append(routerIDs, reference.Id)
		}
	}
	var problems []*holdfastv1.SwitchProblem
	if floatingIDs != nil {
		problems = c.listFloatingIPProblems(floatingIDs)
	}
	if routerIDs != nil {
		problems = append(problems, c.listGatewayProblems(routerIDs)...)
	}
	for _, problem := range problems {
		if index, found := slices.BinarySearch(response.LaggingHypervisors, problem.Hypervisor); !found {
			response.LaggingHypervisors = slices.Insert(response.LaggingHypervisors, index, problem.Hypervisor)
		}
		response.Reached, response.AffectedCount = false, max(response.AffectedCount, uint32(len(response.LaggingHypervisors)))
		if len(response.Problems) < maxListedProblems {
			response.Problems = append(response.Problems, problem)
		}
	}
}
