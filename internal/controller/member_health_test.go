package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func TestMemberHealthOfFiveVoters(t *testing.T) {
	failing, recovering := &holdfastv1.Suspect{Cause: "bulk_stalled"}, &holdfastv1.Suspect{Cause: "silent", Recovering: true}
	for name, test := range map[string]struct {
		unreachable                  map[string][]string
		suspects                     map[string]*holdfastv1.Suspect
		canStopFirst, canRemoveFirst bool
	}{
		"healthy":                    {nil, nil, true, true},
		"one cut link":               {map[string][]string{"b": {"c"}}, nil, true, true},
		"two disjoint cut links":     {map[string][]string{"b": {"c"}, "e": {"d"}}, nil, false, false},
		"only b reaches a majority":  {map[string][]string{"c": {"d", "e"}, "d": {"e"}}, nil, false, false},
		"one suspect":                {nil, map[string]*holdfastv1.Suspect{"b": failing}, true, true},
		"two suspects":               {nil, map[string]*holdfastv1.Suspect{"b": failing, "c": failing}, false, false},
		"a suspect and a hold-down":  {nil, map[string]*holdfastv1.Suspect{"b": failing, "c": recovering}, true, true},
		"the candidate is a suspect": {nil, map[string]*holdfastv1.Suspect{"a": failing, "b": failing}, true, true},
		"only a reaches the others":  {map[string][]string{"b": {"c", "d", "e"}, "c": {"d", "e"}, "d": {"e"}}, nil, false, false},
		"a removal may be a repair":  {nil, map[string]*holdfastv1.Suspect{"a": failing, "b": failing, "c": failing}, false, true},
	} {
		health := memberHealth{unreachableVoters: test.unreachable}
		for _, voter := range []string{"a", "b", "c", "d", "e"} {
			health.controllers = append(health.controllers, &holdfastv1.ControllerStatus{
				Member: &holdfastv1.Member{Name: voter, Voter: true}, Status: &holdfastv1.LocalStatus{Ready: true}, Suspect: test.suspects[voter],
			})
		}
		require.Equal(t, test.canStopFirst, health.explainUnsafeStop(health.controllers[0]) == "", name)
		require.Equal(t, test.canRemoveFirst, health.explainUnsafeRemoval("a") == "", name)
	}
}
