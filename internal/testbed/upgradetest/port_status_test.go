package upgradetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestPortIsActiveOnAMasterWhoseReleaseHasNoPortStatus(t *testing.T) {
	t.Parallel()
	second := release.GetBinaryAt(t, release.SecondCommit)
	d := startDeploymentOf(t, second, cluster.Options{VoterCount: 3})
	// Only controllers of the earlier release take agents, and only the upgraded one serves WaitForPort.
	d.runCommand(second, "drain", d.Controllers[0].Name)
	d.replaceController(0, d.current)
	require.NoError(t, cluster.WaitUntil(d.ctx, func() error {
		_, err := d.Client.Apply(d.ctx, client.NewApplyRequest(
			intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"}), intenttest.Put(&holdfastv1.Network{Id: "web", Tenant: "acme"}),
			intenttest.Put(&holdfastv1.Port{Id: "vm", Network: "web", Mac: "02:00:00:00:00:01", Hypervisor: "hv-0"})))
		return err
	}))
	d.startFleet(second, 0, 1)
	d.waitForOutput(fmt.Sprintf(`hv-0 +current +(%s|%s)`, d.Controllers[1].Name, d.Controllers[2].Name), "status", "--agents")
	require.Contains(t, d.runCommand(d.current, "wait", "vm"), "port vm is active")
}
