package ovscluster

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestConnectionsOfAnUnboundPortSurviveARestartOfItsAgent(t *testing.T) {
	clustertest.RunInParallel(t)
	g := newMovingGuest(t)
	g.port.Hypervisor = ""
	g.site.applyIntent(t, intenttest.Put(g.port))
	ovstest.WaitUntil(t, "the former zone is flushed", func() bool {
		return !strings.Contains(g.site.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), g.ip.String())
	})
	require.NoError(t, g.site.Agents[0].Stop(g.site.ctx, deliveryTimeout))
	require.NoError(t, g.site.Agents[0].Start())

	g.switchLink(t)
	g.port.Hypervisor = "hv-1"
	g.site.applyIntent(t, intenttest.Put(g.port))
	g.waitForTransfer(t)
	require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout), "the download has stalled")
	g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	require.False(t, canSend(g.shellEnd, g.clientEnd, silenceDuration), "the deleted rule has not cut its connection")
}

// The paused switch keeps the agent from listing the port's zone, but not from retaining the view without the port.
func TestConnectionsSurviveAnAgentThatStopsWhileItUnbindsTheirPort(t *testing.T) {
	knownbug.ExpectFailure(t, "the download has stalled", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		s := g.site
		// The guest then has nothing to retransmit, which would create an entry again.
		require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout))
		require.NoError(t, syscall.Kill(s.hosts[0].GetSwitchPID(), syscall.SIGSTOP))
		g.port.Hypervisor = ""
		version, err := s.Commit(s.ctx, intenttest.Put(g.port))
		require.NoError(t, err)
		ovstest.WaitUntil(t, "the agent has retained the change", func() bool { return s.hasRetainedInput(t, version) })
		s.Agents[0].Kill()
		<-s.Agents[0].Done()
		require.NoError(t, syscall.Kill(s.hosts[0].GetSwitchPID(), syscall.SIGCONT))
		require.NoError(t, s.Agents[0].Start())
		require.NoError(t, s.WaitForVersion(s.ctx, version))

		g.switchLink(t)
		g.port.Hypervisor = "hv-1"
		s.applyIntent(t, intenttest.Put(g.port))
		g.waitForPing(t, g.peer)
		require.True(t, canSend(g.serverEnd, g.downloadEnd, 6*silenceDuration), "the download has stalled")
	})
}
