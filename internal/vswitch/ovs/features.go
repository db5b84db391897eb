package ovs

import (
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// hostCheck returns what would break on the observed host if its view had requirements.
type hostCheck func(s *Switch, observed *observation, requirements vswitch.Requirements) []vswitch.Problem

// featureChecks lists, by feature version, what the flows of that version demand
// of a host in addition to those of the versions before it. A raise cannot be
// undone, so a feature that depends on the host must add its check here.
var featureChecks = [][]hostCheck{
	1: {(*Switch).checkRoutes},
	// Flows send from tunnel_ip, and accept only tunnel packets for it. That excludes NAT.
	2: {(*Switch).checkTunnelSource},
	3: {(*Switch).checkMeters},
	4: {},
	5: {},
	6: {},
}

// checkRoutes leaves the source address to the host's routes.
func (s *Switch) checkRoutes(observed *observation, requirements vswitch.Requirements) []vswitch.Problem {
	requirements.TunnelIP = 0
	return s.retraceTunnels(*observed, requirements).routes.problems
}

func (s *Switch) checkTunnelSource(observed *observation, requirements vswitch.Requirements) []vswitch.Problem {
	if observed.addressDefects == nil && observed.datapathType != dummyDatapath {
		return append([]vswitch.Problem{newProblem(vswitch.ScopeSwitch, "cannot read the host's addresses")}, observed.problems...)
	}
	problems, _ := s.retraceTunnels(*observed, requirements).listTunnelProblems(requirements)
	return problems
}

// checkMeters requires a meter for each port, because one guest's flood would otherwise delay the requests of all.
func (s *Switch) checkMeters(_ *observation, requirements vswitch.Requirements) []vswitch.Problem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.liveLink.Load() == nil {
		return nil // The health reports it.
	}
	capacity, err := s.link.GetMeterCapacity()
	if err != nil {
		return []vswitch.Problem{newProblem(vswitch.ScopeSwitch, "cannot read the datapath's meter features: %v", err)}
	}
	if int(capacity) < len(requirements.Ports)+flow.SharedMeterCount {
		return []vswitch.Problem{newProblem(vswitch.ScopeSwitch, "the datapath has %d meters, but needs %d and one for each port; the kernel datapath has them from Linux 4.18",
			capacity, flow.SharedMeterCount)}
	}
	return nil
}

// CheckFeatureVersion implements vswitch.Host.
func (s *Switch) CheckFeatureVersion(featureVersion uint32, requirements vswitch.Requirements) (problems []vswitch.Problem) {
	if uint64(featureVersion) >= uint64(len(featureChecks)) {
		return []vswitch.Problem{newProblem(vswitch.ScopeSwitch, "the agent knows the requirements of feature versions up to %d, not of %d", len(featureChecks)-1, featureVersion)}
	}
	observed := s.maintainHost(true)
	for _, checks := range featureChecks[:featureVersion+1] {
		for _, check := range checks {
			problems = append(problems, check(s, observed, requirements)...)
		}
	}
	return problems
}
