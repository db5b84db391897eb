// Package commit is the write path of a controller. It validates a transaction, admits it when its
// tenant has its turn, and replicates it, as one log entry or as an upload, until its outcome is known.
package commit

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/statemachine"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Config configures a Pipeline.
type Config struct {
	Machine *statemachine.Machine
	// StartProposals is consensus.Node.StartProposals.
	StartProposals func([]consensus.Proposal)
	// WaitForRead returns when Machine has every write that was acknowledged before the call.
	WaitForRead func(context.Context) error
	// GetReplicaLag is consensus.Node.GetReplicaLag.
	GetReplicaLag func() consensus.ReplicaLag
	// MaxQueuedCalls is that of admission.Config.
	MaxQueuedCalls int
	// GetSenderPressure returns admission.Measurements.SenderPressure.
	GetSenderPressure func() float64
	// GetMasterLag returns admission.Measurements.MasterLag.
	GetMasterLag func() time.Duration
	// GetBacklogs returns admission.Measurements.DeliveryDelay and TailDeliveryDelay.
	GetBacklogs func() (typical, tail time.Duration)
}

// Pipeline is safe for concurrent use.
type Pipeline struct {
	// Scheduler must be given the executions of Config.Machine.
	Scheduler *admission.Scheduler[*Transaction]

	config        Config
	committer     *committer
	preflightGate *apiserver.Gate
	outcomes      *outcomeLimiter
}

type queuedCommit = admission.Request[*Transaction]

// NewPipeline returns a pipeline whose transactions finish while Run runs.
func NewPipeline(config Config) *Pipeline {
	p := &Pipeline{config: config, committer: newCommitter(config.StartProposals), preflightGate: apiserver.NewGate("large transactions", 1)}
	p.outcomes = newOutcomeLimiter(defaultOutcomeLimits)
	p.Scheduler = admission.NewScheduler(admission.Config[*Transaction]{
		MaxQueuedCalls: config.MaxQueuedCalls, GetMeasurements: p.getMeasurements, Start: p.startQueued,
		Refuse: func(refused *queuedCommit) { refuseTransaction(refused.Item) },
	})
	return p
}

// Run fails the remaining transactions and returns when ctx ends. Those in the log also fail once nodeDone is closed.
func (p *Pipeline) Run(ctx context.Context, nodeDone <-chan struct{}) {
	var tasks sync.WaitGroup
	tasks.Go(func() { p.Scheduler.Run(ctx) })
	p.committer.run(ctx, nodeDone)
	tasks.Wait()
}

// CommitCommand replicates command, which must carry requestID, without admission and with the consensus.Precondition of ctx.
// It returns the version at which it took effect.
func (p *Pipeline) CommitCommand(ctx context.Context, command *intent.Command, requestID string) (uint64, error) {
	return p.committer.commitCommand(ctx, command, requestID)
}

// PrepareTransaction validates and encodes request, after it has set a missing request_id and expiry.
// Once the transaction is submitted, finish gets its outcome, and must not block.
func (p *Pipeline) PrepareTransaction(ctx context.Context, request *holdfastv1.ApplyRequest, charge Charge, finish func(version uint64, err error)) (*Transaction, error) {
	if p.Scheduler.IsFull(charge.key) || !p.outcomes.admitOutcome(p.config.Machine.GetRequestBytes()) {
		return nil, charge.refusal
	}
	isRetriable := apiserver.IsRetriable(request)
	if request.RequestId == "" {
		request.RequestId = rand.Text()
	}
	if request.IssuedAt == nil {
		request.IssuedAt = p.NewIssuedAt()
	}
	command, proposal, err := p.EncodeTransaction(request)
	unsupported, isUnsupported := errors.AsType[unsupportedFieldError](err)
	if isUnsupported && isRetriable {
		charge.cost.OperationCount += request.SizeVT() / admission.BytesPerOperation
		request.Operations = nil // They have not been validated, so the caller must not check or log them.
		request = unsupported.newMarker(request)
		if command, proposal, err = p.EncodeTransaction(request); err != nil {
			err = unsupported // No release accepts its request_id or issued_at.
		}
	}
	if err != nil {
		return nil, err
	}
	charge.cost.OperationCount += max(proposal.OperationCount, len(command)/admission.BytesPerOperation)
	transaction := &Transaction{
		ctx: ctx, command: command, requestID: request.RequestId, charge: charge, finish: finish, blocker: p.config.Machine.FindBlocker(request),
		needsPreflight: proposal.ExceedsBudget || proposal.NeedsRaise || p.failsInlinePreflight(request) || p.mayDivideReleases(request), unsupported: unsupported,
	}
	if p.config.Machine.GetSettings().FeatureVersion < intent.FeatureVersion4 {
		return transaction, p.authorizeTransaction(transaction)
	}
	attempt := &intent.Command{Caller: charge.caller}
	if request.IssuedAt == nil {
		attempt.ExpiresAtMs = p.config.Machine.GetAttemptExpiry()
	}
	fields, err := attempt.MarshalVT()
	transaction.command = append(command, fields...)
	return transaction, err
}

