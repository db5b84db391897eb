package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

type fakeRepairer struct{ isStalled bool }

func (*fakeRepairer) ScheduleTailLossProbe(time.Duration) {}
func (r *fakeRepairer) IsStalled() bool                   { return r.isStalled }

func TestStalledStreamHoldsBoundedFramesInOrder(t *testing.T) {
	var output bytes.Buffer
	repair := &fakeRepairer{isStalled: true}
	writer := &streamWriter{conn: &output, repair: repair, lane: bulkLane, detectsStalls: true}
	first, second := newRaftMessage(raftpb.MsgApp), newRaftMessage(raftpb.MsgAppResp)
	large := newRaftMessage(raftpb.MsgApp, &raftpb.Entry{Data: make([]byte, maxMirroredBytes)})
	require.NoError(t, writer.writeMessages(first))
	require.NoError(t, writer.writeMessages(second))
	require.Equal(t, encodeFrames(t, first), output.Bytes())
	require.NoError(t, writer.writeMessages(large, second))
	require.Equal(t, encodeFrames(t, first, second, large), output.Bytes())
	repair.isStalled = false
	require.NoError(t, writer.writeMessages())
	require.Equal(t, encodeFrames(t, first, second, large, second), output.Bytes())
}
