package commit

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// A replica that lags admits an identity whose revocation it has not applied. From feature version 4
// the command therefore names its caller, and the state machine denies it. Before that, a replica trusts
// its revocations only for authorizationLease, and a revocation is acknowledged after that time.

const authorizationLease = 500 * time.Millisecond

// GetRevocationDelay returns the time after the commit of a revocation from which no new transaction of its identity can take effect.
func (p *Pipeline) GetRevocationDelay() time.Duration {
	const delay = authorizationLease + authorizationLease/10 // The margin covers the rates of two clocks.
	if p.config.Machine.GetSettings().FeatureVersion < intent.FeatureVersion4 {
		return delay
	}
	// Another replica may still lack the raise, and hold a lease from before it.
	return max(0, delay-p.config.Machine.GetFeatureVersionAge())
}

// authorizeTransaction is for feature versions below 4. It fails if the caller of transaction is revoked, or arranges for a later check.
func (p *Pipeline) authorizeTransaction(transaction *Transaction) error {
	// The settings are read after the lag, so they are at least that recent.
	transaction.needsAuthorization = p.config.GetReplicaLag().Staleness > authorizationLease
	return p.checkCaller(transaction)
}

func (p *Pipeline) checkCaller(transaction *Transaction) error {
	if caller := transaction.charge.caller; p.config.Machine.GetSettings().IsRevoked(caller) {
		return apiserver.NewRevocationError(caller)
	}
	return nil
}

// startAfterAuthorization starts transaction unless the current state has revoked its caller.
func (p *Pipeline) startAfterAuthorization(transaction *Transaction) {
	err := p.config.WaitForRead(transaction.ctx)
	if err == nil {
		err = p.checkCaller(transaction)
	}
	if err != nil {
		transaction.finish(0, err)
		return
	}
	transaction.needsAuthorization = false
	p.startTransactions(transaction)
}
