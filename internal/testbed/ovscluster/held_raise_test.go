package ovscluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestRaiseCutsOffNoPortOfAHeldSwitch(t *testing.T) {
	clustertest.RunInParallel(t)
	s, backup := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion3}), filepath.Join(t.TempDir(), "backup")
	recovery := &recoverySite{site: s.site}
	s.shareNetwork(t)
	foreign, own := s.addMachine(t, 0, "public", "198.51.100.21"), s.addMachine(t, 1, "public", "198.51.100.20", "red-open")
	s.makeForeign(t, foreign, foreign.port.Mac, "blue-open")
	own.waitForPing(t, foreign)
	require.NoError(t, recovery.CheckClient(recovery.ctx, s.Binary, "backup", backup))

	// The held table lacks the alias.
	recovery.replaceCluster(t, s.Binary, "restore", backup)
	recovery.adoptSwitch(t, 1)
	s.waitForCommand(t, 0, "would adopt 1 switch", "adopt --dry-run hv-0")
	s.waitForCommand(t, 2, foreign.port.Id+" (on hv-0)", "feature-version raise 4 --dry-run")
	s.waitForCommand(t, 0, foreign.port.Id+" (on hv-0)", "status")
	recovery.adoptSwitch(t, 0)
	s.waitForCommand(t, 0, "raised", "feature-version raise 4")
	s.waitForCommand(t, 0, "", "verify")

	// The held table has it, and the backup does not.
	recovery.replaceCluster(t, s.Binary, "restore", backup)
	s.waitForCommand(t, 0, "raised", "feature-version raise 4")
	for index := range 2 {
		recovery.adoptSwitch(t, index)
		own.waitForPing(t, foreign)
		own.requireConnection(t, foreign, 80)
	}
}
