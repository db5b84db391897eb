package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// The least time between appends to a non-voting member grows with the number of
// members. It bounds the leader's cost per member at any proposal rate.
const (
	minLearnerAppendInterval = 2 * time.Millisecond
	maxLearnerAppendInterval = 4 * time.Millisecond
	appendIntervalPerMember  = 125 * time.Microsecond
)

// peer is the state kept per member name, this replica's included.
type peer struct {
	name string
	// id is the member ID in the peer's last Raft message or join request.
	id                uint64
	isMember, isVoter bool
	isDisconnected    bool
	lastContactAt     time.Duration
	// respondedAt is the time of the last response to this leader in respondedTerm.
	respondedAt   time.Duration
	respondedTerm uint64
	// Until burstEndsAt, a heartbeat response before nextHeartbeatResponseAt is dropped.
	burstEndsAt, nextHeartbeatResponseAt time.Duration

	// lastAppendStart is the term and the preceding index of the last append with entries.
	lastAppendStart schema.Position
	// lacksCommitIndex is set while Raft takes a commit index for sent whose entries were not in its append.
	lacksCommitIndex bool
	// heldAppend and heldAcknowledgement absorb the messages that follow them.
	heldAppend          *raftpb.Message
	heldAppendBytes     int
	heldAcknowledgement *raftpb.Message
	nextAppendAt        time.Duration
	// nextAcknowledgementAt applies while this replica has an upstream.
	nextAcknowledgementAt time.Duration
	// acknowledged is the last position acknowledged to this leader, with the leader's term.
	acknowledged   schema.Position
	acknowledgedAt time.Duration

	// synced is the peer's last announcement, which arrived at syncedAt.
	synced   syncedEntry
	syncedAt time.Duration
	// confirmedIndex is the announced index in the peer's first answer to the current confirmation, which it has given as confirmedID, or 0.
	// A member that has lost its disk answers under a new ID, and knows nothing of what the former one has announced.
	confirmedIndex, confirmedID uint64

	// vote is one that the peer has granted to this candidate.
	vote          *raftpb.Message
	heldPreVote   *raftpb.Message
	heldPreVoteAt time.Duration
	// yieldedTerm is the last term in which this replica postponed its campaign for the peer's.
	yieldedTerm uint64

	// backlogExpiresAt is leaderBacklogTimeout after the last report of a backlog.
	backlogExpiresAt time.Duration

	cascade    cascadeProgress
	subscriber *subscriber

	isLoading bool
	// nextLoadIndex follows the last Load, unless that reached the end of the log.
	nextLoadIndex uint64
	// window paces the loads for Raft's own replication.
	window cascade.Window
	// The peer catches up from neededIndex, unless it has stopped by neededUntil.
	neededIndex uint64
	neededUntil time.Duration
	// checkpointMemberID is the ID for which the last checkpoint was sent.
	checkpointMemberID uint64

	readRequest *schema.ReadRequest
	joinRequest *schema.JoinRequest
	report      *schema.Report
	reportAt    time.Duration
	// unverifiedMembership was reported at unverifiedAt, while the peer was not listed.
	unverifiedMembership *schema.Membership
	unverifiedAt         time.Duration
	// confirmedNonce names the peer's process whose disk an operator has confirmed.
	confirmedNonce uint64
	// hasOtherMembership is set by a message that suggests another membership, until the next probe.
	hasOtherMembership bool
	// contradiction is set while the peer is ignored because of its log.
	contradiction *contradiction
}

type peerTable struct {
	self *peer
	// peers gives a deterministic order.
	peers       []*peer
	peersByName map[string]*peer
	// peersByID holds the IDs of the applied membership.
	peersByID map[uint64]*peer
	// isTicking is set while the periodic heartbeats are sent.
	isTicking bool
	// lastNonLeaderContactAt is the time of the last message or probe from any other controller than the leader.
	lastNonLeaderContactAt time.Duration
}

