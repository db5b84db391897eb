package session

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func newTestServer() *Server {
	return NewServer(Config{
		Credentials:   &pki.Credentials{},
		GetClusterID:  func() string { return "cluster" },
		GetReplicaLag: func() (time.Duration, time.Duration) { return 0, time.Hour },
	})
}

// reportHeavyLoss gives the server's limiter one interval in which most packets are lost.
func reportHeavyLoss(server *Server) {
	now := time.Now()
	server.packetLimiter.AddSent(now, 1000)
	for range 400 {
		server.packetLimiter.AddFeedback(now, time.Millisecond, 2)
	}
	time.Sleep(25 * time.Millisecond)
}

func overloadLink(t *testing.T, server *Server, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
		reportHeavyLoss(server)
	}
	require.True(t, server.packetLimiter.IsOverloaded())
}

func TestAcquireOnAnOverloadedLinkGetsRareHeartbeats(t *testing.T) {
	for _, version := range []uint32{protocol.Version3, protocol.Version4} {
		synctest.Test(t, func(t *testing.T) {
			c := &connection{server: newTestServer(), state: stateAcquiring, probe: &protocol.Probe{AcceptsRareHeartbeats: true}}
			c.release.ProtocolVersion = version
			status := &protocol.Status{DetectsFailures: true}
			c.appendStatus(nil, status, time.Now())
			require.Zero(t, status.TransferProgress)

			overloadLink(t, c.server, 100*time.Millisecond)
			require.True(t, c.needsFrequentHeartbeats(status), "the agent has not been told yet")
			c.appendStatus(nil, status, time.Now())
			require.EqualValues(t, 1, status.TransferProgress)
			require.False(t, c.needsFrequentHeartbeats(status))
		})
	}
}

func TestChangeOfHealthAddsNoHeartbeatsToAnOverloadedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, status := newTestServer(), &protocol.Status{StalenessMs: 1000}
		server.sender.observeHealth(time.Now(), status)
		require.True(t, server.sender.announcesHealth)
		overloadLink(t, server, 100*time.Millisecond)
		server.sender.observeHealth(time.Now(), status)
		require.False(t, server.sender.announcesHealth)
	})
}

func TestFullLinkIsReportedOnlyWhileAnOverloadPersists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer()
		var overloadCount, reportCount atomic.Int64
		server.config.ReportOverload = func(isFillingLink bool) {
			overloadCount.Add(1)
			if isFillingLink {
				reportCount.Add(1)
			}
		}
		go server.sender.run(t.Context())
		overloadLink(t, server, egress.OverloadQueueTime)
		require.Zero(t, reportCount.Load(), "the detector must first have time for a verdict")
		overloadLink(t, server, egress.OverloadQueueTime)
		require.Positive(t, reportCount.Load())
		require.Less(t, server.handshakeLimiter.Limit(), getPeakHandshakeRate()/2)

		time.Sleep(egress.OverloadQueueTime)
		reportCount.Store(0)
		time.Sleep(time.Second)
		require.Zero(t, reportCount.Load(), "the agents have left, so no feedback ends the overload")

		time.Sleep(2 * time.Second)
		require.Positive(t, overloadCount.Swap(0))
		time.Sleep(time.Second)
		require.Zero(t, overloadCount.Load())
		require.InDelta(t, float64(getPeakHandshakeRate()), float64(server.handshakeLimiter.Limit()), 0)
	})
}

func TestWelcomeStatesTheHypervisorCount(t *testing.T) {
	server := newTestServer()
	getHypervisorCount := func() uint32 {
		reader := protocol.NewReader(bytes.NewReader(server.encodeWelcome()), protocol.MaxControllerFrameSize)
		require.NoError(t, reader.Fill())
		frame, _, err := reader.GetBufferedFrame()
		require.NoError(t, err)
		var welcome protocol.Welcome
		require.NoError(t, welcome.UnmarshalVT(frame.Payload))
		return welcome.HypervisorCount
	}
	require.Zero(t, getHypervisorCount())
	server.Publish(Publication{Version: 1, Update: &view.Update{AddedRoots: []view.Root{
		{Hypervisor: "hv-1", Partition: entry.NewPartitionID(entry.PartitionLocalPorts, 1)},
		{Hypervisor: "hv-2", Partition: entry.NewPartitionID(entry.PartitionLocalPorts, 2)},
	}}})
	require.EqualValues(t, 2, getHypervisorCount())
}

func TestSilentSessionsAreNoBacklog(t *testing.T) {
	server, now := newTestServer(), time.Now()
	c := &connection{server: server, state: stateStreaming, transferring: true, lag: lagState{transferStart: now.Add(-time.Second)}}
	server.sender.connections = append(server.sender.connections, c)
	c.lastFrame.Store(&now)
	server.sender.measureBacklog(now)
	require.Equal(t, time.Second, server.GetBacklogAge())
	server.sender.measureBacklog(now.Add(2 * silenceTimeout))
	require.Zero(t, server.GetBacklogAge())
}

func TestAgentThatCannotLeaveGetsRareHeartbeats(t *testing.T) {
	server, now, status := newTestServer(), time.Now(), &protocol.Status{DetectsFailures: true}
	server.drained.Store(true)
	c := &connection{server: server, state: stateSnapshot, transferring: true, isKnownAsQueued: true, probe: &protocol.Probe{AcceptsRareHeartbeats: true}, sampleStart: now}
	(&round{sender: server.sender}).appendSessionFrames(c, now, status, true)
	require.True(t, c.needsFrequentHeartbeats(status))
	(&round{sender: server.sender}).appendSessionFrames(c, now.Add(2*time.Second), status, true)
	require.True(t, status.Leaving)
	require.False(t, c.needsFrequentHeartbeats(status))
}

func TestTransfersShowALagOfTheControllerOnlyUntilTheirFirstTurn(t *testing.T) {
	server, now := newTestServer(), time.Now()
	start := now.Add(-10 * time.Second)
	for range minLoadSessionCount {
		c := &connection{server: server, state: stateStreaming, transferring: true, lag: lagState{transferStart: start}}
		server.sender.connections = append(server.sender.connections, c)
	}
	server.sender.measureBacklog(now)
	require.Zero(t, max(server.sender.unsentAge, server.sender.transferAge), "the transfers wait only for their receivers")
	for _, c := range server.sender.connections {
		c.queuedSince.Store(&start)
	}
	server.sender.measureBacklog(now)
	require.Equal(t, now.Sub(start), min(server.sender.unsentAge, server.sender.transferAge))
}
