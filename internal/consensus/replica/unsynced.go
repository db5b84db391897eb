package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// An entry is committed once a majority has synced it, whether or not this member
// is among them. Raft hands over only what is also durable here, so a slow disk would
// delay this member's clients and agents. The state machine therefore also reads
// committed entries from the writes in flight. Nothing durable depends on them: a
// checkpoint is recorded only after Raft has handed them over, and a crash replays them from the leader.

// findUnsyncedEntries returns committed entries from index low on, which follows
// committedIndex. It may return none.
func (r *Replica) findUnsyncedEntries(low uint64) []*raftpb.Entry {
	if r.raft == nil || low > r.state.CommitIndex {
		return nil
	}
	// A later write replaces the entries at and after its first index.
	high := r.state.CommitIndex + 1
	for _, write := range slices.Backward(r.writes) {
		if write.installsCheckpoint {
			return nil
		}
		if len(write.Entries) == 0 {
			continue
		}
		first := write.Entries[0].GetIndex()
		if first <= low {
			return slices.Clip(write.Entries[low-first : high-first])
		}
		high = min(high, first)
	}
	return nil
}

// getLatestEnd is Log.getEnd after the writes in flight, which is the end that Raft compares in an election.
func (r *Replica) getLatestEnd() schema.Position {
	r.processReady()
	for _, write := range slices.Backward(r.writes) {
		if count := len(write.Entries); count > 0 {
			return schema.Position{Term: write.Entries[count-1].GetTerm(), Index: write.Entries[count-1].GetIndex()}
		}
		if write.installsCheckpoint {
			return schema.Position{Term: write.State.CompactedTerm, Index: write.State.CompactedIndex}
		}
	}
	return r.log.getEnd()
}

// takeUnsyncedEntries is findUnsyncedEntries for the state machine: it marks this replica's proposals as committed.
func (r *Replica) takeUnsyncedEntries(low uint64) []*raftpb.Entry {
	taken := r.findUnsyncedEntries(low)
	// A membership takes effect only once it is durable here, and its proposal must not finish earlier.
	if index := slices.IndexFunc(taken, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }); index >= 0 {
		taken = taken[:index:index]
	}
	for _, entry := range taken {
		if decoded := schema.MustDecodeEntry(entry); decoded.Nonce == r.nonce {
			r.markProposalCommitted(decoded.Sequence, entry.GetIndex())
		}
	}
	if count := len(taken); count > 0 && taken[count-1].GetTerm() > r.committedTerm {
		r.requeueSupersededProposals(taken[count-1].GetTerm())
	}
	return taken
}

// recordEarlyCheckpoint completes a RecordCheckpoint that was ahead of committedIndex.
// Recorded at once, it could let the log be compacted past entries that Raft has yet to read.
func (r *Replica) recordEarlyCheckpoint() {
	if checkpoint := r.earlyCheckpoint; checkpoint.Index != 0 && checkpoint.Index <= r.committedIndex {
		r.earlyCheckpoint = schema.Position{}
		r.RecordCheckpoint(checkpoint.Index, checkpoint.Term)
	}
}
