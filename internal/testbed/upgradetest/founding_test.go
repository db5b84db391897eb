package upgradetest

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// An operator initializes one founder with another release than the rest.
func TestFoundersAtDifferentFeatureVersionsDoNotDiverge(t *testing.T) {
	for _, versions := range [][]int{{1, 2, 2}, {2, 1, 1}} {
		t.Run(fmt.Sprint("first_at_", versions[0]), func(t *testing.T) {
			t.Parallel()
			d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 3})
			for index, controller := range d.Controllers {
				require.NoError(t, controller.PowerOff())
				require.NoError(t, controller.WipeDisk())
				arguments := d.Topology.BuildInitArguments(index, controller.DataDirectory, controller.RuntimeDirectory)
				d.runCommand(d.current, append(arguments, fmt.Sprint("--feature-version=", versions[index]))...)
			}
			// The majority elects a leader and commits a change before the first founder starts.
			first, majority := d.Controllers[0], d.Controllers[1:]
			for _, controller := range majority {
				require.NoError(t, controller.Start())
			}
			require.NoError(t, d.WaitUntilReady(d.ctx, majority...))
			version, err := d.Commit(d.ctx, buildEmptyChange())
			require.NoError(t, err)
			require.NoError(t, first.Start())
			require.NoError(t, cluster.WaitUntil(d.ctx, func() error {
				local, err := d.GetLocalStatus(d.ctx, first)
				if err == nil && local.AppliedIndex < version && !strings.Contains(local.RecoveryState, "diverged") {
					return fmt.Errorf("%s has applied index %d and recovery state %q", first.Name, local.AppliedIndex, local.RecoveryState)
				}
				return err
			}))

			// A restart is the remedy for a log that is reported as diverged.
			first.Kill()
			require.NoError(t, first.Start())
			require.NoError(t, d.WaitUntilReady(d.ctx))
			status, err := holdfastv1connect.NewClusterServiceClient(d.HTTPClient, first.GetAPIURL()).GetStatus(d.ctx, connect.NewRequest(&holdfastv1.GetStatusRequest{}))
			require.NoError(t, err)
			require.EqualValues(t, versions[1], status.Msg.FeatureVersion)
		})
	}
}
