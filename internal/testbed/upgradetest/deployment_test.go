package upgradetest

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovscluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// deployment is a cluster and the binaries of both releases.
type deployment struct {
	*ovscluster.Deployment
	t                 *testing.T
	ctx               context.Context
	previous, current string
}

// startDeployment starts a cluster of the previous release.
func startDeployment(t *testing.T, options cluster.Options) *deployment {
	return startDeploymentAt(t, release.Commit, options)
}

// startDeploymentAt is startDeployment for the release at commit.
func startDeploymentAt(t *testing.T, commit string, options cluster.Options) *deployment {
	d := startDeploymentOf(t, release.GetBinaryAt(t, commit), options)
	d.previous = d.Binary
	return d
}

func startDeploymentOf(t *testing.T, binary string, options cluster.Options) *deployment {
	d := &deployment{t: t, current: clustertest.GetBinary(t)}
	var cancel context.CancelFunc
	d.ctx, cancel = context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	options.Binary = binary
	var err error
	d.Deployment, err = ovscluster.New(clustertest.Start(t, options))
	require.NoError(t, err)
	t.Cleanup(d.Client.Close)
	return d
}

func (d *deployment) tryCommand(binary string, arguments ...string) (string, error) {
	command := exec.CommandContext(d.ctx, binary, arguments...)
	command.Env = append(command.Environ(), "HOLDFAST_CONFIG="+d.ClientConfigFile)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (d *deployment) runCommand(binary string, arguments ...string) string {
	d.t.Helper()
	output, err := d.tryCommand(binary, arguments...)
	require.NoError(d.t, err, output)
	return output
}

// waitForOutput repeats a command of the current release until its output matches pattern.
func (d *deployment) waitForOutput(pattern string, arguments ...string) {
	d.t.Helper()
	require.NoError(d.t, cluster.WaitUntil(d.ctx, func() error {
		if output, _ := d.tryCommand(d.current, arguments...); !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("the output of %v does not match %q:\n%s", arguments, pattern, output)
		}
		return nil
	}))
}

// replaceController follows the manual for one controller.
func (d *deployment) replaceController(index int, binary string) {
	d.t.Helper()
	require.NoError(d.t, d.ReplaceBinary(d.ctx, d.Controllers[index], binary))
}

// startFleet runs binary for the hypervisors from hv-firstIndex.
func (d *deployment) startFleet(binary string, firstIndex, count int) *cluster.Fleet {
	d.t.Helper()
	d.Binary = binary
	fleet, err := d.StartFleet(d.ctx, count, fmt.Sprint("--first-index=", firstIndex))
	require.NoError(d.t, err)
	return fleet
}

// restoreBackup replaces the data of the only controller by backup, and runs binary on it.
func (d *deployment) restoreBackup(binary, backup string) {
	d.t.Helper()
	controller := d.Controllers[0]
	require.NoError(d.t, controller.PowerOff())
	require.NoError(d.t, controller.WipeDisk())
	arguments := d.Topology.BuildInitArguments(0, controller.DataDirectory, controller.RuntimeDirectory)
	d.runCommand(binary, append([]string{"restore", backup}, arguments[2:]...)...)
	d.startController(binary)
}

func (d *deployment) startController(binary string) {
	d.t.Helper()
	d.Controllers[0].Command[0] = binary
	require.NoError(d.t, d.Controllers[0].Start())
	require.NoError(d.t, d.WaitUntilReady(d.ctx))
}
