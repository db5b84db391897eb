package controller

import (
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// At feature version 1 the state machine must accept whatever the first release
// accepts. A controller therefore tries each transaction under the budgets,
// quotas and address rules of version 2, and proposes none that breaks them.

// maxInlineTrialWork bounds a trial that blocks Apply, to about 0.1 ms. It also
// bounds the growth that concurrent transactions can hide from each other's trials.
const maxInlineTrialWork = 512

// tryInline is intent.State.TryRequest on the local replica, which may lag.
func (m *stateMachine) tryInline(request *holdfastv1.ApplyRequest) (isViolation bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.TryRequest(request, maxInlineTrialWork)
}

func (m *stateMachine) hasOutcome(requestID string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.HasOutcome(requestID)
}

// needsTrial reports whether request must be started with startAfterTrial.
func (c *controller) needsTrial(request *holdfastv1.ApplyRequest) bool {
	if c.machine.settings.Load().FeatureVersion >= intent.FeatureVersion2 {
		return false
	}
	_, err := c.machine.tryInline(request)
	return err != nil
}

// startAfterTrial starts transaction unless it breaks a rule of feature version 2 in the current state.
func (c *controller) startAfterTrial(transaction *commit) {
	isViolation, err := c.runTrial(transaction)
	// The retry of a transaction that was applied must get its recorded outcome.
	if isViolation && !c.machine.hasOutcome(transaction.requestID) {
		transaction.finish(0, convertError(err))
		return
	}
	// Any other rejection is left to the state machine, which records it.
	if _, isRejection := errors.AsType[*intent.Error](err); err != nil && !isRejection {
		transaction.finish(0, err)
		return
	}
	transaction.needsTrial = false
	c.startTransactions(transaction)
}

func (c *controller) runTrial(transaction *commit) (isViolation bool, err error) {
	if len(transaction.command) <= maxSmallCommandBytes {
		isViolation, err = c.tryCurrent(transaction.ctx, transaction.command, c.machine.tryInline)
		if !errors.Is(err, intent.ErrTrialTooLarge) {
			return isViolation, err
		}
	}
	// The gate is held until the commit ends, so that the next trial sees its effect.
	leave, err := c.limits.trialGate.Enter(transaction.ctx, 1)
	if err != nil {
		return false, err
	}
	finish := transaction.finish
	transaction.finish = func(version uint64, err error) {
		leave()
		finish(version, err)
	}
	return c.tryCurrent(transaction.ctx, transaction.command, func(request *holdfastv1.ApplyRequest) (bool, error) {
		snapshot, release := c.machine.shareSnapshot()
		defer release()
		return snapshot.Fork().TryRequest(request, math.MaxInt)
	})
}

// tryCurrent calls try with the request in the command encoded, after waitForRead.
func (c *controller) tryCurrent(ctx context.Context, encoded []byte, try func(*holdfastv1.ApplyRequest) (bool, error)) (isViolation bool, err error) {
	if err := c.waitForRead(ctx); err != nil {
		return false, err
	}
	var command intent.Command
	if err := command.UnmarshalVT(encoded); err != nil {
		return false, connect.NewError(connect.CodeInternal, err)
	}
	return try(command.GetTransaction())
}
