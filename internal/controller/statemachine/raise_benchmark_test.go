package statemachine

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// BenchmarkRaise measures for how long a raise occupies the apply loop, without agents. Run it with -benchtime 1x.
func BenchmarkRaise(b *testing.B) {
	profile, err := workload.ParseProfile(*benchmarkProfile)
	require.NoError(b, err)
	load := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 1, Duration: time.Second})
	log := benchmarkLog{machine: New(), rate: profile.Rate}
	log.machine.Attach(Observers{SessionServer: newTestHub(b)})
	log.applyEntries(b, log.encodeEntries(b, slices.Collect(slices.Chunk(load.Initial, 1000))), 4)
	raise := consensus.Entry{Index: log.lastIndex + 1, Command: encodeCommand(b, intent.NewRaiseCommand(intent.SupportedFeatureVersion))}
	runtime.GC()
	measurePhase(b, "raise", 1, func() { log.applyEntries(b, []consensus.Entry{raise}, 1) })
}
