package flow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

func TestRevisionReplacesAddsAndRemovesFlows(t *testing.T) {
	isDHCP := func(rule Rule) bool { return slices.Contains(rule.Matches, matchDHCPServer) }
	revision := newRevision([]*feature{{
		obsoletes:  isDHCP,
		successors: map[shape][]shape{shapePortVRRP: nil, shapePortUnfiltered: {shapePortZone}, shapePortAgent: {shapePortAgent, shapePortDelivery}},
	}})
	newPortFlow := func(kind shape) Flow { return newFlow(kind, 7, 0, 0) }
	earlier, unaffected := newPortFlow(shapePortVRRP), NewPortOutput(7, 1)
	converted := revision.Convert([]Flow{earlier, newPortFlow(shapePortVRRP), newPortFlow(shapePortAgent), unaffected, newPortFlow(shapePortUnfiltered), newPortFlow(shapePortVRRP)}, 1)
	require.Equal(t, earlier, converted[0])
	require.ElementsMatch(t, []Flow{newPortFlow(shapePortAgent), newPortFlow(shapePortDelivery).packFlags(), unaffected, newPortFlow(shapePortZone)}, converted[1:])

	host := AppendHost(nil, entry.Host{HasServices: true, HasVersion4Flows: true})
	converted = revision.Convert(slices.Clone(host), 0)
	require.Len(t, converted, len(host)-1)
	require.False(t, slices.ContainsFunc(converted, func(f Flow) bool { return isDHCP(f.Expand()) }))
}

func TestShapeNumbersDoNotOverlap(t *testing.T) {
	require.LessOrEqual(t, int(wideShapeLimit)+len(flagShapes), len(templates))
	for kind := range wideTemplates {
		isWide := new(newFlow(shape(kind), 0, 0, 0).Key).IsWide()
		require.False(t, wideTemplates[kind] != nil && !isWide || templates[kind] != nil && shape(kind) >= firstWideShape, "shape %d", kind)
	}
}

func TestAliasesShareTheBitsOfTheirRegisters(t *testing.T) {
	var values Values
	values.Set(FieldWideRegister3, Bits{0x0000000c_0000000d, 0x0000000e_0000000f})
	require.Equal(t, []Bits{{Low: 12}, {Low: 13}, {Low: 14}, {Low: 15}}, values[FieldRegister12:FieldRegister15+1])
	values.SetBits(FieldWideRegister3, 60, 8, Bits{Low: 0xfab})
	require.Equal(t, Bits{0x0000000c_0000000a, 0xb000000e_0000000f}, values.Get(FieldWideRegister3))

	values.Set(registerFlags, Bits{Low: 0xffffffff})
	values.Set(RegisterOrigin, Bits{Low: 2})
	require.Equal(t, Bits{Low: 0xff2fffff}, values.Get(registerFlags))
	require.Equal(t, Bits{Low: 2}, values.Get(RegisterOrigin))
}

func TestPacketResumesInTheLayoutInWhichItArrived(t *testing.T) {
	for name, test := range map[string]struct {
		arrived  []Match
		expected []Action
	}{
		"unpacked": {
			[]Match{matchExact(FieldRegister10, 1), matchExact(FieldRegister12, uint64(RequestUnverifiedARP)), matchExact(FieldRegister14, originProvider)},
			[]Action{SetField{FieldRegister10, 1}, SetField{FieldRegister14, originProvider}},
		},
		"packed": {
			[]Match{matchExact(FieldRegister10, originProvider<<20|uint64(RequestUnverifiedARP)<<8|1), matchExact(FieldRegister12, 0x20010db8)},
			[]Action{SetField{FieldRegister10, originProvider<<20 | 1}, SetField{FieldRegister12, 0x20010db8}},
		},
	} {
		packetFields := NewPacketFields(test.arrived)
		require.Equal(t, uint64(RequestUnverifiedARP), packetFields[RegisterRequest], name)
		packetFields[RegisterRequest] = 0
		require.Equal(t, test.expected, NewResumeActions(&packetFields), name)
	}
}
