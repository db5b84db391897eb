package flow_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

func TestRulesKeepTheirInvariants(t *testing.T) {
	for _, current := range slices.Concat(vswitchtest.ListSampleTables()...) {
		rule := current.Expand()
		require.NotZero(t, current.Key)
		require.NotZero(t, ^current.Value, "%s", rule)
		require.True(t, current.Key.IsWide() || current == flow.Flow{Key: flow.Key{current.Key[0], current.Key[1]}, Value: current.Value}, "%s", rule)
		require.NotEmpty(t, rule.Table.Name(), "%s", rule)
		require.True(t, slices.IsSortedFunc(rule.Matches, func(a, b flow.Match) int { return cmp.Compare(a.Field, b.Field) }), "%s", rule)
		for _, match := range rule.Matches {
			require.True(t, match.Mask != flow.Bits{} && match.Value.And(match.Mask) == match.Value && match.Mask.And(match.Field.FullMask()) == match.Mask, "%s", rule)
		}
		for index, action := range rule.Actions {
			switch action := action.(type) {
			case flow.Track, flow.CommitMark, flow.Conjunction:
				require.Len(t, rule.Actions, index+1, "%s", rule)
			case flow.Move:
				require.Equal(t, action.Source.Width(), action.Destination.Width(), "%s", rule)
			}
		}
		fromKey := flow.Flow{Key: current.Key}.Expand()
		fromKey.Actions = rule.Actions
		require.Equal(t, rule, fromKey)
	}
}

func TestDigestDependsOnContentAndNotOnOrder(t *testing.T) {
	flows := vswitchtest.NewSampleTable()
	digest := flow.ComputeDigest(flows)
	slices.Reverse(flows)
	require.Equal(t, digest, flow.ComputeDigest(flows))
	digest.Remove(flows[0])
	require.Equal(t, digest, flow.ComputeDigest(flows[1:]))

	// A sum of linear hashes would miss an exchange of values.
	require.NotEqual(t,
		flow.ComputeDigest([]flow.Flow{vswitchtest.NewNeighborFlow(1, 1), vswitchtest.NewNeighborFlow(2, 2)}),
		flow.ComputeDigest([]flow.Flow{vswitchtest.NewNeighborFlow(1, 2), vswitchtest.NewNeighborFlow(2, 1)}))
}
