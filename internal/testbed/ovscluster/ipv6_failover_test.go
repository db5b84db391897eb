package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestFaultsLoseNoIPv6PacketAndRewriteNoFlow(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.addDualStackTenant(t)
	client, server := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.11", "open6")
	client.waitForPing(t, server)
	monitor, err := s.hosts[0].StartMonitor()
	require.NoError(t, err)
	defer monitor.Close()
	stopStream := client.startStream(t, server)

	master, epoch := s.findMaster(t)
	master.Kill()
	s.restartControllers(t)
	s.Agents[0].Kill()
	require.NoError(t, s.Agents[0].Start())
	// The put changes no flow, and returns when each agent has a master again.
	s.applyIntent(t, intenttest.Put(client.port))

	require.Zero(t, stopStream().lostCount)
	require.Greater(t, s.getSwitch(t, 0).Epoch, epoch, "the faults must cause a handover")
	events, err := monitor.TakeEvents()
	require.NoError(t, err)
	require.Empty(t, events)
}
