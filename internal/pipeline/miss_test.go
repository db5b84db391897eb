package pipeline_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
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
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4, intent.FeatureVersion5, intent.FeatureVersion6} {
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

// A stream of dropped packets empties a meter, which then drops the packet that would make a flow urgent.
func TestPortsOfTwoTenantsHaveSeparateMissMeters(t *testing.T) {
	first, second := newPort(0, 1, 1, "10.0.1.10"), newPort(0, 1+flow.MissMeterCount, 3, "10.0.1.10")
	topology := newTopology(first, second)
	topology.featureVersion = intent.FeatureVersion5
	device := trace.NewSwitch(compileWithOptions(topology.getRecords(0), entry.Version6Options))
	device.SetLearnedRules([]flow.Rule{flow.MissPoints[0].NewRule(flow.FirstMissTable)})
	var meters []flow.Meter
	device.ObserveAction = func(action flow.Action, _ trace.Packet, fields flow.Values) {
		if report, isReport := action.(flow.Report); isReport {
			point, _ := fields.TakeMissPoint(flow.TablePortMiss)
			require.Equal(t, flow.TableGroups, point.Table)
			require.Zero(t, fields[flow.RegisterRouted], "a replay restores this register")
			meters = append(meters, report.Meter)
		}
	}
	for _, sender := range []*port{first, second} {
		device.Receive(uint32(sender.slot), newRoutedPacket(sender, parseIP("10.0.2.10")))
	}
	require.Len(t, meters, 2)
	require.NotEqual(t, meters[0], meters[1], "both ports share a meter")
}
