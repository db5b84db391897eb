package replica

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// MaxStaleness is the staleness beyond which a replica is not current.
	MaxStaleness = 100 * time.Millisecond
	// confirmationInterval is the least time between confirmations that no caller waits for.
	confirmationInterval = 12 * time.Millisecond
	// confirmationTimeout is the time after which an unanswered ReadIndex is repeated. Raft
	// may lose one, as when the only other voter is removed before it acknowledges.
	confirmationTimeout = 50 * time.Millisecond
)

// Read is a linearizable read barrier.
type Read struct {
	// Finish is called exactly once, with the applied index or an error. It must not block.
	Finish func(index uint64, err error)

	submittedAt time.Duration
	// sequence is the first round that starts after the read was submitted.
	sequence uint64
}

// StateDigests compares the state machine with the leader's in each round. Its methods must not block.
type StateDigests interface {
	// GetDigest returns the digest of the state at the latest index up to maxIndex, or zeros.
	GetDigest(maxIndex uint64) (index, digest uint64)
	// CompareWithLeader returns false if no read may be answered because leader had digest at index.
	CompareWithLeader(leader string, index, digest uint64) bool
}

// readRound is one request for the commit index.
type readRound struct {
	sequence uint64
	// startedAt is real time: the lag must include the stalls of this process.
	startedAt time.Duration
	// index is 0 until the leader has answered.
	index uint64
	// term is that of the leader that was asked.
	term uint64
	// committedIndex is this replica's at startedAt, so the answer is at least that.
	committedIndex uint64
	// response is the answer of the member called responder.
	response  *schema.ReadResponse
	responder string
}

// ReplicaLag describes the last completed round, in the time base of SetTime.
type ReplicaLag struct {
	IsValid bool
	// RoundStartedAt is a time at which nothing was committed that is not applied now.
	RoundStartedAt time.Duration
	// AnsweredRoundStartedAt is the start of the last round that a leader has answered, applied or not.
	AnsweredRoundStartedAt time.Duration
	// ReceivedRoundStartedAt is the start of the last round whose entries had arrived at the last tick, applied or not.
	ReceivedRoundStartedAt time.Duration
	// CurrentSince is the last time that staleness fell below MaxStaleness.
	CurrentSince time.Duration
	// DistanceAllowance is the staleness that the length of the paths explains. It does not count towards MaxStaleness.
	DistanceAllowance time.Duration
}

// readState has both sides of reads. Members send their own ReadRequest instead
// of Raft's MsgReadIndex, for which the leader would broadcast a heartbeat each
// time: quadratic in the number of members.
type readState struct {
	reads             []*Read
	readRounds        []readRound
	lastRoundSequence uint64
	needsReadRound    bool
	replicaLag        ReplicaLag

	// confirming holds the requests that any confirmation from number firstConfirmation
	// to confirmationCount answers: each of those started after all of them had arrived.
	confirming          []confirmingRequest
	firstConfirmation   uint64
	retryConfirmationAt time.Duration
	confirmationCount   uint64
	nextConfirmationAt  time.Duration
	hasReadRequests     bool
	hasUrgentRequests   bool
	// readIndex is Raft's answer for confirming, or 0.
	readIndex uint64
	// Raft numbers its heartbeats for reads. Those after staleHeartbeatCounter were sent after all of confirming had arrived.
	lastHeartbeatCounter, staleHeartbeatCounter uint64
}

type confirmingRequest struct {
	from    *peer
	request *schema.ReadRequest
}

// Read submits read. The caller bounds the number of unfinished reads.
func (r *Replica) Read(read *Read) {
	if r.isRefusingRequests() {
		read.Finish(0, Refuse(ErrNoMajority))
		return
	}
	read.submittedAt, read.sequence = r.now, r.lastRoundSequence+1
	r.reads = append(r.reads, read)
	r.needsReadRound = true
}

// GetReplicaLag returns the result of the last completed round.
func (r *Replica) GetReplicaLag() ReplicaLag { return r.replicaLag }

