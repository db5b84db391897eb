package replica

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// UnknownSequence is the Disk.SyncedSequence of a disk on which that number is damaged.
const UnknownSequence = math.MaxUint64

// Disk is the content of a data directory.
type Disk struct {
	State *schema.DiskState
	// Membership is nil until a checkpoint has been installed.
	Membership *schema.Membership
	Log        *Log
	// SyncedSequence is a State.Sequence that is known to have been synced, 0, or UnknownSequence.
	SyncedSequence uint64
	// IsCopy is set if the files are not those in which the disk was last proven.
	IsCopy bool
	// LastCommandAt is the leader's time in the last command of Log, or zero.
	LastCommandAt time.Time
	// IncrementIndex, unless 0, is a committed index after the checkpoint whose state the host restores in its place.
	IncrementIndex uint64
}

// NewEmptyDisk returns the content of an empty data directory.
func NewEmptyDisk() Disk { return Disk{State: &schema.DiskState{}, Log: NewLog(nil)} }

// Write is one atomic update of the disk. The host stores Entries, discards the
// entries outside (State.CompactedIndex, State.LastIndex], syncs, and then
// updates the runtime record.
type Write struct {
	State   *schema.DiskState
	Entries []*raftpb.Entry
	// Membership is nil if it is unchanged.
	Membership *schema.Membership

	issuedAt time.Duration
	// installsCheckpoint is set when a received checkpoint replaces the log.
	installsCheckpoint bool
	// responses belong to raft, and are dropped if that instance has stopped.
	raft      *raft.RawNode
	responses []*raftpb.Message
	callbacks []func()
}

type storageState struct {
	// state is as of the last issued write, except for a later commit index.
	state, durableState *schema.DiskState
	log                 *Log
	// writes are in flight, oldest first.
	writes            []*Write
	isMembershipDirty bool
	// syncLatency is a moving average of the duration of a write.
	syncLatency time.Duration
	// syncDurations is health.Progress.SyncDurations. The last of those writes completed at syncMeasuredAt.
	syncDurations  [3]time.Duration
	syncMeasuredAt time.Duration
	// earlyCheckpoint includes entries that Raft has not handed over yet.
	earlyCheckpoint schema.Position
	// receivedDigest came with the last checkpoint that was passed to Raft.
	receivedDigest *schema.EntryDigest
}

// issueWrite persists the current state together with the content of write.
func (r *Replica) issueWrite(write *Write) {
	r.state.Sequence++
	write.State = r.state.CloneVT()
	if r.isMembershipDirty {
		write.Membership, r.isMembershipDirty = r.membership, false
	}
	phasetrace.RecordLog(phasetrace.WriteIssued, r.state.LastIndex)
	write.issuedAt = r.now
	r.writes = append(r.writes, write)
	r.Host.Write(write)
}

// runWhenDurable calls callback once every issued write has completed.
func (r *Replica) runWhenDurable(callback func()) {
	if len(r.writes) == 0 {
		callback()
		return
	}
	last := r.writes[len(r.writes)-1]
	last.callbacks = append(last.callbacks, callback)
}

func (r *Replica) handleStorageAppend(message *raftpb.Message) {
	needsWrite := len(message.Entries) > 0 || message.Snapshot != nil
	if message.Term != nil {
		phasetrace.RecordLog(phasetrace.Committed, message.GetCommit())
		needsWrite = needsWrite || message.GetTerm() != r.state.Term || message.GetVote() != r.state.Vote
		r.state.Term, r.state.Vote, r.state.CommitIndex = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	switch {
	case needsWrite:
		write := &Write{Entries: message.Entries, raft: r.raft, responses: message.Responses}
		if message.Snapshot != nil {
			r.installSnapshot(message.Snapshot)
			write.installsCheckpoint = true
		}
		if count := len(message.Entries); count > 0 {
			r.state.LastIndex = message.Entries[count-1].GetIndex()
		}
		r.logBytes += uint64(schema.Message{Raft: message}.GetPayloadSize())
		r.issueWrite(write)
	case len(r.writes) > 0:
		// A new commit index alone does not need a sync; the next write carries it.
		last := r.writes[len(r.writes)-1]
		last.raft, last.responses = r.raft, append(last.responses, message.Responses...)
	default:
		r.deliverResponses(message.Responses)
	}
}

func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.self.id {
			r.stepRaft(response)
		} else {
			r.sendRaft(response)
		}
	}
}

