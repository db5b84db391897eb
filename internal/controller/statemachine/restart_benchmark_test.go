package statemachine

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/controller/goruntime"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// BenchmarkRestart times the phases of a restart that follow the opening of the log: it
// restores the imported intent of -profile, with and without the increments of 36 s of its load, and replays 100,000 changes. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	goruntime.Configure()
	go goruntime.TuneGarbageCollector(b.Context())
	profile, err := workload.ParseProfile(*benchmarkProfile)
	require.NoError(b, err)
	load := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 20_000, Duration: 41 * time.Second})
	log := benchmarkLog{machine: New(), rate: profile.Rate}
	log.machine.state = intent.NewState()
	log.applyEntries(b, log.encodeEntries(b, slices.Collect(slices.Chunk(load.Initial, 1000))), 4)
	var checkpoint bytes.Buffer
	_, err = log.machine.state.Peek().WriteTo(&checkpoint)
	require.NoError(b, err)
	b.ReportMetric(float64(checkpoint.Len())/(1<<20), "checkpoint-MiB")
	var changes [][]*holdfastv1.Operation
	for _, change := range load.Changes {
		changes = append(changes, change.Operations)
	}
	checkpointIndex, entries := log.lastIndex, log.encodeEntries(b, changes)
	entries, replayed := entries[:len(entries)-100_000], entries[len(entries)-100_000:]
	log.machine.TakeIncrement()
	var increments [][]byte
	for part := range slices.Chunk(entries, 40_000) {
		log.applyEntries(b, part, 500)
		var increment bytes.Buffer
		_, err = log.machine.TakeIncrement().WriteTo(&increment)
		require.NoError(b, err)
		increments = append(increments, increment.Bytes())
	}
	b.ReportMetric(float64(len(slices.Concat(increments...)))/(1<<20), "increments-MiB")

	var state *intent.State
	measurePhase(b, "decode", 1, func() { state, err = intent.ReadCheckpoint(bytes.NewReader(checkpoint.Bytes())) })
	require.NoError(b, err)
	measurePhase(b, "derive", 1, func() { view.DeriveState(state.Peek()) })
	measurePhase(b, "derive-and-store", 1, func() { view.NewStore(entry.NewSeed("cluster"), checkpointIndex, view.DeriveState(state.Peek())) })
	log.machine = newBenchmarkMachine(b)
	measurePhase(b, "restore", 1, func() { require.NoError(b, log.machine.Restore(checkpointIndex, bytes.NewReader(checkpoint.Bytes()))) })
	log.machine = newBenchmarkMachine(b)
	measurePhase(b, "with-increments", 1, func() {
		require.NoError(b, restoreIncrements(log.machine, replayed[0].Index-1, &checkpoint, increments))
	})
	measurePhase(b, "replay", len(replayed), func() { log.applyEntries(b, replayed, 500) })
}
