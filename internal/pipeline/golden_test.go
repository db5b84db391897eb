package pipeline_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// computeGoldenView returns the view of hv-0 for testdata/intent.yaml.
func computeGoldenView(t *testing.T, featureVersion uint32) []entry.Record {
	content, err := intentfile.Read([]string{"testdata/intent.yaml"}, nil)
	require.NoError(t, err)
	request := intenttest.NewRequest()
	for _, item := range content.Items {
		request.Operations = append(request.Operations, item.Operation)
	}
	state := intent.NewStateAt(featureVersion)
	require.Nil(t, intenttest.Apply(state, request).Result.Error)
	return view.Compute(state.Snapshot(), "hv-0")
}

func requireGoldenFile(t *testing.T, name string, lines []string) {
	expected, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	require.Equal(t, string(expected), strings.Join(lines, "\n")+"\n")
}

// Release b605e35 wrote these files. An entry that differs fails the digests between
// releases, and a flow that differs is rewritten by the upgrade of an agent.
func TestEntriesAndFlowsOfReleasedFeatureVersionsAreUnchanged(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		records := computeGoldenView(t, featureVersion)
		var lines []string
		var summary entry.Summary
		for _, record := range records {
			lines = append(lines, fmt.Sprintf("partition=%#x key=%016x value=%016x", record.Partition, record.Key, record.Value))
			summary.Add(entry.NewSeed("golden").Summarize(record))
		}
		lines = append(lines, fmt.Sprintf("count=%d digest=%016x%016x", summary.Count, summary.DigestHigh, summary.DigestLow))
		requireGoldenFile(t, fmt.Sprintf("entries-%d.golden", featureVersion), lines)
		requireGoldenFile(t, fmt.Sprintf("table-%d.golden", featureVersion), flow.FormatTable(pipeline.New().Compile(slices.Values(records))))
	}
}