func (r *Replica) getPeer(name string) *peer {
	p := r.peersByName[name]
	if p == nil {
		p = &peer{name: name}
		r.peersByName[name] = p
		r.peers = append(r.peers, p)
	}
	return p
}

// bindID records that from uses id, unless id belongs to another name. An
// unknown id is accepted: this replica's membership may be the older one.
func (r *Replica) bindID(from *peer, id uint64) bool {
	if owner := r.peersByID[id]; owner != nil && owner != from {
		return false
	}
	from.id = id
	return true
}

func (r *Replica) findPeer(id uint64) *peer {
	if id == raft.None {
		return nil
	}
	if p := r.peersByID[id]; p != nil {
		return p
	}
	for _, p := range r.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// ReportConnected reports a new connection from the member called name.
func (r *Replica) ReportConnected(name string) {
	r.getPeer(name).isDisconnected = false
}

// ReportDisconnected reports, after its last message, the end of a connection from the member called name.
func (r *Replica) ReportDisconnected(name string) {
	p := r.getPeer(name)
	p.isDisconnected, p.respondedTerm = true, 0
	r.detector.ReportDisconnected(name)
	r.downstream.ReportDisconnected(r.now, name)
	r.tree.needsPlan = true
	if p == r.leader && p != r.self && !r.DisableFastElection {
		r.forgetLeader("its connection closed")
	}
}

// ReportSendFailure reports that messages queued for the member called name may have been lost.
func (r *Replica) ReportSendFailure(name string) {
	p := r.getPeer(name)
	if p.subscriber != nil {
		p.subscriber.busyUntil = 0
	}
	if r.role == raft.StateLeader {
		r.raft.ReportUnreachable(p.id)
	} else if p == r.leader {
		r.limitInflightProposals()
	}
}

func (r *Replica) sendControl(to *peer, control *schema.Control) bool {
	r.recordTransfer(schema.Message{Control: control})
	return r.Host.Send(to.name, schema.Message{Control: control})
}

func (r *Replica) sendRaft(message *raftpb.Message) {
	to := r.findPeer(message.GetTo())
	if to == nil || to == r.self {
		return
	}
	switch message.GetType() {
	case raftpb.MsgSnap:
		if !r.tree.withholdCheckpoint(to, message) {
			r.sendCheckpoint(to, message)
		}
	case raftpb.MsgApp:
		if r.tree.isCascaded(to) {
			return
		}
		// A retired ID shares its name with the learner that replaces it. Its
		// entries are withheld, and a heartbeat response would request them again.
		if to.id == message.GetTo() || to.respondedTerm != message.GetTerm() {
			r.stripRepeatedProbe(to, message)
			r.holdAppend(to, message)
		}
	case raftpb.MsgAppResp:
		r.holdAcknowledgement(to, message)
	case raftpb.MsgVoteResp:
		r.log.attachLogEnd(message)
		r.transmit(to, message)
	case raftpb.MsgHeartbeatResp:
		if string(message.Context) != localCommitContext {
			message.Index = new(r.getAnnouncedIndex(message.GetTerm()))
			r.transmit(to, message)
		}
	case raftpb.MsgHeartbeat:
		r.lastHeartbeatCounter = max(r.lastHeartbeatCounter, decodeCounter(message.Context))
		// Heartbeats outside a tick confirm a read, for which only voters count.
		// A contradicted peer's answers are ignored, so it would follow this leader without receiving any append.
		if (r.isTicking || to.isVoter) && to.contradiction == nil {
			r.transmit(to, message)
		}
	default:
		r.transmit(to, message)
	}
}

func (r *Replica) transmit(to *peer, message *raftpb.Message) {
	if message.GetType() == raftpb.MsgApp {
		r.log.attachDigest(message)
	}
	r.recordTransfer(schema.Message{Raft: message})
	if !r.Host.Send(to.name, schema.Message{Raft: message}) && message.GetType() == raftpb.MsgApp && r.role == raft.StateLeader {
		r.raft.ReportUnreachable(message.GetTo())
	}
}

// stripRepeatedProbe removes the entries of an append that has been sent before. Until a member
// answers a probe, Raft repeats it on every heartbeat response, which would fill a slow link with
// copies. The answer to an empty one serves as well.
func (r *Replica) stripRepeatedProbe(to *peer, message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	if start := (schema.Position{Term: message.GetTerm(), Index: message.GetIndex()}); start != to.lastAppendStart {
		to.lastAppendStart = start
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == message.GetTo() && progress.State == tracker.StateProbe {
			message.Entries, to.lacksCommitIndex = nil, true
		}
	})
}

