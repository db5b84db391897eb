// Package replica holds every decision of a consensus member: Raft, elections,
// proposal relay, reads, membership and disk recovery. It performs no I/O and
// takes time and randomness as arguments, so a simulation runs the same code
// as a controller.
//
// A Replica is used from one goroutine, in steps of SetTime, any number of
// inputs, and Flush.
package replica

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// tickInterval is the period of heartbeats and of ReadIndex rounds.
	tickInterval = 25 * time.Millisecond
	// quorumCheckTicks is the period in which a leader must hear from a quorum.
	quorumCheckTicks = 10
	// stallThreshold is the lateness of a wake-up that counts as a stall of this process.
	stallThreshold = 10 * time.Millisecond

	maxAppendBytes      = 256 << 10
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20
)

// Host performs a replica's I/O. No method may block or call the replica.
type Host interface {
	health.Host
	// Send queues message for the member called name, at most once. It returns
	// false if the message was dropped and can never arrive.
	Send(name string, message schema.Message) bool
	// SendCheckpoint streams the checkpoint that message names, then calls ReportCheckpointSent.
	SendCheckpoint(name string, message *raftpb.Message)
	// Write makes write durable, in order, then calls CompleteWrite.
	Write(write *Write)
	// Apply runs task, in order, then calls CompleteTask.
	Apply(task Task)
	// ReadEntries returns the durable entries in [low, high), at least one and
	// otherwise at most maxBytes. It is only called for entries that left the cache.
	ReadEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	// Load fills in load from another goroutine, then calls CompleteLoad.
	Load(load *Load)
	// SetMembership announces the newest membership that the replica has seen.
	SetMembership(clusterID string, membership *schema.Membership)
	// SetPendingMembers names the members that only unapplied memberships have, so that Send reaches them.
	SetPendingMembers(members []*schema.Member)
	// GetWallTime returns the time to stamp on entries.
	GetWallTime() time.Time
}

// Config configures a Replica.
type Config struct {
	// FollowsRelease4 marks the proposals of a member whose peers may run release 4.
	FollowsRelease4 bool

	Name                string
	Host                Host
	Random              *rand.Rand
	Logger              *slog.Logger
	DisableFastElection bool
	DisableCascading    bool
	// FailureTimeout, HoldDown and GetDeliveryState are those of health.Config.
	FailureTimeout, HoldDown time.Duration
	GetDeliveryState         func(name string) (isAdvancing, isOverflowing bool)
	// Seeds are the configured peer addresses. The host reports their answers with ReportDiscovery.
	Seeds []string
	// ResumeOnReceipts is that of consensus.Config.
	ResumeOnReceipts bool
	// IsFeatureVersion5 is that of consensus.Config, except that nil means false.
	IsFeatureVersion5 func() bool
	// IsPromotable, if set, must agree before this leader gives a vote to a member that has caught up. It must not block.
	IsPromotable func(*schema.Member) bool
	// StateDigests may be nil.
	StateDigests StateDigests
}

// Replica is one member's protocol state.
type Replica struct {
	Config
	// nonce identifies this process, so that answers to an earlier one are ignored. It is even, and those of release 5 and earlier are odd. Bit 1 is FollowsRelease4.
	nonce uint64

	// realNow is monotonic time. now excludes the stalls of this process, so that
	// a stall never makes a peer or the disk appear silent.
	realNow, now time.Duration
	nextTickAt   time.Duration
	deadline     time.Duration

	// raft is nil while the disk is unproven; term, role and leader mirror it.
	raft   *raft.RawNode
	term   uint64
	role   raft.StateType
	leader *peer

	// membership is the applied one; newestMembership may come from a peer.
	membership, newestMembership *schema.Membership
	newestClusterID              string
	voterSets                    [][]*schema.Member
	nonVoterCount                int
	// hasPendingMembership is set while this leader's membership entry is not applied.
	hasPendingMembership bool

	peerTable
	storageState
	catchUpState
	deliveryState
	electionState
	proposalState
	batchState
	readState
	suspicionState
	sharedSyncState

	recovery   diskRecovery
	upstream   upstream
	downstream cascade.Downstream
	tree       treePlanner
}

