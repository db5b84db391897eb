package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// readLoop drives a monitored session's health as readFrames does, with a standby that always answers.
type readLoop struct {
	health
	now          time.Time
	requestCount int
}

func newReadLoop() *readLoop {
	now := time.Unix(1, 0)
	return &readLoop{now: now, health: health{
		masterTimeout: DefaultMasterTimeout, isMonitored: true, swept: true, silenceState: silenceState{lastHeard: now},
	}}
}

func (l *readLoop) receiveFrames(count int, gap time.Duration) {
	for range count {
		l.recordRead(l.now, l.now.Add(gap), false)
		l.now = l.now.Add(gap)
	}
}

// timeOutRead lets one read time out and return stall late, and returns the reason to leave.
func (l *readLoop) timeOutRead(stall time.Duration) error {
	if l.startStatusRequest(l.now) {
		l.requestCount++
	}
	end := l.getReadDeadline(l.now).Add(stall)
	l.recordRead(l.now, end, true)
	l.now = end
	_, reason := l.decide(end, &offer{status: &protocol.Status{}, requested: end, answered: end})
	return reason
}

func TestLostPathIsLeftAfterUnansweredRequests(t *testing.T) {
	for gap, expected := range map[time.Duration]time.Duration{10 * time.Millisecond: 1100 * time.Millisecond, protocol.RareHeartbeatInterval: 1600 * time.Millisecond} {
		loop := newReadLoop()
		loop.receiveFrames(200, gap)
		for loop.timeOutRead(0) == nil {
		}
		require.InDelta(t, expected, loop.now.Sub(loop.lastHeard), float64(2*silentReadTimeout), "gap %s", gap)
		require.Equal(t, 10, loop.requestCount, "gap %s", gap)
	}
}

func TestStallsOfTheAgentsHostAreNotSilence(t *testing.T) {
	for _, stall := range []time.Duration{150 * time.Millisecond, 2 * time.Second, time.Minute} {
		for readCount := range 50 {
			loop := newReadLoop()
			loop.receiveFrames(200, 10*time.Millisecond)
			for range readCount {
				require.NoError(t, loop.timeOutRead(0))
			}
			require.NoError(t, loop.timeOutRead(stall))
			// A stalled kernel has dropped packets, and the master's retransmission takes time.
			for resumed := loop.now; loop.now.Sub(resumed) < 400*time.Millisecond; {
				require.NoError(t, loop.timeOutRead(0), "stall of %s after %d reads", stall, readCount)
			}
		}
	}
}

func TestMasterThatBecomesIdleIsAskedOnce(t *testing.T) {
	loop := newReadLoop()
	loop.receiveFrames(200, 10*time.Millisecond)
	require.Equal(t, minGapTimeout, loop.getGapTimeout())
	for loop.requestCount == 0 {
		require.NoError(t, loop.timeOutRead(0))
	}
	loop.receiveFrames(1, time.Millisecond)
	require.Greater(t, loop.getGapTimeout(), protocol.RareHeartbeatInterval)
}