// holdAppend merges message into the held append if it continues it.
func (r *Replica) holdAppend(to *peer, message *raftpb.Message) {
	size := schema.Message{Raft: message}.GetPayloadSize()
	held := to.heldAppend
	if held != nil && held.GetTerm() == message.GetTerm() && held.GetTo() == message.GetTo() &&
		held.GetIndex()+uint64(len(held.Entries)) == message.GetIndex() && to.heldAppendBytes+size <= maxAppendBytes {
		held.Entries, held.Commit = append(held.Entries, message.Entries...), message.Commit
		to.heldAppendBytes += size
		return
	}
	if held != nil {
		r.transmit(to, held)
	}
	message.Entries = slices.Clip(message.Entries)
	to.heldAppend, to.heldAppendBytes = message, size
}

// holdAcknowledgement drops an acknowledgement that another one implies.
func (r *Replica) holdAcknowledgement(to *peer, message *raftpb.Message) {
	if !message.GetReject() {
		// An append that only raises the commit index needs no answer. A later
		// repetition is sent, because the first one may have been lost.
		acknowledged := schema.Position{Term: message.GetTerm(), Index: message.GetIndex()}
		if acknowledged == to.acknowledged && r.now-to.acknowledgedAt < tickInterval/2 {
			return
		}
		to.acknowledged, to.acknowledgedAt = acknowledged, r.now
	}
	held := to.heldAcknowledgement
	if held != nil && (held.GetReject() || message.GetReject() || held.GetTerm() != message.GetTerm() ||
		held.GetFrom() != message.GetFrom() || held.GetIndex() > message.GetIndex()) {
		r.transmit(to, held)
	}
	to.heldAcknowledgement = message
}

// flushPeers sends the held messages and returns when the remaining ones are due.
func (r *Replica) flushPeers() time.Duration {
	wakeAt := never
	learnerAppendInterval := min(max(time.Duration(len(r.peersByID))*appendIntervalPerMember, minLearnerAppendInterval), maxLearnerAppendInterval)
	for _, p := range r.peers {
		// With an upstream, the leader needs the acknowledgements only to resume replication.
		if p.heldAcknowledgement != nil && (r.downstream.GetUpstream() == "" || r.now >= p.nextAcknowledgementAt) {
			r.transmit(p, p.heldAcknowledgement)
			p.heldAcknowledgement, p.nextAcknowledgementAt = nil, r.nextTickAt
		}
		if p.heldAppend == nil {
			continue
		}
		if !p.isVoter && r.now < p.nextAppendAt {
			wakeAt = min(wakeAt, p.nextAppendAt)
			continue
		}
		// Aligned deadlines let one wake-up serve all non-voting members.
		p.nextAppendAt = (r.now + learnerAppendInterval).Truncate(learnerAppendInterval)
		r.transmit(p, p.heldAppend)
		p.heldAppend = nil
	}
	return wakeAt
}

// isResponsive reports whether member id has recently answered this leader.
func (r *Replica) isResponsive(id uint64) bool {
	p := r.peersByID[id]
	if p == nil || p.id != id {
		return false
	}
	return p == r.self || (p.respondedTerm == r.term && r.now-p.respondedAt < leaderSilenceTimeout)
}
