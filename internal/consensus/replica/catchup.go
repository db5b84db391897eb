package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// maxDeferredCompactions bounds the log that is kept for members that catch up, at about two checkpoints' size.
const maxDeferredCompactions = 8

// Load is an asynchronous read of committed entries for a member that catches up.
// The host sets Entries and Err to the result of ReadEntries(Low, High, MaxBytes), or to a prefix.
type Load struct {
	Low, High, MaxBytes uint64
	// Name is the member's.
	Name    string
	Entries []*raftpb.Entry
	Err     error

	// memberID is 0 for a subscriber.
	memberID uint64
}

// catchUpState keeps old entries from delaying current ones. On one acknowledgement Raft would
// read and send a whole window of maxInflightBytes, and a few lagging members would stall this
// loop and fill the link. Raft is given no entries instead, and is asked again when a Load has completed.
type catchUpState struct {
	// oldIndex was committed at least cascade.CatchUpTimeout ago. nextOldIndex replaces it at nextOldIndexAt.
	oldIndex, nextOldIndex uint64
	nextOldIndexAt         time.Duration
	// logBytes counts the bytes of all entries that this process has appended.
	logBytes uint64
	// lastBulkAt is the end of the last Load or checkpoint transfer, or 0.
	lastBulkAt              time.Duration
	loadCount               int
	deferredCompactionCount int
	// needsLoads is set when a member may be waiting for a Load.
	needsLoads bool
	// loadedEntries is set only while CompleteLoad steps Raft.
	loadedEntries []*raftpb.Entry
}

func (r *Replica) ageEntries() {
	if r.now >= r.nextOldIndexAt {
		r.oldIndex, r.nextOldIndex, r.nextOldIndexAt = r.nextOldIndex, r.committedIndex, r.now+cascade.CatchUpTimeout
		// Peers get old entries through a Load, and each cached one is four objects for the garbage collector to mark.
		r.log.evictEntries(min(r.oldIndex, r.deliveredIndex))
	}
}

// requiresLoad reports whether the entry at index is sent only through a Load. Raft has applied such an entry,
// so it reads it only to send it, and it can no longer change. A catch-up continues to the end of the log,
// because the entries after oldIndex would otherwise leave in one burst.
func (r *Replica) requiresLoad(index uint64) bool {
	return index > r.log.compactedIndex && index <= r.committedIndex && (index <= r.oldIndex || index < r.log.getFirstCachedIndex() ||
		slices.ContainsFunc(r.peers, func(p *peer) bool { return p.nextLoadIndex == index }))
}

// shouldDeferCompaction reports whether a member that catches up from this one needs an entry up to index.
// On a slow link, it would otherwise need a checkpoint, and after that one the next, and never finish.
func (r *Replica) shouldDeferCompaction(index uint64) bool {
	return r.deferredCompactionCount < maxDeferredCompactions && slices.ContainsFunc(r.peers, func(p *peer) bool {
		return r.now < p.neededUntil && p.neededIndex > r.log.compactedIndex && p.neededIndex <= index
	})
}

// sendCheckpoint keeps the entries after the checkpoint until ReportCheckpointSent.
func (r *Replica) sendCheckpoint(to *peer, message *raftpb.Message) {
	to.neededIndex, to.neededUntil = message.Snapshot.Metadata.GetIndex()+1, never
	to.checkpointMemberID = message.GetTo()
	r.checkpointSendCount++
	r.log.attachDigest(message)
	r.Host.SendCheckpoint(to.name, message)
}

// RenewCheckpointMessage returns the message of a Host.SendCheckpoint call that is in progress, with the latest checkpoint.
// Raft accepts the acknowledgement of a later snapshot than it has sent. After an election, that could have a later term than message.
func (r *Replica) RenewCheckpointMessage(name string, message *raftpb.Message) *raftpb.Message {
	snapshot, _ := raftStorage{r}.Snapshot() // It never fails.
	index := snapshot.Metadata.GetIndex()
	if message.GetTerm() != r.term || index <= message.Snapshot.Metadata.GetIndex() {
		return message
	}
	renewed := &raftpb.Message{Type: message.Type, From: message.From, To: message.To, Term: message.Term, Context: message.Context, Snapshot: snapshot}
	r.log.attachDigest(renewed)
	to := r.getPeer(name)
	if to.neededIndex = index + 1; r.upstream.checkpointReceiver == to {
		r.upstream.sentCheckpointIndex = index
	}
	return renewed
}

