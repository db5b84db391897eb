package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft sends a new follower one append, and nothing more until that is synced and answered. A vote therefore also names the
// end of the voter's durable log, in fields that Raft and earlier releases ignore. If the leader has that entry, the vote
// is as good as its acknowledgement. See journal/commit-path-waits.md.

// attachLogEnd completes a vote that is about to be sent.
func (l *Log) attachLogEnd(vote *raftpb.Message) {
	end := l.getEnd()
	vote.Index, vote.LogTerm, vote.Vote = new(end.Index), new(end.Term), new(uint64(l.getDigest(end.Index)))
}

// skipProbes makes a leader that was elected in this step replicate to its voters without a probe.
func (r *Replica) skipProbes() {
	if r.role != raft.StateLeader {
		return
	}
	r.processReady()
	for _, p := range r.peers {
		vote := p.vote
		p.vote = nil
		digest := r.log.getDigestAt(getPrecedingPosition(vote))
		if vote.GetTerm() != r.term || digest == 0 || uint64(digest) != vote.GetVote() {
			continue
		}
		p.heldAppend = nil // It is the probe, whose rejection would start another.
		r.receiveRaft(p, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: vote.From, To: vote.To, Term: vote.Term, Index: vote.Index})
	}
}
