package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Load is an asynchronous read of committed entries for a member that lags behind the cache.
// The host sets Entries and Err to the result of ReadEntries(Low, High, MaxBytes).
type Load struct {
	Low, High, MaxBytes uint64
	Entries             []*raftpb.Entry
	Err                 error

	// memberID is 0 for a subscriber.
	memberID uint64
	peer     *peer
}

// catchUpState keeps the leader's disk reads out of its steps. On one
// acknowledgement Raft would read a whole window of maxInflightBytes, and a few
// lagging members would delay the heartbeats beyond leaderSilenceTimeout.
// Raft is given no entries instead, and is asked again when a Load has completed.
type catchUpState struct {
	// needsLoads is set when a member may be waiting for entries that are not cached.
	needsLoads bool
	// loadedEntries is set only while CompleteLoad steps Raft.
	loadedEntries []*raftpb.Entry
}

// requiresLoad reports whether Raft gets the entry at index only through a Load. Raft
// has applied such an entry, so it reads it only to send it, and it can no longer change.
func (r *Replica) requiresLoad(index uint64) bool {
	return r.role == raft.StateLeader && index > r.log.compactedIndex && index <= r.committedIndex && index < r.log.getFirstCachedIndex()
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
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State != tracker.StateReplicate || progress.IsPaused() || !r.requiresLoad(progress.Next) || !r.isResponsive(id) {
			return
		}
		if p := r.peersByID[id]; !p.isLoading {
			p.isLoading = true
			r.Host.Load(&Load{Low: progress.Next, High: r.committedIndex + 1, MaxBytes: maxAppendBytes, memberID: id, peer: p})
		}
	})
}

// CompleteLoad reports that the host has read the entries of load.
func (r *Replica) CompleteLoad(load *Load) {
	load.peer.isLoading, r.needsLoads = false, true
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
	r.loadedEntries = load.Entries
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(load.memberID), Term: new(r.term)})
	r.loadedEntries = nil
}
