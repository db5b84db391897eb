package pipeline_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// listRulesOfUnusedFields has the fields and actions that the sample tables lack.
func listRulesOfUnusedFields() []flow.Rule {
	matchWide := func(field flow.Field, value flow.Bits) flow.Match {
		return flow.Match{Field: field, Value: value, Mask: field.FullMask()}
	}
	match := func(field flow.Field, value uint64) flow.Match { return matchWide(field, flow.Bits{Low: value}) }
	address, prefixMask := flow.Bits{High: 0x20010db8 << 32, Low: 1 << 63}, flow.Bits{High: 1<<64 - 1, Low: 1 << 63}
	ipv6, icmp := match(flow.FieldEthType, flow.EthTypeIPv6), match(flow.FieldProtocol, flow.ProtocolICMPv6)
	isValid := flow.Match{Field: flow.FieldConntrackState, Value: flow.Bits{Low: flow.StateTracked}, Mask: flow.Bits{Low: flow.StateTracked | flow.StateInvalid}}
	return []flow.Rule{
		{Matches: []flow.Match{match(flow.FieldConntrackLabel, 0), ipv6}, Actions: []flow.Action{
			flow.CommitMark{Zone: flow.RegisterSlot, Mark: flow.RegisterMark, Label: flow.FieldWideRegister3, Table: 1},
		}},
		{Matches: []flow.Match{{Field: flow.FieldConntrackLabel, Value: address, Mask: prefixMask}, ipv6}, Actions: []flow.Action{
			flow.MoveBits{Source: flow.FieldConntrackLabel, Destination: flow.RegisterOwner, Offset: 3, BitCount: 1},
			flow.CommitMark{Zone: flow.RegisterSlot, Mark: flow.RegisterMark, Label: flow.RegisterOwner, Table: 1, Force: true},
		}},
		{Matches: []flow.Match{
			isValid, matchWide(flow.FieldConntrackSourceIPv6, address), {Field: flow.FieldConntrackDestinationIPv6, Value: address, Mask: prefixMask},
			match(flow.FieldConntrackProtocol, flow.ProtocolUDP), ipv6, match(flow.FieldProtocol, flow.ProtocolUDP),
		}, Actions: []flow.Action{flow.Move{Source: flow.FieldConntrackSourceIPv6, Destination: flow.FieldWideRegister3}}},
		{Matches: []flow.Match{
			ipv6, match(flow.FieldProtocol, flow.ProtocolTCP), matchWide(flow.FieldSourceIPv6, address), match(flow.FieldTTL, 255), match(flow.FieldTCPSource, 1), match(flow.FieldTCPDestination, 80),
		}, Actions: []flow.Action{
			flow.Push{Field: flow.FieldSourceIPv6}, flow.Pop{Field: flow.FieldWideRegister3}, flow.SetWideField{Field: flow.FieldSourceIPv6, Value: address},
			flow.SetField{Field: flow.FieldTCPDestination, Value: 8080},
		}},
		{Matches: []flow.Match{
			ipv6, icmp, match(flow.FieldICMPv6Type, 135), match(flow.FieldICMPv6Code, 0), matchWide(flow.FieldNeighborTarget, address), match(flow.FieldNeighborSourceMAC, 2<<40),
		}, Actions: []flow.Action{
			flow.Move{Source: flow.FieldNeighborTarget, Destination: flow.FieldSourceIPv6}, flow.Move{Source: flow.FieldNeighborSourceMAC, Destination: flow.FieldEthDestination},
			flow.SetField{Field: flow.FieldICMPv6Type, Value: 136},
		}},
		{Matches: []flow.Match{ipv6, icmp, match(flow.FieldICMPv6Type, 136), match(flow.FieldICMPv6Code, 0), match(flow.FieldNeighborTargetMAC, 2<<40)},
			Actions: []flow.Action{flow.Move{Source: flow.FieldEthSource, Destination: flow.FieldNeighborTargetMAC}}},
	}
}

// Open vSwitch must return each flow in the bytes that it was written in, or every Synchronize would rewrite it.
func TestOpenVSwitchAgreesOnTheTextAndTheBytesOfUnusedFields(t *testing.T) {
	hypervisor := startOVSHypervisor(t, 0)
	connection, err := openflow.Dial(t.Context(), filepath.Join(hypervisor.Directory, ovstest.Bridge+".mgmt"), time.Minute, func() {})
	require.NoError(t, err)
	defer connection.Close()
	var puts []openflow.Flow
	var expected, decoded []string
	for index, rule := range listRulesOfUnusedFields() {
		rule.Priority = uint16(index)
		puts, expected = append(puts, openflow.EncodeRule(rule)), append(expected, rule.String())
	}
	require.NoError(t, connection.StageBundle(nil, puts))
	require.NoError(t, connection.CommitBundle())
	require.Equal(t, expected, hypervisor.dumpFlows(t))

	dumped, err := connection.DumpFlows(0, 0)
	require.NoError(t, err)
	for _, current := range dumped {
		decoded = append(decoded, current.String()) // It names a flow as foreign unless its encoding is equal.
	}
	slices.Sort(decoded)
	require.Equal(t, expected, decoded)
}