// New returns a replica at time 0. It takes ownership of disk. record is nil
// if the runtime directory holds none.
func New(config Config, disk Disk, record *Record) *Replica {
	r := &Replica{Config: config, nonce: config.Random.Uint64()&^3 | 4}
	if config.FollowsRelease4 {
		r.nonce |= 2
	}
	r.recovery.Replica, r.upstream.Replica, r.tree.Replica = r, r, r
	r.peersByName, r.peersByID = map[string]*peer{}, map[uint64]*peer{}
	r.self, r.verdictCounts = r.getPeer(config.Name), map[health.Cause]uint64{}
	r.detector = health.New(health.Config{
		Name: config.Name, Host: config.Host, Nonce: r.nonce, FailureTimeout: config.FailureTimeout, HoldDown: config.HoldDown, GetDeliveryState: config.GetDeliveryState,
	})
	r.downstream = cascade.Downstream{Logger: config.Logger, Send: r.sendSubscription, Stream: r.nonce}
	r.state, r.log = disk.State, disk.Log
	r.state.Name = config.Name
	r.durableState = r.state.CloneVT()
	r.term = r.state.Term
	r.committedIndex = r.state.CommitIndex
	r.setMembership(disk.Membership)
	for _, pending := range r.log.getMembershipsAfter(disk.Membership.GetIndex()) {
		if pending.Index <= r.committedIndex {
			r.setMembership(pending)
			r.isMembershipDirty = true
		}
	}
	if r.state.CheckpointIndex > 0 {
		r.restoreCheckpoint(max(r.state.CheckpointIndex, disk.IncrementIndex))
	}
	r.recovery.discoveryEndsAt = discoveryPeriod
	r.recovery.isCopy = disk.IsCopy
	r.recovery.classifyDisk(record, disk.SyncedSequence)
	return r
}

// SetTime starts a step. realNow is the monotonic time since New.
func (r *Replica) SetTime(realNow time.Duration) {
	elapsed := realNow - r.realNow
	if realNow-r.deadline > stallThreshold {
		elapsed = max(0, r.deadline-r.realNow)
		r.stallEndedAt = r.now + elapsed
	}
	r.realNow = realNow
	r.now += elapsed
}

// Flush ends a step: it runs the timers and passes all resulting work to the
// host. It returns the time by which the next step must start.
func (r *Replica) Flush() (deadline time.Duration) {
	isTick := r.now >= r.nextTickAt
	if isTick {
		r.nextTickAt = r.now + tickInterval
	}
	r.processReady()
	r.skipProbes()
	r.announceSync()
	r.commitSharedSyncs()
	if isTick {
		r.sampleBacklog()
		r.ageEntries()
		r.tickLeader()
		r.expireProposals()
		r.expireReads()
		r.recovery.tickRecovery()
	}
	wakeAt := min(r.nextTickAt, r.runDetector(), r.runElectionTimers())
	r.recordEarlyCheckpoint()
	r.deliverEntries() // It may requeue proposals.
	r.dispatchProposals()
	wakeAt = min(wakeAt, r.maintainSubscription(isTick))
	r.startReadRound(isTick)
	wakeAt = min(wakeAt, r.appendBatch(), r.confirmReads())
	r.processReady()
	r.deliverEntries()
	r.startLoads()
	wakeAt = min(wakeAt, r.tree.planTree(isTick), r.upstream.serveSubscribers(), r.flushPeers())
	r.deadline = r.realNow + max(0, wakeAt-r.now)
	return r.deadline
}

// never is a deadline that does not expire.
const never = time.Duration(1<<63 - 1)

