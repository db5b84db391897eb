package checker

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// Besides all final tables, those of samplesPerStep hypervisors are recompiled at each of sampledStepCount steps.
const (
	sampledStepCount = 64
	samplesPerStep   = 8
)

// tableSample is one hypervisor's table at one step, by two computations that share no
// state: the model's, with which every batch is compared, and the product's from scratch.
type tableSample struct {
	hypervisor        string
	step              step
	modeled, compiled flow.Digest
}

// selectSamples sets samples. Apart from the last step, it draws from the setup's last step and the later ones.
func (c *checker) selectSamples() {
	last, first := step(len(c.transactions)), step(0)
	for first < last && c.getCall(first+1).Setup {
		first++
	}
	random := rand.New(rand.NewPCG(c.options.Seed, 0))
	c.samplesByStep, c.samplesByHypervisor = map[step][]*tableSample{}, map[string][]*tableSample{}
	addSample := func(hypervisor string, at step) {
		sample := &tableSample{hypervisor: hypervisor, step: at}
		c.samplesByStep[at], c.samplesByHypervisor[hypervisor] = append(c.samplesByStep[at], sample), append(c.samplesByHypervisor[hypervisor], sample)
		c.result.Coverage.RecompiledTables++
	}
	for _, offset := range random.Perm(int(last - first))[:min(int(last-first), sampledStepCount)] {
		for _, index := range random.Perm(len(c.run.Hypervisors))[:min(len(c.run.Hypervisors), samplesPerStep)] {
			addSample(c.run.Hypervisors[index], first+step(offset))
		}
	}
	for _, hypervisor := range c.run.Hypervisors {
		addSample(hypervisor, last)
	}
}

func compileTable(views *view.Computer, hypervisor string) []flow.Flow {
	return pipeline.New().Compile(slices.Values(views.Compute(hypervisor)))
}

// recompileTables sets the compiled digests of samples, whose step snapshot is at.
// A digest is a sum, so a partition that many tables share is compiled once.
func recompileTables(snapshot *intent.Snapshot, samples []*tableSample, phase *progress) {
	views := view.NewComputer(snapshot)
	var digests sync.Map // From entry.PartitionID to flow.Digest.
	forEachIndex(len(samples), func(index int, flows *[]flow.Flow) {
		defer phase.doneCount.Add(1)
		sample := samples[index]
		var local []entry.Record // They decide which static flows the table has.
		for _, records := range views.ComputePartitions(sample.hypervisor) {
			if len(records) == 0 {
				continue
			}
			id := records[0].Partition
			if id.Kind() == entry.PartitionLocalPorts {
				local = records
				continue
			}
			digest, found := digests.Load(id)
			if !found {
				*flows = (*flows)[:0]
				for _, record := range records {
					*flows = compilers[snapshot.GetFeatureVersion()].AppendFlows(*flows, record)
				}
				digest, _ = digests.LoadOrStore(id, flow.ComputeDigest(*flows))
			}
			sample.compiled += digest.(flow.Digest)
		}
		sample.compiled += flow.ComputeDigest(pipeline.New().Compile(slices.Values(local)))
	})
}

func (c *checker) compareSamples() {
	for _, samples := range c.samplesByHypervisor {
		for _, sample := range samples {
			if sample.modeled != sample.compiled {
				c.violations.addf(KindWrongTable, "the view of %s at version %d compiles to a table with digest %x, but the model expects digest %x",
					sample.hypervisor, c.versions[sample.step], sample.compiled, sample.modeled)
			}
		}
	}
}