// NewIssuedAt returns the issued_at of a command whose caller has set none, or nil. From feature version 4 a
// command expires without a clock. Before that it does without an expiry, unless the leader would accept the local time.
func (p *Pipeline) NewIssuedAt() *timestamppb.Timestamp {
	if p.config.Machine.GetSettings().FeatureVersion >= intent.FeatureVersion4 || !p.config.Machine.IsClockConfirmed() {
		return nil
	}
	return timestamppb.Now()
}

func (p *Pipeline) getMeasurements() admission.Measurements {
	machine := p.config.Machine
	batchSeconds, squaredBatchSeconds := machine.TakeBatchSeconds()
	deliveryDelay, tailDeliveryDelay := p.config.GetBacklogs()
	return admission.Measurements{
		BatchSeconds: batchSeconds, SquaredBatchSeconds: squaredBatchSeconds, ReplicaBacklog: p.config.GetReplicaLag().Backlog,
		DeliveryDelay: deliveryDelay, TailDeliveryDelay: tailDeliveryDelay, SenderPressure: p.config.GetSenderPressure(),
		MasterLag: p.config.GetMasterLag(), OutcomePressure: p.outcomes.measurePressure(machine.GetRequestBytes(), machine.GetRecordedRequestCount()),
	}
}

// EncodeTransaction returns the command for request, unless request is invalid in every state.
// Its error is final without a record in the log, so it must not depend on settings or resources.
func (p *Pipeline) EncodeTransaction(request *holdfastv1.ApplyRequest) (command []byte, proposal intent.Proposal, err error) {
	command, err = intent.NewTransactionCommand(request).MarshalVT()
	if err != nil {
		return nil, proposal, connect.NewError(connect.CodeInternal, err)
	}
	// The request is the command's only field.
	if err := statemachine.CheckUnknownFields(command[len(command)-request.SizeVT():]); err != nil {
		return nil, proposal, unsupportedFieldError{cmp.Or(apiserver.GetDecodingError(request), err)}
	}
	proposal, err = intent.CheckProposal(request, p.config.Machine.GetSettings())
	if err != nil {
		return nil, proposal, apiserver.ConvertError(err)
	}
	return command, proposal, nil
}

func refuseTransaction(refused *Transaction) { refused.finish(0, refused.charge.refusal) }

// admitTransaction reports whether the caller must start transaction. Otherwise it is queued or has finished.
func (p *Pipeline) admitTransaction(transaction *Transaction) bool {
	switch charge := &transaction.charge; p.Scheduler.Submit(queuedCommit{
		Item: transaction, Key: charge.key, Cost: charge.cost, ByteCount: len(transaction.command), Done: transaction.ctx.Done(),
	}) {
	case admission.Refused:
		refuseTransaction(transaction)
		return false
	case admission.Queued:
		return false
	case admission.AdmittedToWindow:
		transaction.runBeforeFinish(func() { p.Scheduler.FinishAdmitted(charge.cost) })
	case admission.Admitted:
	}
	return true
}

// SubmitTransactions starts each transaction when its tenant has its turn. It overwrites the slice, and does not block.
func (p *Pipeline) SubmitTransactions(transactions ...*Transaction) {
	admitted := transactions[:0]
	for _, transaction := range transactions {
		if p.admitTransaction(transaction) {
			admitted = append(admitted, transaction)
		}
	}
	p.startTransactions(admitted...)
}

// CommitTransaction submits transaction and returns its outcome, which is unknown if its context ends first.
func (p *Pipeline) CommitTransaction(transaction *Transaction) (version uint64, err error) {
	return transaction.waitForOutcome(p.SubmitTransactions)
}

func (p *Pipeline) startQueued(requests []*queuedCommit) {
	transactions := make([]*Transaction, len(requests))
	for index, request := range requests {
		finish := request.Item.finish
		request.Item.finish = func(version uint64, err error) {
			p.Scheduler.FinishQueued(request, err == nil)
			finish(version, err)
		}
		transactions[index] = request.Item
	}
	p.startTransactions(transactions...)
}

// startTransactions starts the commits of transactions that have been admitted. It does not block.
func (p *Pipeline) startTransactions(transactions ...*Transaction) {
	direct := transactions[:0]
	for _, transaction := range transactions {
		switch {
		case transaction.needsAuthorization:
			go p.startAfterAuthorization(transaction)
		case transaction.blocker != nil:
			go p.startAfterBlocker(transaction)
		case transaction.needsPreflight:
			go p.startAfterPreflight(transaction)
		case transaction.isLarge():
			go p.commitLargeTransaction(transaction)
		default:
			direct = append(direct, transaction)
		}
	}
	p.committer.startCommits(direct...)
}