// startRaft runs Raft under the durable member ID. No write may be in flight.
func (r *Replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.state.MemberId,
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r},
		Applied:                   r.committedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		// canChangeMembership validates; Raft would substitute an empty entry silently.
		DisableConfChangeValidation: true,
		StepDownOnRemoval:           true,
		Logger:                      errorOnlyLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		panic(fmt.Errorf("start Raft as member %x: %w", r.state.MemberId, err))
	}
	r.raft = node
	r.self.id = r.state.MemberId
	r.term, r.role = r.state.Term, raft.StateFollower
	r.raftStartedAt, r.announced = r.now, r.log.getEnd()
	r.scheduleFirstCampaign()
}

// stopRaft discards Raft's volatile state, as a crash would.
func (r *Replica) stopRaft() {
	if r.raft == nil {
		return
	}
	r.raft, r.role = nil, raft.StateFollower
	r.heldVotes = nil
	r.setLeader(nil)
	r.failInflightProposals()
}

// errorOnlyLogger skips Raft's routine messages, which repeat on every campaign.
// Panicf still panics with its message.
type errorOnlyLogger struct{ *raft.DefaultLogger }

func (errorOnlyLogger) Infof(string, ...any)    {}
func (errorOnlyLogger) Warningf(string, ...any) {}

// stepRaft passes message to Raft. The only possible errors name an unknown
// sender, whose message is to be ignored.
func (r *Replica) stepRaft(message *raftpb.Message) {
	_ = r.raft.Step(message)
}

func (r *Replica) processReady() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		r.answerReads(ready.ReadStates)
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.handleStorageAppend(message)
			case raft.LocalApplyThread:
				r.handleCommittedEntries(message)
			default:
				r.sendRaft(message)
			}
		}
		if ready.SoftState != nil {
			r.refreshRole()
		}
	}
}

// Receive handles a validated message from the member called name. For a
// snapshot message, the checkpoint must already be durable.
func (r *Replica) Receive(name string, message schema.Message) {
	if r.leader == nil || name != r.leader.name {
		r.lastNonLeaderContactAt = r.now
	}
	if message.IsHealthProbe() {
		r.detector.Receive(r.realNow, name, message.Control)
		return
	}
	from := r.getPeer(name)
	if from == r.self {
		return
	}
	from.lastContactAt, from.isDisconnected = r.now, false
	if message.Control.GetReport() == nil && (!from.isMember || (message.Raft != nil && message.Raft.GetTo() != r.self.id)) {
		from.hasOtherMembership = true
	}
	if !r.isListed(from) {
		r.recovery.receiveUnlisted(from, message.Control)
		return
	}
	if from.contradiction != nil {
		r.recovery.receiveFromContradicted(from, message.Control)
		return
	}
	r.recordTransfer(message)
	if message.Raft.GetType() == raftpb.MsgSnap && r.CheckCheckpoint(name, message.Raft) != nil {
		return
	}
	if message.IsCascaded() {
		r.receiveCascaded(from, message.Raft)
		return
	}
	if message.Raft != nil {
		r.receiveRaft(from, message.Raft)
		return
	}
	switch body := message.Control.Body.(type) {
	case *schema.Control_Relay:
		r.receiveRelay(from, body.Relay)
	case *schema.Control_Refusal:
		r.receiveRefusal(body.Refusal)
	case *schema.Control_ReadRequest:
		r.receiveReadRequest(from, body.ReadRequest)
	case *schema.Control_ReadResponse:
		r.receiveReadResponse(from, body.ReadResponse)
	case *schema.Control_Synced:
		r.receiveSynced(from, body.Synced)
	case *schema.Control_Resignation:
		r.receiveResignation(from, body.Resignation.Term)
	case *schema.Control_TransferRequest:
		r.startTransfer(body.TransferRequest.Name)
	case *schema.Control_Probe:
		r.recovery.receiveProbe(from, body.Probe)
	case *schema.Control_Report:
		r.recovery.receiveReport(from, body.Report)
	case *schema.Control_JoinRequest:
		r.receiveJoinRequest(from, body.JoinRequest)
	case *schema.Control_Subscription:
		r.upstream.receiveSubscription(from, body.Subscription)
	case *schema.Control_SubscriptionStatus:
		r.downstream.ReceiveStatus(r.now, name, body.SubscriptionStatus)
	case *schema.Control_Assignment:
		if from == r.leader {
			r.assignUpstream(body.Assignment.Upstream)
		}
	}
}

