package planted_test

import (
	"cmp"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/planted"
)

// The cluster has no agents. Their receipts would keep it from resuming with
// the defect, which fails a benchmark run too, but only after its timeouts.
func TestPowerLossKeepsAWriteOnlyIfTheLogIsSynced(t *testing.T) {
	t.Parallel()
	for _, defect := range []planted.Defect{"", planted.UnsyncedLog} {
		t.Run(cmp.Or(string(defect), "none"), func(t *testing.T) {
			clustertest.RunInParallel(t)
			options := cluster.Options{VoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}}
			planted.ConfigureDisk(defect, &options.Disk)
			running := clustertest.Start(t, options)
			controller := running.Controllers[0]
			service := holdfastv1connect.NewIntentServiceClient(running.HTTPClient, controller.GetAPIURL(), client.WithSchemaVersion())
			_, err := service.Apply(t.Context(), connect.NewRequest(&holdfastv1.ApplyRequest{Operations: workload.NewProbeSetup()}))
			require.NoError(t, err)

			require.NoError(t, controller.PowerOff())
			require.NoError(t, controller.Start())
			require.NoError(t, running.WaitUntilReady(t.Context()))
			page, err := service.List(t.Context(), connect.NewRequest(&holdfastv1.ListRequest{}))
			require.NoError(t, err)
			require.Equal(t, defect == planted.UnsyncedLog, len(page.Msg.Resources) == 0, "the write is lost")
		})
	}
}
