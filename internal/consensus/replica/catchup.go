package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxDeferredCompactions bounds the log that is kept for members that catch up, at about two checkpoints' size.
const maxDeferredCompactions = 8

// Urgency says how long a Load may wait for room on the link.
type Urgency int

const (
	// UrgencySpare waits for any time.
	UrgencySpare Urgency = iota
	// UrgencyGaining gets more than the log grows, which the link would carry anyway if the member were current.
	UrgencyGaining
	// UrgencyBlocking does not wait: nothing can commit until the member has caught up.
	UrgencyBlocking
)

// Load is an asynchronous read of committed entries for a member that catches up.
// The host sets Entries and Err to the result of ReadEntries(Low, High, MaxBytes), or to a prefix.
type Load struct {
	Low, High, MaxBytes uint64
	// Name is the member's.
	Name    string
	Urgency Urgency
	Entries []*raftpb.Entry
	Err     error

	// memberID is 0 for a subscriber.
	memberID uint64
}

// catchUpState keeps old entries from delaying current ones. On one acknowledgement Raft would
// read and send a whole window of maxInflightBytes, and a few lagging members would stall this
// loop and fill the link. Raft is given no entries instead, and is asked again when a Load has completed.
type catchUpState struct {
	// oldIndex was committed at least catchUpTimeout ago. nextOldIndex replaces it at nextOldIndexAt.
	oldIndex, nextOldIndex uint64
	nextOldIndexAt         time.Duration
	// lastBulkAt is the end of the last Load, checkpoint transfer or other bulk traffic, or 0.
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
		r.oldIndex, r.nextOldIndex, r.nextOldIndexAt = r.nextOldIndex, r.committedIndex, r.now+catchUpTimeout
	}
}

// isCatchUp reports whether the entry at index is sent only through a Load. Raft has
// applied such an entry, so it reads it only to send it, and it can no longer change.
func (r *Replica) isCatchUp(index uint64) bool {
	return index > r.log.compactedIndex && index <= r.committedIndex && (index <= r.oldIndex || index < r.log.getFirstCachedIndex())
}

func (r *Replica) requiresLoad(index uint64) bool {
	return r.role == raft.StateLeader && r.isCatchUp(index)
}

// shouldDeferCompaction keeps the log for a member that is catching up. On a slow link, it
// would otherwise need a checkpoint, and after that one the next, and never finish.
func (r *Replica) shouldDeferCompaction() bool {
	return r.hasBulkTraffic(requestTimeout) && r.deferredCompactionCount < maxDeferredCompactions
}

// hasBulkTraffic reports whether there is some, or has been within maxAge.
func (r *Replica) hasBulkTraffic(maxAge time.Duration) bool {
	return r.loadCount+r.checkpointSendCount > 0 || (r.lastBulkAt > 0 && r.now-r.lastBulkAt < maxAge)
}

func (r *Replica) startLoad(p *peer, load *Load) {
	p.isLoading, load.Name, load.High, load.MaxBytes = true, p.name, r.committedIndex+1, maxAppendBytes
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
	var loads []*Load
	isBehind := map[uint64]bool{}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isBehind[id] = progress.State == tracker.StateSnapshot || r.requiresLoad(progress.Next)
		if progress.State == tracker.StateReplicate && !progress.IsPaused() && isBehind[id] && r.isResponsive(id) && !r.peersByID[id].isLoading {
			loads = append(loads, &Load{Low: progress.Next, memberID: id})
		}
	})
	canCommit := hasMajority(r.voterSets, func(id uint64) bool { return r.isResponsive(id) && !isBehind[id] })
	for _, load := range loads {
		p := r.peersByID[load.memberID]
		switch {
		case p.isVoter && !canCommit:
			load.Urgency = UrgencyBlocking
		case !r.shouldHaveUpstream(p):
			load.Urgency = UrgencyGaining
		}
		r.startLoad(p, load)
	}
}

// CompleteLoad reports that the host has read the entries of load.
func (r *Replica) CompleteLoad(load *Load) {
	r.getPeer(load.Name).isLoading, r.needsLoads = false, true
	r.loadCount, r.lastBulkAt = r.loadCount-1, r.now
	if load.Low <= r.state.CompactedIndex {
		return // The read may have overlapped the deletion of its entries.
	}
	if load.Err != nil {
		panic(fmt.Errorf("read committed entry %d: %w", load.Low, load.Err))
	}
	if load.memberID == raft.None {
		r.sendLoadedEntries(load)
		return
	}
	if r.role != raft.StateLeader || !r.isResponsive(load.memberID) {
		return
	}
	// A heartbeat response makes Raft send one append. Without a context, it confirms no read.
	r.loadedEntries, r.getPeer(load.Name).hasLoadedEntries = load.Entries, true
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(load.memberID), Term: new(r.term)})
	r.loadedEntries = nil
}
