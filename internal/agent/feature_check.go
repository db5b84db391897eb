package agent

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// checkFeatureVersion answers KIND_CHECK_FEATURE_VERSION. The caller does not hold mutex, so deltas continue meanwhile.
func (t *table) checkFeatureVersion(query *protocol.Query) *protocol.Reply {
	reply := &protocol.Reply{Id: query.Id}
	t.mutex.Lock()
	reply.HoldReason, _ = t.getAlarms()
	reply.HasFeatureVersion_4 = encodeFeatureMarker(t.input) != nil
	requirements := collectRequirements(t.getFollower().All())
	t.mutex.Unlock()
	if query.FeatureVersion == 0 {
		reply.Error = "the query has no feature_version: upgrade the agent's master"
		return reply
	}
	if t.host == nil { // A simulated switch has no requirements.
		return reply
	}
	requirements.TunnelIP = entry.IP(query.TunnelIp)
	problems := t.host.CheckFeatureVersion(query.FeatureVersion, requirements)
	if len(problems) > 0 {
		// The raise does not cause a problem that the host has already.
		existing := t.host.CheckFeatureVersion(query.ActiveFeatureVersion, requirements)
		problems = slices.DeleteFunc(problems, func(problem vswitch.Problem) bool { return slices.Contains(existing, problem) })
	}
	reply.Health = convertHealth(&vswitch.Health{Problems: problems})
	// A switch that is down cannot be examined, so the absence of problems proves nothing.
	for _, problem := range convertHealth(t.host.GetHealth()).GetProblems() {
		if problem.Scope == protocol.Problem_SCOPE_SWITCH && reply.Health == nil {
			reply.Error = problem.Message
			break
		}
	}
	return reply
}
