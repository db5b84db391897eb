package ovs

import (
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// hostCheck returns what would break on the observed host if its view had requirements.
type hostCheck func(observed *observation, requirements vswitch.Requirements) []vswitch.Problem

// featureChecks lists, by feature version, what the flows of that version demand
// of a host in addition to those of the versions before it. A raise cannot be
// undone, so a feature that depends on the host must add its check here.
var featureChecks = [][]hostCheck{
	1: nil,
	// Flows send from tunnel_ip, and accept only tunnel packets for it. That excludes NAT.
	2: {(*observation).listTunnelProblems},
	3: nil,
}

// CheckFeatureVersion implements vswitch.Host.
func (s *Switch) CheckFeatureVersion(featureVersion uint32, requirements vswitch.Requirements) (problems []vswitch.Problem) {
	if uint64(featureVersion) >= uint64(len(featureChecks)) {
		return []vswitch.Problem{newProblem(vswitch.ScopeSwitch, "the agent knows the requirements of feature versions up to %d, not of %d", len(featureChecks)-1, featureVersion)}
	}
	observed := s.maintainHost(true)
	for _, checks := range featureChecks[:featureVersion+1] {
		for _, check := range checks {
			problems = append(problems, check(observed, requirements)...)
		}
	}
	return problems
}
