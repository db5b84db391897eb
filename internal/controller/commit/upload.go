package commit

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/statemachine"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// maxUploadRoundCount bounds the round trips for the slices after the first.
	maxUploadRoundCount = 16
)

// isLarge reports whether the transaction would delay others as one entry.
func (t *Transaction) isLarge() bool {
	return len(t.command) > statemachine.MaxDirectCommandBytes || t.charge.cost.OperationCount >= admission.MaxInlineOperationCount
}

func (p *Pipeline) commitLargeTransaction(transaction *Transaction) {
	if p.config.Machine.NeedsUpload(transaction.requestID, len(transaction.command), p.Scheduler.IsRateLimited()) {
		version, err := p.commitAsUpload(transaction)
		if connect.CodeOf(err) != connect.CodeAborted {
			transaction.finish(version, err)
			return
		}
		// The upload has expired or was abandoned, or a CommitUpload whose leader was lost has ended
		// it. In that case the transaction's request_id has a recorded outcome.
		transaction.isRepeated, transaction.deadline = true, newCommitDeadline()
	}
	p.committer.startCommits(transaction)
}

// commitAsUpload replicates transaction in slices, between which other entries
// pass, and commits it when the replicas should have executed it speculatively.
func (p *Pipeline) commitAsUpload(transaction *Transaction) (version uint64, err error) {
	// If the caller leaves, the outcome is unknown to it, and the commit goes on. Otherwise
	// every replica would have executed the transaction without a commit, and would again for each retry.
	ctx, cancel := context.WithDeadline(context.WithoutCancel(transaction.ctx), newCommitDeadline())
	defer cancel()
	parts := intent.SplitUpload(transaction.command)
	uploadIndex, err := p.committer.commitCommand(ctx, intent.NewUploadSliceCommand(parts[0]), transaction.requestID)
	if err != nil {
		return 0, err
	}
	for round := range slices.Chunk(parts[1:], 1+len(parts)/maxUploadRoundCount) {
		var proposers sync.WaitGroup
		errs := make([]error, len(round))
		for position, part := range round {
			part.UploadIndex = uploadIndex
			proposers.Go(func() {
				_, errs[position] = p.committer.commitCommand(ctx, intent.NewUploadSliceCommand(part), transaction.requestID)
			})
		}
		proposers.Wait()
		if err := cmp.Or(errs...); err != nil {
			return 0, err
		}
	}
	rejection := p.config.Machine.WaitForSpeculation(ctx, uploadIndex)
	if rejection.GetCode() == intent.Code_ABORTED {
		return 0, connect.NewError(connect.CodeAborted, rejection)
	}
	command := intent.NewCommitUploadCommand(uploadIndex, rejection)
	if command.Audit = transaction.audit.CloneVT(); command.Audit != nil {
		command.Audit.Caller, command.Audit.RequestId = transaction.charge.caller, transaction.requestID
	}
	return p.committer.commitCommand(ctx, command, transaction.requestID)
}

// startAfterBlocker waits for at most maxSpeculationCount speculations and their timeouts.
func (p *Pipeline) startAfterBlocker(transaction *Transaction) {
	<-transaction.blocker
	transaction.blocker = nil
	p.startTransactions(transaction)
}
