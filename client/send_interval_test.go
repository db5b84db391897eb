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

// A busy leader reads about 150 messages a second from each of ten streams, whatever their size.
func TestStreamKeepsItsRateWhenTheControllerReadsFewMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callInterval, readInterval = 500 * time.Microsecond, 7 * time.Millisecond
		time.Sleep(time.Until(processStart) + time.Second)
		stream := &applyStream{latency: &latencyEstimator{}, sendSignal: make(chan struct{}, 1), sent: map[uint64]*attempt{}}
		var unreadEnds []uint64
		var enqueueTimes []time.Duration
		answeredID := uint64(0)
		for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += callInterval {
			time.Sleep(callInterval)
			require.True(t, stream.enqueue(&attempt{call: &call{}}))
			enqueueTimes = append(enqueueTimes, getMonotonicTime())
			if delay, _ := stream.encodeDueMessage(); delay == 0 {
				unreadEnds = append(unreadEnds, stream.lastCallID)
			}
			if elapsed%readInterval != 0 || len(unreadEnds) == 0 {
				continue
			}
			for ; answeredID < unreadEnds[0]; answeredID++ {
				stream.takeSentAttempt(answeredID+1, true)
				stream.latency.addSample(enqueueTimes[answeredID], getMonotonicTime())
			}
			unreadEnds = unreadEnds[1:]
		}
		require.Less(t, len(stream.sent), busyCallCount)
	})
}
