package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func TestProbesGoOnlyToAPeerThatAcceptsThem(t *testing.T) {
	_, sender, receiver := startConnectedPair(t)
	probe := schema.Message{Control: &schema.Control{Body: &schema.Control_HealthProbe{HealthProbe: &schema.HealthProbe{Timestamp: 1}}}}
	padded := schema.Message{Control: &schema.Control{Body: &schema.Control_PaddedProbe{PaddedProbe: &schema.PaddedProbe{Timestamp: 1}}}}
	unsupported := make(chan string, 1)
	sender.OnProbesUnsupported = func(name string) { unsupported <- name }
	sender.sendToB(t, newRaftMessage(raftpb.MsgHeartbeat))
	receiveValue(t, receiver.messages)

	connect := func(acceptsProbes bool) {
		conn, err := receiver.dial("a", sender.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		hello := receiver.buildHello(schema.Purpose_PURPOSE_STREAM, controlLane)
		hello.Control.GetHello().AcceptsHealthProbes = acceptsProbes
		require.NoError(t, writeFrames(conn, hello))
	}
	connect(false)
	require.Equal(t, "b", receiveValue(t, unsupported))
	require.False(t, sender.Send("b", probe))
	require.False(t, sender.Send("b", padded))
	subscription := schema.Message{Control: &schema.Control{Body: &schema.Control_Subscription{Subscription: &schema.Subscription{Term: 1}}}}
	require.False(t, sender.Send("b", subscription))

	connect(true)
	sender.sendToB(t, subscription)
	require.NotNil(t, receiveValue(t, receiver.messages).Control.GetSubscription())
	sender.sendToB(t, probe)
	require.NotNil(t, receiveValue(t, receiver.messages).Control.GetHealthProbe())
	sender.sendToB(t, padded)
	frame := encodeFrames(t, receiveValue(t, receiver.messages).Message)
	require.Len(t, frame, maxPaddedSegmentSize-22, "with the 22 bytes of its TLS record, the probe must fill one segment")
	sentCount := 0
	require.Eventually(t, func() bool {
		sentCount += sender.TakeSegmentCounts("b").Sent
		return sentCount >= 3
	}, testTimeout, time.Millisecond)
}
