package checker

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

// synthesizeSwitchLogs gives each hypervisor of run the log that the model expects: one batch
// for the setup, and one for each changesPerBatch later changes. Compiling whole tables would take hours.
func synthesizeSwitchLogs(run *history.Run, changesPerBatch int) {
	c := &checker{run: run}
	c.orderCalls()
	subscriptions := c.buildModel(c.replayTransactions())
	run.Switches = make([]history.SwitchLog, len(run.Hypervisors))
	forEachIndex(len(run.Hypervisors), func(index int, expected *timeline) {
		log := &run.Switches[index]
		log.Hypervisor = run.Hypervisors[index]
		c.buildTimeline(expected, subscriptions[log.Hypervisor])
		var encoder history.BatchEncoder
		previousPosition := 0
		for position, state := range expected.states {
			if position == 0 || position+1 < len(expected.states) && (c.getCall(expected.states[position+1].step).Setup || position%changesPerBatch != 0) {
				continue
			}
			batch := history.Batch{Time: c.getCall(state.step).Returned, Epoch: 1, Version: state.version, Digest: state.digest}
			batch.Writes.Adds = max(state.flowCount, log.Final.FlowCount) - log.Final.FlowCount
			batch.Writes.Deletes = max(state.flowCount, log.Final.FlowCount) - state.flowCount
			if log.Final.FlowCount > 0 {
				batch.Writes.Modifies = expected.countDifference(previousPosition, position) - batch.Writes.Adds - batch.Writes.Deletes
			}
			encoder.Append(batch)
			previousPosition = position
			log.Final.Writes.Adds += batch.Writes.Adds
			log.Final.Writes.Modifies += batch.Writes.Modifies
			log.Final.Writes.Deletes += batch.Writes.Deletes
			log.Final.FlowCount, log.Final.Fence.Epoch, log.Final.Fence.Version, log.FinalDigest = state.flowCount, 1, state.version, state.digest
		}
		// As a heartbeat does, the last batch brings the switch to the final version.
		log.Final.Fence.Version = c.versions[len(c.versions)-1]
		encoder.Append(history.Batch{Time: c.getCall(step(len(c.transactions))).Returned, Epoch: 1, Version: log.Final.Fence.Version, Digest: log.FinalDigest})
		log.Encoded = encoder.Bytes()
	})
}

func BenchmarkCheck(b *testing.B) {
	for _, load := range []struct {
		profile                  string
		seconds, changesPerBatch int
	}{{"small", 30, 1}, {"nalora", 75, 1}, {"nalora-2.5x", 75, 1}, {"nalora-10x", 75, 1}, {"region-0.05x", 40, 2}, {"region-0.5x", 40, 4}} {
		b.Run(fmt.Sprintf("%s/%ds", load.profile, load.seconds), func(b *testing.B) {
			generated := generateWorkload(b, load.profile, workload.Options{Duration: time.Duration(load.seconds) * time.Second, Services: true})
			s := newSimulation(b)
			s.applyWorkload(generated, func() {})
			run := s.buildRun()
			run.Hypervisors = generated.ListHypervisors()
			synthesizeSwitchLogs(run, load.changesPerBatch)
			for b.Loop() {
				start := time.Now()
				result := Check(run, Options{
					Logger:       slog.New(slog.NewTextHandler(b.Output(), nil)),
					OnDeliveries: func([]Delivery) { b.ReportMetric(time.Since(start).Seconds(), "s-to-latencies") },
				})
				assertViolations(b, result)
				b.ReportMetric(float64(result.Coverage.Batches), "batches")
			}
		})
	}
}