// startReadRound runs on every tick, so a lost request needs no retry of its own.
func (r *Replica) startReadRound(isTick bool) {
	if r.leader == nil || (!isTick && !r.needsReadRound) {
		return
	}
	r.lastRoundSequence++
	r.readRounds = append(r.readRounds, readRound{sequence: r.lastRoundSequence, startedAt: r.realNow, term: r.term, committedIndex: r.committedIndex})
	request := &schema.ReadRequest{Nonce: r.nonce, Sequence: r.lastRoundSequence, Urgent: r.needsReadRound, HasBacklog: r.getBacklogAge() > backlogThreshold}
	r.downstream.FillRequest(r.getDownstreamState(), request)
	r.needsReadRound = false
	if r.leader == r.self {
		r.receiveReadRequest(r.self, request)
		return
	}
	// A replica whose proposals cannot reach the leader cannot acquire a switch, and must not appear current.
	// So the request queues behind them, except while a large one is within its time.
	followsRelays := len(r.inflight) > 0 && r.now >= r.transferringUntil
	r.Host.Send(r.leader.name, schema.Message{Control: &schema.Control{Body: &schema.Control_ReadRequest{ReadRequest: request}}, FollowsRelays: followsRelays})
}

// receiveReadResponse also answers all earlier rounds, which started before this one.
func (r *Replica) receiveReadResponse(from *peer, response *schema.ReadResponse) {
	if response.Nonce != r.nonce {
		return
	}
	if from == r.leader {
		r.downstream.ConfirmTerm(r.now, r.term)
	}
	if position := slices.IndexFunc(r.readRounds, func(round readRound) bool { return round.sequence == response.Sequence }); position >= 0 {
		if evidence := r.recovery.findReadContradiction(r.readRounds[position], response); evidence != "" {
			r.recovery.recordContradiction(from, r.readRounds[position].term, evidence)
			return
		}
	}
	r.downstream.ConfirmIndex(response.Index)
	for i := range r.readRounds {
		round := &r.readRounds[i]
		if round.sequence > response.Sequence {
			break
		}
		if round.index == 0 {
			round.index, r.replicaLag.AnsweredRoundStartedAt = response.Index, round.startedAt
			round.response, round.responder = response, from.name
		}
		// The minimum follows the network, not the wait for a batched confirmation.
		if sample := min(r.realNow-round.startedAt, maxRoundTripSample); round.sequence == response.Sequence {
			r.roundTrip = min(sample, r.roundTrip+(sample-r.roundTrip)/16)
		}
	}
	r.completeReadRounds()
}

func (r *Replica) completeReadRounds() {
	for len(r.readRounds) > 0 && r.readRounds[0].index != 0 && r.readRounds[0].index <= r.appliedIndex {
		round := r.readRounds[0]
		r.readRounds = r.readRounds[1:]
		if digest := round.response.GetStateDigest(); digest != 0 && r.StateDigests != nil && !r.StateDigests.CompareWithLeader(round.responder, round.response.StateIndex, digest) {
			continue // Its reads wait for a later round.
		}
		if !r.replicaLag.IsValid || r.realNow-r.replicaLag.RoundStartedAt > MaxStaleness+r.replicaLag.DistanceAllowance {
			r.replicaLag.CurrentSince = r.realNow
		}
		r.replicaLag.IsValid, r.replicaLag.RoundStartedAt = true, round.startedAt
		for len(r.reads) > 0 && r.reads[0].sequence <= round.sequence {
			r.finishOldestRead(r.appliedIndex, nil)
		}
	}
}

func (r *Replica) finishOldestRead(index uint64, err error) {
	r.reads[0].Finish(index, err)
	r.reads[0] = nil
	r.reads = r.reads[1:]
}

func (r *Replica) expireReads() {
	for len(r.reads) > 0 && (r.isMajorityLost() || r.now-r.reads[0].submittedAt > requestTimeout) {
		if r.leader != nil && r.now-r.reads[0].submittedAt < majorityTimeout {
			break // A leader that was just elected has not been confirmed yet.
		}
		r.finishOldestRead(0, Refuse(ErrNoMajority))
	}
	for len(r.readRounds) > 0 && r.realNow-r.readRounds[0].startedAt > requestTimeout {
		r.readRounds = r.readRounds[1:]
	}
}

func (r *Replica) receiveReadRequest(from *peer, request *schema.ReadRequest) {
	if r.role == raft.StateLeader && from.isMember {
		from.readRequest, r.hasReadRequests = request, true
		r.tree.recordUpstream(from, request)
		if request.HasBacklog {
			from.backlogExpiresAt = r.now + leaderBacklogTimeout
		}
		r.hasUrgentRequests = r.hasUrgentRequests || request.Urgent
	}
}

