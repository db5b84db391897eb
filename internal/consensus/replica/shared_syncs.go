package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// Voters that are far apart tell each other how far they have synced, so that a follower learns of a commit
// half a round trip before the leader's message. The leader starts that by announcing its own syncs.
//
// A follower can then apply an entry that the leader does not know to be committed, and a read must still include it.
// So each answer to a heartbeat has the last announced index in its field Index, and the leader answers a read only with an index
// that is at least that of a majority. See journal/commit-path-waits.md.
const (
	// minSharingDistance is the round trip from which the gain is worth 16 more messages per batch among five voters.
	minSharingDistance = time.Millisecond
	// localCommitContext marks the heartbeat that passes such a commit to Raft, and its answer. No real one has its length.
	localCommitContext = "local commit"
)

type sharedSyncState struct {
	// sharesSyncs is set by measureDistance. It applies while this replica leads.
	sharesSyncs bool
	// announced is the last entry that this replica, or an earlier process on its disk, may have announced in that entry's term.
	announced schema.Position
}

// syncedEntry is an entry that the member with id has announced, and that this replica's log has too.
type syncedEntry struct {
	schema.Position
	id uint64
}

// getAnnouncedIndex returns 0 if this replica has announced nothing in term.
func (r *Replica) getAnnouncedIndex(term uint64) uint64 {
	if r.announced.Term != term {
		return 0
	}
	return r.announced.Index
}

// announceSync tells the followers about the end of the durable log, if that is new and of this term.
func (r *Replica) announceSync() {
	if r.leader == nil || !r.self.isVoter || r.log.lastIndex <= max(r.state.CommitIndex, r.getAnnouncedIndex(r.term)) {
		return
	}
	isRequested := r.sharesSyncs
	if r.leader != r.self {
		isRequested = r.leader.synced.Term == r.term && r.now-r.leader.syncedAt < commitStallTimeout
	}
	end := r.log.getEnd()
	if !isRequested || end.Term != r.term {
		return
	}
	r.announced, r.self.synced = end, syncedEntry{end, r.self.id}
	control := &schema.Control{Body: &schema.Control_Synced{Synced: &schema.Synced{
		MemberId: r.self.id, Entry: &schema.EntryDigest{Term: end.Term, Index: end.Index, Digest: r.log.getDigest(end.Index)},
	}}}
	for _, p := range r.peers {
		if p.isVoter && p != r.self && p != r.leader && !p.isDisconnected {
			r.sendControl(p, control)
		}
	}
}

// receiveSynced drops an announcement that it cannot compare with this log. The leader's commit index follows anyway.
func (r *Replica) receiveSynced(from *peer, synced *schema.Synced) {
	position := schema.Position{Term: synced.Entry.GetTerm(), Index: synced.Entry.GetIndex()}
	if r.raft == nil || r.role != raft.StateFollower || position.Term != r.term || r.peersByID[synced.MemberId] != from {
		return
	}
	r.processReady()
	if digest := r.findLatestDigest(position); digest != 0 && digest == synced.Entry.GetDigest() {
		from.synced, from.syncedAt = syncedEntry{position, synced.MemberId}, r.now
	}
}

// findLatestDigest is Log.getDigestAt after the writes in flight. It returns 0 for such a write's entry unless that is a command.
func (r *Replica) findLatestDigest(position schema.Position) uint32 {
	if position.Index > r.state.LastIndex {
		return 0
	}
	for _, write := range slices.Backward(r.writes) {
		if len(write.Entries) > 0 && write.Entries[0].GetIndex() <= position.Index {
			if entry := write.Entries[position.Index-write.Entries[0].GetIndex()]; entry.GetTerm() == position.Term {
				return schema.ComputeEntryDigest(0, entry)
			}
			return 0
		}
		if write.installsCheckpoint {
			return 0
		}
	}
	return r.log.getDigestAt(position)
}

// commitSharedSyncs commits on a follower what a majority has announced in this term.
func (r *Replica) commitSharedSyncs() {
	if r.leader == nil || r.leader == r.self {
		return
	}
	index := r.state.CommitIndex
	for _, candidate := range r.peers {
		if candidate.synced.Term == r.term && candidate.synced.Index > index && schema.HasMajority(r.voterSets, func(id uint64) bool {
			p := r.peersByID[id]
			return p != nil && p.synced.id == id && p.synced.Term == r.term && p.synced.Index >= candidate.synced.Index
		}) {
			index = candidate.synced.Index
		}
	}
	if index == r.state.CommitIndex || index > r.state.LastIndex || r.hasUnappliedMembership() {
		return
	}
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(r.leader.id), To: new(r.self.id), Term: new(r.term), Commit: new(index), Context: []byte(localCommitContext),
	})
	r.processReady()
}

// hasUnappliedMembership reports whether an entry in this log may need another majority than that of voterSets.
func (r *Replica) hasUnappliedMembership() bool {
	isMembership := func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
	return slices.ContainsFunc(r.log.memberships, func(m *schema.Membership) bool { return m.Index > r.membership.GetIndex() }) ||
		slices.ContainsFunc(r.writes, func(write *Write) bool {
			return write.installsCheckpoint || slices.ContainsFunc(write.Entries, isMembership)
		})
}
