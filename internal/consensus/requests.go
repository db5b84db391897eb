package consensus

import (
	"cmp"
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
	return n.waitForOutcome(ctx, func(finish func(Result, error)) { n.StartProposals([]Proposal{{Command: command, Finish: finish}}) })
}

// Proposal is a command and the receiver of its outcome.
type Proposal struct {
	Command []byte
	// Finish receives what Propose would return. It must not block. It is called
	// once, or not at all if the node stops.
	Finish func(Result, error)
	// Fence may be nil.
	Fence *Precondition
}

// StartProposals is Propose for several independent commands, in one step of
// the Raft loop. It does not wait for their outcomes, and does not retain proposals.
func (n *Node) StartProposals(proposals []Proposal) {
	admitted := make([]*replica.Proposal, 0, len(proposals))
	for _, proposal := range proposals {
		if submitted := (&replica.Proposal{Command: proposal.Command}); n.admitProposal(submitted, proposal.Finish) {
			proposal.Fence.attachTo(submitted)
			admitted = append(admitted, submitted)
		}
	}
	n.submit(func() {
		for _, proposal := range admitted {
			n.replica.Propose(proposal)
		}
	})
}

func (n *Node) submitProposal(ctx context.Context, proposal *replica.Proposal) (Result, error) {
	return n.waitForOutcome(ctx, func(finish func(Result, error)) {
		if n.admitProposal(proposal, finish) {
			GetPrecondition(ctx).attachTo(proposal)
			n.submit(func() { n.replica.Propose(proposal) })
		}
	})
}

// admitProposal connects proposal to finish, or passes a refusal to finish and returns false.
func (n *Node) admitProposal(proposal *replica.Proposal, finish func(Result, error)) bool {
	if err := n.admitRequest(len(proposal.Command)); err != nil {
		finish(Result{}, err)
		return false
	}
	proposal.Finish = func(data []byte, err error) {
		n.releaseRequest(len(proposal.Command))
		if err == nil {
			err = n.checkState()
		}
		finish(Result{Index: proposal.Index, Data: data}, err)
	}
	return true
}

// WaitForRead returns the applied index once this node has applied every entry
// that was committed before the call.
func (n *Node) WaitForRead(ctx context.Context) (uint64, error) {
	result, err := n.waitForOutcome(ctx, func(finish func(Result, error)) {
		if err := n.admitRequest(0); err != nil {
			finish(Result{}, err)
			return
		}
		read := &replica.Read{Finish: func(index uint64, err error) {
			n.releaseRequest(0)
			if cause := n.checkState(); cause != nil {
				err = replica.Refuse(cause)
			}
			finish(Result{Index: index}, err)
		}}
		n.submit(func() { n.replica.Read(read) })
	})
	return result.Index, err
}

// admitRequest returns a refusal, or counts a request of size bytes against the
// limits. It counts until the replica finishes it, even if its caller has left.
func (n *Node) admitRequest(size int) error {
	if size > MaxCommandSize {
		return replica.Refuse(fmt.Errorf("%w: %d bytes exceed %d", ErrTooLarge, size, MaxCommandSize))
	}
	if n.ctx.Err() != nil {
		return replica.Refuse(ErrClosed)
	}
	if err := n.checkState(); err != nil {
		return replica.Refuse(err)
	}
	if count, bytes := n.pendingCount.Add(1), n.pendingBytes.Add(int64(size)); count > maxPendingCount || bytes > maxPendingBytes {
		n.releaseRequest(size)
		return replica.Refuse(ErrOverloaded)
	}
	return nil
}

func (n *Node) releaseRequest(size int) {
	n.pendingCount.Add(-1)
	n.pendingBytes.Add(-int64(size))
}

// waitForOutcome calls start and returns what is passed to finish.
func (n *Node) waitForOutcome(ctx context.Context, start func(finish func(Result, error))) (Result, error) {
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	outcomes := make(chan outcome, 1)
	start(func(result Result, err error) { outcomes <- outcome{result, err} })
	select {
	case finished := <-outcomes:
		return finished.result, finished.err
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	select {
	case finished := <-outcomes: // A stopped node's refusal takes precedence.
		return finished.result, finished.err
	default:
		return Result{}, cmp.Or(ctx.Err(), ErrClosed)
	}
}

// GetReplicaLag returns the result of the periodic ReadIndex round. It is lock-free.
func (n *Node) GetReplicaLag() ReplicaLag {
	replicaLag, now := n.replicaLag.Load(), time.Since(n.startedAt)
	if !replicaLag.IsValid || n.checkState() != nil {
		return ReplicaLag{Staleness: neverCurrentStaleness, ExcessStaleness: neverCurrentStaleness}
	}
	result := ReplicaLag{Staleness: now - replicaLag.RoundStartedAt, Backlog: replicaLag.AnsweredRoundStartedAt - replicaLag.RoundStartedAt}
	result.ApplyBacklog = max(0, replicaLag.ReceivedRoundStartedAt-replicaLag.RoundStartedAt)
	result.ExcessStaleness = max(0, result.Staleness-replicaLag.DistanceAllowance)
	if result.ExcessStaleness <= replica.MaxStaleness {
		result.CurrentFor = max(1, now-replicaLag.CurrentSince)
	}
	return result
}
