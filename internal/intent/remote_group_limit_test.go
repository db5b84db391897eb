package intent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func newRemoteRule(id string, remoteIndex int) *holdfastv1.SecurityRule {
	return &holdfastv1.SecurityRule{Id: id, SecurityGroup: "group", Direction: "ingress", Protocol: "tcp", PortMin: 400, PortMax: 443, RemoteGroup: fmt.Sprint("remote-", remoteIndex)}
}

func TestRemoteGroupsOfOneGroupAreLimited(t *testing.T) {
	const refusal = "256 rules with a remote_group for one direction, protocol and port"
	var groups, rules []any
	for index := range intent.MaxRemoteRules + 2 {
		groups = append(groups, &holdfastv1.SecurityGroup{Id: fmt.Sprint("remote-", index), Tenant: "t"})
		rules = append(rules, newRemoteRule(fmt.Sprint("rule-", index), index))
	}
	state := newServiceState(t, intent.FeatureVersion4)
	require.NoError(t, putResources(state, groups...))
	require.ErrorContains(t, putResources(state, rules...), refusal)
	require.NoError(t, putResources(state, rules[:intent.MaxRemoteRules]...))
	require.ErrorContains(t, putResources(state, rules[intent.MaxRemoteRules]), refusal)
	other := newRemoteRule("other", 1)
	other.PortMin, other.PortMax = 444, 500
	require.NoError(t, putResources(state, other))
	other.PortMin = 443
	require.ErrorContains(t, putResources(state, other), refusal)
	other.Direction = "egress"
	require.NoError(t, putResources(state, other))
	require.NoError(t, putResources(state, rules[intent.MaxRemoteRules], intenttest.Delete(intent.KindSecurityRule, "rule-0")))

	// A group from before the raise can change, but not grow.
	state = newServiceState(t, intent.FeatureVersion3)
	require.NoError(t, putResources(state, append(groups, rules[1:]...)...))
	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4))
	require.NoError(t, putResources(state, rules[1:]...))
	require.ErrorContains(t, putResources(state, rules[0]), refusal)
	require.NoError(t, putResources(state, newRemoteRule("rule-1", 0)))
}
