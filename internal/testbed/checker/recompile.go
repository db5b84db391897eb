package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/testbed/history"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// maxSampledBatches limits the sweeps, and the other batches, whose whole table is recompiled.
const maxSampledBatches = 256

// tableSample is a table that a switch held.
type tableSample struct {
	hypervisor string
	version    uint64
	digest     flow.Digest
	priority   uint64 // Random. The lowest are selected.
}

// sampledStep is the intent at one step, with the samples of that step.
type sampledStep struct {
	snapshot *intent.Snapshot
	samples  []tableSample
}

type sampleCandidates struct{ finals, sweeps, others []tableSample }

// add offers a switch's final table, its sweeps and a few random batches.
func (s *sampleCandidates) add(log *history.SwitchLog, batches, sweeps []history.Batch, seed uint64) {
	if len(batches) == 0 {
		return
	}
	random := rand.New(rand.NewPCG(seed, 0))
	s.finals = append(s.finals, tableSample{log.Hypervisor, log.Final.Fence.Version, log.FinalDigest, 0})
	for _, sweep := range sweeps {
		s.sweeps = append(s.sweeps, tableSample{log.Hypervisor, sweep.Version, sweep.Digest, random.Uint64()})
	}
	for range 3 {
		batch := batches[random.IntN(len(batches))]
		s.others = append(s.others, tableSample{log.Hypervisor, batch.Version, batch.Digest, random.Uint64()})
	}
}

func (s *sampleCandidates) selectSamples() []tableSample {
	samples := s.finals
	for _, candidates := range [][]tableSample{s.sweeps, s.others} {
		slices.SortFunc(candidates, func(a, b tableSample) int { return cmp.Compare(a.priority, b.priority) })
		samples = append(samples, candidates[:min(len(candidates), maxSampledBatches)]...)
	}
	return samples
}

func compileTable(views *view.Computer, hypervisor string) []flow.Flow {
	return pipeline.New().Compile(slices.Values(views.Compute(hypervisor)))
}

// recompileTables compares each sample with the product's own from-scratch
// computation of the whole table, which shares no state with the model.
func (c *checker) recompileTables(sampled sampledStep, phase *progress) {
	views := view.NewComputer(sampled.snapshot)
	forEachIndex(len(sampled.samples), func(index int, _ *struct{}) {
		defer phase.doneCount.Add(1)
		sample := sampled.samples[index]
		flows := compileTable(views, sample.hypervisor)
		if digest := flow.ComputeDigest(flows); digest != sample.digest {
			c.violations.addf(KindWrongTable, "%s has a table with digest %x at version %d, but its view compiles to %d flows with digest %x",
				sample.hypervisor, sample.digest, sample.version, len(flows), digest)
		}
	})
}
