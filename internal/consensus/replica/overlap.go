package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// A leader knows no digests for a log that release 7c16761 has compacted, so only an entry that it repeats can show a reused term.
// A member that returns therefore first acknowledges only the index before its last committed command.
// Every valid leader has that prefix, and it then sends its log from that command on.

const (
	// minAbsence exceeds a failover, which must not wait for a repeated entry.
	minAbsence = time.Second
	// overlapTimeout ends the wait if the repeated entry was lost.
	overlapTimeout = time.Second
	// maxOverlapEntryCount bounds the search for a command.
	maxOverlapEntryCount = 64
)

// overlapRequest is the state of that exchange with the leader of term.
type overlapRequest struct {
	term uint64
	// firstIndex is the first entry to be repeated. The first append without a digest sets it.
	firstIndex uint64
	// deadline is 0 if the exchange has ended or is not needed.
	deadline time.Duration
}

// isAwaitingOverlap reports whether this log has yet to be compared with that of leader.
func (r *Replica) isAwaitingOverlap(leader *peer) bool { return r.now < leader.overlap.deadline }

// admitAfterOverlap reports whether message, from the leader, can be stepped. describeReusedTerm must have accepted an append.
func (r *Replica) admitAfterOverlap(from *peer, message *raftpb.Message) bool {
	request := &from.overlap
	if request.term != message.GetTerm() {
		*request = overlapRequest{term: message.GetTerm()}
		// A subscriber gets no appends from the leader.
		if (!r.replicaLag.IsValid || r.realNow-r.replicaLag.RoundStartedAt > minAbsence) && !r.getDownstreamState().IsEnabled {
			request.deadline = r.now + overlapTimeout
		}
	}
	switch {
	case !r.isAwaitingOverlap(from):
	case message.GetType() == raftpb.MsgHeartbeat:
		// A leader repeats nothing that this member has acknowledged to it, as before a restart.
		if message.GetCommit() >= max(1, request.firstIndex) {
			request.deadline = 0
		}
	case message.GetType() == raftpb.MsgSnap || message.Vote != nil:
		request.deadline = 0
	default:
		if request.firstIndex == 0 {
			request.firstIndex = r.findOverlapStart()
		}
		hasOverlap := message.GetIndex() < request.firstIndex && request.firstIndex <= message.GetIndex()+uint64(len(message.Entries))
		if !hasOverlap && request.firstIndex <= r.log.lastIndex {
			r.transmit(from, &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: message.To, To: message.From, Term: message.Term, Index: new(request.firstIndex - 1),
			})
			return false
		}
		request.deadline = 0
	}
	return true
}

// findOverlapStart returns the index of the last committed command, or else the index after the last committed entry.
func (r *Replica) findOverlapStart() uint64 {
	committedIndex := min(r.committedIndex, r.log.lastIndex)
	for index := committedIndex; index > r.log.compactedIndex && committedIndex-index < maxOverlapEntryCount; index-- {
		// The read fails if a checkpoint is replacing the log.
		if entries, err := r.readEntries(index, index+1, 0); err == nil && schema.IsCommandEntry(entries[0]) {
			return index
		}
	}
	return committedIndex + 1
}