// CompleteWrite reports that the oldest write in flight is durable and recorded.
func (r *Replica) CompleteWrite() {
	// Raft must hand over its pending work against the log that it was computed from.
	r.processReady()
	write := r.writes[0]
	r.writes[0] = nil
	r.writes = r.writes[1:]
	r.syncLatency += (min(r.now-write.issuedAt, maxSyncLatencySample) - r.syncLatency) / 4
	if write.issuedAt >= r.syncMeasuredAt { // One stall delays all writes in flight, and must count once.
		r.syncDurations, r.syncMeasuredAt = [3]time.Duration{r.now - write.issuedAt, r.syncDurations[0], r.syncDurations[1]}, r.now
	}

	hasNewCheckpoint := write.State.CheckpointIndex > r.durableState.CheckpointIndex
	r.durableState = write.State
	if write.installsCheckpoint {
		r.log = NewLog(write.State)
		r.restoreCheckpoint(write.State.CheckpointIndex)
	}
	if hasNewCheckpoint {
		r.submitTask(Task{PruneIndex: write.State.CheckpointIndex})
	}
	for _, entry := range write.Entries {
		r.log.Append(entry)
	}
	if r.raft != nil && write.raft == r.raft {
		r.deliverResponses(write.responses)
	}
	for _, callback := range write.callbacks {
		callback()
	}
	r.releaseHeldVotes()
	r.recovery.finishRecovery()
}

// stepSnapshot passes a snapshot to Raft without moving the membership backwards.
func (r *Replica) stepSnapshot(message *raftpb.Message) {
	r.processReady()
	membership := mustDecodeMembership(message.Snapshot)
	if membership.Index < r.membership.GetIndex() {
		membership = r.membership
	}
	snapshot := &raftpb.Snapshot{Data: schema.MustMarshal(membership), Metadata: &raftpb.SnapshotMetadata{
		Index:     new(message.Snapshot.GetMetadata().GetIndex()),
		Term:      new(message.Snapshot.GetMetadata().GetTerm()),
		ConfState: membership.BuildConfState(),
	}}
	r.receivedDigest = &schema.EntryDigest{Term: snapshot.Metadata.GetTerm(), Index: snapshot.Metadata.GetIndex(), Digest: uint32(message.GetVote())}
	r.stepRaft(&raftpb.Message{Type: message.Type, From: message.From, To: message.To, Term: message.Term, Snapshot: snapshot})
	r.processReady()
}

func mustDecodeMembership(snapshot *raftpb.Snapshot) *schema.Membership {
	membership, err := schema.DecodeMembership(snapshot.Data)
	if err != nil {
		panic(fmt.Errorf("decode the membership of a validated snapshot: %w", err))
	}
	return membership
}

func (r *Replica) installSnapshot(snapshot *raftpb.Snapshot) {
	index, term := snapshot.Metadata.GetIndex(), snapshot.Metadata.GetTerm()
	r.Logger.Info("installing a checkpoint from a peer", "index", index, "last_index", r.state.LastIndex)
	r.state.CheckpointIndex, r.state.CheckpointTerm = index, term
	r.state.CompactedIndex, r.state.CompactedTerm, r.state.CompactedDigest = index, term, r.receivedDigest
	r.state.LastIndex = index
	r.setMembership(mustDecodeMembership(snapshot))
	r.isMembershipDirty = true
	// The checkpoint may contain these proposals, but not their results.
	r.failInflightProposals()
	r.failCommittedProposals()
}

// RecordCheckpoint reports a durable checkpoint of the state machine at index.
// The log is compacted only to the checkpoint before it, so that a member that
// lags, or is receiving that checkpoint, can still catch up from the log.
func (r *Replica) RecordCheckpoint(index, term uint64) {
	r.processReady()
	if index <= r.state.CheckpointIndex {
		return
	}
	if index > r.committedIndex {
		r.earlyCheckpoint = schema.Position{Term: term, Index: index}
		return
	}
	if r.shouldDeferCompaction(r.durableState.CheckpointIndex) {
		r.deferredCompactionCount++
	} else {
		r.state.CompactedIndex, r.state.CompactedTerm = r.durableState.CheckpointIndex, r.durableState.CheckpointTerm
		r.log.compact(r.state.CompactedIndex)
		r.state.CompactedDigest = &schema.EntryDigest{Term: r.state.CompactedTerm, Index: r.state.CompactedIndex, Digest: r.log.getDigest(r.state.CompactedIndex)}
		r.deferredCompactionCount = 0
	}
	r.state.CheckpointIndex, r.state.CheckpointTerm = index, term
	r.issueWrite(&Write{})
}

// ReportCheckpointSent reports the end of the SendCheckpoint call for member id.
func (r *Replica) ReportCheckpointSent(id uint64, succeeded bool) {
	r.checkpointSendCount, r.lastBulkAt = r.checkpointSendCount-1, r.now
	for _, p := range r.peers {
		if p.checkpointMemberID == id {
			p.neededUntil = r.now + requestTimeout
		}
	}
	if r.upstream.checkpointReceiver != nil && id == r.upstream.checkpointReceiverID {
		r.upstream.finishCascadedCheckpoint(succeeded)
		return
	}
	if r.raft == nil {
		return
	}
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	r.raft.ReportSnapshot(id, status)
}
