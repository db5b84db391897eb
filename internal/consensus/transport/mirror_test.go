package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func TestMirrorRepeatsRecentAppendsOnceAndWithinItsLimit(t *testing.T) {
	var subject mirror
	now := time.Now()
	newAppend := func(index uint64, size int) schema.Message {
		message := newRaftMessage(raftpb.MsgApp, &raftpb.Entry{Data: make([]byte, size)})
		message.Raft.Index = &index
		return message
	}
	write := func(isStalled bool, messages ...schema.Message) (copiedIndexes []uint64) {
		subject.recordWrite(now, messages, isStalled, func(copied schema.Message) { copiedIndexes = append(copiedIndexes, copied.Raft.GetIndex()) })
		return copiedIndexes
	}
	for index := range uint64(11) {
		require.Empty(t, write(false, newAppend(index, 100)))
	}
	require.Equal(t, []uint64{3, 4, 5, 6, 7, 8, 9, 10, 11}, write(true, newAppend(11, 100)))
	relay := schema.Message{Control: &schema.Control{Body: &schema.Control_Relay{Relay: &schema.Relay{}}}}
	require.Equal(t, []uint64{12}, write(true, relay, newRaftMessage(raftpb.MsgVote), newAppend(12, 100)))
	require.Empty(t, write(true, newAppend(13, maxMirroredBytes), newAppend(14, 100)))

	require.Empty(t, write(false, newAppend(15, 100)))
	now = now.Add(2 * maxHistoryAge)
	require.Equal(t, []uint64{16}, write(true, newAppend(16, 100)))
}
