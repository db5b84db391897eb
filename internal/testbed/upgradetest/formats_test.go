package upgradetest

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// fixtureDirectory holds files that the previous release wrote. They stay when
// that release is no longer built, because its data must open for good.
const fixtureDirectory = "testdata/" + release.BuildVersion

var writeFixtures = flag.Bool("write-fixtures", false, "create "+fixtureDirectory+" with the previous release")

func getFixturePath(name string) string { return filepath.Join(fixtureDirectory, name) }

func readFixture(t *testing.T, name string) string {
	content, err := os.ReadFile(getFixturePath(name))
	require.NoError(t, err)
	return string(content)
}

func (d *deployment) listDesiredFlows(binary string) (flows string) {
	for _, hypervisor := range intenttest.ListHypervisors() {
		output, _ := d.tryCommand(binary, "flows", hypervisor, "--desired") // The history may have deleted it.
		for line := range strings.Lines(output) {
			if strings.Contains(line, "actions=") {
				flows += hypervisor + " " + line
			}
		}
	}
	return flows
}

func TestWriteFixtures(t *testing.T) {
	if !*writeFixtures {
		t.Skip("needs -write-fixtures")
	}
	require.NoError(t, os.MkdirAll(fixtureDirectory, 0o755))
	write := func(name, content string) {
		require.NoError(t, os.WriteFile(getFixturePath(name), []byte(content), 0o644))
	}
	d := startDeployment(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=16384"}})
	agent, err := d.AddAgent(ovstest.NewHost(t, ovstest.NewNamespace(t)))
	require.NoError(t, err)
	require.NoError(t, d.WaitForVersion(d.ctx, 1))
	d.applyRandomHistory(300)
	d.replaceController(0, d.previous) // The restart flushes the WAL into a table.
	d.runCommand(d.previous, "pki", "revoke", "operator/former")
	require.NoError(t, d.WaitForVersion(d.ctx, 1))
	d.newLoad(0, intenttest.HypervisorCount)
	require.NoError(t, d.ApplyAndWait(d.ctx, buildEmptyChange()))
	d.runCommand(d.previous, "backup", getFixturePath("intent.backup"))
	write("resources.yaml", d.runCommand(d.previous, "get", "all", "-o", "yaml"))
	write("flows.txt", d.listDesiredFlows(d.previous))
	flows, err := agent.ListFlows(d.ctx, agent.Name)
	require.NoError(t, err)
	write("agent-flows.txt", flows)
	agent.Kill()
	d.Controllers[0].Kill()
	require.NoError(t, os.CopyFS(getFixturePath("data"), os.DirFS(d.Controllers[0].DataDirectory)))
	require.NoError(t, os.CopyFS(getFixturePath("agent"), os.DirFS(agent.RuntimeDirectory)))
}

func startCurrentDeployment(t *testing.T) *deployment {
	t.Parallel()
	return startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1})
}

func (d *deployment) requireFixtureIntent() {
	require.Equal(d.t, readFixture(d.t, "resources.yaml"), d.runCommand(d.current, "get", "all", "-o", "yaml"))
	require.Contains(d.t, d.runCommand(d.current, "status"), "revoked identities: operator/former")
}

// The directory has a checkpoint, a table and a WAL with every kind of command.
func TestDataDirectoryOfThePreviousReleaseOpens(t *testing.T) {
	d := startCurrentDeployment(t)
	controller := d.Controllers[0]
	require.NoError(t, controller.PowerOff())
	require.NoError(t, controller.WipeDisk())
	require.NoError(t, os.CopyFS(controller.DataDirectory, os.DirFS(getFixturePath("data"))))
	d.startController(d.current)
	d.requireFixtureIntent()
	require.Contains(t, d.runCommand(d.current, "status"), "feature version: 1 active")
	require.Equal(t, readFixture(t, "flows.txt"), d.listDesiredFlows(d.current))
}

func TestBackupOfThePreviousReleaseRestores(t *testing.T) {
	d := startCurrentDeployment(t)
	d.restoreBackup(d.current, getFixturePath("intent.backup"))
	d.requireFixtureIntent()
}

// The agent reaches no controller, so its table can only come from the retained input and the state file.
func TestAgentStateOfThePreviousReleaseOpens(t *testing.T) {
	d := startCurrentDeployment(t)
	d.Controllers[0].Kill()
	host := ovstest.NewHost(t, ovstest.NewNamespace(t))
	require.NoError(t, os.CopyFS(filepath.Join(host.Directory, "agent"), os.DirFS(getFixturePath("agent"))))
	started, err := d.AddAgent(host)
	require.NoError(t, err)
	var report agent.SwitchReport
	require.NoError(t, cluster.WaitUntil(d.ctx, func() error {
		if report, err = started.GetSwitch(d.ctx); err == nil && report.FlowCount == 0 {
			return fmt.Errorf("the table is empty: %+v", report)
		}
		return err
	}))
	require.Empty(t, report.HoldReason)
	require.NotZero(t, report.Epoch)
	flows, err := started.ListFlows(d.ctx, started.Name)
	require.NoError(t, err)
	require.Equal(t, readFixture(t, "agent-flows.txt"), flows)
}
