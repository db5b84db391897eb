package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// expiryInterval is the resolution of replicationTimeout for writes.
const expiryInterval = 250 * time.Millisecond

// commit is the replication of one command.
type commit struct {
	// ctx is the caller's. Once it has ended, the command is not proposed again.
	ctx context.Context
	// command must carry requestID, so that proposing it again is idempotent.
	command   []byte
	requestID string
	// finish is called exactly once, with the version at which the command took
	// effect, and must not block. Its error is a *connect.Error, and is a refusal
	// only if no proposal can ever take effect.
	finish func(version uint64, err error)
	// charge is set for a transaction.
	charge tenantCharge
	// needsPreflight makes startTransactions call startAfterPreflight.
	needsPreflight bool
	// blocker, unless it is nil, makes startTransactions call startAfterBlocker.
	blocker <-chan struct{}

	deadline   time.Time
	isRepeated bool
}

type proposalOutcome struct {
	commit *commit
	result consensus.Result
	err    error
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
	pending  map[*commit]struct{}
	outcomes []proposalOutcome
}

func newCommitter(startProposals func([]consensus.Proposal)) *committer {
	return &committer{startProposals: startProposals, hasOutcomes: make(chan struct{}, 1), pending: map[*commit]struct{}{}}
}

func newCommitDeadline() time.Time { return time.Now().Add(replicationTimeout) }

// startCommits proposes commits together, each as a log entry of its own.
func (c *committer) startCommits(commits ...*commit) {
	if len(commits) == 0 {
		return
	}
	deadline := newCommitDeadline()
	proposals := make([]consensus.Proposal, len(commits))
	for index, started := range commits {
		if !started.isRepeated {
			started.deadline = deadline
		}
		proposals[index] = consensus.Proposal{Command: started.command, Finish: func(result consensus.Result, err error) {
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
func (c *committer) addPending(commits []*commit) bool {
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
	if _, isPending := c.pending[outcome.commit]; isPending {
		c.moveToOutcomes(outcome)
	}
}

// moveToOutcomes requires mutex.
func (c *committer) moveToOutcomes(outcome proposalOutcome) {
	delete(c.pending, outcome.commit)
	if c.outcomes = append(c.outcomes, outcome); len(c.outcomes) == 1 {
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
			c.moveToOutcomes(proposalOutcome{commit: pending, err: context.DeadlineExceeded})
		}
	}
}

func (c *committer) stopCommits() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for pending := range c.pending {
		c.moveToOutcomes(proposalOutcome{commit: pending, err: consensus.ErrClosed})
	}
	c.pending = nil
}

// finishOutcomes replaces the queued outcomes with spare, which is empty, and returns the next spare.
func (c *committer) finishOutcomes(spare []proposalOutcome) []proposalOutcome {
	c.mutex.Lock()
	outcomes := c.outcomes
	c.outcomes = spare
	c.mutex.Unlock()
	var repeated []*commit
	for _, outcome := range outcomes {
		switch finished := outcome.commit; {
		case outcome.err == nil:
			finished.finish(decodeResult(outcome.result))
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

// runBeforeFinish makes finish call release first.
func (c *commit) runBeforeFinish(release func()) {
	finish := c.finish
	c.finish = func(version uint64, err error) {
		release()
		finish(version, err)
	}
}

// fail finishes the commit with the error of its last proposal.
func (c *commit) fail(err error) {
	// The refusal of a later proposal says nothing about an earlier one.
	if !c.isRepeated && errors.Is(err, consensus.ErrRefused) {
		c.finish(0, convertError(err))
	} else {
		c.finish(0, c.newUnknownOutcome(err))
	}
}

func (c *commit) newUnknownOutcome(cause error) error {
	code := connect.CodeUnavailable
	if errors.Is(cause, context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded
	}
	return newError(code, "the outcome is unknown; retry with request_id %q: %w", c.requestID, cause)
}

type commitOutcome struct {
	version uint64
	err     error
}

// commitWaiter passes the outcome of one commit to waitForCommit. Its capacity is 1.
type commitWaiter chan commitOutcome

func (w commitWaiter) finish(version uint64, err error) { w <- commitOutcome{version, err} }

// waitForCommit passes started, whose finish must call that of w, to start and returns its outcome.
func (w commitWaiter) waitForCommit(started *commit, start func(...*commit)) (uint64, error) {
	if started.ctx.Err() == nil {
		start(started)
	}
	select {
	case outcome := <-w:
		return outcome.version, outcome.err
	case <-started.ctx.Done():
		return 0, started.newUnknownOutcome(started.ctx.Err())
	}
}

// commitCommand replicates command, which must carry requestID, and returns what commit.finish receives.
func (c *committer) commitCommand(ctx context.Context, command *intent.Command, requestID string) (uint64, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return 0, connect.NewError(connect.CodeInternal, err)
	}
	waiter := make(commitWaiter, 1)
	return waiter.waitForCommit(&commit{ctx: ctx, command: encoded, requestID: requestID, finish: waiter.finish}, c.startCommits)
}
