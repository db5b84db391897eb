package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// A switch at feature version 3 would deliver the copies of one at 4 with a multicast source MAC, which a bridge in the guest drops.
func TestRaiseWaitsForBothAgentsOfAMigratingFloatingIP(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion3})
	guest := s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open")
	public := s.putFloatingIP(t, "198.51.100.10", guest)
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	guest.switchHypervisor(t)
	guest.MustRun(t, "ip link set link0 down")
	s.outside.waitForPing(t, public)
	s.Agents[1].Kill()
	s.waitForCommand(t, 2, "end the migrations: "+guest.port.Id+" (on hv-1)", "feature-version raise 4 --allow-unchecked --dry-run")

	require.NoError(t, s.Agents[1].Start())
	s.waitForCommand(t, 0, "raised", "feature-version raise 4")
	s.applyIntent(t, intenttest.Put(guest.port))
	s.outside.waitForPing(t, public)
}
