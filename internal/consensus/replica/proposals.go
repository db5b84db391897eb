package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// Package consensus exports and documents these errors.
var (
	ErrRefused       = errors.New("refused")
	ErrNoMajority    = errors.New("no controller majority is reachable")
	ErrOverloaded    = errors.New("too many proposals are pending")
	ErrInvalidChange = errors.New("invalid membership change")
	ErrLeaderLost    = errors.New("leader was lost before the outcome was known")
)

const (
	// majorityTimeout is how long a request waits out an election.
	majorityTimeout = 700 * time.Millisecond
	// outcomeGracePeriod is how long a proposal outlives its leader. The next
	// leader's first commit normally comes sooner, and determines its outcome.
	outcomeGracePeriod = 40 * time.Millisecond
	// requestTimeout bounds the wait for a leader that is alive but does not answer.
	requestTimeout = 10 * time.Second
	retryInterval  = 5 * time.Millisecond
)

// Refuse returns an error that wraps ErrRefused and cause.
func Refuse(cause error) error { return fmt.Errorf("%w: %w", ErrRefused, cause) }

// Proposal is a command or a membership change.
type Proposal struct {
	Command []byte
	Change  *schema.Change
	// These are the fields of schema.RelayedProposal.
	Fence                 uint64
	WrittenKeys, ReadKeys []uint64
	// Finish is called exactly once: by the replica with an error, or by the host
	// with the state machine's result. It must not block.
	Finish func(result []byte, err error)
	// Index is set when the proposal is committed.
	Index uint64

	submittedAt, expiresAt time.Duration
	// term is the only term in which the current attempt can be appended.
	term uint64
}

// proposalState is the proposer's side. A proposal is in one of three collections.
type proposalState struct {
	// queued proposals have no attempt that can take effect, so refusing them is exact.
	queued     []*Proposal
	dispatchAt time.Duration
	// inflight[i] is the attempt numbered firstSequence+i, or nil once it is resolved.
	inflight      []*Proposal
	firstSequence uint64
	// committed proposals wait for the state machine, in index order.
	committed []*Proposal
}

// Propose submits proposal. The caller bounds the number of unfinished proposals.
func (r *Replica) Propose(proposal *Proposal) {
	proposal.submittedAt = r.now
	r.queued = append(r.queued, proposal)
}

func (r *Replica) isMajorityLost() bool { return r.now-r.majoritySeenAt > majorityTimeout }

// isRefusingRequests reports whether proposals and reads are refused without asking a leader.
// A removed member cannot leave that to the leader, which may apply the removal later.
func (r *Replica) isRefusingRequests() bool {
	return (r.leader == nil && r.isMajorityLost()) || r.isRemoved()
}

func (r *Replica) dispatchProposals() {
	if len(r.queued) == 0 {
		return
	}
	if r.isRefusingRequests() {
		r.refuseQueuedProposals()
	}
	for len(r.queued) > 0 && r.leader != nil && r.now >= r.dispatchAt {
		r.dispatchRelay()
	}
}

// dispatchRelay sends one message of queued proposals to the leader, which may be this replica.
func (r *Replica) dispatchRelay() {
	relay := &schema.Relay{Term: r.term, Nonce: r.nonce}
	size := 0
	for _, proposal := range r.queued {
		size += len(proposal.Command)
		if size > maxAppendBytes && len(relay.Proposals) > 0 {
			break
		}
		sequence := r.firstSequence + uint64(len(r.inflight)+len(relay.Proposals))
		relay.Proposals = append(relay.Proposals, &schema.RelayedProposal{
			Sequence: sequence, Command: proposal.Command, Change: proposal.Change,
			Fence: proposal.Fence, WrittenKeys: proposal.WrittenKeys, ReadKeys: proposal.ReadKeys,
		})
	}
	if r.leader != r.self && !r.sendControl(r.leader, &schema.Control{Body: &schema.Control_Relay{Relay: relay}}) {
		r.dispatchAt = r.now + retryInterval
		return
	}
	sent := r.queued[:len(relay.Proposals)]
	for _, proposal := range sent {
		proposal.term, proposal.expiresAt = r.term, r.now+requestTimeout
	}
	r.inflight = append(r.inflight, sent...)
	clear(sent)
	r.queued = r.queued[len(sent):]
	if r.leader == r.self {
		r.receiveRelay(r.self, relay)
	}
}

