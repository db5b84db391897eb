package commit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// Timeout bounds a write or a read barrier whose caller set no
// deadline. It is far below intent.RequestRetention, so a repeated proposal is
// always deduplicated.
const Timeout = 30 * time.Second

// expiryInterval is the resolution of Timeout for writes.
const expiryInterval = 250 * time.Millisecond

// Transaction is the replication of one command.
type Transaction struct {
	// ctx is the caller's. Once it has ended, the command is not proposed again.
	ctx context.Context
	// command must carry requestID, so that proposing it again is idempotent.
	command   []byte
	requestID string
	// finish is called exactly once, with the version at which the command took
	// effect, and must not block. Its error is a *connect.Error, and is a refusal
	// only if no proposal can ever take effect.
	finish func(version uint64, err error)
	// fence is nil unless the command belongs to a maintenance call.
	fence *consensus.Precondition
	// charge is set for a transaction.
	charge Charge
	// needsAuthorization makes startTransactions call startAfterAuthorization.
	needsAuthorization bool
	// needsPreflight makes startTransactions call startAfterPreflight.
	needsPreflight bool
	// blocker, unless it is nil, makes startTransactions call startAfterBlocker.
	blocker <-chan struct{}
	// unsupported is zero unless command is its marker.
	unsupported unsupportedFieldError
	// audit, unless it is nil, is added to command when that is first proposed.
	audit *intent.Audit

	deadline   time.Time
	isRepeated bool
}

type proposalOutcome struct {
	transaction *Transaction
	result      consensus.Result
	err         error
}

// committer replicates commands, and proposes them again when the leader is lost.
// One goroutine finishes all of them, which keeps the audit log off the state
// machine's goroutine and needs no goroutine, timer or channel per command.
type committer struct {
	// startProposals is consensus.Node.StartProposals.
	startProposals func([]consensus.Proposal)
	hasOutcomes    chan struct{}

	mutex sync.Mutex
	// pending is nil once run has returned.
	pending  map[*Transaction]struct{}
	outcomes []proposalOutcome
}

func newCommitter(startProposals func([]consensus.Proposal)) *committer {
	return &committer{startProposals: startProposals, hasOutcomes: make(chan struct{}, 1), pending: map[*Transaction]struct{}{}}
}

func newCommitDeadline() time.Time { return time.Now().Add(Timeout) }

// startCommits proposes commits together, each as a log entry of its own.
func (c *committer) startCommits(commits ...*Transaction) {
	if len(commits) == 0 {
		return
	}
	deadline := newCommitDeadline()
	proposals := make([]consensus.Proposal, len(commits))
	for index, started := range commits {
		phasetrace.RecordRequest(phasetrace.RequestAdmitted, started.requestID)
		if !started.isRepeated {
			started.deadline = deadline
		}
		if started.audit != nil {
			field, _ := (&intent.Command{Audit: started.audit}).MarshalVT() // It has no field that can fail to marshal.
			started.command, started.audit = append(started.command, field...), nil
		}
		proposals[index] = consensus.Proposal{Command: started.command, Fence: started.fence, Finish: func(result consensus.Result, err error) {
			c.queueOutcome(proposalOutcome{started, result, err})
		}}
	}
	if c.addPending(commits) {
		c.startProposals(proposals)
		return
	}
	for _, refused := range commits {
		refused.fail(fmt.Errorf("%w: %w", consensus.ErrRefused, consensus.ErrClosed))
	}
}

// addPending returns false if the committer has stopped.
func (c *committer) addPending(commits []*Transaction) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		return false
	}
	for _, added := range commits {
		c.pending[added] = struct{}{}
	}
	return true
}

// queueOutcome drops the outcome of a commit that has expired.
func (c *committer) queueOutcome(outcome proposalOutcome) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isPending := c.pending[outcome.transaction]; isPending {
		c.moveToOutcomes(outcome)
	}
}

// moveToOutcomes requires mutex.
func (c *committer) moveToOutcomes(outcome proposalOutcome) {
	delete(c.pending, outcome.transaction)
	c.outcomes = append(c.outcomes, outcome)
	if len(c.outcomes) == 1 {
		wait.Signal(c.hasOutcomes)
	}
}

// run finishes commits until ctx ends or nodeDone is closed, and then fails those that remain.
func (c *committer) run(ctx context.Context, nodeDone <-chan struct{}) {
	ticker := time.NewTicker(expiryInterval)
	defer ticker.Stop()
	var spare []proposalOutcome
	for isRunning := true; isRunning; {
		select {
		case <-c.hasOutcomes:
		case now := <-ticker.C:
			c.expireCommits(now)
		case <-nodeDone:
			isRunning = false
		case <-ctx.Done():
			isRunning = false
		}
		if !isRunning {
			c.stopCommits()
		}
		spare = c.finishOutcomes(spare)
	}
}

