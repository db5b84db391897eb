package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// Raft takes two logs with the same term at an index for equal up to there. That fails once restored
// disks have reused a term, so replicas also compare the digests of schema.ComputeEntryDigest.
// An append or a checkpoint has that of its preceding entry in the field Vote, which Raft ignores.

// getDigest returns the digest of the entry at index, or 0 if it is not known.
func (l *Log) getDigest(index uint64) uint32 {
	if index < l.compactedIndex || index > l.lastIndex {
		return 0
	}
	return l.digests[index-l.compactedIndex]
}

// getDigestAt is getDigest, except that it returns 0 if the entry has another term than position.
func (l *Log) getDigestAt(position schema.Position) uint32 {
	if digest := l.getDigest(position.Index); digest != 0 && l.getTerm(position.Index) == position.Term {
		return digest
	}
	return 0
}

// HasEntry reports whether the log has an entry at position.
func (l *Log) HasEntry(position schema.Position) bool {
	return position.Index > l.compactedIndex && position.Index <= l.lastIndex && l.getTerm(position.Index) == position.Term
}

// getCommittedDigest is getDigest, except that it returns 0 if the entry is not committed here.
func (r *Replica) getCommittedDigest(index uint64) uint32 {
	if index > r.committedIndex {
		return 0
	}
	return r.log.getDigest(index)
}

func areDigestsDifferent(first, second uint32) bool {
	return first != 0 && second != 0 && first != second
}

// getPrecedingPosition returns the entry before those of an append, or the last one that a checkpoint includes.
func getPrecedingPosition(message *raftpb.Message) schema.Position {
	if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
		return schema.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}
	}
	return schema.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
}

// attachDigest completes an append or a checkpoint that is about to be sent.
func (l *Log) attachDigest(message *raftpb.Message) {
	message.Vote = new(uint64(l.getDigestAt(getPrecedingPosition(message))))
}

// describeReusedTerm returns "" unless this log has another entry at a term and index that the append message names.
func (l *Log) describeReusedTerm(message *raftpb.Message) string {
	position, digest := getPrecedingPosition(message), uint32(message.GetVote())
	for entries := message.Entries; !areDigestsDifferent(digest, l.getDigestAt(position)); entries = entries[1:] {
		if len(entries) == 0 || position.Index >= l.lastIndex {
			return ""
		}
		position, digest = schema.Position{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()}, schema.ComputeEntryDigest(digest, entries[0])
	}
	return fmt.Sprintf("the leader has another entry of term %d at or before index %d", position.Term, position.Index)
}
