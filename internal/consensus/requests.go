package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

const (
	// The limits on one node's unfinished requests. The count covers an election
	// after a silent failure at 20,000 proposals/s.
	maxPendingCount = 16384
	maxPendingBytes = 4 * MaxCommandSize

	// neverCurrentStaleness is reported until the first round has completed.
	neverCurrentStaleness = 24 * time.Hour
)

type outcome struct {
	result Result
	err    error
}

// Propose replicates command and returns once this node has applied it. It
// relays to the leader and waits out an election. If the error wraps ErrRefused,
// the command can never take effect; after any other error the outcome is
// unknown. The caller must not modify command afterwards.
func (n *Node) Propose(ctx context.Context, command []byte) (Result, error) {
	if len(command) > MaxCommandSize {
		return Result{}, replica.Refuse(fmt.Errorf("%w: %d bytes exceed %d", ErrTooLarge, len(command), MaxCommandSize))
	}
	return n.submitProposal(ctx, &replica.Proposal{Command: command})
}

func (n *Node) submitProposal(ctx context.Context, proposal *replica.Proposal) (Result, error) {
	return n.runRequest(ctx, int64(len(proposal.Command)), func(finish func(Result, error)) {
		proposal.Finish = func(data []byte, err error) { finish(Result{Index: proposal.Index, Data: data}, err) }
		n.replica.Propose(proposal)
	})
}

// WaitForRead returns the applied index once this node has applied every entry
// that was committed before the call.
func (n *Node) WaitForRead(ctx context.Context) (uint64, error) {
	result, err := n.runRequest(ctx, 0, func(finish func(Result, error)) {
		n.replica.Read(&replica.Read{Finish: func(index uint64, err error) { finish(Result{Index: index}, err) }})
	})
	return result.Index, err
}

// runRequest admits a request of size bytes, runs start in the Raft loop and waits for its outcome.
// A request counts against the limits until the replica finishes it, even if its caller has left.
func (n *Node) runRequest(ctx context.Context, size int64, start func(finish func(Result, error))) (Result, error) {
	if n.ctx.Err() != nil {
		return Result{}, replica.Refuse(ErrClosed)
	}
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	release := func() {
		n.pendingCount.Add(-1)
		n.pendingBytes.Add(-size)
	}
	if count, bytes := n.pendingCount.Add(1), n.pendingBytes.Add(size); count > maxPendingCount || bytes > maxPendingBytes {
		release()
		return Result{}, replica.Refuse(ErrOverloaded)
	}
	outcomes := make(chan outcome, 1)
	n.submit(func() {
		start(func(result Result, err error) {
			release()
			outcomes <- outcome{result, err}
		})
	})
	select {
	case finished := <-outcomes:
		return finished.result, finished.err
	case <-ctx.Done():
		return Result{}, ctx.Err()
	case <-n.ctx.Done():
		return Result{}, ErrClosed
	}
}

// GetCurrency returns the result of the periodic ReadIndex round. It is lock-free.
func (n *Node) GetCurrency() Currency {
	currency, now := n.currency.Load(), time.Since(n.startedAt)
	if !currency.IsValid {
		return Currency{Staleness: neverCurrentStaleness}
	}
	result := Currency{Staleness: now - currency.RoundStartedAt}
	if result.Staleness <= replica.PromptTimeout {
		result.CurrentFor = max(1, now-currency.CurrentSince)
	}
	return result
}
