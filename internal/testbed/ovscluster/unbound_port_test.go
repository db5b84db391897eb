package ovscluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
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
