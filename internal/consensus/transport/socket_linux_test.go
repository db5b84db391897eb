package transport

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

func TestOnlyTheLanesOfSmallMessagesHavePriorityAtBothEnds(t *testing.T) {
	_, sender, receiver := startConnectedPair(t)
	close(receiver.bulkGate)
	for lane, messageType := range map[uint32]raftpb.MessageType{controlLane: raftpb.MsgVote, bulkLane: raftpb.MsgApp} {
		message := newRaftMessage(messageType)
		require.Equal(t, lane, chooseLane(message))
		sender.sendToB(t, message)
		receiveValue(t, receiver.messages)
		sender.mutex.Lock()
		outbound := sender.senders[streamKey{"b", lane}]
		sender.mutex.Unlock()
		receiver.mutex.Lock()
		inbound := receiver.inboundStreams[streamKey{"a", lane}]
		receiver.mutex.Unlock()
		outbound.mutex.Lock()
		sockets := []syscall.RawConn{outbound.counter.socket, lossrepair.Find(inbound).GetSocket()}
		outbound.mutex.Unlock()
		for _, socket := range sockets {
			require.NoError(t, socket.Control(func(descriptor uintptr) {
				priority, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY)
				require.NoError(t, err)
				require.Equal(t, lane == controlLane, priority == interactivePriority, "lane %d has priority %d", lane, priority)
			}))
		}
	}
}
