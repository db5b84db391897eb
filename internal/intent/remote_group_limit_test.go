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
	return &holdfastv1.SecurityRule{Id: id, SecurityGroup: "group", Direction: "ingress", RemoteGroup: fmt.Sprint("remote-", remoteIndex)}
}

func TestRemoteGroupsOfOneGroupAreLimited(t *testing.T) {
	const refusal = "1000 remote groups in the rules of one security group"
	var groups, rules []any
	for index := range intent.MaxRemoteGroups + 2 {
		groups = append(groups, &holdfastv1.SecurityGroup{Id: fmt.Sprint("remote-", index), Tenant: "t"})
		rules = append(rules, newRemoteRule(fmt.Sprint("rule-", index), index))
	}
	state := newServiceState(t, intent.FeatureVersion4)
	require.NoError(t, putResources(state, groups...))
	require.ErrorContains(t, putResources(state, rules...), refusal)
	require.NoError(t, putResources(state, rules[:intent.MaxRemoteGroups]...))
	require.ErrorContains(t, putResources(state, rules[intent.MaxRemoteGroups]), refusal)
	require.NoError(t, putResources(state, newRemoteRule("repeated", 1)))
	require.NoError(t, putResources(state, rules[intent.MaxRemoteGroups], intenttest.Delete(intent.KindSecurityRule, "rule-0")))

	// A group from before the raise can change, but not grow.
	state = newServiceState(t, intent.FeatureVersion3)
	require.NoError(t, putResources(state, append(groups, rules[1:]...)...))
	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4))
	require.NoError(t, putResources(state, rules[1:]...))
	require.ErrorContains(t, putResources(state, rules[0]), refusal)
	require.NoError(t, putResources(state, newRemoteRule("rule-1", 0)))
}