// confirmReads starts one Raft ReadIndex for all waiting requests, and returns its next deadline.
// It waits for a commit in this term, which Raft omits when it is the only voter.
func (r *Replica) confirmReads() time.Duration {
	r.answerConfirmedReads()
	if len(r.confirming) > 0 {
		// The tick wakes the loop often enough for the retry.
		if r.now >= r.retryConfirmationAt && r.raft != nil {
			r.requestReadIndex()
		}
		return never
	}
	if !r.hasReadRequests || r.committedTerm != r.term {
		return never
	}
	if !r.hasUrgentRequests && r.now < r.nextConfirmationAt {
		return r.nextConfirmationAt
	}
	for _, p := range r.peers {
		p.confirmedID = raft.None
		if p.readRequest != nil {
			r.confirming = append(r.confirming, confirmingRequest{p, p.readRequest})
			p.readRequest = nil
		}
	}
	r.hasReadRequests, r.hasUrgentRequests = false, false
	r.nextConfirmationAt = r.now + confirmationInterval
	r.firstConfirmation, r.readIndex, r.staleHeartbeatCounter = r.confirmationCount+1, 0, r.lastHeartbeatCounter
	r.self.confirmedIndex, r.self.confirmedID = r.getAnnouncedIndex(r.term), r.self.id
	r.requestReadIndex()
	return never
}

func (r *Replica) requestReadIndex() {
	r.confirmationCount++
	r.retryConfirmationAt = r.now + confirmationTimeout
	r.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.confirmationCount))
}

func (r *Replica) recordConfirmation(from *peer, response *raftpb.Message) {
	if from.confirmedID == raft.None && decodeCounter(response.Context) > r.staleHeartbeatCounter && r.peersByID[response.GetFrom()] == from {
		from.confirmedIndex, from.confirmedID = response.GetIndex(), response.GetFrom()
	}
}

func (r *Replica) answerReads(states []raft.ReadState) {
	for _, state := range states {
		if r.readIndex == 0 && decodeCounter(state.RequestCtx) >= r.firstConfirmation {
			r.readIndex = state.Index
			r.answerConfirmedReads()
		}
	}
}

// coversSharedCommits reports whether no follower can have committed an entry after index by the start of the confirmation.
func (r *Replica) coversSharedCommits(index uint64) bool {
	return schema.HasMajority(r.voterSets, func(id uint64) bool {
		p := r.peersByID[id]
		return p != nil && p.confirmedID == id && p.confirmedIndex <= index
	})
}

func (r *Replica) answerConfirmedReads() {
	index := r.readIndex
	if index == 0 || len(r.confirming) == 0 {
		return
	}
	if !r.coversSharedCommits(index) {
		if index = max(index, r.state.CommitIndex); !r.coversSharedCommits(index) {
			return
		}
	}
	var stateIndex, stateDigest uint64
	if r.StateDigests != nil {
		stateIndex, stateDigest = r.StateDigests.GetDigest(index)
	}
	for _, waiting := range r.confirming {
		response := &schema.ReadResponse{
			Nonce: waiting.request.Nonce, Sequence: waiting.request.Sequence, Index: index, Digest: r.getCommittedDigest(index), AssignsUpstreams: true,
			StateIndex: stateIndex, StateDigest: stateDigest,
		}
		if waiting.from == r.self {
			r.receiveReadResponse(r.self, response)
		} else {
			r.sendControl(waiting.from, &schema.Control{Body: &schema.Control_ReadResponse{ReadResponse: response}})
		}
	}
	r.confirming = r.confirming[:0]
}

// restartConfirmation follows a change of the membership. A majority of the new voters need not know what the former ones have committed.
func (r *Replica) restartConfirmation() {
	for _, waiting := range r.confirming {
		// The answer to a later request covers the earlier ones.
		waiting.from.readRequest, r.hasReadRequests, r.hasUrgentRequests = cmp.Or(waiting.from.readRequest, waiting.request), true, true
	}
	r.confirming = r.confirming[:0]
}

// resetConfirmations forgets the requests of the previous leadership, as Raft does.
func (r *Replica) resetConfirmations() {
	for _, p := range r.peers {
		p.readRequest, p.cascade = nil, cascadeProgress{}
	}
	r.confirming, r.hasReadRequests, r.hasUrgentRequests, r.lastHeartbeatCounter = nil, false, false, 0
}

func decodeCounter(context []byte) uint64 {
	if len(context) < 8 {
		return 0
	}
	return binary.LittleEndian.Uint64(context)
}
