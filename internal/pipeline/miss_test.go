package pipeline_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
)

func isDisjoint(a, b []flow.Match) bool {
	return slices.ContainsFunc(a, func(first flow.Match) bool {
		return slices.ContainsFunc(b, func(second flow.Match) bool {
			return first.Field == second.Field && first.Value.And(second.Mask) != second.Value.And(first.Mask)
		})
	})
}

// A miss flow would hide a flow of a lower priority, and Open vSwitch chooses freely between two of the same.
func TestMissFlowsTakeOnlyPacketsThatAreDropped(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4, intent.FeatureVersion5} {
		dropCount := 0
		for _, current := range pipeline.New().Compile(slices.Values(computeGoldenView(t, featureVersion))) {
			rule := current.Expand()
			for _, point := range flow.MissPoints {
				// The flow of a copy must hide only one with its own last action.
				if copying := point.NewRule(0); point.IsCopy() && rule.Table == point.Table && rule.Priority >= copying.Priority-1 {
					require.Equal(t, flow.Rule{Table: rule.Table, Priority: copying.Priority - 1, Matches: copying.Matches[:1], Actions: copying.Actions[1:]}, rule)
				}
				// In this table a drop flow with the same match already hides the lower ones, and a provider network's packets are dropped too.
				if point.Table == flow.TableLocalSwitch {
					if rule.Table == point.Table && (rule.Priority == point.Priority || rule.Priority == point.Priority-1) {
						require.Empty(t, rule.Actions, "feature version %d: %s", featureVersion, rule)
						require.True(t, rule.Priority == point.Priority || slices.Equal(rule.Matches, point.Matches), "feature version %d: %s", featureVersion, rule)
					}
				} else if !point.IsCopy() && rule.Table == point.Table && rule.Priority <= flow.MissPriority && !isDisjoint(rule.Matches, point.Matches) {
					require.True(t, rule.Priority < flow.MissPriority && len(rule.Actions) == 0, "feature version %d: %s", featureVersion, rule)
					dropCount++
				}
			}
		}
		require.GreaterOrEqual(t, dropCount, 3)
	}
}
