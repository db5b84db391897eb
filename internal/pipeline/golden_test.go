package pipeline_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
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
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// computeGoldenView returns the view of hv-0 for testdata/intent.yaml and extraFiles.
func computeGoldenView(t *testing.T, featureVersion uint32, extraFiles ...string) []entry.Record {
	content, err := intentfile.Read(append([]string{"testdata/intent.yaml"}, extraFiles...), nil)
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

// Releases b605e35 and 92ef98e4 wrote these files. An entry that differs fails the digests between
// releases, and a flow that differs is rewritten by the upgrade of an agent.
func TestEntriesAndFlowsOfReleasedFeatureVersionsAreUnchanged(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4, intent.FeatureVersion5} {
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

// Open vSwitch reports a flow in the bytes that it was written in, so an agent that encodes it otherwise rewrites it.
func TestOpenFlowEncodingOfReleasedFlowsIsUnchanged(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion4, intent.FeatureVersion5} {
		var lines []string
		for _, current := range pipeline.New().Compile(slices.Values(computeGoldenView(t, featureVersion))) {
			encoded := openflow.EncodeRule(current.Expand())
			lines = append(lines, fmt.Sprintf("%d %d %x %x", encoded.Table, encoded.Priority, encoded.Match, encoded.Instructions))
		}
		slices.Sort(lines)
		requireGoldenFile(t, fmt.Sprintf("openflow-%d.golden", featureVersion), []string{fmt.Sprintf("sha256=%x", sha256.Sum256([]byte(strings.Join(lines, "\n"))))})
	}
}

func TestRaiseTo5ChangesOnlyEntriesOfProviderNetworks(t *testing.T) {
	before := computeGoldenView(t, intent.FeatureVersion4)
	isProvider := map[uint32]bool{}
	for _, record := range before {
		if record.Kind() == entry.KindProvider {
			isProvider[record.Partition.Number()] = true
		}
	}
	for _, removed := range subtractSet(before, computeGoldenView(t, intent.FeatureVersion5)) {
		switch removed.Partition.Kind() {
		case entry.PartitionNetwork, entry.PartitionServices:
			require.True(t, isProvider[removed.Partition.Number()], "%+v", removed)
		default:
			require.True(t, removed.Kind() == entry.KindMember && removed.Member().IsInProvider, "%+v", removed)
		}
	}
}

func TestPackedFlagsChangeOnlyTheFlowsThatUseThem(t *testing.T) {
	before := computeGoldenView(t, intent.FeatureVersion4)
	unpacked := pipeline.New().Compile(slices.Values(before))
	packed := pipeline.New().Compile(slices.Values(append(before, entry.Record{Entry: entry.OptionPackedFlags.Encode()})))
	usesFreedRegister := regexp.MustCompile(`(?i)reg1[2-5]`)
	for _, removed := range subtractSet(unpacked, packed) {
		require.Regexp(t, `(?i)reg1[02-5]`, removed.String())
		require.NotContains(t, flow.FormatTable(packed), removed.String(), "a flow is rewritten without a change")
	}
	optionFlows := flow.AppendOptionStatic(nil, entry.OptionPackedFlags)
	for _, current := range subtractSet(packed, optionFlows) {
		require.NotRegexp(t, usesFreedRegister, current.String())
	}
	require.Len(t, packed, len(unpacked)+len(optionFlows))
	t.Logf("%d of %d flows change", len(subtractSet(unpacked, packed)), len(unpacked))
}
