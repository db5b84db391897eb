package checker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// Whole-table recompilation after every transaction is the reference for the
// model's fan-out. The transactions are arbitrary: ports change tenants,
// networks change routers, and hypervisors change tunnel IPs or are deleted. The
// feature version rises at another point for each seed, and never for the last.
func TestFanOutMatchesRecompilation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			generator := intenttest.NewGeneratorAt(seed, intent.FeatureVersion1)
			s := newSimulationAt(t, intent.FeatureVersion1, intenttest.ListHypervisors()...)
			var fanOuts []int
			for index := range uint64(200) {
				switch index {
				case 7 * seed:
					s.raiseFeatureVersion(intent.FeatureVersion2)
				case 8*seed + 1:
					generator.RaiseFeatureVersion(intent.FeatureVersion3)
					s.raiseFeatureVersion(intent.FeatureVersion3)
				case 8*seed + 60:
					generator.RaiseFeatureVersion(intent.FeatureVersion4)
					s.raiseFeatureVersion(intent.FeatureVersion4)
				case 8*seed + 100:
					generator.RaiseFeatureVersion(intent.FeatureVersion5)
					s.raiseFeatureVersion(intent.FeatureVersion5)
				default:
					s.apply(false, generator.GenerateValidRequest().Operations...)
				}
				fanOuts = append(fanOuts, s.synchronizeAll())
			}
			result := Check(s.buildRun(), Options{Seed: seed})
			assertViolations(t, result)
			for index, delivery := range result.Deliveries {
				if delivery.FanOut != fanOuts[index] || (delivery.Arrived != 0) != (delivery.FanOut > 0) {
					t.Fatalf("call %d has delivery %+v, expected fan-out %d", index, delivery, fanOuts[index])
				}
			}
		})
	}
}

// The bulk tenant's partitions are above maxRecompiledResources.
func TestLargePartitionsAreExact(t *testing.T) {
	t.Parallel()
	generated := generateWorkload(t, "nalora-0.01x", workload.Options{Rate: 1, Duration: 3 * time.Second, Fairness: true})
	s := newSimulation(t, "hv-0")
	s.applyWorkload(generated, func() { s.synchronizeAll() })
	for _, operation := range generated.Initial[len(generated.Initial)-5:] {
		port := operation.GetPut().GetPort()
		duplicate := port.CloneVT() // It has the same entries, except for its name.
		duplicate.Id += "-duplicate"
		for _, operations := range [][]*holdfastv1.Operation{
			{intenttest.Delete(intent.KindPort, port.Id), intenttest.Put(duplicate)}, {intenttest.Delete(intent.KindPort, duplicate.Id)}, {operation},
		} {
			s.apply(false, operations...)
			s.synchronizeAll()
		}
	}
	assertViolations(t, Check(s.buildRun(), Options{}))
}

// A batch that spans many transactions must write only their net difference.
func TestCoalescedBatchesAreExact(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		generator, random := intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 0))
		s := newSimulation(t, intenttest.ListHypervisors()...)
		for range 300 {
			s.apply(false, generator.GenerateValidRequest().Operations...)
			if hypervisor := selectElement(random, s.names); random.IntN(10) == 0 {
				s.acquire(hypervisor)
			} else if random.IntN(2) == 0 {
				s.synchronize(hypervisor)
			}
		}
		s.synchronizeAll()
		assertViolations(t, Check(s.buildRun(), Options{Seed: seed}))
	}
}

func TestFanOutIncludesHypervisorsWithoutAgents(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, "hv-0", "hv-1")
	s.applyWorkload(generateWorkload(t, "small", workload.Options{Duration: time.Second}), func() { s.synchronizeAll() })
	result := Check(s.buildRun(), Options{})
	assertViolations(t, result)
	if result.FanOutMean < 10 || result.FanOutP99 < 80 {
		t.Errorf("fan-out has mean %.1f and p99 %d, expected those of all 100 hypervisors", result.FanOutMean, result.FanOutP99)
	}
	if coverage := result.Coverage; coverage.DeliveredPackets == 0 || coverage.DeliveredPackets == coverage.TracedPackets {
		t.Errorf("coverage is %+v, expected delivered and dropped packets", coverage)
	}
}

// BenchmarkCheck reports the shape of each workload, and the time to check it
// with 40 agents that coalesce the whole load into one batch.

// A model and a switch that agree on a wrong table are found by the recompilation only.
func TestRecompilationFindsAWrongModel(t *testing.T) {
	s := newSimulation(t, "hv-0", "hv-1")
	s.applyWorkload(generateWorkload(t, "small", workload.Options{Duration: time.Second}), func() {})
	c := &checker{run: s.buildRun()}
	c.orderCalls()
	c.selectSamples()
	replayed := c.replayTransactions()
	final := step(len(c.transactions))
	recompileTables(replayed.final, c.samplesByStep[final], &progress{})
	subscriptions := c.buildModel(replayed)
	// The surplus flow is gone by the final step.
	subscriptions["hv-0"] = append(subscriptions["hv-0"], subscription{newFixedFragment([]flow.Flow{{Value: 1}}), span{1, final}})
	c.checkSwitches(subscriptions)
	c.compareSamples()
	if count := c.violations.counts[KindWrongTable]; count != sampledStepCount {
		t.Errorf("got %d wrong tables, expected one for each of the %d sampled steps", count, sampledStepCount)
	}
}