// takeInflightProposal resolves an attempt. It returns nil if it was resolved before.
func (r *Replica) takeInflightProposal(sequence uint64) *Proposal {
	offset := sequence - r.firstSequence
	if offset >= uint64(len(r.inflight)) {
		return nil
	}
	proposal := r.inflight[offset]
	r.inflight[offset] = nil
	for len(r.inflight) > 0 && r.inflight[0] == nil {
		r.inflight = r.inflight[1:]
		r.firstSequence++
	}
	return proposal
}

// takeInflightProposals resolves and returns the attempts that satisfy predicate.
func (r *Replica) takeInflightProposals(predicate func(*Proposal) bool) (taken []*Proposal) {
	firstSequence := r.firstSequence
	for i, proposal := range r.inflight {
		if proposal != nil && predicate(proposal) {
			taken = append(taken, r.takeInflightProposal(firstSequence+uint64(i)))
		}
	}
	return taken
}

func (r *Replica) receiveRefusal(refusal *schema.Refusal) {
	if refusal.Nonce != r.nonce {
		return
	}
	for _, sequence := range refusal.Sequences {
		proposal := r.takeInflightProposal(sequence)
		switch {
		case proposal == nil:
		case refusal.Reason == schema.Reason_REASON_OVERLOADED:
			proposal.Finish(nil, Refuse(ErrOverloaded))
		case refusal.Reason == schema.Reason_REASON_INVALID:
			proposal.Finish(nil, Refuse(fmt.Errorf("%w: %s", ErrInvalidChange, refusal.Detail)))
		case refusal.Reason == schema.Reason_REASON_STALE_FENCE:
			proposal.Finish(nil, Refuse(ErrStalePrecondition))
		case r.isQueueTimeoutExpired(proposal):
			proposal.Finish(nil, Refuse(ErrNoMajority))
		default:
			r.queued = append(r.queued, proposal)
			if proposal.term == r.term {
				r.dispatchAt = r.now + retryInterval
			}
		}
	}
}

func (r *Replica) isQueueTimeoutExpired(proposal *Proposal) bool {
	return r.now-proposal.submittedAt > majorityTimeout
}

func (r *Replica) markProposalCommitted(sequence, index uint64) {
	if proposal := r.takeInflightProposal(sequence); proposal != nil {
		proposal.Index = index
		r.committed = append(r.committed, proposal)
	}
}

func (r *Replica) takeCommittedProposals(lastIndex uint64) []*Proposal {
	count := 0
	for count < len(r.committed) && r.committed[count].Index <= lastIndex {
		count++
	}
	taken := append([]*Proposal(nil), r.committed[:count]...)
	clear(r.committed[:count])
	r.committed = r.committed[count:]
	return taken
}

// requeueSupersededProposals retries the attempts of terms before that of a committed entry.
// Terms never decrease along the log, so those attempts can no longer commit.
func (r *Replica) requeueSupersededProposals(committedTerm uint64) {
	superseded := r.takeInflightProposals(func(p *Proposal) bool { return p.term < committedTerm })
	r.queued = append(superseded, r.queued...)
}

// limitInflightProposals starts the grace period of every attempt in flight.
func (r *Replica) limitInflightProposals() {
	for _, proposal := range r.inflight {
		if proposal != nil {
			proposal.expiresAt = min(proposal.expiresAt, r.now+outcomeGracePeriod)
		}
	}
}

func (r *Replica) expireProposals() {
	failProposals(r.takeInflightProposals(func(p *Proposal) bool { return r.now >= p.expiresAt }), ErrLeaderLost)
	if r.leader != nil && r.now >= r.dispatchAt && len(r.queued) > 0 {
		r.dispatchProposals()
	}
	remaining := r.queued[:0]
	for _, proposal := range r.queued {
		if r.isQueueTimeoutExpired(proposal) {
			proposal.Finish(nil, Refuse(ErrNoMajority))
		} else {
			remaining = append(remaining, proposal)
		}
	}
	clear(r.queued[len(remaining):])
	r.queued = remaining
}

func (r *Replica) refuseQueuedProposals() {
	failProposals(r.queued, Refuse(ErrNoMajority))
	r.queued = nil
}

func (r *Replica) failInflightProposals() {
	failProposals(r.takeInflightProposals(func(*Proposal) bool { return true }), ErrLeaderLost)
}

func (r *Replica) failCommittedProposals() {
	failProposals(r.committed, ErrLeaderLost)
	r.committed = nil
}

func failProposals(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		proposal.Finish(nil, err)
	}
}
