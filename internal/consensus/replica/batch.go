package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

const (
	// A batch is appended at once if the last one is committed and was shorter than busyBatchLength. Otherwise it
	// grows for up to batchInterval, because the cost is per batch. See journal/api-batching.md and journal/tail-latency.md.
	busyBatchLength = 16
	batchInterval   = 2 * time.Millisecond
	// overloadedBatchInterval applies to every batch while the leader's link is overloaded. Each costs it four packets per follower.
	overloadedBatchInterval = 40 * time.Millisecond
	// maxChangeDelay is how long an operator's change waits for the changes before it.
	maxChangeDelay = 3 * time.Second
)

// batchState is the leader's side of proposals.
type batchState struct {
	// batch holds accepted relays that are not appended yet.
	batch []acceptedRelay
	// changes holds membership changes, which are appended one at a time.
	changes     []acceptedRelay
	nextBatchAt time.Duration
	// lastBatchEnd is the last index of the latest batch.
	lastBatchEnd    uint64
	lastBatchLength int
	preconditions   preconditionState
}

type acceptedRelay struct {
	from       *peer
	nonce      uint64
	proposals  []*schema.RelayedProposal
	acceptedAt time.Duration
}

func (r *Replica) receiveRelay(from *peer, relay *schema.Relay) {
	accepted := acceptedRelay{from: from, nonce: relay.Nonce, proposals: relay.Proposals, acceptedAt: r.now}
	// Without a majority, or for a removed member, an appended entry would have an unknown outcome.
	if r.role != raft.StateLeader || relay.Term != r.term || !from.isMember || !r.hasResponsiveMajority() {
		r.refuseRelay(accepted, schema.Reason_REASON_RETRY, "")
		return
	}
	commands := accepted
	commands.proposals = make([]*schema.RelayedProposal, 0, len(relay.Proposals))
	for i, proposal := range relay.Proposals {
		accepted.proposals = relay.Proposals[i : i+1]
		switch {
		case proposal.Fence != 0 && !r.admitPrecondition(proposal):
			r.refuseRelay(accepted, schema.Reason_REASON_STALE_FENCE, "")
		case proposal.Change == nil:
			commands.proposals = append(commands.proposals, proposal)
		default:
			r.changes = append(r.changes, accepted)
		}
	}
	if len(commands.proposals) > 0 {
		r.batch = append(r.batch, commands)
	}
	if len(r.changes) > 0 {
		r.reconcileMembership()
	}
}

func (r *Replica) refuseRelay(relay acceptedRelay, reason schema.Reason, detail string) {
	refusal := &schema.Refusal{Nonce: relay.nonce, Reason: reason, Detail: detail}
	for _, proposal := range relay.proposals {
		refusal.Sequences = append(refusal.Sequences, proposal.Sequence)
	}
	if relay.from == r.self {
		r.receiveRefusal(refusal)
	} else {
		r.sendControl(relay.from, &schema.Control{Body: &schema.Control_Refusal{Refusal: refusal}})
	}
}

// refuseBatch returns everything that was accepted but not appended to its proposers.
func (r *Replica) refuseBatch() {
	for _, relay := range append(r.batch, r.changes...) {
		r.refuseRelay(relay, schema.Reason_REASON_RETRY, "")
	}
	r.batchState = batchState{preconditions: preconditionState{minPreconditionIndex: r.state.LastIndex}}
}

// appendBatch appends the batch if it is due, and returns the next deadline of proposals.
func (r *Replica) appendBatch() time.Duration {
	r.advancePreconditions() // The batch must not count toward the index of a membership change.
	wakeAt := never
	isBusy := r.lastBatchLength >= busyBatchLength || r.state.CommitIndex < r.lastBatchEnd
	dueAt := r.nextBatchAt
	if r.now < r.overloadedUntil {
		isBusy, dueAt = true, dueAt-batchInterval+overloadedBatchInterval
	}
	if len(r.batch) > 0 && r.now < dueAt && isBusy {
		wakeAt = dueAt
	} else if len(r.batch) > 0 {
		r.proposeBatch()
	}
	r.advancePreconditions()
	if len(r.queued) > 0 && r.leader != nil {
		wakeAt = min(wakeAt, r.dispatchAt)
	}
	return wakeAt
}

func (r *Replica) proposeBatch() {
	batch := r.batch
	r.batch = nil
	var entries []*raftpb.Entry
	unixNano := r.Host.GetWallTime().UnixNano()
	for _, relay := range batch {
		for _, proposal := range relay.proposals {
			header := schema.EntryHeader{UnixNano: unixNano, Nonce: relay.nonce, Sequence: proposal.Sequence}
			entries = append(entries, schema.NewCommandEntry(header, proposal.Command))
		}
	}
	if !r.proposeEntries(entries...) {
		reason := schema.Reason_REASON_OVERLOADED
		if r.raft.BasicStatus().LeadTransferee != raft.None {
			reason = schema.Reason_REASON_RETRY
		}
		for _, relay := range batch {
			r.refuseRelay(relay, reason, "")
		}
		return
	}
	phasetrace.RecordLog(phasetrace.Proposed, r.state.LastIndex+uint64(len(entries)))
	r.processReady()
	r.dateBatchKeys(batch, r.state.LastIndex+1-uint64(len(entries)))
	r.lastBatchEnd = r.state.LastIndex
	r.nextBatchAt, r.lastBatchLength = r.now+batchInterval, len(entries)
	// Slow commits keep a batch in flight at any load, so short batches would always wait for the whole interval.
	if len(entries) < busyBatchLength/2 && r.syncLatency > batchInterval {
		r.nextBatchAt = r.now + batchInterval/2
	}
}

// proposeEntries appends all of entries or none.
func (r *Replica) proposeEntries(entries ...*raftpb.Entry) bool {
	return r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.self.id), Entries: entries}) == nil
}