func (c *committer) expireCommits(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for pending := range c.pending {
		if !now.Before(pending.deadline) {
			c.moveToOutcomes(proposalOutcome{transaction: pending, err: context.DeadlineExceeded})
		}
	}
}

func (c *committer) stopCommits() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for pending := range c.pending {
		c.moveToOutcomes(proposalOutcome{transaction: pending, err: consensus.ErrClosed})
	}
	c.pending = nil
}

// finishOutcomes replaces the queued outcomes with spare, which is empty, and returns the next spare.
func (c *committer) finishOutcomes(spare []proposalOutcome) []proposalOutcome {
	c.mutex.Lock()
	outcomes := c.outcomes
	c.outcomes = spare
	c.mutex.Unlock()
	var repeated []*Transaction
	for _, outcome := range outcomes {
		switch finished := outcome.transaction; {
		case outcome.err == nil:
			finished.finish(finished.unsupported.restoreCause(decodeResult(outcome.result)))
		case errors.Is(outcome.err, consensus.ErrLeaderLost) && finished.ctx.Err() == nil && time.Now().Before(finished.deadline):
			finished.isRepeated = true
			repeated = append(repeated, finished)
		default:
			finished.fail(outcome.err)
		}
	}
	c.startCommits(repeated...)
	clear(outcomes)
	return outcomes[:0]
}

// SetAudit puts audit into the log entry that decides the outcome of t. It requires feature version 5.
func (t *Transaction) SetAudit(audit *intent.Audit) { t.audit = audit }

// runBeforeFinish makes finish call release first.
func (t *Transaction) runBeforeFinish(release func()) {
	finish := t.finish
	t.finish = func(version uint64, err error) {
		release()
		finish(version, err)
	}
}

// fail finishes the commit with the error of its last proposal.
func (t *Transaction) fail(err error) {
	// The refusal of a later proposal says nothing about an earlier one.
	if !t.isRepeated && errors.Is(err, consensus.ErrRefused) {
		t.finish(0, apiserver.ConvertError(err))
	} else {
		t.finish(0, t.newUnknownOutcome(err))
	}
}

func (t *Transaction) newUnknownOutcome(cause error) error {
	code := connect.CodeUnavailable
	if errors.Is(cause, context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded
	}
	if t.fence != nil {
		return connect.NewError(code, fmt.Errorf("the outcome is unknown; repeat the call: %w", cause))
	}
	return connect.NewError(code, fmt.Errorf("the outcome is unknown; retry with request_id %q: %w", t.requestID, cause))
}

type commitOutcome struct {
	version uint64
	err     error
}

// waitForOutcome passes the commit to start, and returns its outcome after any finish that it has.
func (t *Transaction) waitForOutcome(start func(...*Transaction)) (uint64, error) {
	outcomes, finish := make(chan commitOutcome, 1), t.finish
	t.finish = func(version uint64, err error) {
		if finish != nil {
			finish(version, err)
		}
		outcomes <- commitOutcome{version, err}
	}
	if t.ctx.Err() == nil {
		start(t)
	}
	select {
	case outcome := <-outcomes:
		return outcome.version, outcome.err
	case <-t.ctx.Done():
		return 0, t.newUnknownOutcome(t.ctx.Err())
	}
}

// commitCommand replicates command, which must carry requestID, and returns what Transaction.finish receives.
func (c *committer) commitCommand(ctx context.Context, command *intent.Command, requestID string) (uint64, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return 0, connect.NewError(connect.CodeInternal, err)
	}
	return (&Transaction{ctx: ctx, command: encoded, requestID: requestID, fence: consensus.GetPrecondition(ctx)}).waitForOutcome(c.startCommits)
}

func decodeResult(applied consensus.Result) (uint64, error) {
	if len(applied.Data) == 0 {
		return applied.Index, nil
	}
	var result intent.Result
	if err := result.UnmarshalVT(applied.Data); err != nil {
		return 0, connect.NewError(connect.CodeInternal, err)
	}
	switch {
	case result.Error == nil:
		return result.Version, nil
	case result.Error.Field == intent.FieldIssuedAt:
		// Another attempt of the request may have been applied, so this is not a definite failure.
		return 0, connect.NewError(connect.CodeOutOfRange, result.Error)
	}
	return 0, apiserver.ConvertError(result.Error)
}
