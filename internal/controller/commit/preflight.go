package commit

import (
	"errors"
	"math"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// At feature version 1 the state machine must accept whatever the first release
// accepts. A controller therefore executes each transaction in advance under the
// budgets, quotas and address rules of version 2. At later versions it does so
// only to keep a transaction that seems to exceed the work budget, or that has a
// field of a later feature version, out of the log, and at versions 3 and 5 to apply
// the rules of the next version for the addresses of shared networks.
// For one that breaks a rule, it commits the rejection instead.

// These bound a preflight check that blocks Apply, to about 0.1 ms. They also
// bound the growth that concurrent transactions can hide from each other's checks.
const (
	maxInlinePreflightWork  = 512
	maxInlinePreflightBytes = 1 << 10
)

func (p *Pipeline) tryInline(request *holdfastv1.ApplyRequest) (isViolation bool, err error) {
	return p.config.Machine.TryRequest(request, maxInlinePreflightWork)
}

// failsInlinePreflight reports whether the feature version requires startAfterPreflight for request.
func (p *Pipeline) failsInlinePreflight(request *holdfastv1.ApplyRequest) bool {
	// Shared networks exist from feature version 3, and the state machine checks their addresses from 4. For link-local addresses and gateways, those are 5 and 6.
	featureVersion := p.config.Machine.GetSettings().FeatureVersion
	lacksAddressRules := featureVersion == intent.FeatureVersion3 || featureVersion == intent.FeatureVersion5
	if featureVersion >= intent.FeatureVersion2 && (!lacksAddressRules || !intent.MayClaimSharedAddress(request)) {
		return false
	}
	_, err := p.tryInline(request)
	return err != nil
}

// startAfterPreflight starts transaction, or its rejection if it breaks a rule of feature version 2 in the current state.
func (p *Pipeline) startAfterPreflight(transaction *Transaction) {
	isViolation, err := p.runPreflight(transaction)
	rejection, isRejection := errors.AsType[*intent.Error](err)
	switch {
	case isViolation:
		err = transaction.replaceWithRejection(rejection)
	case isRejection: // The state machine records any other rejection itself.
		err = nil
	}
	if err != nil {
		transaction.finish(0, err)
		return
	}
	transaction.needsPreflight = false
	p.startTransactions(transaction)
}

// replaceWithRejection makes the commit record rejection for its request_id, unless that already has an outcome.
func (t *Transaction) replaceWithRejection(rejection *intent.Error) error {
	var original intent.Command
	err := original.UnmarshalVT(t.command)
	if err != nil {
		return connect.NewError(connect.CodeInternal, err)
	}
	marker := intent.NewRejectionCommand(original.GetTransaction(), rejection)
	marker.Caller, marker.ExpiresAtMs = original.Caller, original.ExpiresAtMs
	t.command, err = marker.MarshalVT()
	return err
}

func (t *Transaction) decodeRequest() (*holdfastv1.ApplyRequest, error) {
	var command intent.Command
	if err := command.UnmarshalVT(t.command); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	return command.GetTransaction(), nil
}

func (p *Pipeline) runPreflight(transaction *Transaction) (isViolation bool, err error) {
	if len(transaction.command) <= maxInlinePreflightBytes {
		isViolation, err = p.tryCurrent(transaction, p.tryInline)
		if !errors.Is(err, intent.ErrPreflightTooLarge) {
			return isViolation, err
		}
	}
	// The gate is held until the commit ends, so that the next check sees its effect.
	leave, err := p.preflightGate.Enter(transaction.ctx, 1)
	if err != nil {
		return false, err
	}
	transaction.runBeforeFinish(leave)
	return p.tryCurrent(transaction, func(request *holdfastv1.ApplyRequest) (bool, error) {
		snapshot, release := p.config.Machine.ShareSnapshot()
		defer release()
		return snapshot.Fork().TryRequest(request, math.MaxInt)
	})
}

// tryCurrent calls try with the request of transaction, after waitForRead.
func (p *Pipeline) tryCurrent(transaction *Transaction, try func(*holdfastv1.ApplyRequest) (bool, error)) (isViolation bool, err error) {
	if err := p.config.WaitForRead(transaction.ctx); err != nil {
		return false, err
	}
	request, err := transaction.decodeRequest()
	if err != nil {
		return false, err
	}
	return try(request)
}