func (r *Replica) receiveRaft(from *peer, message *raftpb.Message) {
	if r.raft == nil || message.GetTo() != r.self.id || !r.bindID(from, message.GetFrom()) {
		return
	}
	isFromLeader := false
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		isFromLeader = message.GetTerm() >= r.term
		if isFromLeader && !r.admitLeaderMessage(from, message) {
			return
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if message.GetTerm() == r.term {
			if !r.isPlausibleResponse(message) {
				return
			}
			if r.isSurplusResponse(from, message) {
				return
			}
			from.respondedAt, from.respondedTerm = r.now, r.term
			if message.GetType() == raftpb.MsgHeartbeatResp {
				r.recordConfirmation(from, message)
			} else if !message.GetReject() {
				from.neededIndex = max(from.neededIndex, message.GetIndex()+1)
			}
			if r.tree.withholdResponse(from, message) {
				return
			}
		}
	default:
		if !r.admitElectionMessage(from, message) {
			return
		}
	}
	if message.GetType() == raftpb.MsgSnap {
		r.stepSnapshot(message)
	} else {
		r.stepRaft(message)
	}
	if from.lacksCommitIndex && message.GetType() == raftpb.MsgAppResp && !message.GetReject() && r.role == raft.StateLeader {
		from.lacksCommitIndex = false
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
	if message.GetTerm() > r.term || r.leader == nil || message.GetType() == raftpb.MsgTimeoutNow {
		r.refreshRole()
	}
	if isFromLeader {
		r.lastLeaderContactAt, r.majoritySeenAt = r.now, r.now
	}
}

// admitLeaderMessage filters a message from the leader of the current or a later term.
func (r *Replica) admitLeaderMessage(from *peer, message *raftpb.Message) bool {
	if message.GetTerm() == r.resignedTerm {
		return false // Overtaken by the resignation, which uses another connection.
	}
	if r.isLeaderIgnored(message.GetTerm()) {
		return false
	}
	// A heartbeat's commit index never exceeds what this member acknowledged.
	if message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > r.log.lastIndex {
		r.recovery.markDiskLost(fmt.Sprintf("it acknowledged index %d but its log ends at %d", message.GetCommit(), r.log.lastIndex))
		return false
	}
	if message.GetType() != raftpb.MsgApp {
		return true
	}
	if evidence := r.recovery.findAppendContradiction(message); evidence != "" {
		r.recovery.recordContradiction(from, message.GetTerm(), evidence)
		return false
	}
	return true
}

// isSurplusResponse downsamples the burst of heartbeat responses from a member that was paused.
// Raft would answer each with an append of maxAppendBytes, which stalls the leader.
func (r *Replica) isSurplusResponse(from *peer, message *raftpb.Message) bool {
	if r.now-from.respondedAt > leaderSilenceTimeout {
		from.burstEndsAt = r.now + leaderSilenceTimeout
	}
	if message.GetType() != raftpb.MsgHeartbeatResp || r.now >= from.burstEndsAt {
		return false
	}
	if r.now < from.nextHeartbeatResponseAt {
		return true
	}
	from.nextHeartbeatResponseAt = r.now + confirmationInterval
	return false
}

// isPlausibleResponse rejects an acknowledgement of something never sent, on which Raft would panic.
func (r *Replica) isPlausibleResponse(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgAppResp {
		return message.GetIndex() <= r.state.LastIndex
	}
	return decodeCounter(message.Context) <= r.confirmationCount
}
