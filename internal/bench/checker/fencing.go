package checker

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// checkCompleteness checks that the batches account for the switch's final
// state, so that no write bypassed the log.
func (c *checker) checkCompleteness(log *history.SwitchLog, batches []history.Batch) {
	if len(batches) == 0 {
		c.violations.addf(KindMissingEvidence, "%s never applied a batch", log.Hypervisor)
		return
	}
	last := batches[len(batches)-1]
	logged := vswitch.State{Fence: log.Final.Fence, RejectedBatches: log.Final.RejectedBatches}
	logged.Fence.Epoch, logged.Fence.Version = last.Epoch, last.Version
	for _, batch := range batches {
		logged.Writes.Adds += batch.Writes.Adds
		logged.Writes.Modifies += batch.Writes.Modifies
		logged.Writes.Deletes += batch.Writes.Deletes
		logged.IdenticalWrites += batch.IdenticalWrites
	}
	logged.FlowCount = logged.Writes.Adds - logged.Writes.Deletes
	if logged != log.Final || last.Digest != log.FinalDigest {
		c.violations.addf(KindMissingEvidence, "the batches of %s add up to %+v with digest %x, but the switch ends at %+v with digest %x",
			log.Hypervisor, logged, last.Digest, log.Final, log.FinalDigest)
	}
}

// checkFencing checks P3, and that each snapshot was current. It reports the
// first violation of each kind only, because one usually implies many more.
//
// An epoch is the Raft index of its Acquire, and an agent leaves an epoch before
// it asks for the next. So no batch of an epoch has a version at or above the
// next epoch, or is applied after a client or the switch has seen that index committed.
func (c *checker) checkFencing(hypervisor string, batches []history.Batch) {
	epochs := slices.Clone(c.grants[hypervisor])
	for index, batch := range batches {
		if index == 0 || batch.Epoch != batches[index-1].Epoch {
			epochs = append(epochs, batch.Epoch)
		}
	}
	slices.Sort(epochs)

	report := c.violations.newFirstOnlyReporter()
	var previous history.Batch
	var nextEpoch, highestEpoch uint64
	var supersededAt history.Time
	for index, batch := range batches {
		if index == 0 || batch.Epoch != previous.Epoch {
			nextEpoch, supersededAt = 0, endOfTime
			if position, _ := slices.BinarySearch(epochs, batch.Epoch+1); position < len(epochs) {
				nextEpoch, supersededAt = epochs[position], c.findCommitTime(epochs[position])
			}
		}
		if batch.Epoch < previous.Epoch || batch.Version < previous.Version {
			report(KindFenceRegression, "%s went from epoch %d, version %d to epoch %d, version %d",
				hypervisor, previous.Epoch, previous.Version, batch.Epoch, batch.Version)
		}
		if batch.Version < batch.Epoch {
			report(KindStaleSnapshot, "%s applied version %d in epoch %d, from a replica that had not applied the Acquire",
				hypervisor, batch.Version, batch.Epoch)
		}
		if nextEpoch != 0 && max(batch.Version, highestEpoch) >= nextEpoch {
			report(KindSupersededEpoch, "%s applied version %d in epoch %d, which epoch %d had superseded",
				hypervisor, batch.Version, batch.Epoch, nextEpoch)
		} else if batch.Time.Add(-c.options.ClockUncertainty) > supersededAt {
			report(KindSupersededEpoch, "%s applied a batch of epoch %d at least %s after epoch %d was committed",
				hypervisor, batch.Epoch, batch.Time.Sub(supersededAt), nextEpoch)
		}
		previous, highestEpoch = batch, max(highestEpoch, batch.Epoch)
	}
}
