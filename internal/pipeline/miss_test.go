package pipeline_test

import (
	"fmt"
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

// findShadowedRules returns those of rules that match some packets of point, and do not outrank its flow.
func findShadowedRules(rules []flow.Rule, point flow.MissPoint) []flow.Rule {
	return slices.DeleteFunc(slices.Clone(rules), func(rule flow.Rule) bool {
		return rule.Table != point.Table || rule.Priority > point.Priority || isDisjoint(rule.Matches, point.Matches)
	})
}

// A miss flow hides the flows of a lower priority, and Open vSwitch chooses freely between two of the same.
func TestMissFlowsTakeOnlyPacketsThatAreDropped(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4, intent.FeatureVersion5} {
		var rules []flow.Rule
		for _, current := range pipeline.New().Compile(slices.Values(computeGoldenView(t, featureVersion))) {
			rules = append(rules, current.Expand())
		}
		for _, point := range flow.MissPoints {
			t.Run(fmt.Sprintf("feature version %d, table %d", featureVersion, point.Table), func(t *testing.T) {
				shadowed := findShadowedRules(rules, point)
				if point.Table == flow.TableIPv6Neighbors && featureVersion < intent.FeatureVersion5 {
					require.Empty(t, shadowed)
					return
				}
				// Without the miss flow, this one takes all its packets, and hides the lower ones itself.
				expected := flow.Rule{Table: point.Table, Priority: point.Priority - 1}
				switch {
				case point.IsCopy():
					expected.Matches, expected.Actions = point.Matches[:1], point.NewRule(0).Actions[1:]
				case point.Table == flow.TableLocalSwitch:
					expected.Matches = point.Matches
				}
				shadowed = slices.DeleteFunc(shadowed, func(rule flow.Rule) bool {
					// A provider network's packets are dropped at the priority of the miss flow.
					isProviderDrop := point.Table == flow.TableLocalSwitch && rule.Priority == point.Priority && len(rule.Actions) == 0
					return rule.Priority < expected.Priority || isProviderDrop
				})
				require.Len(t, shadowed, 1)
				require.Equal(t, expected.String(), shadowed[0].String())
			})
		}
	}
}
