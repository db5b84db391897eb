package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// TestMarkersIdentifyOnlyWorkloadFlows guards the benchmark against a change of the pipeline's match fields.
func TestMarkersIdentifyOnlyWorkloadFlows(t *testing.T) {
	topology, err := loadTopology()
	require.NoError(t, err)
	require.Len(t, topology.portNetworks, 1650)
	require.Len(t, topology.networkHosts[0], len(topology.hostPorts), "the padding must reach every switch")

	changes := []change{{marker: markerBase + 1, isAddition: true}, {marker: markerBase + 2, isAddition: true}}
	state := intent.NewState()
	outcome := intenttest.Apply(state, intenttest.NewRequest(append(topology.buildIntent(10), buildOperations(changes)...)...))
	require.Nil(t, outcome.Result.Error)

	var observed []change
	for _, compiled := range pipeline.New().Compile(slices.Values(view.Compute(state.Snapshot(), "hv-0"))) {
		match, _, _ := strings.Cut(compiled.String(), " actions=")
		if marker, found := parseMarker(match); found {
			observed = append(observed, change{marker: marker, isAddition: true})
		}
	}
	require.ElementsMatch(t, changes, observed)
}
