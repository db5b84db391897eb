package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func TestPaddedProbeFillsOneSegment(t *testing.T) {
	_, sender, receiver := startConnectedPair(t)
	probe := schema.Message{Control: &schema.Control{Body: &schema.Control_HealthProbe{HealthProbe: &schema.HealthProbe{Timestamp: 1}}}}
	padded := schema.Message{Control: &schema.Control{Body: &schema.Control_PaddedProbe{PaddedProbe: &schema.PaddedProbe{Timestamp: 1}}}}
	sender.sendToB(t, probe)
	require.NotNil(t, receiveValue(t, receiver.messages).Control.GetHealthProbe())
	sender.sendToB(t, padded)
	frame := encodeFrames(t, receiveValue(t, receiver.messages).Message)
	require.Len(t, frame, jumboSegmentSize-22, "with the 22 bytes of its TLS record, the probe must fill one segment")
	sentCount := 0
	require.Eventually(t, func() bool {
		sentCount += sender.TakeSegmentCounts("b").Sent
		return sentCount >= 2
	}, testTimeout, time.Millisecond)
}

func TestPaddingFollowsEveryEthernetMTU(t *testing.T) {
	const headerSize = 52
	for _, mtu := range []int{1500, 9000, 9216, 9710} {
		padded := &schema.PaddedProbe{Timestamp: 1, Padding: getPadding(mtu - headerSize)}
		frame := encodeFrames(t, schema.Message{Control: &schema.Control{Body: &schema.Control_PaddedProbe{PaddedProbe: padded}}})
		require.Equal(t, mtu, headerSize+22+len(frame))
	}
}
