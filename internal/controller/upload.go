package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// maxDirectCommandBytes is about 600 ports, which take 5 ms to apply. A larger transaction is uploaded.
	maxDirectCommandBytes = 64 << 10
	// maxUploadRoundCount bounds the round trips for the slices after the first.
	maxUploadRoundCount = 16
	// idleTimeout is the time without a small transaction after which the cluster counts as idle.
	idleTimeout = time.Second
)

// isLarge reports whether the transaction would delay others as one entry.
func (c *commit) isLarge() bool {
	return len(c.command) > maxDirectCommandBytes || c.charge.cost.OperationCount >= admission.MaxInlineOperationCount
}

// needsUpload is for a large transaction. An upload takes twice as long, so an import
// into an idle cluster does without, and so does a retry that has an outcome.
// If isRateLimited, that time is free, and the slices tell the other controllers to wait.
func (m *stateMachine) needsUpload(transaction *commit, isRateLimited bool) bool {
	if m.settings.Load().FeatureVersion < intent.FeatureVersion2 {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return (isRateLimited || time.Since(m.lastSmallTransaction) < idleTimeout) && !m.state.HasOutcome(transaction.requestID)
}

func (c *controller) commitLargeTransaction(transaction *commit) {
	if c.machine.needsUpload(transaction, c.scheduler.IsRateLimited()) {
		version, err := c.commitAsUpload(transaction)
		if connect.CodeOf(err) != connect.CodeAborted {
			transaction.finish(version, err)
			return
		}
		// The upload has expired, or a CommitUpload whose leader was lost has ended
		// it. In that case the transaction's request_id has a recorded outcome.
		transaction.isRepeated, transaction.deadline = true, newCommitDeadline()
	}
	c.committer.startCommits(transaction)
}

// commitAsUpload replicates transaction in slices, between which other entries
// pass, and commits it when the replicas should have executed it speculatively.
func (c *controller) commitAsUpload(transaction *commit) (version uint64, err error) {
	// If the caller leaves, the outcome is unknown to it, and the commit goes on. Otherwise
	// every replica would have executed the transaction in vain, and would again for each retry.
	ctx, cancel := context.WithDeadline(context.WithoutCancel(transaction.ctx), newCommitDeadline())
	defer cancel()
	parts := intent.SplitUpload(transaction.command)
	uploadIndex, err := c.committer.commitCommand(ctx, intent.NewUploadSliceCommand(parts[0]), transaction.requestID)
	if err != nil {
		return 0, err
	}
	for round := range slices.Chunk(parts[1:], 1+len(parts)/maxUploadRoundCount) {
		var proposers sync.WaitGroup
		errs := make([]error, len(round))
		for position, part := range round {
			part.UploadIndex = uploadIndex
			proposers.Go(func() {
				_, errs[position] = c.committer.commitCommand(ctx, intent.NewUploadSliceCommand(part), transaction.requestID)
			})
		}
		proposers.Wait()
		if err := cmp.Or(errs...); err != nil {
			return 0, err
		}
	}
	rejection := c.machine.waitForSpeculation(ctx, uploadIndex)
	return c.committer.commitCommand(ctx, intent.NewCommitUploadCommand(uploadIndex, rejection), transaction.requestID)
}

// startAfterBlocker waits for at most maxSpeculationCount speculations and their timeouts.
func (c *controller) startAfterBlocker(transaction *commit) {
	<-transaction.blocker
	transaction.blocker = nil
	c.startTransactions(transaction)
}
