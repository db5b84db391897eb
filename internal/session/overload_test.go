package session

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/egress"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func newTestHub() *Hub {
	return NewHub(Config{
		Credentials:   &pki.Credentials{},
		GetClusterID:  func() string { return "cluster" },
		GetReplicaLag: func() (time.Duration, time.Duration) { return 0, time.Hour },
	})
}

// reportHeavyLoss gives the hub's limiter one interval in which most packets are lost.
func reportHeavyLoss(hub *Hub) {
	now := time.Now()
	hub.packetLimiter.AddSent(now, 1000)
	for range 400 {
		hub.packetLimiter.AddFeedback(now, time.Millisecond, 2)
	}
	time.Sleep(25 * time.Millisecond)
}

func overloadLink(t *testing.T, hub *Hub, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
		reportHeavyLoss(hub)
	}
	require.True(t, hub.packetLimiter.IsOverloaded())
}

func TestAcquireOnAnOverloadedLinkGetsRareHeartbeats(t *testing.T) {
	for _, version := range []uint32{protocol.Version2, protocol.Version3} {
		synctest.Test(t, func(t *testing.T) {
			c := &connection{hub: newTestHub(), state: stateAcquiring, probe: &protocol.Probe{AcceptsRareHeartbeats: true}}
			c.release.ProtocolVersion = version
			status := &protocol.Status{DetectsFailures: true}
			c.appendStatus(nil, status, time.Now())
			require.Zero(t, status.TransferProgress)

			overloadLink(t, c.hub, 100*time.Millisecond)
			require.True(t, c.needsFrequentHeartbeats(status), "the agent has not been told yet")
			c.appendStatus(nil, status, time.Now())
			require.EqualValues(t, 1, status.TransferProgress)
			require.Equal(t, version < protocol.Version3, c.needsFrequentHeartbeats(status))
		})
	}
}

func TestChangeOfHealthAddsNoHeartbeatsToAnOverloadedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, status := newTestHub(), &protocol.Status{StalenessMs: 1000}
		hub.sender.observeHealth(time.Now(), status)
		require.True(t, hub.sender.announcesHealth)
		overloadLink(t, hub, 100*time.Millisecond)
		hub.sender.observeHealth(time.Now(), status)
		require.False(t, hub.sender.announcesHealth)
	})
}

func TestFullLinkIsReportedOnlyWhileAnOverloadPersists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		var overloadCount, reportCount atomic.Int64
		hub.config.ReportOverload = func(isFillingLink bool) {
			overloadCount.Add(1)
			if isFillingLink {
				reportCount.Add(1)
			}
		}
		go hub.sender.run(t.Context())
		overloadLink(t, hub, egress.OverloadQueueTime)
		require.Zero(t, reportCount.Load(), "the detector must first have time for a verdict")
		overloadLink(t, hub, egress.OverloadQueueTime)
		require.Positive(t, reportCount.Load())
		require.Less(t, hub.handshakeLimiter.Limit(), getPeakHandshakeRate()/2)

		time.Sleep(egress.OverloadQueueTime)
		reportCount.Store(0)
		time.Sleep(time.Second)
		require.Zero(t, reportCount.Load(), "the agents have left, so no feedback ends the overload")

		time.Sleep(2 * time.Second)
		require.Positive(t, overloadCount.Swap(0))
		time.Sleep(time.Second)
		require.Zero(t, overloadCount.Load())
		require.InDelta(t, float64(getPeakHandshakeRate()), float64(hub.handshakeLimiter.Limit()), 0)
	})
}

func TestWelcomeStatesTheHypervisorCount(t *testing.T) {
	hub := newTestHub()
	getHypervisorCount := func() uint32 {
		reader := protocol.NewReader(bytes.NewReader(hub.encodeWelcome()), protocol.MaxControllerFrameSize)
		require.NoError(t, reader.Fill())
		frame, _, err := reader.GetBufferedFrame()
		require.NoError(t, err)
		var welcome protocol.Welcome
		require.NoError(t, welcome.UnmarshalVT(frame.Payload))
		return welcome.HypervisorCount
	}
	require.Zero(t, getHypervisorCount())
	hub.Reset(1, slices.Values([]*view.Update{{AddedRoots: []view.Root{
		{Hypervisor: "hv-1", Partition: entry.NewPartitionID(entry.PartitionLocalPorts, 1)},
		{Hypervisor: "hv-2", Partition: entry.NewPartitionID(entry.PartitionLocalPorts, 2)},
	}}}))
	require.EqualValues(t, 2, getHypervisorCount())
}

func TestSilentSessionsAreNoBacklog(t *testing.T) {
	hub, now := newTestHub(), time.Now()
	c := &connection{hub: hub, state: stateStreaming, transferring: true, lag: lagState{transferStart: now.Add(-time.Second)}}
	hub.sender.connections = append(hub.sender.connections, c)
	c.lastFrame.Store(&now)
	hub.sender.measureBacklog(now)
	require.Equal(t, time.Second, hub.GetBacklogAge())
	hub.sender.measureBacklog(now.Add(2 * silenceTimeout))
	require.Zero(t, hub.GetBacklogAge())
}

func TestAgentThatCannotLeaveGetsRareHeartbeats(t *testing.T) {
	hub, now, status := newTestHub(), time.Now(), &protocol.Status{DetectsFailures: true}
	hub.drained.Store(true)
	c := &connection{hub: hub, state: stateSnapshot, transferring: true, isKnownAsQueued: true, probe: &protocol.Probe{AcceptsRareHeartbeats: true}, sampleStart: now}
	c.release.ProtocolVersion = protocol.Version3
	hub.sender.appendSessionFrames(c, now, status, true)
	require.True(t, c.needsFrequentHeartbeats(status))
	hub.sender.appendSessionFrames(c, now.Add(2*time.Second), status, true)
	require.True(t, status.Leaving)
	require.False(t, c.needsFrequentHeartbeats(status))
}
