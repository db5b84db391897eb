package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyStreamWaitsForItsSendInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart)) // getMonotonicTime is negative before that.
		stream := &applyStream{latency: &latencyEstimator{}, sendSignal: make(chan struct{}, 1), sent: map[uint64]*attempt{}}
		stream.latency.mean.Store(int64(20 * time.Millisecond))
		// sendCalls makes calls for a second, and returns the number of those that were not sent at once.
		sendCalls := func(callsPerSecond, outstandingCount int) (delayedCount int) {
			for range callsPerSecond {
				time.Sleep(time.Second / time.Duration(callsPerSecond))
				require.True(t, stream.enqueue(&attempt{call: &call{}}))
				if delay, _ := stream.encodeDueMessage(); delay > 0 {
					delayedCount++
				}
				for callID := range stream.sent {
					if len(stream.sent) > outstandingCount {
						stream.takeSentAttempt(callID, true)
					}
				}
			}
			return delayedCount
		}
		require.Zero(t, sendCalls(2000, 40))
		require.Greater(t, sendCalls(10_000, 40), 9000)
		require.LessOrEqual(t, sendCalls(10_000, 0), 1, "a sequential caller, after the last outstanding result")
		require.Less(t, sendCalls(2000, 40), 150, "after the rate has fallen")
		require.Greater(t, sendCalls(2000, busyCallCount), 1000)
	})
}

func TestStreamWithoutALeaderSharesMessagesUntilItIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart) + time.Second)
		stream := &applyStream{latency: &latencyEstimator{}, sendSignal: make(chan struct{}, 1), sent: map[uint64]*attempt{}}
		countMessages := func(duration time.Duration, isServed bool) (messageCount int) {
			for range duration / time.Millisecond {
				time.Sleep(time.Millisecond)
				require.True(t, stream.enqueue(&attempt{call: &call{}}))
				if delay, _ := stream.encodeDueMessage(); delay == 0 {
					messageCount++
				}
				for callID := range stream.sent {
					stream.takeSentAttempt(callID, isServed)
				}
			}
			return messageCount
		}
		require.True(t, stream.enqueue(&attempt{call: &call{}}))
		stream.encodeDueMessage()
		time.Sleep(time.Second) // A call that is merely slow starts no outage.
		require.EqualValues(t, outageDuration/time.Millisecond, countMessages(outageDuration, false), "an ordinary election delays nothing")
		require.InDelta(t, 20, countMessages(time.Second, false), 1)
		countMessages(outageSendInterval, true)
		require.Equal(t, 100, countMessages(100*time.Millisecond, true))
	})
}
