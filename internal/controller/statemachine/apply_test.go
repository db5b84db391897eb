package statemachine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestApplyPublishesEveryEntryOfAnyBatchSize(t *testing.T) {
	sessionServer := newTestHub(t)
	machine, reference, generator := New(), intent.NewStateAt(intent.FeatureVersion1), intenttest.NewGeneratorAt(1, intent.FeatureVersion1)
	machine.Attach(Observers{SessionServer: sessionServer})

	const pipelineSize = maxGroupSize * pipelineDepth
	for _, batchSize := range []int{1, maxGroupSize, maxGroupSize + 1, pipelineSize, pipelineSize + 1, 5*pipelineSize + 3, 2} {
		var entries []consensus.Entry
		var expectedFailures []bool
		for position := range batchSize {
			entry := consensus.Entry{Index: reference.GetVersion() + 1}
			var command *intent.Command
			if position%7 != 6 {
				command = intent.NewTransactionCommand(generator.GenerateRequest())
				var err error
				entry.Command, err = command.MarshalVT()
				require.NoError(t, err)
			}
			entries = append(entries, entry)
			expectedFailures = append(expectedFailures, reference.Apply(entry.Index, time.Time{}, command).Result.GetError() != nil)
		}

		var failures []bool
		for _, result := range machine.Apply(entries) {
			failures = append(failures, result != nil)
		}
		require.Equal(t, expectedFailures, failures, "batch size %d", batchSize)
		for _, hypervisor := range intenttest.ListHypervisors() {
			version, records := sessionServer.GetRecords(hypervisor)
			require.Equal(t, reference.GetVersion(), version)
			require.ElementsMatch(t, view.Compute(reference.Snapshot(), hypervisor), records, "batch size %d, %s", batchSize, hypervisor)
		}
	}
}

func TestLaterBatchesExecuteWhileAPublicationIsBlocked(t *testing.T) {
	sessionServer, unblocked := newTestHub(t), make(chan struct{})
	machine, reference, generator := New(), intent.NewStateAt(intent.FeatureVersion1), intenttest.NewGeneratorAt(1, intent.FeatureVersion1)
	machine.Attach(Observers{SessionServer: sessionServer, OnExecutions: func(...admission.Execution) { <-unblocked }})

	batchSizes := []int{4 * maxGroupSize, 1, maxGroupSize + 1, 1, 3}
	finishedSizes := make(chan int, len(batchSizes))
	for _, batchSize := range batchSizes {
		var entries []consensus.Entry
		for range batchSize {
			index, command := reference.GetVersion()+1, intent.NewTransactionCommand(generator.GenerateRequest())
			entries = append(entries, consensus.Entry{Index: index, Command: encodeCommand(t, command)})
			reference.Apply(index, time.Time{}, command)
		}
		machine.StartApply(entries, func(results [][]byte) { finishedSizes <- len(results) })
	}
	machine.Inspect(func(snapshot *intent.Snapshot) { require.Equal(t, reference.GetVersion(), snapshot.GetVersion()) })
	require.Empty(t, finishedSizes)

	close(unblocked)
	for _, batchSize := range batchSizes {
		require.Equal(t, batchSize, <-finishedSizes)
	}
	for _, hypervisor := range intenttest.ListHypervisors() {
		version, records := sessionServer.GetRecords(hypervisor)
		require.Equal(t, reference.GetVersion(), version)
		require.ElementsMatch(t, view.Compute(reference.Snapshot(), hypervisor), records, hypervisor)
	}
}