// hasBulkTraffic reports whether there is some, or has been within maxAge.
func (r *Replica) hasBulkTraffic(maxAge time.Duration) bool {
	return r.loadCount+r.checkpointSendCount > 0 || (r.lastBulkAt > 0 && r.now-r.lastBulkAt < maxAge)
}

func (r *Replica) startLoad(p *peer, load *Load) {
	p.isLoading, load.Name, load.High = true, p.name, r.committedIndex+1
	p.neededIndex, p.neededUntil = load.Low, r.now+requestTimeout
	r.loadCount++
	r.Host.Load(load)
}

// getLoadedEntries returns the loaded entries in [low, high), or none if they start elsewhere.
func (r *Replica) getLoadedEntries(low, high uint64) []*raftpb.Entry {
	r.needsLoads = true
	if len(r.loadedEntries) == 0 || r.loadedEntries[0].GetIndex() != low {
		return nil
	}
	return r.loadedEntries[:min(uint64(len(r.loadedEntries)), high-low)]
}

// startLoads starts at most one Load per member. A member whose position is
// still being probed needs none, because an empty append serves as a probe.
func (r *Replica) startLoads() {
	if !r.needsLoads || r.role != raft.StateLeader {
		return
	}
	r.needsLoads = false
	waiting, isBehind := map[uint64]tracker.Progress{}, map[uint64]bool{}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isBehind[id] = progress.State == tracker.StateSnapshot || r.requiresLoad(progress.Next)
		if progress.State == tracker.StateReplicate && !progress.IsPaused() && isBehind[id] && r.isResponsive(id) {
			waiting[id] = progress
		}
	})
	canCommit := schema.HasMajority(r.voterSets, func(id uint64) bool { return r.isResponsive(id) && !isBehind[id] })
	for _, p := range r.peers {
		progress, isWaiting := waiting[p.id]
		switch {
		case !isWaiting:
			p.window = cascade.Window{}
		case p.isLoading:
		case p.isVoter && !canCommit: // There is no other traffic to protect until it has caught up.
			r.startLoad(p, &Load{Low: progress.Next, MaxBytes: maxAppendBytes, memberID: p.id})
		case progress.Match+1 >= progress.Next:
			r.startLoad(p, &Load{Low: progress.Next, MaxBytes: p.window.StartSlice(r.now, r.logBytes), memberID: p.id})
		}
	}
}

// CompleteLoad reports that the host has read the entries of load.
func (r *Replica) CompleteLoad(load *Load) {
	p := r.getPeer(load.Name)
	p.isLoading, r.needsLoads = false, true
	r.loadCount, r.lastBulkAt = r.loadCount-1, r.now
	if load.Low <= r.state.CompactedIndex {
		return // The read may have overlapped the deletion of its entries.
	}
	if load.Err != nil {
		panic(fmt.Errorf("read committed entry %d: %w", load.Low, load.Err))
	}
	// Raft and sendLoadedEntries see the new value only after they have taken these entries.
	defer func() {
		p.nextLoadIndex = load.Low + uint64(len(load.Entries))
		if p.nextLoadIndex == load.High {
			p.nextLoadIndex = 0
		}
	}()
	if load.memberID == raft.None {
		r.upstream.sendLoadedEntries(load)
		return
	}
	if r.role != raft.StateLeader || !r.isResponsive(load.memberID) {
		return
	}
	// A heartbeat response makes Raft send one append. Without a context, it confirms no read.
	r.loadedEntries = load.Entries
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(load.memberID), Term: new(r.term)})
	r.loadedEntries = nil
}
